package gateway

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

func (l *lookup) isLeg() bool { return l.transfer != nil && l.transfer.Kind() == ledger.Exchange }

// refuseLoneLegs refuses each leg of an exchange that is not beside its partner, as a block would have them. One that
// is already confirmed or pending gets its status, since a refusal would say that it was not paid.
func (req *request) refuseLoneLegs(parsed []*lookup) {
	for i := 0; i < len(parsed); i++ {
		if !parsed[i].isLeg() {
			continue
		}
		legs, err := parsed[i:i+1], ledger.ErrLoneLeg
		if i+1 < len(parsed) && parsed[i+1].isLeg() {
			err = ledger.CheckPair(parsed[i].transfer, parsed[i+1].transfer)
		}
		if !errors.Is(err, ledger.ErrLoneLeg) {
			legs, i = parsed[i:i+2], i+1
		}
		for _, l := range legs {
			if req.advance(l); err != nil && l.open() && req.held(l.id) == nil {
				l.refusal = malformed("%v", err)
			} else if !l.open() {
				req.checkDecided(l)
			}
		}
	}
}

// pocketFeeRefusal returns nil unless the outbox has refused a fee for a reason that only a pocket's transfers and closes have.
func (req *request) pocketFeeRefusal(err error, t ledger.Transfer) *api.Problem {
	if !errors.Is(err, accounts.ErrFeeNotLeast) && (t.Kind() != ledger.Hold || !errors.Is(err, accounts.ErrFeeTooLow)) {
		return nil
	}
	currency := req.chain.Tip().Settings.Currencies().Of(t.Currency())
	if t.Kind() != ledger.Hold {
		return api.Needs(api.CodeFeeTooHigh, currency.MinFee, fmt.Sprintf("%v, which is now %s; sign the same %s again with that fee", err, currency.Format(currency.MinFee), usedOnce(t)))
	}
	pocket, _ := req.chain.Account(t.To())
	fee := currency.HoldFee(pocket.Deadline == 0)
	return api.Needs(api.CodeFeeTooLow, fee, fmt.Sprintf(
		"this hold's least fee is now %s; %s", currency.Format(fee), raiseFeeAdvice(t)))
}
