package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A cluster is whole nodes in one process, on disks and links in memory. Tests run it in a synctest
// bubble, so a busy machine cannot stretch its timeouts.
type cluster struct {
	t                 testing.TB
	genesis           *ledger.Genesis
	keys              *ledgertest.Signers
	signers           []*host
	producer, gateway *host
	standby           *host // a second producer, which runs only if the test starts it
	baseChain         *simchain.Chain

	mu       sync.Mutex
	sockets  map[ledger.Key]*socket
	shunned  []ledger.Key
	unlinked func(a, b ledger.Key) bool // if it is set, it hides links from Connected
}

// A host is a node's keys and disk, and the node while it runs.
type host struct {
	*Node
	cluster *cluster
	config  Config
	stop    func()
}

func newCluster(t testing.TB, weights ...uint64) *cluster {
	return newClusterDated(t, time.Now(), weights...)
}

// beforeNotices is the last version of the rules under which a switch may add members that no notice has named.
const beforeNotices = uint32(ledger.Notices) - 1

// beforeTheWindow is the last version under which a pledge waits for its block.
const beforeTheWindow = uint32(ledger.HeightWindow) - 1

// newClusterUnder founds the cluster on an earlier version of the rules. Under the first, its one gateway keeps history.
func newClusterUnder(t testing.TB, ruleVersion uint32, weights ...uint64) *cluster {
	return newClusterWith(t, under(orNewest(t, ruleVersion)), weights...)
}

func under(ruleVersion uint32) func(*ledger.Genesis) {
	return func(g *ledger.Genesis) { g.Settings.RuleVersion = ruleVersion }
}

func newClusterDated(t testing.TB, founded time.Time, weights ...uint64) *cluster {
	return newClusterWith(t, func(g *ledger.Genesis) { g.TimeMillis = uint64(founded.UnixMilli()) }, weights...)
}

func newClusterWith(t testing.TB, amend func(*ledger.Genesis), weights ...uint64) *cluster {
	c := &cluster{t: t, keys: ledgertest.NewSigners(0, weights...), sockets: map[ledger.Key]*socket{}}
	c.genesis = c.keys.Genesis()
	c.genesis.TimeMillis, c.genesis.Base = uint64(time.Now().UnixMilli()), simchain.NewGenesis(time.Hour)
	c.genesis.Settings.Gateways = ledger.Members{{Name: "gateway", Key: ledger.KeyOf(ledgertest.Key("gateway"))}}
	var err error
	c.genesis.Opening, err = accounts.DevOpening(2, ledger.DevOpening{Keyed: 2, Balance: 1000}, nil)
	require.NoError(t, err)
	amend(c.genesis)
	if len(c.genesis.Settings.Keepers()) < ledger.MinKeepers && c.genesis.Settings.NamesKeepers() {
		c.genesis.Settings.SetKeepers(nil)
	}
	c.baseChain, err = simchain.Open(simchain.Config{Genesis: c.genesis})
	require.NoError(t, err)

	add := func(role Role, key ed25519.PrivateKey, secret *ledger.VoteSecret) *host {
		h := &host{cluster: c, stop: func() {}, config: Config{
			Role: role, Genesis: c.genesis, FS: vfs.NewMem(), Dir: "data", VotesDir: "votes", Key: key, VoteSecret: secret,
			Burn: 1, Source: c.baseChain.Source("all"), Log: slog.New(slog.DiscardHandler),
		}}
		h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(h.key(), handler), nil }
		h.config.ConnectEarly = h.config.Connect
		require.NoError(t, votes.Create(h.config.FS, h.config.VotesDir, h.key()))
		t.Cleanup(func() { h.stop() })
		return h
	}
	for i, key := range c.keys.Keys {
		c.signers = append(c.signers, add(Signer, key, c.keys.Secrets[i]))
	}
	c.producer, c.gateway = add(Producer, ledgertest.Key("producer"), nil), add(Gateway, ledgertest.Key("gateway"), nil)
	c.standby = add(Producer, ledgertest.Key("standby"), nil)
	return c
}

func (c *cluster) hosts() []*host { return append(slices.Clone(c.signers), c.producer, c.gateway) }

func (c *cluster) start() {
	c.excuseStrangersFromFounding()
	for _, h := range c.hosts() {
		h.start()
	}
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "gave up waiting until %s", what)
	}
}

// confirm returns once the gateway shows a transfer as confirmed.
func (c *cluster) confirm(nonce uint64) {
	c.t.Helper()
	c.until("the gateway has caught up", c.gateway.caughtUp)
	require.NoError(c.t, c.gateway.Outbox().Submit(c.t.Context(), []ledger.Transfer{c.payment(nonce)})[0])
	c.until("the transfer is confirmed", func() bool { return c.gateway.nonce() > nonce })
}

func (c *cluster) payment(nonce uint64) ledger.Transfer {
	return ledger.Payment{To: ledger.Key{1}, Amount: 1, Nonce: nonce}.Sign(c.genesis.ChainID(), ledger.DevKey(0))
}

func (h *host) key() ledger.Key { return ledger.KeyOf(h.config.Key) }

func (h *host) caughtUp() bool { return h.State().CaughtUp }

func (h *host) nonce() uint64 {
	account, _ := h.Chain().Account(ledger.KeyOf(ledger.DevKey(0)))
	return account.Nonce
}

func (h *host) open() {
	var err error
	h.Node, err = Open(h.config)
	require.NoError(h.cluster.t, err)
}

func (h *host) start() {
	h.open()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func(n *Node) { ended <- n.Run(ctx) }(h.Node)
	h.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(h.cluster.t, <-ended)
	})
}

// wipe stops the node, and leaves it only its keys.
func (h *host) wipe() {
	h.stop()
	h.config.FS = vfs.NewMem()
}

// A socket joins one node to every other. All that happens to it passes through one queue.
type socket struct {
	cluster *cluster
	key     ledger.Key
	handler peer.Handler
	arrived chan func()
	drained chan struct{}
}

func (c *cluster) plug(key ledger.Key, handler peer.Handler) *socket {
	s := &socket{c, key, handler, make(chan func(), 1<<12), make(chan struct{})}
	go func() {
		defer close(s.drained)
		for deliver := range s.arrived {
			deliver()
		}
	}()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.sockets {
		s.arrived <- func() { handler.Up(other.key) }
		other.arrived <- func() { other.handler.Up(key) }
	}
	c.sockets[key] = s
	return s
}

func (s *socket) Close() error {
	s.cluster.mu.Lock()
	delete(s.cluster.sockets, s.key)
	for _, other := range s.cluster.sockets {
		other.arrived <- func() { other.handler.Down(s.key) }
	}
	s.cluster.mu.Unlock()
	close(s.arrived)
	<-s.drained
	return nil
}

func (*socket) Withdraw(peer.Lane, func([]byte) bool) {}

func (s *socket) Send(to ledger.Key, _ peer.Lane, frame []byte) {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	if other := s.cluster.sockets[to]; other != nil && other != s {
		other.arrived <- func() { other.handler.Receive(s.key, bytes.Clone(frame)) }
	}
}

func (s *socket) Call(ctx context.Context, to ledger.Key, request []byte, _ int) ([]byte, error) {
	s.cluster.mu.Lock()
	other := s.cluster.sockets[to]
	s.cluster.mu.Unlock()
	if other == nil {
		return nil, peer.ErrNotConnected
	}
	return other.handler.Serve(ctx, s.key, request)
}

func (s *socket) Connected() []ledger.Key {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.cluster.sockets)), func(key ledger.Key) bool {
		return key == s.key || s.cluster.unlinked != nil && s.cluster.unlinked(s.key, key)
	})
}

func (s *socket) Shun(key ledger.Key, _ time.Duration) {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.cluster.shunned = append(s.cluster.shunned, key)
}

func (s *socket) Want([]peer.Member)                 {}
func (*socket) Origin(ledger.Key) netip.Prefix       { return netip.Prefix{} }
func (s *socket) RoundTrip(ledger.Key) time.Duration { return 0 }

// A script stands in for the peers of one node that is open and does not run.
type script struct {
	peer.Network
	connected []ledger.Key
	answer    func(ctx context.Context, from ledger.Key, request []byte) ([]byte, error)
	sentTo    []ledger.Key
}

func (s *script) Connected() []ledger.Key                   { return slices.Clone(s.connected) }
func (s *script) Send(to ledger.Key, _ peer.Lane, _ []byte) { s.sentTo = append(s.sentTo, to) }

func (s *script) Call(ctx context.Context, to ledger.Key, request []byte, _ int) ([]byte, error) {
	return s.answer(ctx, to, request)
}

// openScripted opens the node until the test ends, with none of its parts running.
func (h *host) openScripted() *script {
	s := new(script)
	h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
		s.Network = h.cluster.plug(h.key(), handler)
		return s, nil
	}
	h.open()
	h.stop = sync.OnceFunc(func() { require.NoError(h.cluster.t, h.close()) })
	h.cluster.t.Cleanup(h.stop)
	require.NoError(h.cluster.t, h.Chain().BuildOpening())
	return s
}
