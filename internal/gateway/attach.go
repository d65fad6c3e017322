package gateway

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger/codec"
)

// ProofParams ask for the proof in the reply to a submission, which saves a wallet a round trip.
//
// Only recent blocks are proven this way, so a sender cannot choose the cost by sending old transfers
// again. A proof that cannot be made, or that the client has no room for, is left out and never fails the reply.
type ProofParams struct {
	KnownSignersParam
	Proof bool `query:"proof" doc:"Add the proof of what is confirmed. It is left out for a transfer that was confirmed long ago."`
}

// attachedReceipt returns a transfer's receipt, or nil.
func (req *request) attachedReceipt(l *lookup, v verdict, known string) codec.Value {
	if l.entry == nil || !req.history.IsRecent(v.Height) {
		return nil
	}
	receipt, err := req.prover(v.state, known).Receipt(l.entry)
	if err != nil {
		return nil
	}
	return receipt
}

// shortReceipt reports false unless a receipt's short form can say all that the result does. A block may have the same transfer
// with other signatures of its policy, and then the client does not have its bytes.
func (s *submission) shortReceipt(l *lookup, v verdict) (codec.Value, bool) {
	if !s.takesShort || v.Status != api.Confirmed || l.entry == nil || !bytes.Equal(l.entry.Transfer, l.transfer) {
		return nil, false
	}
	receipt := s.attachedReceipt(l, v, s.knownSigners)
	return receipt, receipt != nil
}

// attachedBundle returns the bundle of a batch's confirmed transfers, or nil. It proves the statuses that they have in a state.
func (s *submission) attachedBundle(lookups []*lookup, results []api.Result, now *state) codec.Value {
	var entries []*history.Entry
	for i, l := range lookups {
		if height := results[i].Height; height <= now.shownHeight() && s.history.IsRecent(height) {
			entries = append(entries, l.entry)
		}
	}
	slices.SortFunc(entries, func(a, b *history.Entry) int { return cmp.Compare(a.Place, b.Place) })
	entries = slices.CompactFunc(entries, func(a, b *history.Entry) bool { return a.Place == b.Place })
	bundle, err := s.prover(now, s.knownSigners).BundleOf(entries, true)
	if err != nil || len(entries) == 0 {
		return nil
	}
	return bundle
}
