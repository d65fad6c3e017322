package node

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/lab/memfs"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/tenure"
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
	loopback          peer.Sockets

	mu      sync.Mutex
	shunned []ledger.Key
}

// A host is a node's keys and disk, and the node while it runs.
type host struct {
	*Node
	asGateway *Gateway // if it is one
	cluster   *cluster
	role      tenure.Role
	config    Config
	secret    *ledger.VoteSecret
	history   *archive.Options
	stop      func()
}

func newCluster(t testing.TB, weights ...uint64) *cluster {
	return newClusterDated(t, time.Now(), weights...)
}

func newClusterDated(t testing.TB, founded time.Time, weights ...uint64) *cluster {
	c := &cluster{t: t, keys: ledgertest.NewSigners(0, weights...), loopback: wan.NewMemory().Host(netip.IPv6Loopback(), 0)}
	c.genesis = c.keys.Genesis()
	c.genesis.TimeMillis, c.genesis.Base = uint64(founded.UnixMilli()), simchain.NewGenesis(time.Hour)
	c.genesis.Settings.Gateways = ledger.Members{{Name: "gateway", Key: ledger.KeyOf(ledgertest.Key("gateway"))}}
	err := accounts.DevOpening(c.genesis, 2, ledger.DevOpening{Keyed: 2, Balance: 1000}, nil)
	require.NoError(t, err)
	baseChain, err := simchain.Open(simchain.Config{Genesis: c.genesis})
	require.NoError(t, err)

	add := func(role tenure.Role, key ed25519.PrivateKey, secret *ledger.VoteSecret) *host {
		h := &host{cluster: c, role: role, secret: secret, stop: func() {}, config: Config{
			Genesis: c.genesis, FS: memfs.New(), Dir: "data", VotesDir: "votes", Key: key,
			Source: baseChain.Source("all"), Log: slog.New(slog.DiscardHandler),
		}}
		h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(h.config.Key, handler) }
		require.NoError(t, votes.Create(h.config.FS, h.config.VotesDir, h.key()))
		t.Cleanup(func() { h.stop() })
		return h
	}
	for i, key := range c.keys.Keys {
		c.signers = append(c.signers, add(tenure.Signer, key, c.keys.Secrets[i]))
	}
	c.producer, c.gateway = add(tenure.Producer, ledgertest.Key("producer"), nil), add(tenure.Gateway, ledgertest.Key("gateway"), nil)
	return c
}

func (c *cluster) hosts() []*host { return append(slices.Clone(c.signers), c.producer, c.gateway) }

func (c *cluster) start() {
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

func (h *host) Outbox() *pool.Outbox { return h.asGateway.Outbox() }

func (h *host) alarms() alarm.List { return h.Alarms(h.Tracker().View()) }

func (h *host) caughtUp() bool { return h.State().CaughtUp }

func (h *host) nonce() uint64 {
	account, _ := h.Chain().Account(ledger.KeyOf(ledger.DevKey(0)))
	return account.Nonce
}

func (h *host) open() {
	var err error
	switch h.role {
	case tenure.Signer:
		h.Node, err = OpenSigner(h.config, h.secret)
	case tenure.Producer:
		h.Node, err = OpenProducer(h.config, "", 1)
	case tenure.Gateway:
		h.asGateway, err = OpenGateway(h.config, h.history)
		require.NoError(h.cluster.t, err)
		h.Node = h.asGateway.Node
	}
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
	h.config.FS = memfs.New()
}

// plug gives a node a real mesh, on the cluster's network in memory.
func (c *cluster) plug(key ed25519.PrivateKey, handler peer.Handler) (peer.Network, error) {
	mesh, err := peer.Listen(peer.Config{ChainID: c.genesis.ChainID(), Key: key, Listen: ledger.KeyOf(key).String(), Sockets: c.loopback}, handler)
	return watched{mesh, c}, err
}

// A watched mesh only tells its cluster whom it would shun, so that a test can send bad frames in any name.
type watched struct {
	*peer.Mesh
	cluster *cluster
}

// Want finds each node at its key, since the genesis of a test has no addresses that work.
func (w watched) Want(members []peer.Member) {
	members = slices.Clone(members)
	for i, m := range members {
		members[i].Address = m.Key.String()
	}
	w.Mesh.Want(members)
}

func (w watched) Shun(key ledger.Key, _ time.Duration) {
	w.cluster.mu.Lock()
	defer w.cluster.mu.Unlock()
	w.cluster.shunned = append(w.cluster.shunned, key)
}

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
	h.config.Connect = func(handler peer.Handler) (_ peer.Network, err error) {
		s.Network, err = h.cluster.plug(h.config.Key, handler)
		return s, err
	}
	h.open()
	h.stop = sync.OnceFunc(func() { require.NoError(h.cluster.t, h.close()) })
	h.cluster.t.Cleanup(h.stop)
	require.NoError(h.cluster.t, h.Chain().BuildOpening())
	return s
}
