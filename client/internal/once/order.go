package once

import (
	"cmp"
	"math"
	"slices"
)

// ClaimLifeMillis is how far a claim may lag behind the account when it is signed. The shortest window of a full network
// is three times as long, and a claim that lapses all the same costs only a signature.
const ClaimLifeMillis = 20_000

// A Naming says where a ref came from, and so what is known of its past.
type Naming string

const (
	// Named is a text of the caller's, which any machine may have ordered at any time.
	Named Naming = "named"
	// Minted is a text from NewRef. No transfer before the checkpoint in that text can have it.
	Minted Naming = "minted"
	// Unnamed is random, and nobody can order it again.
	Unnamed Naming = "unnamed"
)

// The memos of closes. Each but PaidEarlier is the reason of a rejection.
const (
	Cancelled = "cancelled"
	Expired   = "expired"
	NonceUsed = "nonce_used"
	NoFunds   = "insufficient_funds"
	Refused   = "refused"
	// PaidEarlier is followed by the id of the transfer with which an earlier release paid the ref.
	PaidEarlier = "paid"
)

// IsReason reports whether a close may be sent for this reason.
func IsReason(text string) bool {
	return slices.Contains([]string{Cancelled, Expired, NonceUsed, NoFunds, Refused}, text)
}

// An Expiry is the last height and the last date of a block that may have a transfer. Either is 0 for none.
type Expiry struct {
	Height     uint64 `json:"height"`
	DateMillis uint64 `json:"date_ms"`
}

// EndsBy reports whether no block after a checkpoint may have the transfer.
func (e Expiry) EndsBy(c Checkpoint) bool {
	return e.Height != 0 && e.Height <= c.Height || e.DateMillis != 0 && e.DateMillis <= c.DateMillis
}

// A Fate is what has become of a transfer that an earlier release signed, if it is not confirmed.
type Fate string

const (
	// Open may yet be confirmed, or has been ended by the fence. Nobody has been told that its ref is rejected.
	Open Fate = "open"
	// Displaced has lost its nonce to a transfer with no ref, so its ref may have been reported as rejected.
	Displaced Fate = "displaced"
	// Unknown has a nonce that is used, by a transfer that cannot be read.
	Unknown Fate = "unknown"
)

// An Old is the transfer that an earlier release's store has for an order's ref.
type Old struct {
	ValidUntil uint64 `json:"valid_until"`
	Fate       Fate   `json:"fate"`
}

// A Draft is all that varies between the transfers of one order.
type Draft struct {
	Since uint64 `json:"since"`
	Nonce uint64 `json:"nonce"`
	Fee   uint64 `json:"fee"`
	// Close is the memo, if the transfer is a close and not the payment.
	Close string `json:"close"`
}

// An Order is one payment, from when it is given to the wallet until it is decided.
type Order struct {
	Naming Naming `json:"naming"`
	// Clear is a checkpoint up to which no transfer has the ref. Every claim is made from it.
	Clear  Checkpoint `json:"clear"`
	Old    *Old       `json:"old"`
	Expiry Expiry     `json:"expiry"`
	// CloseAtMillis is when to stop waiting for the payment, by the wallet's own clock, or 0 for never.
	CloseAtMillis uint64 `json:"close_at_ms"`
	Fee           uint64 `json:"fee"`
	// GuessedAt is the height of the proof from which the wallet remembered the least fee, if the caller gave no fee.
	// Had the wallet asked first it would have paid the fee in force, so it may still do that once.
	GuessedAt uint64 `json:"guessed_at"`
	// Closing is the memo of the close to send in place of the payment.
	Closing string `json:"closing"`
	// Signed is the last transfer that was signed.
	Signed *Draft `json:"signed"`
	// ExactTries is for how many more of the account's exact nonces the payment is signed, before it makes the usual claim.
	ExactTries int `json:"exact_tries"`

	isOwnClose bool // nobody has asked for the close
	isDoubted  bool // a gateway says that Signed can never be confirmed, and nobody has looked yet
	isStale    bool // it said so, and Signed should make way for a newer claim
	end        *Step
}

// A View is what the wallet knows when it asks for an order's next step.
type View struct {
	NowMillis uint64     `json:"now_ms"`
	Account   Checkpoint `json:"account"` // the newest that is proven
	// Earlier is as for Extend.
	Earlier bool `json:"earlier"`
	// LeastFee is that of this order's payment, and CloseFee that of a close.
	LeastFee uint64  `json:"least_fee"`
	CloseFee uint64  `json:"close_fee"`
	FeeLimit *uint64 `json:"fee_limit"`
	// PricesProven says that those fees are from a recent proof.
	PricesProven bool `json:"prices_proven"`
	// NonceTaken says that another order has a transfer out for the account's exact nonce.
	NonceTaken bool `json:"nonce_taken"`
	// Followed says that the wallet has just tried to take a Follow step. It is not asked for another.
	Followed bool `json:"followed"`
}

// An Action is what to do next for an order.
type Action string

const (
	// Sign signs the step's draft, and sends it.
	Sign Action = "sign"
	// Send sends the last transfer again.
	Send Action = "send"
	// Follow proves the account, reads what it has sent since Order.Clear, and calls Used or Cleared.
	Follow Action = "follow"
	// Wait sends nothing for now.
	Wait Action = "wait"
	// Paid and Rejected end the order.
	Paid     Action = "paid"
	Rejected Action = "rejected"
)

// Why an order waits.
const (
	ForNonce = "nonce" // one transfer at a time may have the account's exact nonce
	ForFee   = "fee"   // a close would cost more than the caller has allowed
	ForOld   = "old"   // an earlier release's transfer may have paid it
)

// A Step is an action, with the draft of a Sign or a Send, or the reason of a Wait or a rejection.
type Step struct {
	Do     Action `json:"do"`
	Draft  Draft  `json:"draft"`
	Reason string `json:"reason"`
}

// Used takes proof that the ref is used. The first proof stands.
func (o *Order) Used(u Use) {
	if o.end == nil {
		o.end = new(u.Verdict())
	}
}

// Cleared takes proof that no transfer up to a checkpoint has the ref.
func (o *Order) Cleared(to Checkpoint) {
	if o.isDoubted = false; to.Height >= o.Clear.Height {
		if o.ExactTries > 0 && o.Signed != nil && o.Signed.Nonce == o.Clear.Nonce && to.Nonce > o.Clear.Nonce {
			o.ExactTries--
		}
		o.Clear = to
	}
}

// Heard takes the code with which a gateway has refused the last transfer.
func (o *Order) Heard(code string) {
	if slices.Contains([]string{"ref_used", "lapsed", Expired, NonceUsed}, code) {
		o.isDoubted, o.isStale = true, true
	}
}

// Forget has the next draft signed, even if it is the last one. The transfer that is out may still be confirmed.
func (o *Order) Forget() { o.Signed.Fee = math.MaxUint64 } // no draft is like that one

// Cancel has the order race its payment with a close. The first reason stands.
func (o *Order) Cancel(reason string) {
	o.Closing, o.isOwnClose = cmp.Or(o.Closing, reason), false
}

// giveUp is Cancel, by the wallet's own decision.
func (o *Order) giveUp(reason string) {
	if o.Closing == "" {
		o.Closing, o.isOwnClose = reason, true
	}
}

// A Retry is what a later call asks of an order that it finds open. A field that it leaves out is zero.
type Retry struct {
	Closing       string `json:"closing"`
	Expiry        Expiry `json:"expiry"`
	CloseAtMillis uint64 `json:"close_at_ms"`
	Fee           uint64 `json:"fee"`
}

// Join has the order heed a retry. The earlier of each end stands, and a fee that is named replaces the order's.
func (o *Order) Join(r Retry) {
	if r.Closing != "" {
		o.Cancel(r.Closing)
	}
	if r.Fee != 0 {
		o.Fee, o.GuessedAt = r.Fee, 0
	}
	o.CloseAtMillis = earlierOf(o.CloseAtMillis, r.CloseAtMillis)
	expiry := Expiry{earlierOf(o.Expiry.Height, r.Expiry.Height), earlierOf(o.Expiry.DateMillis, r.Expiry.DateMillis)}
	if expiry != o.Expiry && o.Signed != nil && o.Signed.Close == "" {
		o.Forget()
	}
	o.Expiry = expiry
}

// earlierOf takes 0 for never.
func earlierOf(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// IsOver reports whether the order will send its payment no more.
func (o *Order) IsOver(v View) bool {
	trial := *o
	trial.closeIfOver(v)
	return trial.Closing != ""
}

// HasLapsed reports whether no block can take the order's last transfer, because it has expired or its nonce is used. One that
// has only lost a try at the exact nonce does not count, since it stands for a transfer with the usual claim.
func (o *Order) HasLapsed(v View) bool {
	return o.Evidence(v).Ends != "" || o.ExactTries == 0 && o.Signed != nil && o.Signed.Since == 0 && o.Signed.Nonce < o.Clear.Nonce
}

// clearBy moves Clear up to the account, if nothing can have used the ref meanwhile.
func (o *Order) clearBy(v View) Checkpoint {
	isUnborn := o.Naming == Unnamed && o.Signed == nil
	if (v.Account.Nonce == o.Clear.Nonce || isUnborn) && v.Account.Height > o.Clear.Height {
		return v.Account
	}
	return o.Clear
}

// Evidence is what the order's checkpoint proves of its payment.
func (o *Order) Evidence(v View) Evidence {
	if o.Expiry.EndsBy(o.clearBy(v)) {
		return Evidence{Ends: Expired, IsWhole: true}
	}
	return Evidence{}
}

// Next returns the next step. After a Sign it takes the draft for signed.
func (o *Order) Next(v View) Step {
	o.Clear = o.clearBy(v)
	if verdict := Judge(Subject{Naming: o.Naming}, o.Evidence(v)); o.end == nil && verdict.Do == Rejected {
		o.end = new(verdict)
	}
	switch {
	case o.end != nil:
		return *o.end
	case !v.Followed && o.mustFollow(v):
		return Step{Do: Follow}
	case o.Old != nil && o.Old.Fate == Unknown:
		return Step{Do: Wait, Reason: ForOld}
	}
	o.closeIfOver(v)
	draft := o.draft(v)
	switch {
	case draft.Close != "" && draft.Fee > o.mostCloseFee(v):
		return Step{Do: Wait, Reason: ForFee}
	case draft.Since == 0 && v.NonceTaken:
		return Step{Do: Wait, Reason: ForNonce}
	case o.Signed != nil && *o.Signed == draft:
		return Step{Do: Send, Draft: draft}
	}
	if o.Signed, o.isStale = &draft, false; draft.Since > 0 {
		o.ExactTries = 0 // this transfer would outlive a later one that lost its nonce
	}
	return Step{Do: Sign, Draft: draft}
}

// needsFence reports whether an earlier release may have signed a transfer for the ref that could still be confirmed.
func (o *Order) needsFence(v View) bool { return v.Earlier && o.Naming == Named && !o.Clear.Fenced }

// isAhead reports whether the last transfer has an exact nonce that Clear has not reached, as one that was signed early may.
// No other may be signed meanwhile. If that were confirmed and forgotten first, this one could still be confirmed too.
func (o *Order) isAhead() bool {
	return o.Signed != nil && o.Signed.Since == 0 && o.Signed.Nonce > o.Clear.Nonce
}

func (o *Order) mustFollow(v View) bool {
	switch {
	case o.isDoubted:
		return true
	case v.Account.Height <= o.Clear.Height:
		return false
	case o.isAhead(), o.ExactTries > 0 && v.Account.Nonce > o.Clear.Nonce:
		return true
	case o.needsFence(v), o.Naming == Unnamed && o.Expiry.EndsBy(v.Account):
		return true
	}
	return o.Naming == Named && o.Signed == nil && v.Account.DateMillis > o.Clear.DateMillis+ClaimLifeMillis
}

// closeIfOver gives up a payment that has had its time. Another machine may order a named ref with a later deadline, so
// only a close can prove that it is never paid. A close also ends the wait while the chain's dates stand still.
func (o *Order) closeIfOver(v View) {
	switch {
	case o.Old != nil && o.Old.Fate == Displaced:
		o.giveUp(NonceUsed)
	case o.Old != nil && Expiry{Height: o.Old.ValidUntil}.EndsBy(o.Clear):
		o.giveUp(Expired)
	case o.Expiry.EndsBy(v.Account), o.CloseAtMillis != 0 && v.NowMillis >= o.CloseAtMillis:
		o.giveUp(Expired)
	}
}

// draft returns the transfer that should be out now. It keeps the last one's claim for as long as that may be good.
func (o *Order) draft(v View) Draft {
	if o.isAhead() {
		return *o.Signed
	}
	d := Draft{Since: o.Clear.Height, Nonce: o.Clear.Nonce, Fee: v.CloseFee, Close: o.Closing}
	if o.needsFence(v) {
		// Only one transfer can have this nonce. If it is this one, its fence ends all that earlier releases signed.
		d.Since = 0
	} else if o.ExactTries > 0 && d.Close == "" && v.Account.Nonce <= d.Nonce { // a hole in history may keep Clear behind
		d.Since = 0
	}
	if o.updateFee(v); d.Close == "" {
		d.Fee = o.Fee
	}
	if last := o.Signed; last != nil && last.Fee == d.Fee && last.Close == d.Close && !o.isStale && (last.Since > 0 || last.Nonce == d.Nonce) &&
		(o.ExactTries == 0 || d.Since == 0) {
		return *last
	}
	return d
}

// mostCloseFee is the limit, if there is one. Otherwise whoever asks for a close agrees to the fee in force, and a close that
// nobody has asked for costs no more than the payment would have.
func (o *Order) mostCloseFee(v View) uint64 {
	switch {
	case v.FeeLimit != nil:
		return *v.FeeLimit
	case o.isOwnClose:
		return o.Fee
	}
	return math.MaxUint64
}

// updateFee follows the prices: both ways, once, for a fee that was remembered, and otherwise upwards within a limit.
func (o *Order) updateFee(v View) {
	isCorrected := o.GuessedAt != 0 && v.PricesProven && v.Account.Height > o.GuessedAt
	if isCorrected {
		o.GuessedAt = 0
	}
	switch isAllowed := v.FeeLimit == nil || v.LeastFee <= *v.FeeLimit; {
	case isAllowed && isCorrected:
		o.Fee = v.LeastFee
	case isAllowed && v.FeeLimit != nil:
		o.Fee = max(o.Fee, v.LeastFee)
	}
	if v.FeeLimit != nil {
		o.Fee = min(o.Fee, *v.FeeLimit)
	}
}
