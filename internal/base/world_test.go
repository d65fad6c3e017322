package base_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// Targets: the second takes 128 times the work of the first.
const (
	easyBits = 0x207fffff
	hardBits = 0x2000ffff
)

const originHeight = 50

var errDown = errors.New("the source is down")

// world is a Source that shows whatever fork a test gives it.
type world struct {
	t       testing.TB
	genesis *ledger.Genesis

	mu      sync.Mutex
	blocks  map[ledger.Hash][]byte
	fork    []ledger.Hash // from the origin up
	broken  ledger.Hash   // a block that cannot be fetched
	polls   int
	fetches int
	posted  [][]byte
}

func newWorld(t testing.TB) *world {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	origin := ledger.BaseHeader(simchain.Template{Time: time.Now(), Bits: easyBits}.Mine())
	genesis.Base = ledger.BaseGenesis{Header: origin, Height: originHeight, EasiestBits: easyBits, IntervalMillis: 3_600_000}
	return &world{t: t, genesis: genesis, blocks: map[ledger.Hash][]byte{}, fork: []ledger.Hash{origin.Hash()}}
}

func (w *world) with(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) origin() []ledger.Hash { return []ledger.Hash{w.genesis.Base.Header.Hash()} }

// grow returns a copy of fork with n more blocks, and does not show it.
func (w *world) grow(fork []ledger.Hash, n int, bits uint32, transactions ...*wire.MsgTx) []ledger.Hash {
	fork = fork[:len(fork):len(fork)]
	for range n {
		raw := simchain.Template{Parent: last(fork), Time: time.Now(), Bits: bits, Transactions: transactions}.Mine()
		fork = append(fork, ledger.BaseHash(raw[:80]))
		w.with(func() { w.blocks[last(fork)] = raw })
	}
	return fork
}

func (w *world) show(fork []ledger.Hash) []ledger.Hash {
	w.with(func() { w.fork = fork })
	return fork
}

func last(fork []ledger.Hash) ledger.Hash { return fork[len(fork)-1] }

func (w *world) Tip(context.Context, ledger.Hash) (uint64, ledger.Hash, error) {
	time.Sleep(time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.polls++
	return originHeight + uint64(len(w.fork)-1), last(w.fork), nil
}

func (*world) Mines() bool { return true }

func (w *world) HashAt(_ context.Context, height uint64) (ledger.Hash, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if height-originHeight >= uint64(len(w.fork)) {
		return ledger.Hash{}, errDown
	}
	return w.fork[height-originHeight], nil
}

func (w *world) Block(_ context.Context, hash ledger.Hash) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fetches++
	if hash == w.broken {
		return nil, errDown
	}
	return w.blocks[hash], nil
}

func (w *world) Post(_ context.Context, op []byte, _ uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.posted = append(w.posted, op)
	return nil
}

// digested returns once a follower has made a whole attempt at what the world shows now.
func (w *world) digested() {
	var before, now int
	w.with(func() { before = w.polls })
	eventually(w.t, func() bool { w.with(func() { now = w.polls }); return now >= before+2 })
}

func (w *world) open(fs vfs.FS) *base.Follower {
	f, err := base.Open(base.Config{FS: fs, Dir: "base", Genesis: w.genesis, Source: w})
	require.NoError(w.t, err)
	return f
}

// follow runs a follower until stop is called, or the test ends.
func (w *world) follow(fs vfs.FS) (f *base.Follower, stop func()) {
	f = w.open(fs)
	return f, run(w.t, func(ctx context.Context) error { return errors.Join(f.Run(ctx), f.Close()) })
}

func run(t testing.TB, work func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- work(ctx) }()
	stop = sync.OnceFunc(func() { cancel(); require.NoError(t, <-done) })
	t.Cleanup(stop)
	return stop
}

func eventually(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func reaches(t testing.TB, f *base.Follower, fork []ledger.Hash) *base.Fork {
	t.Helper()
	for {
		changed := f.Changed()
		if own := f.Fork(); own.Tip().Hash == last(fork) {
			return own
		}
		select {
		case <-changed:
		case <-time.After(time.Minute):
			t.Fatal("the follower did not reach the fork")
		}
	}
}

func requireFork(t *testing.T, want []ledger.Hash, got *base.Fork) {
	t.Helper()
	for i, hash := range want {
		require.Equal(t, hash, got.At(originHeight+uint64(i)).Hash, "block %d", i)
		require.True(t, got.Contains(hash))
	}
	require.Nil(t, got.At(originHeight-1))
	require.Nil(t, got.At(originHeight+uint64(len(want))))
}

func carrier(t testing.TB, op []byte, burn uint64) *wire.MsgTx {
	output, err := base.OpOutput(op, burn)
	require.NoError(t, err)
	input := &wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: chainhash.HashH(op)}, Witness: wire.TxWitness{{1}}}
	return &wire.MsgTx{TxIn: []*wire.TxIn{input}, TxOut: []*wire.TxOut{output}}
}

func (w *world) bid(name string, claimed, burnt, height uint64) *wire.MsgTx {
	m := ledger.NewCommitment(w.genesis.ChainID(), ledgertest.Key(name), name, claimed, height)
	return carrier(w.t, m.Op(), burnt)
}

func (w *world) anchor(height uint64) *wire.MsgTx {
	a := ledger.Anchor{Height: height, Certificate: ledger.Certificate{Signers: ledger.NewBitmap(1)}}
	return carrier(w.t, a.Op(), 0)
}
