package node

import (
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// withHint gives a vote its hint, once the rules in force show that no peer would refuse it. The voter then takes the one
// square root that each teller, producer and gateway would otherwise take while a block waits.
func withHint(message tenure.Message, tip *ledger.Tip) tenure.Message {
	vote, ok := message.(*tenure.Vote)
	if !ok || !tip.Settings.Has(ledger.HeightWindow) {
		return message
	}
	return &tenure.Vote{Statement: vote.Statement, Signature: vote.Signature, Hint: vote.Signature.Hint()}
}
