package succession

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// holders returns the gateways on which old history depends. If no keepers are named, any listed gateway may have it.
func holders(s *ledger.Settings) ledger.Members {
	if keepers := s.Keepers(); len(keepers) > 0 {
		return keepers
	}
	return s.Gateways
}

// heirs returns the gateways on which history will depend, and how many copies of it they must have. It returns none unless
// the proposal lets a holder go.
func (p *Proposal) heirs() (_ ledger.Members, copies int) {
	next := holders(p.Settings)
	switch {
	case !slices.ContainsFunc(holders(p.CurrentSettings), func(m ledger.Member) bool { return !next.Has(m.Key) }):
		return nil, 0
	case len(p.Settings.Keepers()) == 0:
		return next, 1
	}
	return next, max(ledger.MinKeepers, p.Settings.Copies())
}

// MovesHistory reports whether the proposal lets a gateway go on which old history depends.
func (p *Proposal) MovesHistory() bool {
	heirs, _ := p.heirs()
	return len(heirs) > 0
}

func (r *Roll) askArchived(ctx context.Context, network peer.Network, key ledger.Key) error {
	bucket, err := catchup.AskBucket(ctx, network, key)
	if err == nil {
		r.noteArchived(key, bucket)
	}
	return err
}

func (r *Roll) noteArchived(key ledger.Key, bucket catchup.Bucket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.archived[key] = bucket
}

// historyErr refuses to let a holder go until its heirs have the blocks that signers have dropped. Nothing else would tell its
// operator that its bucket still has the only copy.
func (r *Roll) historyErr() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	set := r.proposal.Next
	dropped := catchup.Believed(set, func(i int) uint64 { return r.archived[set.Signers[i].Key].Archived })
	heirs, copies := r.proposal.heirs()
	whole := map[ledger.Hash]bool{} // by the bucket's name
	var lacking []string
	for _, m := range heirs {
		switch bucket, heard := r.archived[m.Key]; {
		case !heard:
			lacking = append(lacking, Printable(m.Name)+" does not answer")
		case bucket.Name == ledger.Hash{}:
			lacking = append(lacking, Printable(m.Name)+" vouches for no bucket")
		case bucket.Archived == 0:
			lacking = append(lacking, Printable(m.Name)+" is still looking through its bucket, so try again")
		case bucket.Archived < dropped:
			lacking = append(lacking, fmt.Sprintf("%s lacks block %d", Printable(m.Name), bucket.Archived))
		case whole[bucket.Name]:
			lacking = append(lacking, Printable(m.Name)+" shares another's bucket")
		default:
			whole[bucket.Name] = true
		}
	}
	if dropped <= 1 || len(whole) >= copies {
		return nil
	}
	return fmt.Errorf("a gateway that keeps history would go, and signers have dropped the blocks below %d, which those that stay have in %d buckets of the %d needed (%s); "+
		"keep the old gateways and their buckets until the others have fetched it all", dropped, len(whole), copies, strings.Join(lacking, ", "))
}
