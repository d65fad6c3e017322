package client

import (
	"context"
	"iter"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// An ActivityType says what a block did to an account.
type ActivityType string

// Only PaymentReceived is a deposit. The other types that bring money in are no customer's payment.
const (
	PaymentReceived ActivityType = "payment.received" // also from a pocket to its payee, by a take or an exchange
	PaymentSent     ActivityType = "payment.sent"
	SeizureReceived ActivityType = "seizure.received" // the account got what was seized from another
	AccountSeized   ActivityType = "account.seized"
	AccountFrozen   ActivityType = "account.frozen" // its amount, if any, opened the account
	AccountUnfrozen ActivityType = "account.unfrozen"
	AccountAdmitted ActivityType = "account.admitted" // which undoes no freeze
	SupplyRaised    ActivityType = "supply.raised"    // the account is the issuer
	HoldSent        ActivityType = "hold.sent"
	HoldReceived    ActivityType = "hold.received" // the account is the pocket; its payee has nothing until a take
	RefundSent      ActivityType = "refund.sent"
	RefundReceived  ActivityType = "refund.received" // the account's own money is back from a pocket
	FreezerActed    ActivityType = "freezer.acted"   // the account froze, unfroze or admitted another, and paid it the amount
	FeePaid         ActivityType = "fee.paid"        // the account paid itself, as wallets do to use up a nonce; only the fee left it
	HoldOffered     ActivityType = "hold.offered"    // the account is the pocket's payee, and has nothing until a take
	HoldTaken       ActivityType = "hold.taken"      // the account is the home of a pocket that has paid its payee
	HoldCancelled   ActivityType = "hold.cancelled"  // the account is the payee of a pocket whose takers have paid its home
	HoldSeized      ActivityType = "hold.seized"     // the account is the home or the payee of a pocket from which the amount was seized
	KeysChanged     ActivityType = "keys.changed"    // its amount, if any, came with the change
	RekeySent       ActivityType = "rekey.sent"      // the account paid for the change of another's keys
)

// ActivityTypes lists them all.
var ActivityTypes = []ActivityType{
	PaymentReceived, PaymentSent, SeizureReceived, AccountSeized, AccountFrozen, AccountUnfrozen, AccountAdmitted, SupplyRaised,
	HoldSent, HoldReceived, RefundSent, RefundReceived, FreezerActed, FeePaid, HoldOffered, HoldTaken, HoldCancelled, HoldSeized, KeysChanged, RekeySent,
}

// An Activity is one thing that a block did to one account.
type Activity struct {
	Type     ActivityType
	Account  ledger.Key
	Currency uint8
	Amount   uint64
	Index    uint32          // of the transfer in its block; rises of supply come after the last
	Transfer ledger.Transfer // nil for a rise of supply
}

// Activity yields what the block did to the accounts that are watched, in order. It leaves out the fees that a producer
// earns, and a payment from an account to itself that cost nothing.
func (b *Block) Activity(watched func(ledger.Key) bool) iter.Seq[Activity] {
	return func(yield func(Activity) bool) {
		for i, t := range b.Transfers {
			ofSender, ofReceiver := typesOf(t)
			a := Activity{Type: ofSender, Account: t.From(), Currency: t.Currency(), Amount: t.Amount(), Index: uint32(i), Transfer: t}
			if ofSender == FeePaid || ofSender == KeysChanged {
				a.Amount = 0
			}
			if a.Type != "" && watched(a.Account) && !yield(a) {
				return
			}
			if a.Type, a.Account = ofReceiver, t.To(); a.Type != "" && watched(a.Account) && !yield(a) {
				return
			}
			if a.Type, a.Account = otherParty(t); a.Type != "" && watched(a.Account) && !yield(a) {
				return
			}
			if terms := b.seized[uint32(i)]; terms != nil {
				for _, a.Account = range slices.Compact([]ledger.Key{terms.Home, terms.Payee}) {
					if a.Type = HoldSeized; watched(a.Account) && !yield(a) {
						return
					}
				}
			}
		}
		for i, rise := range b.Rises {
			a := Activity{Type: SupplyRaised, Account: rise.Issuer, Currency: rise.Issuer.Currency(), Amount: rise.Amount, Index: b.Count + uint32(i)}
			if watched(a.Account) && !yield(a) {
				return
			}
		}
	}
}

func typesOf(t ledger.Transfer) (ofSender, ofReceiver ActivityType) {
	switch kind := t.Kind(); {
	case kind == ledger.Freeze:
		return FreezerActed, AccountFrozen
	case kind == ledger.Unfreeze:
		return FreezerActed, AccountUnfrozen
	case kind == ledger.Admit:
		return FreezerActed, AccountAdmitted
	case kind == ledger.Seize && t.From() == t.To():
		return AccountSeized, ""
	case kind == ledger.Seize:
		return AccountSeized, SeizureReceived
	case kind == ledger.Rekey && t.From() == t.To():
		return KeysChanged, ""
	case kind == ledger.Rekey:
		return RekeySent, KeysChanged
	case kind == ledger.Hold:
		return HoldSent, HoldReceived
	case t.IsRefund():
		return RefundSent, RefundReceived
	case t.From() == t.To() && t.Fee() > 0:
		return FeePaid, ""
	case t.From() == t.To():
		return "", ""
	case t.PaysSwept(): // the first rule version allowed it, but the receiver can never spend it
		return PaymentSent, ""
	}
	return PaymentSent, PaymentReceived
}

// findSeizedPockets looks up the terms that seizures do not carry. A pocket whose holds no gateway has any more stays unknown,
// since waiting for it would keep all later blocks from the caller.
func (c *Client) findSeizedPockets(ctx context.Context, b *Block) error {
	for i, t := range b.Transfers {
		if t.Kind() == ledger.Seize && t.From().IsPocket() {
			if b.seized == nil {
				b.seized = map[uint32]*ledger.Pocket{}
			}
			b.seized[uint32(i)], _ = c.PocketTerms(ctx, t.From())
		}
	}
	return ctx.Err()
}

// otherParty is the one of a pocket's home and payee that a transfer leaves out. A return does not name the payee.
func otherParty(t ledger.Transfer) (ActivityType, ledger.Key) {
	if !t.Kind().OfPocket() || t.Kind() == ledger.Return {
		return "", ledger.Key{}
	}
	switch terms := t.Pocket(); {
	case t.Kind() == ledger.Hold:
		return HoldOffered, terms.Payee
	case t.IsRefund():
		return HoldCancelled, terms.Payee
	default:
		return HoldTaken, terms.Home
	}
}
