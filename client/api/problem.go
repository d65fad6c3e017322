package api

import (
	"net/http"
	"strings"
)

// The codes of refusals. After the first group, the same request may succeed later.
const (
	CodeMalformed    = "malformed"
	CodeBadSignature = "bad_signature"
	CodeTooLarge     = "too_large"
	CodeExpired      = "expired"
	CodeNonceUsed    = "nonce_used"
	CodeRefUsed      = "ref_used"     // another transfer of the sender's has paid or closed the ref
	CodeLapsed       = "lapsed"       // the claim is older than the window; sign a newer one
	CodeFenced       = "fenced"       // the sender uses refs, and the transfer has a tag
	CodeKeysChanged  = "keys_changed" // since it was signed: the sender's, or in a rekey the receiver's
	CodeWrongKeys    = "wrong_keys"   // it is signed under a policy that is not the account's
	CodeNotFound     = "not_found"
	CodeNeedsPass    = "needs_pass" // the network is private; this says nothing of what was asked for
	CodeNotYours     = "not_yours"  // no account of the passes has the transfer, but another may

	CodeFeeTooLow         = "fee_too_low"
	CodeBelowReserve      = "below_reserve"
	CodeInsufficientFunds = "insufficient_funds"
	CodeNonceTooFar       = "nonce_too_far"
	CodeFrozen            = "frozen"
	CodeNotFrozen         = "not_frozen"
	CodeNotAllowed        = "not_allowed"
	CodeFeeTooHigh        = "fee_too_high" // a take pays exactly the least fee
	CodeNotOpen           = "not_open"     // a take's pocket is past its deadline
	CodePocketDue         = "pocket_due"   // a hold's pocket has yet to be refunded
	CodeNotDue            = "not_due"      // a return is not the one that its pocket calls for
	CodeNotOpened         = "not_opened"   // the receiver does not exist, and only an opener can add it
	CodeOverloaded        = "overloaded"
	CodeBehind            = "behind"
	CodeCatchingUp        = "catching_up"
	// CodeHalted says that an alarm has stopped this gateway from showing
	// anything that is not final.
	CodeHalted = "halted"
	// CodeUnavailable says that this gateway cannot read the data now, because
	// it is damaged or was never fetched. Another gateway may have it.
	CodeUnavailable = "unavailable"
)

// Problem is the body of every error: an RFC 9457 problem document.
type Problem struct {
	Type   string `json:"type" doc:"Always about:blank; code tells problems apart."`
	Title  string `json:"title" doc:"The name of the HTTP status."`
	Status int    `json:"status" doc:"The HTTP status."`
	Detail string `json:"detail" doc:"What happened and what to do next."`
	Code   string `json:"code" enum:"malformed,bad_signature,too_large,expired,nonce_used,ref_used,lapsed,fenced,keys_changed,wrong_keys,not_found,needs_pass,not_yours,fee_too_low,below_reserve,insufficient_funds,nonce_too_far,frozen,not_frozen,not_allowed,fee_too_high,not_open,pocket_due,not_due,not_opened,overloaded,behind,catching_up,halted,unavailable" doc:"What went wrong, for programs."`
	Retry  bool   `json:"retry" doc:"Whether the same request may succeed later."`
	Needed uint64 `json:"needed,omitempty,string" doc:"With fee_too_low or fee_too_high, the least fee; with below_reserve, the reserve."`
	Winner string `json:"winner,omitempty" doc:"With ref_used: the id of the transfer that used the ref, if this gateway knows it."`
	Slow   bool   `json:"slow,omitempty" doc:"With behind: the gateway takes blocks in late. If no other answers, send Prefer: wait=30, and it holds the read for up to that many seconds."`
	CutOff bool   `json:"cut_off,omitempty" doc:"With retry: this gateway cannot reach the chain, so ask another at once."`
	Hole   *Hole  `json:"hole,omitempty" doc:"With unavailable, the blocks that the answer depends on and that this gateway lacks."`
}

// A Hole is a run of blocks whose transfers a gateway does not have.
type Hole struct {
	FirstHeight uint64 `json:"first_height" doc:"Of the first block that is missing."`
	LastHeight  uint64 `json:"last_height" doc:"Of the last block that is missing."`
	Lost        bool   `json:"lost" doc:"Its operator has given them up. Otherwise the gateway may have them soon."`
}

// NewProblem returns the problem document for one of the codes above.
func NewProblem(code, detail string) *Problem {
	status, retry := http.StatusServiceUnavailable, true
	switch code {
	case CodeMalformed, CodeBadSignature:
		status, retry = http.StatusBadRequest, false
	case CodeTooLarge:
		status, retry = http.StatusRequestEntityTooLarge, false
	case CodeFeeTooLow, CodeFeeTooHigh, CodeBelowReserve:
		status = http.StatusUnprocessableEntity
	case CodeExpired:
		status, retry = http.StatusUnprocessableEntity, false
	case CodeNonceUsed, CodeRefUsed, CodeLapsed, CodeFenced, CodeKeysChanged, CodeWrongKeys:
		status, retry = http.StatusConflict, false
	case CodeNeedsPass, CodeNotYours:
		status, retry = http.StatusForbidden, false
	case CodeNotFound:
		status, retry = http.StatusNotFound, false
	case CodeInsufficientFunds, CodeNonceTooFar, CodeFrozen, CodeNotFrozen, CodeNotAllowed, CodeNotOpen, CodePocketDue, CodeNotDue, CodeNotOpened:
		status = http.StatusConflict
	case CodeOverloaded:
		status = http.StatusTooManyRequests
	}
	return &Problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: detail, Code: code, Retry: retry}
}

// Needs returns the problem document for a transfer that does not meet a price.
func Needs(code string, needed uint64, detail string) *Problem {
	p := NewProblem(code, detail)
	p.Needed = needed
	return p
}

// Error is one line, whatever the gateway wrote, so that a part of it cannot pass for a line of the caller's.
func (p *Problem) Error() string { return strings.Join(strings.Fields(p.Code+": "+p.Detail), " ") }

// GetStatus returns the HTTP status.
func (p *Problem) GetStatus() int { return p.Status }

// ContentType returns the media type of problem documents.
func (p *Problem) ContentType(string) string { return "application/problem+json" }
