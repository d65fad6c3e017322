package tenure_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// Signers pledge on a head, so a hostile producer can leave a certificate of a block that nobody has.
func TestALiarsLockOnNoBlockCostsASuccessorNothing(t *testing.T) {
	if knownbug.Expect(t, "it waits for the block") {
		return
	}
	s := quickProducer(t, 1)
	for signer := range 4 {
		report := &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(1)}
		if signer == 0 {
			report.Pledged = s.proof(ledger.KindPledge, 0, s.block(0))
		}
		s.hear(s.signer(signer), report)
	}
	s.wait(2 * tenure.DefaultTiming.Gather)
	require.NotEmpty(t, asked[tenure.Seal](s), "it waits for the block")
}
