package catchup

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// Anyone can link heads, and give each a copy of a certificate that was made for another block.
func TestInventedHeadsCostNoMoreToRefuteForBeingMany(t *testing.T) {
	signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 8)...)
	genesis := signers.Genesis()
	ours := genesis.Tip().After(signers.Sign(genesis.ChainID(), signers.Next(genesis.Tip()).Head))
	var invented []*ledger.Tip
	for tip := ours; len(invented) < maxHeads; invented = append(invented, tip) {
		tip = tip.After(ledger.Signed{Head: signers.Next(tip).Head, Certificate: ours.Certificate})
	}

	// Working on a certificate allocates, so this counts work without a clock.
	allocations := testing.AllocsPerRun(1, func() { require.Error(t, checkSignatures(ours, invented)) })
	require.Less(t, allocations, float64(maxHeads))
}

// True heads from elsewhere would pass the chain's checks, and leave the damage where it is.
func TestOnlyTheHeadsThatWereAskedForAreAnAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	signed := w.honest.Grow(3).Signed
	for name, heads := range map[string]signedList{"true": {*signed[2], *signed[3]}, "others": {*signed[1], *signed[2]}, "too few": {*signed[2]}} {
		err := w.answering(&heads).askHeads(t.Context(), chain.Span{First: 2, Last: 3}, func([]ledger.Signed) error { return nil })
		require.Equal(t, name == "true", err == nil, name)
	}
}

// The chain knows restored heads by the last one's height, and has nothing to say about a height that it has not reached.
func TestALiarCannotStopANodeThatRestoresHeads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	signed := w.honest.Grow(3).Signed
	for _, height := range []uint64{0, 3, 4, 1 << 60} {
		heads := signedList{*signed[1], *signed[2]}
		heads[1].Height = height
		n := w.holder(w.honest, 3)
		n.link(func(context.Context, request) ([]byte, error) { return codec.Encode(&heads), nil })
		err := n.restoreHeads(t.Context(), chain.Span{First: 1, Last: 2})
		require.False(t, isFatal(err), "%v", err)
		require.True(t, n.peers.candidates(new(question), n.chain.Tip())[0].lied, "the liar is asked last from now on")
	}
}
