package history

import "github.com/tallyport/quillway/client/api"

// Saved reports whether the answer says that a transfer is in a signed block.
func (a Answer) Saved() bool {
	return a.Status == api.Confirmed || a.Status == api.Anchored || a.Status == api.Final
}

// Never reports whether the answer says that a transfer can never be confirmed.
func (a Answer) Never() bool {
	return a.Status == api.Rejected || a.Code != "" && !a.Retry
}
