package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var gateway = ledger.Key{1}

// storyWithGateway lists the workshop's peer in its first block, and has a second that is empty.
func storyWithGateway(t *testing.T) *chaintest.Story {
	return chaintest.NewUnder(t, ledger.FirstRuleVersion, ledger.BaseGenesis{}, 2).Amend(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		s.Gateways = ledger.Members{{Key: gateway, Name: "gateway", Address: "gateway:1"}}
		s.SetKeepers([]ledger.Key{})
	}).Add(0, func(*ledger.Block) {})
}

func afterFirstBlock(p ledger.Payment) ledger.Payment {
	p.Nonce++
	return p
}

func (w *workshop) toFirstBlock() {
	time.Sleep(time.Until(w.story.Blocks[1].Time()))
	w.story.Tell(w.chain, 1)
	w.tipMoved()
	w.Lead(tenure.Lead{Mandate: w.story.Blocks[2].Mandate})
}

func TestTheFirstBlockAfterAStallWaitsALittleForAGatewayThatWasLostInIt(t *testing.T) {
	story := storyWithGateway(t)
	linger := longestLinger(story.Genesis.Tip())
	for name, c := range map[string]struct {
		payment             ledger.Payment
		lostBefore, returns bool
		least, most         time.Duration
	}{
		"it comes back with a close":  {invoice, false, true, 4 * chunkPeriod, linger - chunkPeriod},
		"it stays away":               {invoice, false, false, linger, linger + chunkPeriod},
		"it was lost long before":     {invoice, true, false, forwardingTime, forwardingTime + chunkPeriod},
		"no payment can be cancelled": {ledger.Payment{To: payer, Amount: 1}, false, false, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withClock(t, story, func(t *testing.T, w *workshop) {
				w.toFirstBlock()
				w.Lead(tenure.Lead{})
				if w.Up(gateway, 0); c.lostBefore {
					w.Down(gateway)
				}
				time.Sleep(time.Until(story.Blocks[2].Time()))
				story.Tell(w.chain, 2)
				w.tipMoved()
				if w.send(afterFirstBlock(c.payment)); !c.lostBefore {
					w.Down(gateway)
				}
				time.Sleep(time.Minute)
				if c.returns {
					time.AfterFunc(3*chunkPeriod, func() {
						w.Up(gateway, 0)
						w.forward(afterFirstBlock(cancelled))
					})
				}
				began := time.Now()
				w.Lead(tenure.Lead{Mandate: story.Blocks[2].Mandate})
				block := w.sealAt(t, began)
				require.WithinRange(t, block.Time(), began.Add(c.least), began.Add(c.most))
				require.Len(t, block.Transfers, 1)
				require.Equal(t, c.returns, block.Transfers[0].IsClose())
			})
		})
	}
}

func TestAStuckBlockMayHaveBeenCancelledOnceAGatewayIsLost(t *testing.T) {
	withClock(t, storyWithGateway(t), func(t *testing.T, w *workshop) {
		w.toFirstBlock()
		w.Up(gateway, 0)
		w.send(afterFirstBlock(invoice))
		block := w.sealAt(t, time.Now())
		time.Sleep(time.Minute)
		require.Empty(t, w.events)
		w.Down(gateway)
		time.Sleep(cancelsLookEvery + chunkPeriod)
		synctest.Wait()
		require.NotEmpty(t, w.events)
		require.Equal(t, tenure.Cancelled{Hash: block.Hash()}, <-w.events)
	})
}
