package client

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// ReasonFenced is the Reason of a pending transfer that was signed below rule version 4, and that its sender's first ref
// transfer has ended. It is not Rejected, since its payment may have been made anew under its ref.
const ReasonFenced = "this transfer can no longer be confirmed, but its ref may be paid by another; order or cancel the ref to find out"

// An inquiry gathers what is proven of one payment, and has once.Judge decide its outcome.
type inquiry struct {
	*Outcome
	subject  once.Subject
	hasTerms func(ledger.Transfer) bool
	memo     []byte // the payment's
	// evidence leaves the two users to settle, which compares them with the payment.
	evidence           once.Evidence
	refUser, nonceUser *use
	// precedesRefs says that the block of nonceUser is from below rule version 4, and followsRef that the sender had a ref in an earlier one.
	precedesRefs, followsRef bool
}

// inquiryInto is for the outcome of a signed transfer.
func inquiryInto(o *Outcome) *inquiry {
	t := o.Transfer
	subject := once.Subject{IsTagged: isFencedOff(t), MayHideRef: o.mayHideRef, IsClose: t.IsClose()}
	if t.Ref().IsNamed() {
		subject.Naming = once.Named
	} else if t.HasRef() {
		subject.Naming = once.Unnamed
	}
	return &inquiry{Outcome: o, subject: subject, memo: t.Memo(), hasTerms: func(other ledger.Transfer) bool { return haveSameTerms(other, t) }}
}

// undecided returns those of some inquiries that more evidence could decide, and that pass a test.
func undecided(all []*inquiry, passes func(*inquiry) bool) []*inquiry {
	return slices.DeleteFunc(slices.Clone(all), func(q *inquiry) bool {
		return !q.isOpen() || q.refUser != nil || q.nonceUser != nil || !passes(q)
	})
}

// takeSender takes a proof of the sender of the inquiry's transfer.
func (q *inquiry) takeSender(sender senderProof) {
	t, e := q.Transfer, &q.evidence
	e.NonceIsFree, e.NonceIsUsed = isExact(t) && t.SignedNonce() >= sender.Nonce, isExact(t) && t.SignedNonce() < sender.Nonce
	e.IsFenced, e.Ends = sender.Fenced || sender.Rekeyed, sender.ends(t)
}

// settle gives the outcome the verdict on what has been gathered so far.
func (q *inquiry) settle() {
	e, user := q.evidence, q.refUser
	if user != nil {
		e.RefUser = new(user.judgedBy(q.hasTerms))
		e.RefUser.IsItself = user.ID == q.ID
		e.RefUser.IsClose = e.RefUser.IsClose && !ClosesAnother(user.Transfer, q.memo)
	} else if user = q.nonceUser; user != nil {
		t := user.Transfer
		e.NonceUser = &once.Use{
			IsItself: user.ID == q.ID, SameTerms: samePayment(t, q.Transfer), DiffersInFee: !t.HasRef() && equalButForFee(t, q.Transfer),
			BeforeFence: isFencedOff(t) || q.precedesRefs, AfterFence: t.HasRef() || t.IsRow() || q.followsRef,
		}
	}
	switch verdict := once.Judge(q.subject, e); {
	case verdict.Do == once.Paid:
		q.confirmBy(*user)
	case verdict.Do == once.Rejected:
		if q.reject(verdict.Reason); q.refUser != nil {
			q.Rival = user.ID
		}
	case verdict.Reason == once.Fenced:
		q.Reason = ReasonFenced
	case verdict.Reason == once.KeysChanged:
		q.Reason = ReasonKeysChanged
	case verdict.Reason == once.TermsUnknown:
		q.Reason = fmt.Sprintf("its ref has paid the transfer %s and will pay no other, but no gateway shows whether that had these terms", user.ID)
	case verdict.Reason == once.OtherFee:
		q.Reason = fmt.Sprintf("its nonce was used by %s, which differs only in its fee; neither has a tag, so only the sender knows whether they are one payment", user.ID)
	}
}

// confirmBy marks an outcome as paid by a use. The bytes of a confirmed bulk transfer also say what became of its rows.
func (o *Outcome) confirmBy(u use) {
	if o.ID = u.ID; u.Transfer != nil {
		o.Transfer = u.Transfer
	}
	if o.Status, o.Reason, o.Height, o.BlockHash, o.Time = Confirmed, "", u.Height, u.BlockHash, u.Time; u.receipt != nil {
		o.confirm(u.receipt)
	}
}

// A use is the confirmed transfer that has a ref or a nonce.
type use struct {
	Entry
	receipt *Receipt // nil if it is not at hand
}

func useOf(r *Receipt) use { return use{entryOf(r), r} }

// judgedBy gives the use of a ref the form that the rules take, given whether a transfer has the payment's terms. With no such
// test any terms will do.
func (u use) judgedBy(hasTerms func(ledger.Transfer) bool) once.Use {
	if u.Transfer == nil {
		return once.Use{SameTerms: hasTerms == nil, IsUnseen: hasTerms != nil}
	}
	reason, _ := splitClose(u.Transfer.Memo())
	return once.Use{SameTerms: hasTerms == nil || hasTerms(u.Transfer), IsClose: u.Transfer.IsClose(), Memo: reason}
}

// haveSameTerms compares what a ref stands for. The rest may change each time that its transfer is signed.
func haveSameTerms(a, b ledger.Transfer) bool {
	return a.Kind() == b.Kind() && a.To() == b.To() && a.Amount() == b.Amount() && a.HoldSeconds() == b.HoldSeconds() && bytes.Equal(a.Memo(), b.Memo()) &&
		isSameChange(a.Approval(), b.Approval()) && a.SameRows(b)
}

// isFencedOff reports whether a transfer is one that its sender's fence refuses.
func isFencedOff(t ledger.Transfer) bool { return len(t.Tag()) > 0 && t.Kind().MayHaveRef() }
