package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestInARingOfTwoTheSuccessorToAProducerThatGatewaysComplainOfHasTwiceTheTime(t *testing.T) {
	hasFor := func(ring, gateways []ledger.Key) time.Duration {
		o := newObserverOf(t, ring, withAWindow)
		o.enter(1)
		o.signsOwn()
		o.complainOf(loneLimit, gateways...)
		o.handOff()
		began := o.now
		for o.cause() == "" {
			o.passes(quickInterval)
		}
		return o.now.Sub(began)
	}
	usual := hasFor(standing[:2], nil)
	require.GreaterOrEqual(t, hasFor(standing[:2], listed), usual*3/2-quickInterval)
	require.Equal(t, usual, hasFor(standing[:2], listed[:1]), "one gateway may lie")
	require.Equal(t, usual, hasFor(standing, listed), "hostile producers in a row would each gain it")
}

func TestTheLastHopeMakesNoFirstProposalThatEveryQuorumWouldRefuse(t *testing.T) {
	for name, above := range map[string]uint64{"it is being fetched": 1, "it is above the window": 2 * quickWindow} {
		for locked, proposes := range map[int]bool{1: true, 2: false} {
			o := newObserverOf(t, []ledger.Key{standing[0], winner}, withAWindow, func(s *subject) {
				s.config.Role, s.config.Self, s.config.Crypto = tenure.Producer, winner, tenure.Keys{ChainID: s.chainID, Node: winnerKey}
			})
			o.enter(1)
			o.follows(quickWindow * quickInterval)
			o.complainOf(loneLimit, listed...)
			pledge := ledger.Statement{Kind: ledger.KindPledge, Turn: o.turn(1), Height: o.config.Tip.Height + above, Hash: ledger.Hash{1}}
			o.handOff()
			require.True(t, o.State().Leading)
			seals := func(locked int) bool {
				for signer := range 4 {
					report := &tenure.Status{Tip: o.config.Tip.Anchor(), Mandate: o.State().Mandate}
					if signer < locked {
						report.Pledged = &tenure.Proof{Statement: pledge, Certificate: o.certify(pledge)}
					}
					o.hear(o.signer(signer), report)
				}
				o.wait(tenure.DefaultTiming.Slack)
				return len(asked[tenure.Seal](o.subject)) > 0
			}
			require.Equal(t, proposes, seals(locked), "%s, and %d are locked", name, locked)
			require.True(t, seals(0), "they have given the lock up")
		}
	}
}
