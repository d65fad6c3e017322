package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A proposal may be a quarter of the slack late, so its turn can end three quarters of the slack after the seal.
func TestUnderAnySlackAProducerFindsItsBlockStuckBeforeItsTurnEnds(t *testing.T) {
	for _, slack := range []time.Duration{ledger.MinSlack, time.Second, ledger.DefaultSlack, ledger.MaxSlack} {
		story := storyOf(t).Amend(func(s *ledger.Settings) {
			s.RuleVersion = ledger.NewestRuleVersion
			s.SetPace(ledger.Pace{SlackMillis: uint32(slack.Milliseconds())})
		}).Grow(2)
		synctest.Test(t, func(t *testing.T) {
			w := newWorkshop(t, story)
			story.Tell(w.chain, 1)
			w.Lead(tenure.Lead{Mandate: story.Blocks[2].Mandate})
			w.sealNext(t)
			w.order(func() { w.window.last.transfers = 2 * peakWindow })
			require.False(t, w.Spares(peer.MaxReplyBytes+1))

			time.Sleep(slack * 3 / 4)
			require.True(t, w.Spares(peer.MaxReplyBytes+1), "under %s, signers cannot fetch the block", slack)
			w.Lead(tenure.Lead{})
			w.order(func() {
				require.True(t, w.window.cautious, "under %s, false reports would cost it every turn", slack)
				require.NotZero(t, w.window.narrow, "under %s, its next block would be as large", slack)
			})
		})
	}
}
