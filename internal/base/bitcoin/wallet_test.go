package bitcoin

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
)

func TestWithOneCoinNoAnchorReplacesOneThatABidHangsOn(t *testing.T) {
	key, funding := NewKey(), wire.OutPoint{Index: 7}
	w := newWallet(nil, Config{Key: &key, FundedHeight: 1}, fees{most: defaultMaxFeeRate})
	w.feeRate, w.settled[funding] = blindFeeRate, coin{at: funding, satoshis: satoshisPerBitcoin}
	// post returns the coin that an operation spends and its change. As in a mempool, it takes the place of any other spender.
	post := func(op string, burn uint64) (spent, change wire.OutPoint) {
		output, err := base.OpOutput([]byte(op), burn)
		require.NoError(t, err)
		tx, err := w.pay(output, kindOf([]byte(op)))
		require.NoError(t, err)
		spent = tx.TxIn[0].PreviousOutPoint
		w.waiting[spent.String()] = tx
		return spent, wire.OutPoint{Hash: tx.TxHash(), Index: 1}
	}
	_, afterAnchor := post("QWa first", 0)
	spent, afterBid := post("QWc bid", 5000)
	require.Equal(t, afterAnchor, spent)
	for _, anchor := range []string{"QWa second", "QWa third"} {
		spent, _ = post(anchor, 0)
		require.Equal(t, afterBid, spent, anchor)
	}
}

func TestAStrangersSmallCoinDoesNotStopBids(t *testing.T) {
	for second, paysForBids := range map[int64]bool{20_000: false, satoshisPerBitcoin / 2: true} {
		key, first, gift := NewKey(), wire.OutPoint{Index: 7}, wire.OutPoint{Index: 8}
		w := newWallet(nil, Config{Key: &key, FundedHeight: 1}, fees{most: defaultMaxFeeRate})
		w.feeRate = 1
		w.settled = purse{first: {at: first, satoshis: satoshisPerBitcoin, kind: "QWa"}, gift: {at: gift, satoshis: second}}
		mine := func(op string, burn uint64) (spent wire.OutPoint) {
			output, err := base.OpOutput([]byte(op), burn)
			require.NoError(t, err)
			tx, err := w.pay(output, kindOf([]byte(op)))
			require.NoError(t, err)
			w.apply(w.settled, []*wire.MsgTx{tx}, 0)
			return tx.TxIn[0].PreviousOutPoint
		}
		firstBid := mine("QWc bid", 5000)
		for range 200 { // more anchors than the small coin pays for
			mine("QWa anchor", 0)
			mine("QWc bid", 5000)
		}
		require.Equal(t, paysForBids, firstBid == gift)
	}
}
