package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// Anyone can link heads, and give each a copy of a certificate that was made for another block.
func TestInventedHeadsCostNoMoreToRefuteForBeingMany(t *testing.T) {
	signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 8)...)
	genesis := signers.Founding(ledger.NewestRuleVersion)
	ours := genesis.Tip().After(signers.Sign(genesis.ChainID(), signers.Next(genesis.Tip()).Head))
	var invented []*ledger.Tip
	for tip := ours; len(invented) < maxHeads; invented = append(invented, tip) {
		tip = tip.After(ledger.Signed{Head: signers.Next(tip).Head, Certificate: ours.Certificate})
	}

	// Working on a certificate allocates, so this counts work without a clock.
	allocations := testing.AllocsPerRun(1, func() { require.Error(t, checkSignatures(ours, invented)) })
	require.Less(t, allocations, float64(maxHeads))
}
