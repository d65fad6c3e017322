package rollcall

import (
	"context"
	"encoding/json"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
)

// ApprovalFile is the last approval that a signer's operator has left in its data folder, for it to hand out.
const ApprovalFile = "approval"

// A heldApproval is the text of an approval's file, which whoever asks for it checks.
type heldApproval struct {
	Proposal ledger.Hash `json:"proposal"`
	text     []byte
}

// HoldApproval has the node answer AskApproval with a file's text. A damaged one counts as none.
func (r *Roll) HoldApproval(text []byte) {
	held := &heldApproval{text: text}
	if len(text) > maxReportBytes || json.Unmarshal(text, held) != nil {
		held = nil
	}
	r.approval.Store(held)
}

// approvalOf answers only those who know the proposal, so that nobody else learns that there is one.
func (r *Roll) approvalOf(proposal []byte) []byte {
	if held := r.approval.Load(); held != nil && string(proposal) == string(held.Proposal[:]) {
		return held.text
	}
	return nil
}

// AskApproval returns the text of a signer's approval of a proposal, unchecked. It is empty if the signer holds none.
func AskApproval(ctx context.Context, network Caller, key ledger.Key, proposal ledger.Hash) ([]byte, error) {
	return network.Call(ctx, key, append([]byte{frames.CallApproval}, proposal[:]...), maxReportBytes)
}
