package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/knownbug"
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

// The request has waited at the socket, so the gateway has read neither chain since its pause.
func TestAGatewayThatHasJustWokenAsksTheSignersBeforeATokenCounts(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		w := newWorld(t, rules)
		s, paid := w.open(), w.pay(0, 1, 0)
		w.seal(paid)
		seen := s.settle().about(paid, "").seen
		s.cutOff()
		s.stopBase()
		w.seal()
		w.anchor(ledger.FinalDepth)
		s.final.Store(1)
		s.unsure.Store(true)
		s.woken.Store(true)
		read, sent := later(func() answer { return s.get("/v1/transfers/"+w.id(paid), seen) }), later(func() answer { return s.send(paid, "", seen) })
		require.Equal(t, api.CodeBehind, read().Code, "it lowered the status")
		require.Equal(t, api.CodeBehind, sent().Code, "it lowered the status")
	})
}

func TestATokenStillGetsAStatusAsAStallBegins(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		w := newWorld(t, rules)
		s, paid := w.open(), w.pay(0, 1, 0)
		w.seal(paid)
		seen := s.settle().about(paid, "").seen
		s.woken.Store(true)
		s.unsure.Store(true)
		asked := s.asked.Load()
		read := later(func() answer { return s.get("/v1/transfers/"+w.id(paid), seen) })
		s.eventually(func() bool { return s.asked.Load() > asked })
		s.woken.Store(false)
		require.Equal(t, api.Confirmed, as[api.Transfer](read()).Status)
	})
}

func TestAGatewayWhoseClocksStoodStillGivesNoLowerStatusForAnOlderToken(t *testing.T) {
	if knownbug.Expect(t, "it lowered the status") {
		return
	}
	w := newWorld(t)
	s, paid := w.open(), w.pay(0, 1, 0)
	w.seal(paid)
	seen := s.settle().about(paid, "").seen
	s.cutOff()
	s.stopBase()
	w.anchor(ledger.FinalDepth)
	s.woken.Store(true)
	s.vouchedAt.Store(new(time.Now().Add(time.Second))) // so the signers' last word looks new
	require.Equal(t, api.CodeBehind, s.get("/v1/transfers/"+w.id(paid), seen).Code, "it lowered the status")
}
