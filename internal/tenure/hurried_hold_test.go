package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestAProducerThatHurriesCannotEndAHoldEarly(t *testing.T) {
	const symptom = "the pocket is due before its time"
	if knownbug.Expect(t, symptom) {
		return
	}
	const held = time.Minute
	s := activeSigner(t, withTipAhead(0))
	blocks := s.hurry(held-time.Second, func() time.Time {
		if s.now.After(s.justAfterTip()) {
			return s.now
		}
		return s.justAfterTip()
	})
	inTime := uint64(blocks - 1) // the last was pledged after the span
	require.LessOrEqual(t, inTime, ledger.DeadlineAfter(0, held, blockInterval), symptom)
}
