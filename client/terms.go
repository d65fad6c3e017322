package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// DefaultLifetime is how long a payment that names no expiry stays valid, in a currency that has a freezer.
	// Without an end, a payment that a freeze has stopped would go through at the unfreeze, perhaps years later.
	DefaultLifetime = 10 * time.Minute
	// lifetimePerQueued is added for each transfer that is ahead, so that the end of a large payout does not expire.
	lifetimePerQueued = 10 * time.Millisecond
	// Never is the ValidUntil of a payment that must not expire, in any currency.
	Never = math.MaxUint64
)

// Why a wallet refuses to sign.
var (
	ErrInsufficientFunds = errors.New("insufficient funds")
	ErrFeeAboveLimit     = errors.New("the fee is above the limit")
	ErrBelowReserve      = errors.New("below the reserve")
	ErrFrozen            = errors.New("the account is frozen")
	ErrNotFrozen         = errors.New("the account is not frozen")
	ErrNotAllowed        = errors.New("the signers lack the role")
	ErrRefReused         = errors.New("the ref already names another payment")
	ErrInvalidPayment    = errors.New("the payment's terms are invalid")
)

// An invalidPaymentError is an ErrInvalidPayment in words of its own.
type invalidPaymentError struct{ error }

func (e invalidPaymentError) Unwrap() []error { return []error{e.error, ErrInvalidPayment} }

// mayPass are the refusals that a newer proof of the account could lift.
var mayPass = []error{ErrInsufficientFunds, ErrFeeAboveLimit, ErrBelowReserve, ErrFrozen, ErrNotAllowed, ErrWrongKeys, ErrNotOpened, errOnlyOldProofs}

// A Payment is an order to a Wallet.
type Payment struct {
	// Ref is your own name for the payment, such as an order number. It is paid at most once, ever: ordering it again only
	// finds out what became of the first. Its hash is public, so keep personal data out of it. See also Wallet.NewRef.
	Ref    string
	To     ledger.Key // in the wallet's currency
	Amount uint64     // of the currency's smallest unit
	Fee    uint64     // 0 for the least in force; any other is raised to that only within LimitFee
	Memo   []byte     // public; at most 64 bytes
	// Expires is how long it may take. The wallet then closes its ref, and the outcome is a proof of paid or of never. Below
	// rule version 4 it is turned into blocks, which an outage stretches.
	Expires time.Duration
	// EndsAt cuts Expires short, and needs it. It is signed as the deadline, so no delay and no slow clock carries the payment past it.
	EndsAt time.Time
	// ValidUntil is the last height that may include it, or Never. If it is 0, ValidFor counts blocks from now. With none of the three,
	// the payment lasts for DefaultLifetime if its currency has a freezer, and otherwise for ever.
	ValidUntil, ValidFor uint64
	// Kind is ledger.Pay if it is left out. The wallet of a currency's freezer may also Freeze, Unfreeze and Admit, which
	// need no amount. To an address that has never been paid they pay the reserve, which opens it. An opener's may Admit, which
	// also opens a pocket.
	Kind ledger.TransferKind
	// Approval goes with the kind Rekey, which needs neither To nor an amount. Its least fee is Currency.RekeyFee. See NewKeyOrder.
	Approval ledger.Approval
	// Pocket goes with the kinds Hold, which the wallet of its home sends, and Take, which begins with NewOrder. To may then
	// be left out: a hold pays the pocket, and a take its payee. To cancel, take to its home.
	Pocket *ledger.Pocket
	// HoldFor is how long a hold keeps the pocket open to its takers: from a second to 30 days. A hold always expires, and
	// its least fee is Currency.HoldFee.
	HoldFor time.Duration
	// EvenIfFrozen pays a receiver, or holds for a payee, that is frozen or not admitted. Without it that is ErrReceiverFrozen.
	EvenIfFrozen bool

	isFirstHold bool       // its pocket is not known to have had one
	early       ledger.Ref // of the order that signEarly has opened for it
	heir        *heir      // if it is ordered anew, after the fence has ended its transfer
}

func (p Payment) kind() ledger.TransferKind { return cmp.Or(p.Kind, ledger.Pay) }

// timeFrom returns how long a payment with Expires may take, if it is ordered at one of the chain's dates.
func (p Payment) timeFrom(date time.Time) time.Duration {
	if p.EndsAt.IsZero() {
		return p.Expires
	}
	return max(min(p.Expires, p.EndsAt.Sub(date)), time.Millisecond)
}

func (p Payment) setsFreeze() bool { return p.Kind.ByFreezer() }

// wasSignedAs leaves out what the wallet may choose: the fee, the expiry, and the amount with which a freeze opens an account.
func (p Payment) wasSignedAs(t ledger.Transfer) bool {
	return t.Kind() == p.kind() && t.To() == p.To && bytes.Equal(t.Memo(), p.Memo) && t.HoldSeconds() == p.holdSeconds() && isSameChange(t.Approval(), p.Approval) &&
		(t.Amount() == p.Amount || !p.kind().NeedsAmount() && t.Amount() > p.Amount)
}

// Checked returns the payment with the receiver that its pocket or approval implies, or says why that account could never send it.
func (p Payment) Checked(from ledger.Key) (Payment, error) {
	p = p.addressed()
	return p, p.check(from)
}

// check refuses a payment that no block could hold. A wallet that stored one would never get past its nonce.
func (p Payment) check(from ledger.Key) error {
	switch {
	case p.rekeys() == p.Approval.IsZero() || p.rekeys() && p.To != p.Approval.Change().Account:
		return errors.New("the kind Rekey needs an Approval, and goes to the account that it changes; no other kind has one")
	case p.To == ledger.Key{} && p.Pocket == nil && !p.Kind.OfPocket():
		return errors.New("the payment names no receiver")
	case p.Amount == 0 && p.kind() == ledger.Pay:
		return errors.New("the amount must be above 0")
	case !p.EndsAt.IsZero() && p.Expires == 0:
		return errors.New("a payment with EndsAt needs Expires, which that cuts short")
	case p.Expires < 0 || p.Expires > 0 && p.ValidUntil == Never:
		return errors.New("a payment that expires needs a time above 0, and cannot also be valid for ever")
	case len(p.Memo) > ledger.MaxMemoBytes:
		return fmt.Errorf("a memo has at most %d bytes", ledger.MaxMemoBytes)
	case p.To.Currency() != from.Currency():
		return fmt.Errorf("%s holds currency %d, and the sender holds currency %d; ask the receiver for an address in the sender's", p.To.Address(), p.To.Currency(), from.Currency())
	case p.Kind == ledger.Freeze && (p.To == from || p.To == ledger.NetworkAccountOf(from.Currency())):
		return errors.New("neither the freezer nor the network's account can be frozen")
	}
	return p.checkPocket(from)
}

// checkTerms refuses new payments that could not be confirmed now, but for the funds, and returns what they cost. The caller holds w.mu.
func (w *Wallet) checkTerms(payments []Payment, transfers []ledger.Transfer) (cost uint64, _ error) {
	for i, p := range payments {
		if transfers[i] != nil {
			continue
		}
		if p.ValidUntil != 0 && p.ValidUntil <= w.account.Height {
			return 0, fmt.Errorf("payment %d is valid until block %d, and the chain is at %d", i+1, p.ValidUntil, w.account.Height)
		}
		fee, err := w.feeFor(p)
		if err := cmp.Or(w.checkKeys(p), w.checkControl(p), err); err != nil {
			return 0, fmt.Errorf("payment %d: %w", i+1, err)
		}
		cost += min(p.Amount, math.MaxUint64-cost)
		cost += min(fee, math.MaxUint64-cost)
	}
	return cost, nil
}

// checkFunds refuses a payment that would wait, and go through whenever funds came. The caller holds w.mu.
func (w *Wallet) checkFunds(cost, funds uint64) error {
	if format := w.currency.Format; cost > funds {
		return fmt.Errorf("%w: %s has %s to spend beyond the reserve of %s, and this needs %s",
			ErrInsufficientFunds, w.Key().Address(), format(funds), format(w.reserve()), format(cost))
	}
	return nil
}

// checkControl checks that the wallet's signers may send a payment of this kind. The caller holds w.mu.
func (w *Wallet) checkControl(p Payment) error {
	switch seizes := p.Kind == ledger.Seize; {
	case !w.policy.IsZero() && !w.settings.Has(ledger.Money):
		return fmt.Errorf("%w: nobody can sign under a policy until the network has switched to rule version 2", ErrNotAllowed)
	case p.holds() && !w.settings.Has(ledger.Money):
		return fmt.Errorf("%w: nobody can hold until the network has switched to rule version 2", ErrNotAllowed)
	case p.setsFreeze() && w.key != w.currency.Freezer && (p.Kind != ledger.Admit || !w.isOpener()):
		return fmt.Errorf("%w: %s is not the freezer of its currency; an opener could admit, and do no more", ErrNotAllowed, w.key.Address())
	case seizes && w.policy.Address(w.key.Currency()) != w.currency.SeizesAs():
		return fmt.Errorf("%w: only the currency's seizer may seize, or its issuer if it has none", ErrNotAllowed)
	case seizes && w.key == w.currency.Issuer:
		return fmt.Errorf("%w: the issuer's account cannot be seized", ErrNotAllowed)
	case seizes && !w.account.Frozen:
		return fmt.Errorf("%w: freeze %s before you seize from it", ErrNotFrozen, w.key.Address())
	case !seizes && w.account.Frozen:
		return w.errFrozen()
	case p.Kind == ledger.Take && w.account.Deadline <= w.account.Height:
		return fmt.Errorf("%w: its deadline was block %d, and the chain is at %d", ErrPocketNotOpen, w.account.Deadline, w.account.Height)
	case p.Kind == ledger.Take && p.Fee > w.currency.MinFee:
		return fmt.Errorf("a take pays exactly the least fee, which is %s", w.currency.Format(w.currency.MinFee))
	}
	return nil
}

func (w *Wallet) errFrozen() error {
	return fmt.Errorf("%w: %s cannot send until the freezer of %s admits or releases it", ErrFrozen, w.key.Address(), w.currency.Code)
}

// mayFreeze reports whether anyone can freeze the currency's accounts. The caller holds w.mu.
func (w *Wallet) mayFreeze() bool { return w.currency.Freezer != ledger.Key{} }

// lastHeight returns the last that a payment allows, or 0 for none. The usual number of blocks, if that is above 0, is for a
// payment that names no height. The caller holds w.mu.
func (w *Wallet) lastHeight(p Payment, usual uint64) uint64 {
	switch {
	case p.ValidUntil == Never:
		return 0
	case p.ValidUntil != 0 || p.ValidFor == 0 && usual == 0:
		return p.ValidUntil
	}
	// It counts from where the chain can be by now, since the proof may be old, and the payment must not be born expired.
	now := w.account.Height + w.blocksIn(max(w.chainTimeAt(time.Now()).Sub(w.account.Proof.Header.Time()), 0))
	return now + min(cmp.Or(p.ValidFor, usual), math.MaxInt64)
}

func (w *Wallet) blocksIn(d time.Duration) uint64 {
	return uint64(d / w.settings.BlockInterval(w.client.Genesis()))
}
