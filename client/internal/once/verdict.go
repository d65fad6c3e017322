package once

// What a verdict may give as its reason, besides the memos of closes.
const (
	// Reused rejects a payment whose ref has paid other terms.
	Reused = "ref_reused"
	// RefUsed rejects a close that has lost its ref to another transfer.
	RefUsed = "ref_used"
	// NotSent rejects a payment that has no name, and was never signed.
	NotSent = "not_sent"
	// Fenced and KeysChanged end a transfer. They leave its payment pending if a named ref may still pay that.
	Fenced      = "fenced"
	KeysChanged = "keys_changed"
	// TermsUnknown leaves a payment pending whose ref has paid a transfer that nobody can show.
	TermsUnknown = "terms_unknown"
	// OtherFee leaves a transfer with no ref or tag pending, whose nonce was used by one that differs only in its fee.
	OtherFee = "other_fee"
)

// A Subject is the payment that a verdict is about.
type Subject struct {
	// Naming is empty if it has no ref.
	Naming Naming `json:"naming"`
	// IsTagged says that its sender's fence refuses it.
	IsTagged bool `json:"is_tagged"`
	// MayHideRef says that an earlier release may have signed it for a ref, which only that release's store knows.
	MayHideRef bool `json:"may_hide_ref"`
	IsClose    bool `json:"is_close"`
	// IsUnsigned says that its wallet has signed nothing that could pay it, and never will.
	IsUnsigned bool `json:"is_unsigned"`
}

// A Use is a confirmed transfer that has a subject's ref or nonce, or that an old store has for its ref.
type Use struct {
	IsItself bool `json:"is_itself"`
	// SameTerms says that it is the same payment, signed anew.
	SameTerms bool `json:"same_terms"`
	// IsUnseen says that only its id is known.
	IsUnseen     bool `json:"is_unseen"`
	DiffersInFee bool `json:"differs_in_fee"`
	// IsClose says that it paid nothing, and Memo says why.
	IsClose bool   `json:"is_close"`
	Memo    string `json:"memo"`
	// BeforeFence and AfterFence are both false if it is not known which came first.
	BeforeFence bool `json:"before_fence"`
	AfterFence  bool `json:"after_fence"`
}

// Evidence is what receipts and a proof of the sender show of a subject. Nothing that a gateway merely says may go in it.
type Evidence struct {
	RefUser   *Use `json:"ref_user"`
	NonceUser *Use `json:"nonce_user"`
	// NonceIsFree and NonceIsUsed are both false unless the subject needs its exact nonce.
	NonceIsFree bool `json:"nonce_is_free"`
	NonceIsUsed bool `json:"nonce_is_used"`
	IsFenced    bool `json:"is_fenced"`
	// Ends is Expired or KeysChanged, if no block after the proof can have the subject.
	Ends string `json:"ends"`
	// IsWhole says that there is a receipt for all that the sender has sent from before the subject up to the proof. So its ref
	// is unused unless there is a RefUser, and a used nonce with no NonceUser went to a transfer that has a ref.
	IsWhole bool `json:"is_whole"`
}

// Judge says whether a payment is Paid or Rejected. Otherwise the step is Wait. Every call of a wallet or a client gets its
// rejections here.
func Judge(s Subject, e Evidence) Step {
	switch u := e.NonceUser; {
	case e.RefUser != nil:
		return s.judgeByRef(*e.RefUser)
	case s.Naming == Named || s.Naming == Minted: // any machine may order it again, so only its user decides it
		if e.Ends == KeysChanged {
			return Step{Do: Wait, Reason: KeysChanged}
		}
	case u != nil && (u.IsItself || u.SameTerms):
		return Step{Do: Paid}
	case u != nil && u.DiffersInFee:
		return Step{Do: Wait, Reason: OtherFee}
	case u != nil:
		return s.judgeLostNonce(*u, e.IsFenced)
	case e.NonceIsUsed && e.IsWhole:
		return s.judgeLostNonce(Use{AfterFence: true}, true)
	case e.NonceIsFree && e.IsFenced && s.IsTagged:
		return s.judgeFenced()
	case e.Ends != "" && (e.NonceIsFree || e.IsWhole):
		return Step{Do: Rejected, Reason: e.Ends}
	case s.IsUnsigned:
		return Step{Do: Rejected, Reason: NotSent}
	}
	return Step{Do: Wait}
}

// Verdict is how a use ends every order with its ref.
func (u Use) Verdict() Step { return Judge(Subject{}, Evidence{RefUser: &u}) }

func (s Subject) judgeByRef(u Use) Step {
	switch {
	case u.IsItself:
		return Step{Do: Paid}
	case s.IsClose:
		return Step{Do: Rejected, Reason: RefUsed}
	case u.IsUnseen:
		return Step{Do: Wait, Reason: TermsUnknown}
	case u.IsClose && IsReason(u.Memo):
		return Step{Do: Rejected, Reason: u.Memo}
	case u.IsClose:
		return Step{Do: Rejected, Reason: Cancelled}
	case u.SameTerms:
		return Step{Do: Paid}
	}
	return Step{Do: Rejected, Reason: Reused}
}

// judgeLostNonce is for a transfer whose nonce another has used. If the fence came first, that is what ended a tagged one.
func (s Subject) judgeLostNonce(u Use, isFenced bool) Step {
	if s.IsTagged && (u.AfterFence || s.MayHideRef && isFenced && !u.BeforeFence) {
		return s.judgeFenced()
	}
	return Step{Do: Rejected, Reason: NonceUsed}
}

// judgeFenced is for a transfer that the fence has ended. A wallet then signs anew for its ref, if it had one.
func (s Subject) judgeFenced() Step {
	if s.MayHideRef {
		return Step{Do: Wait, Reason: Fenced}
	}
	return Step{Do: Rejected, Reason: Fenced}
}
