package base_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (w *world) first(transactions ...*wire.MsgTx) []byte {
	return w.blocks[last(w.grow(w.origin(), 1, easyBits, transactions...))]
}

func (w *world) parse(raw []byte) (*base.Block, error) {
	return base.Parse(w.genesis, raw, []*base.Block{base.Origin(w.genesis)})
}

func TestOnlyWellFormedSignedAndPaidOperationsCount(t *testing.T) {
	w := newWorld(t)
	const height = originHeight + 1
	otherChain := ledger.NewCommitment(ledger.Hash{1}, ledgertest.Key("other chain"), "", 5, height)
	spendable, second, bloated := w.bid("spendable", 5, 5, height), w.bid("second", 5, 5, height), w.anchor(1)
	spendable.TxOut[0].PkScript = spendable.TxOut[0].PkScript[1:]
	second.TxOut = []*wire.TxOut{{Value: 5}, second.TxOut[0]}
	bloated.TxIn[0].SignatureScript = make([]byte, ledger.MaxCarrierBytes)

	b, err := w.parse(w.first(
		carrier(t, []byte("QWc junk"), 9), carrier(t, []byte("QWa junk"), 0), carrier(t, otherChain.Op(), 5),
		spendable, second, bloated, w.bid("cheat", 1000, 999, height), w.bid("early", 5, 5, height+1),
		w.bid("honest", 5, 5, height), w.anchor(7),
	))
	require.NoError(t, err)
	require.Len(t, b.Commitments, 1)
	require.Equal(t, ledger.Ranking{b.Commitments[0].Producer, w.genesis.Ranking[0]}, b.Ranking)
	require.Equal(t, "honest", b.Ranking[0].Address)
	require.Len(t, b.Anchors, 1)
	require.EqualValues(t, 7, b.Anchors[0].Height)
}

func TestEveryAnchorComesWithItsProof(t *testing.T) {
	w := newWorld(t)
	var anchors []*wire.MsgTx
	for n := range 9 {
		anchors = append(anchors, carrier(t, (&ledger.Anchor{Height: uint64(n)}).Op(), uint64(n)))
		b, err := w.parse(w.first(anchors...))
		require.NoError(t, err)
		require.Len(t, b.Anchors, min(n+1, base.OpenPlaces))
		for _, a := range b.Anchors {
			require.True(t, bytes.Contains(a.Transaction, a.Op()))
			require.Equal(t, b.Header.Root(), ledger.BaseRootFromPath(ledger.BaseHash(a.Transaction), a.Index, a.Path))
		}
	}
}

func TestABlockCountsOnlyOnItsParent(t *testing.T) {
	w := newWorld(t)
	_, err := w.parse(w.blocks[last(w.grow(w.origin(), 2, easyBits))])
	require.Error(t, err)
}

func TestASourceCannotAlterABlocksTransactions(t *testing.T) {
	w := newWorld(t)
	raw := w.first(w.anchor(1), w.anchor(2))
	for name, alter := range map[string]func([]*wire.MsgTx) []*wire.MsgTx{
		"hides one":        func(txs []*wire.MsgTx) []*wire.MsgTx { return txs[:2] },
		"hides all":        func([]*wire.MsgTx) []*wire.MsgTx { return nil },
		"repeats the last": func(txs []*wire.MsgTx) []*wire.MsgTx { return append(txs, txs[2]) }, // the root stays the same
	} {
		var block wire.MsgBlock
		var altered bytes.Buffer
		require.NoError(t, block.Deserialize(bytes.NewReader(raw)))
		block.Transactions = alter(block.Transactions)
		require.NoError(t, block.Serialize(&altered))
		_, err := w.parse(altered.Bytes())
		require.Error(t, err, name)
	}
}

// FuzzParse mines each input's header anew, as a hostile miner would, to get past the checks on it.
func FuzzParse(f *testing.F) {
	w := newWorld(f)
	f.Add(w.first(w.anchor(1), w.bid("a", 5, 5, originHeight+1))[80:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var block wire.MsgBlock
		var ids []ledger.Hash
		if block.Deserialize(bytes.NewReader(slices.Concat(make([]byte, 80), body))) == nil {
			for _, tx := range block.Transactions {
				ids = append(ids, ledger.Hash(tx.TxHash()))
			}
		}
		root, _ := ledger.BaseMerkle(ids, 0)
		header := ledger.NewBaseHeader(w.origin()[0], root, w.genesis.Base.Header.Time(), easyBits)
		for nonce := uint32(1); header.CheckWork(easyBits) != nil; nonce++ {
			header.SetNonce(nonce)
		}
		if b, err := w.parse(slices.Concat(header[:], body)); err == nil {
			var stored base.Block
			require.NoError(t, codec.Decode(codec.Encode(b), &stored))
			require.Equal(t, *b, stored)
		}
	})
}
