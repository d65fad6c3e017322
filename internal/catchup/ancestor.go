package catchup

import (
	"context"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
)

// FetchAncestor returns the head at a height, and its path to the history root of a later head that the caller trusts.
// The heaviest signers keep every head, so it needs no archive.
func (s *Syncer) FetchAncestor(ctx context.Context, height uint64, of *ledger.Head) (*ledger.Signed, []ledger.Hash, error) {
	link, _ := s.fetchLink(ctx, finality.Want{Height: of.Height, Hash: of.Hash(), AncestorHeight: height})
	if link == nil {
		return nil, nil, errLacking
	}
	heads, err := s.FetchHeads(ctx, height, 1, func(heads []ledger.Signed) bool {
		return heads[0].Hash() == link.Ancestor && heads[0].Extras == heads[0].HashExtras()
	})
	if err != nil {
		return nil, nil, err
	}
	return &heads[0], link.Path, nil
}
