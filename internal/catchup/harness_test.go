package catchup

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const timeout = 2 * time.Minute

// A world is an honest story, and a base chain that is mined only when a test says so.
type world struct {
	t      testing.TB
	honest *chaintest.Story
	miner  *simchain.Chain

	traceBlocks uint64 // of its nodes
	relayed     bool   // its nodes read the base chain as they would Bitcoin
}

// A relay is a base node that only hears of blocks from its peers.
type relay struct{ base.Source }

func (relay) Mines() bool { return false }

func newWorld(t testing.TB, accounts uint64) *world {
	return newWorldOf(t, chaintest.New(t, simchain.NewGenesis(time.Hour), accounts))
}

func newWorldOf(t testing.TB, honest *chaintest.Story) *world {
	w := &world{t: t, honest: honest}
	var err error
	w.miner, err = simchain.Open(simchain.Config{Genesis: w.honest.Genesis})
	require.NoError(t, err)
	return w
}

func (w *world) mine(anchors ...ledger.Anchor) {
	for _, a := range anchors {
		require.NoError(w.t, w.miner.Source("anyone").Post(w.t.Context(), a.Op(), 0))
	}
	require.NoError(w.t, w.miner.Mine(w.t.Context()))
}

// settle makes an anchor final.
func (w *world) settle(a ledger.Anchor) {
	w.mine(a)
	for range ledger.FinalDepth - 1 {
		w.mine()
	}
}

func run(t testing.TB, tasks ...func(context.Context) error) {
	var running sync.WaitGroup
	ctx := t.Context() // a fuzz test may no longer ask for it once its target runs
	for _, task := range tasks {
		running.Go(func() {
			if err := task(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(running.Wait)
}

func eventually(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, timeout, time.Millisecond)
}

// A responder is the far end of a call.
type responder func(ctx context.Context, r request) ([]byte, error)

func (far responder) call(ctx context.Context, call []byte) ([]byte, error) {
	var r request
	if err := codec.Decode(call, &r); err != nil {
		return nil, err
	}
	return far(ctx, r)
}

// A node has a chain, a tracker and a syncer, and is its own network.
type node struct {
	peer.Network // only calls are made
	*Syncer
	world       *world
	follower    *base.Follower
	trackerDisk vfs.FS

	roundTrips map[ledger.Key]time.Duration

	mu    sync.Mutex
	links map[ledger.Key]responder
	calls map[ledger.Key][]request
}

// node makes a node on a chain. Only its tracker runs.
func (w *world) node(c *chain.Chain, keepBodies bool) *node {
	return w.nodeOn(w.miner.Source("node"), c, keepBodies)
}

// nodeOn is node with a base source of the test's choosing.
func (w *world) nodeOn(source base.Source, c *chain.Chain, keepBodies bool) *node {
	n := &node{world: w, roundTrips: map[ledger.Key]time.Duration{}, links: map[ledger.Key]responder{}, calls: map[ledger.Key][]request{}}
	genesis, disk := w.honest.Genesis, vfs.NewMem()
	n.trackerDisk = disk
	if w.relayed {
		source = relay{source}
	}
	var err error
	n.follower, err = base.Open(base.Config{FS: disk, Dir: "base", Genesis: genesis, Source: source})
	require.NoError(w.t, err)
	tracker, err := finality.New(finality.Config{Genesis: genesis, Chain: c, Base: n.follower, FS: disk, Dir: "finality", TraceBlocks: w.traceBlocks})
	require.NoError(w.t, err)
	n.Syncer = New(Config{Genesis: genesis, Chain: c, Tracker: tracker, Network: n, KeepBodies: keepBodies, Metrics: prometheus.NewRegistry()})
	run(w.t, tracker.Run)
	return n
}

// holder makes a node that has committed a story up to a height.
func (w *world) holder(s *chaintest.Story, height uint64) *node {
	c := s.Open(vfs.NewMem())
	s.Tell(c, height)
	return w.node(c, false)
}

// snapshotter makes a node that has committed the honest story, and has a snapshot at a height.
func (w *world) snapshotter(height uint64) *node {
	n := w.holder(w.honest, height)
	run(w.t, n.chain.Run)
	eventually(w.t, func() bool { return len(n.chain.Snapshots()) > 0 })
	require.Equal(w.t, height, n.chain.Snapshots()[0].Height)
	w.honest.Tell(n.chain, w.honest.Height())
	return n
}

func (n *node) start() *node {
	run(n.world.t, n.follower.Run, n.Run)
	return n
}

func (n *node) respond(ctx context.Context, r request) ([]byte, error) {
	return n.Serve(ctx, ledger.Key{}, codec.Encode(&r))
}

func (n *node) link(far responder) ledger.Key {
	n.mu.Lock()
	defer n.mu.Unlock()
	key := ledger.Key{byte(1 + len(n.links))}
	n.links[key] = far
	return key
}

func (n *node) linkAs(key ledger.Key, far responder) ledger.Key {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[key] = far
	return key
}

func (n *node) Connected() []ledger.Key {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.links))
}

func (n *node) RoundTrip(key ledger.Key) time.Duration { return n.roundTrips[key] }
func (*node) Origin(ledger.Key) netip.Prefix           { return netip.Prefix{} }

func (n *node) Call(ctx context.Context, to ledger.Key, call []byte, maxReplyBytes int) ([]byte, error) {
	var r request
	if err := codec.Decode(call, &r); err != nil {
		return nil, err
	}
	n.mu.Lock()
	far := n.links[to]
	if to == twinKeeper {
		far = inAnotherBucket(n.links[ledger.Key{1}])
	}
	n.calls[to] = append(n.calls[to], r)
	n.mu.Unlock()
	if far == nil {
		return nil, peer.ErrNotConnected
	}
	reply, err := far(ctx, r)
	if len(reply) > maxReplyBytes {
		return nil, peer.ErrRefused
	}
	return slices.Clone(reply), err
}

// asked counts the requests of a kind to some peers, or to all.
func (n *node) asked(kind uint8, keys ...ledger.Key) (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for key, requests := range n.calls {
		for _, r := range requests {
			if r.kind == kind && (len(keys) == 0 || slices.Contains(keys, key)) {
				count++
			}
		}
	}
	return count
}

// reaches waits until the node has the honest chain, and its last state.
func (n *node) reaches(height uint64) {
	t, honest := n.world.t, n.world.honest
	t.Helper()
	eventually(t, func() bool { return n.chain.Tip().Height >= height })
	require.Equal(t, honest.Hash(height), n.chain.Tip().Hash)
	var transfers uint64
	for _, b := range honest.Blocks[1 : height+1] {
		transfers += uint64(b.Count)
	}
	sender, _ := n.chain.Account(ledger.KeyOf(ledger.DevKey(0)))
	require.Equal(t, transfers, sender.Nonce)
}

// Peers that misbehave.

func hang(ctx context.Context, _ request) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func babble(context.Context, request) ([]byte, error) { return []byte("\x00\x00\x00\x01nonsense"), nil }

func refuse(context.Context, request) ([]byte, error) { return nil, peer.ErrRefused }

// tamper changes the last byte of each answer: of a certificate, a transfer's signature or an account.
func tamper(far responder) responder {
	return func(ctx context.Context, r request) ([]byte, error) {
		reply, err := far(ctx, r)
		reply = slices.Clone(reply)
		if len(reply) > 0 && r.kind != kindOffers {
			reply[len(reply)-1] ^= 1
		}
		return reply, err
	}
}

// lacks has nothing of one kind up to a height.
func lacks(far responder, kind uint8, height uint64) responder {
	return func(ctx context.Context, r request) ([]byte, error) {
		if r.kind == kind && r.height <= height {
			return nil, nil
		}
		return far(ctx, r)
	}
}
