package bitcoin

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/lab/knownbug"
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

// newAnchoring returns a function that posts an anchor of some length from a wallet's only coin. It gives the rate that the anchor pays.
func newAnchoring(t *testing.T, feeRate, most int64) func(bytes int) float64 {
	key, funding := NewKey(), wire.OutPoint{Index: 7}
	w := newWallet(nil, Config{Key: &key, FundedHeight: 1}, fees{most: most})
	w.feeRate, w.settled[funding] = feeRate, coin{at: funding, satoshis: satoshisPerBitcoin}
	worth := map[wire.OutPoint]int64{funding: satoshisPerBitcoin}
	return func(bytes int) float64 {
		output, err := base.OpOutput(append([]byte("QWa"), make([]byte, bytes)...), 0)
		require.NoError(t, err)
		tx, err := w.pay(output, "QWa")
		require.NoError(t, err)
		spent, change := tx.TxIn[0].PreviousOutPoint, tx.TxOut[1].Value
		w.waiting[spent.String()], worth[wire.OutPoint{Hash: tx.TxHash(), Index: 1}] = tx, change
		return float64(worth[spent]-change) / float64(vBytes(tx))
	}
}

func TestALongerAnchorPaysAHigherRateThanTheOneThatItReplaces(t *testing.T) {
	post := newAnchoring(t, 100, defaultMaxFeeRate)
	last := post(200)
	require.InDelta(t, 100, last, 0)
	for range 2 {
		rate := post(205)
		require.GreaterOrEqual(t, rate, last+1)
		require.Less(t, rate, last+1.4, "which allows for a short signature's byte")
		last = rate
	}
}

func TestAReplacementPaysAHigherRateThanTheTransactionWhoseCoinItSpends(t *testing.T) {
	spent := coin{satoshis: satoshisPerBitcoin}
	anchor := func(bytes int, fee int64, signatureBytes int) *wire.MsgTx {
		witness := wire.TxWitness{make([]byte, signatureBytes), make([]byte, 33)}
		return &wire.MsgTx{TxIn: []*wire.TxIn{{Witness: witness}}, TxOut: []*wire.TxOut{{PkScript: make([]byte, bytes)}, {Value: spent.satoshis - fee}}}
	}
	const fee = 120_000
	for signatureBytes, witnessVBytes := range map[int]int{70: 27, 72: 28} {
		for _, bytes := range []int{100, 200, 240} {
			old, tx := anchor(200, fee, signatureBytes), anchor(bytes, 0, 72)
			offered := feeToReplace(tx, old, spent, fee+300)
			require.GreaterOrEqual(t, offered, fee+300+vBytes(tx))
			require.Greater(t, float64(offered)/float64(vBytes(tx)), float64(fee)/float64(old.SerializeSizeStripped()+witnessVBytes))
		}
	}
}

func TestNoAnchorPaysARateThatBitcoinCoreRefusesToSend(t *testing.T) {
	const symptom = "Bitcoin Core would refuse it"
	if knownbug.Expect(t, symptom) {
		return
	}
	post := newAnchoring(t, 500, 500)
	for range maxChained + 1 {
		require.LessOrEqual(t, post(200), float64(highestFeeRate), symptom)
	}
}
