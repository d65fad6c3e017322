package archive

import (
	"context"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// No chain can go on from a snapshot without the mandate of its turn. Only the turn's first head carries that, and may be months
// older, in a hole. So each snapshot has a copy.
const (
	mandateObject = "mandate"
	// keptMandates reach back to the turn of a snapshot that the chain took a while to make.
	keptMandates = 64
)

func (s *savedSnapshot) isUnder(mandate *ledger.Mandate) bool {
	return mandate.Turn == s.Turn && mandate.Epoch == s.Epoch.Number
}

func (w *snapshotWriter) noteMandate() {
	if now := w.chain.Tip().Tenure; now != nil && (len(w.mandates) == 0 || w.mandates[len(w.mandates)-1] != now) {
		w.mandates = append(w.mandates[max(0, len(w.mandates)-keptMandates):], now)
	}
}

// Mandate returns the unchecked mandate of the turn in which a snapshot was made, or nil.
func (b *Backup) Mandate(ctx context.Context, snapshot uint64) *ledger.Mandate {
	for _, s := range *b.snapshots.Load() {
		if s.Height != snapshot {
			continue
		}
		mandate := new(ledger.Mandate)
		if data, err := b.archive.get(ctx, s.folder()+"/"+mandateObject, 0, maxSnapshotManifestBytes); err == nil && codec.Decode(data, mandate) == nil && s.isUnder(mandate) {
			return mandate
		}
	}
	return nil
}
