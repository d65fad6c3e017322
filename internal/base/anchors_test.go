package base_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (w *world) posting(key ed25519.PrivateKey, height, baseHeight uint64) ledger.Posting {
	return ledger.NewPosting(w.genesis.ChainID(), key, ledger.Anchor{Height: height}, baseHeight)
}

// kept returns the heights of the anchors that are kept of a block of these transactions, by whether they have an open place.
func (w *world) kept(transactions ...*wire.MsgTx) (open, others []uint64) {
	for i, tx := range transactions {
		tx.LockTime = uint32(i) // or two copies of an operation would be one transaction
	}
	b, err := w.parse(w.first(transactions...))
	require.NoError(w.t, err)
	for _, a := range b.Anchors {
		if a.Open {
			open = append(open, a.Height)
		} else {
			others = append(others, a.Height)
		}
	}
	return open, others
}

func TestNoJunkDisplacesTheNewestAnchorThatAKeySigned(t *testing.T) {
	w := newWorld(t)
	ranked, standing, stranger := ledgertest.Key("producer"), ledgertest.Key("standing"), ledgertest.Key("stranger")
	post := func(p ledger.Posting, burn uint64) *wire.MsgTx { return carrier(t, p.Op(), burn) }
	forged := w.posting(ranked, 90, 9)
	forged.BaseHeight++
	var block []*wire.MsgTx
	for i := range uint64(100) {
		block = append(block, post(ledger.Posting{Anchor: ledger.Anchor{Height: 100 + i}}, 9))
	}
	block = append(block, post(forged, 9), post(w.posting(stranger, 91, 9), 0),
		post(w.posting(ranked, 92, 6), 9), // from before a reorg, and posted again by someone else
		post(w.posting(ranked, 1, 7), 0), post(w.posting(ranked, 2, 7), 0), post(w.posting(standing, 3, 7), 0))
	open, others := w.kept(block...)
	require.Equal(t, []uint64{100, 101, 102, 103}, open)
	require.Equal(t, []uint64{91, 2, 3}, others)
}

func TestTheOpenPlacesGoToTheHighestBurns(t *testing.T) {
	w := newWorld(t)
	var block []*wire.MsgTx
	for _, post := range [][2]uint64{{1, 0}, {2, 0}, {3, 5}, {3, 5}, {4, 1}, {5, 9}} {
		block = append(block, carrier(t, (&ledger.Anchor{Height: post[0]}).Op(), post[1]))
	}
	open, others := w.kept(block...)
	require.Equal(t, []uint64{1, 3, 4, 5}, open)
	require.Empty(t, others)
}

// BenchmarkJunk reads a base block of 4,000 junk anchors, and reports the cost of one.
func BenchmarkJunk(b *testing.B) {
	const count = 4000
	for name, author := range map[string]ledger.Key{"unsigned": {}, "in a producer's name": ledger.KeyOf(ledgertest.Key("producer"))} {
		b.Run(name, func(b *testing.B) {
			w := newWorld(b)
			var block []*wire.MsgTx
			for i := range uint64(count) {
				p := w.posting(ledgertest.Key("stranger"), i, 0)
				p.Producer = author
				block = append(block, carrier(b, p.Op(), 0))
			}
			raw := w.first(block...)
			for b.Loop() {
				parsed, err := w.parse(raw)
				require.NoError(b, err)
				require.LessOrEqual(b, len(parsed.Anchors), base.OpenPlaces)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/anchor")
		})
	}
}
