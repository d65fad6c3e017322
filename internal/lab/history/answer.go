package history

import "github.com/tallyport/quillway/client/api"

// Saved reports whether the answer says that a transfer is in a signed block.
func (a Answer) Saved() bool {
	return a.Status == api.Confirmed || a.Status == api.Anchored || a.Status == api.Final
}

// Unproven reports whether a proof was asked for, and was missing or false.
func (a Answer) Unproven() bool { return a.Proof == ProofMissing || a.Proof == ProofFalse }

// Paid reports whether the answer ends a wallet's wait with a confirmation.
func (a Answer) Paid() bool { return a.Saved() && !a.Unproven() }

// Never reports whether the answer says that a transfer can never be confirmed.
func (a Answer) Never() bool {
	return a.Status == api.Rejected || a.Code != "" && !a.Retry
}
