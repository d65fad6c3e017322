package api

// How a request shows passes to a private network's gateway. Either place takes up to MaxPasses, with commas between them.
const (
	PassHeader = "Quillway-Pass"
	// PassParam is for browsers, which ask permission before they send a header, and so lose a round trip.
	PassParam = "pass"
	MaxPasses = 32
)

// PocketParam has the terms of a pocket that is read, since its address does not say who its parties are.
const PocketParam = "pocket"

// AccountParam narrows a read by id to one account's transfers, so that a gateway can say not_found.
const AccountParam = "account"

// Payable answers GET /v1/accounts/{address}/payable. It is only the gateway's word.
type Payable struct {
	Open       bool   `json:"open" doc:"It has been paid before, so a payment need not cover the reserve."`
	Frozen     bool   `json:"frozen" doc:"Its owner could not spend a payment."`
	Unadmitted bool   `json:"unadmitted,omitempty" doc:"It is frozen only because it was born so."`
	Height     uint64 `json:"height" doc:"The block after which this was so."`
}
