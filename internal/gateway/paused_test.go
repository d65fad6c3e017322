package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// It has read the anchor of a block that it lacks, but its node has yet to notice that it is cut off.
func TestAGatewayThatHasJustWokenGivesNoLowerStatusForItsOwnToken(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		w := newWorld(t, rules)
		s, other, paid := w.open(), w.open(), w.pay(0, 1, 0)
		w.seal(paid)
		seen := s.settle().about(paid, "").seen
		s.cutOff()
		s.woken.Store(true)
		w.seal()
		w.anchor(ledger.FinalDepth)
		require.Equal(t, api.Final, as[api.Transfer](other.settle().about(paid, "")).Status)
		s.eventually(func() bool { return s.now().view.HasAnchorAbove(1) })
		require.Equal(t, api.CodeBehind, s.get("/v1/transfers/"+w.id(paid), seen).Code, "it lowered the status")
	})
}
