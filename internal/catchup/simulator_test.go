package catchup

import (
	"crypto/ed25519"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var simulatorKey = ledgertest.Key("simulator")

// requireNoForkByASecondSimulator leads a node's address for the base chain to a simulator with this key, just before the
// signers retire. That one mines so many blocks, and the retired keys then offer the node a forged chain.
func requireNoForkByASecondSimulator(t *testing.T, key ed25519.PrivateKey, mines int) {
	w := newDatedWorld(t)
	open := func(key ed25519.PrivateKey) *simchain.Chain {
		miner, err := simchain.Open(simchain.Config{Genesis: w.honest.Genesis, Key: key})
		require.NoError(t, err)
		return miner
	}
	second, atAddress := &world{t: t, miner: open(key)}, &movedSource{}
	w.miner = open(simulatorKey)
	atAddress.Store(w.miner)
	host := wan.NewMemory().Host(netip.MustParseAddr("10.0.0.1"), 0)
	listener, err := host.Listen("127.0.0.1:7000")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { atAddress.Load().Handler().ServeHTTP(rw, r) })}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close(); time.Sleep(2 * time.Minute) }) // which ends idle connections

	source := simchain.NewClient("http://127.0.0.1:7000", "node").Via(host.Dial)
	source.SignedBy(w.honest.Genesis.ChainID(), func() ledger.Key { return ledger.KeyOf(simulatorKey) })
	forged, own := w.honest.Grow(4).Branch(4).Grow(7), w.honest.Open(vfs.NewMem())
	w.honest.Tell(own, 4)
	n := w.nodeOn(source, own, false).start()
	eventually(t, func() bool { return n.tracker.View().Settled })
	atAddress.Store(second.miner)
	time.Sleep(baseInterval) // the call that waits at the true simulator ends
	w.retireLongAgo(w.honest.Grow(5).Switch().Anchor(6), longAgo)
	second.mineEmpty(mines)
	n.Heard(n.link(w.holder(forged, 7).respond), 7)
	time.Sleep(10 * time.Second)
	require.EqualValues(t, 4, n.chain.Tip().Height, "it committed a block of the retired keys")
}

func TestRetiredKeysCannotForkANodeThatReadsAStrangersSimulator(t *testing.T) {
	for mines, key := range map[int]ed25519.PrivateKey{0: nil, 2 * longAgo: ledgertest.Key("stranger")} {
		synctest.Test(t, func(t *testing.T) { requireNoForkByASecondSimulator(t, key, mines) })
	}
}

// Nothing tells such a copy from the original.
func TestRetiredKeysCannotForkANodeThatReadsACopyOfTheSimulatorWithItsKey(t *testing.T) {
	if knownbug.Expect(t, "it committed a block of the retired keys") {
		return
	}
	for _, mines := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) { requireNoForkByASecondSimulator(t, simulatorKey, mines) })
	}
}
