package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func (o *observer) rests() bool {
	return slices.ContainsFunc(sent[*tenure.Status](o.subject), func(s *tenure.Status) bool { return s.Refusing })
}

// certifies shows the signer the last of the winner's blocks, with its pledge certificate.
func (o *observer) certifies(head ledger.Head) {
	pledge := ledger.Statement{Kind: ledger.KindPledge, Turn: o.turn(0), Height: head.Height, Hash: head.Hash()}
	o.show(&tenure.Proof{Statement: pledge, Certificate: o.certify(pledge)}, head)
}

func TestASignerRestsOnlyIfHeadsHaveStoppedAndTheLastIsCertified(t *testing.T) {
	eachCase(t, map[string]func(*observer, ledger.Head){
		sound:                      func(o *observer, last ledger.Head) { o.certifies(last); o.passes(headLimit + time.Millisecond) },
		"pledges are on their way": func(o *observer, _ ledger.Head) { o.passes(headLimit + time.Millisecond) },
		"a gateway complains":      func(o *observer, last ledger.Head) { o.certifies(last); o.complaint(listed[0]) },
	}, func(t *testing.T, play func(*observer, ledger.Head), isSound bool) {
		o := newQuickObserver(t)
		play(o, o.proposes(1)[0])
		require.NotEmpty(t, o.cause())
		require.Equal(t, isSound, o.rests())

		next := o.proposes(2)[1]
		o.deliver(o.proposes(2)...)
		require.Equal(t, !isSound, o.voted(ledger.KindPledge, next))
		o.passes(tenure.DefaultTiming.Slack / 2)
		require.True(t, o.voted(ledger.KindPledge, next), "its rest has no end")
	})
}

func TestASuccessorProposesAtOnceWhileAQuorumRests(t *testing.T) {
	type story struct {
		resting int
		ago     time.Duration
	}
	lately := tenure.DefaultTiming.Slack / 6
	eachCase(t, map[string]story{sound: {3, lately}, "too few rest": {2, 0}, "their rests may end": {3, lately + time.Millisecond}}, func(t *testing.T, c story, isSound bool) {
		s := newSubject(t, tenure.Producer, withAWindow)
		s.comeBack()
		s.advance(s.block(0))
		for signer := range c.resting {
			s.hear(s.signer(signer), &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(0), Refusing: true, Reply: true})
		}
		s.wait(c.ago)
		s.askForTurn(1, 1, 2, 3)
		require.True(t, s.State().Leading)
		require.Equal(t, isSound, len(asked[tenure.Seal](s)) > 0)
	})
}

func TestWithAWindowASignerAsksForAHandOffAsSoonAsTheProducersLinkCloses(t *testing.T) {
	o := newQuickObserver(t)
	o.proposes(1)
	o.step(tenure.Disconnected{Peer: bidder})
	require.Equal(t, "late", o.cause())
}

func TestASuccessorSendsASignerTheCertificatesThatItLacksOnce(t *testing.T) {
	s := newSubject(t, tenure.Producer, withAWindow)
	s.comeBack()
	behind := s.config.Tip.Anchor()
	for range 3 {
		head := s.block(0)
		s.show(s.proof(ledger.KindSign, 0, head), head)
		s.advance(head)
	}
	s.askForTurn(1, 1, 2, 3)
	s.effects = nil
	s.hear(s.signer(1), &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(1)})
	require.Empty(t, sent[*tenure.Proof](s))
	for range 2 {
		s.hear(s.signer(2), &tenure.Status{Tip: behind, Mandate: s.mandate(1)})
		require.Len(t, sent[*tenure.Proof](s), 3)
	}
}
