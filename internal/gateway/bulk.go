package gateway

import (
	"encoding/hex"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A bulk transfer takes the path of any other, as one transfer. Its own receipt proves which of its rows were paid.

// maxSubmitBytes has room for the longest transfer in hex.
const maxSubmitBytes = 2*ledger.MaxBulkBytes + maxBodyBytes

var errLoneRow = api.NewProblem(api.CodeMalformed, "this is one row of a bulk transfer, and no block has it; only the bulk transfer can be sent")

// isTooLong reports whether a transfer's hex is longer than its first byte allows.
func isTooLong(text []byte) bool {
	if len(text) <= 2*ledger.MaxTransferBytes {
		return false
	}
	first, err := hex.AppendDecode(nil, text[:2])
	return err != nil || !ledger.Transfer(first).IsBulk() || len(text) > 2*ledger.MaxBulkBytes
}

// refuseSignature is for a transfer that no signature vouches for. A row never has one, and is no forgery.
func (req *request) refuseSignature(l *lookup) {
	if l.transfer.IsRow() {
		l.refusal = errLoneRow
		return
	}
	l.refusal = errBadSignature
	req.punishForgery()
}
