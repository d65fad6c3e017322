package history

import (
	"context"
	"slices"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// Page returns some of an account's transfers and, unless they were the last, the query for the rest.
// If the disk has part of the page and the archive cannot give the other, the page ends early.
func (r *Reader) Page(q chain.Query) (entries []*Entry, rest *chain.Query, err error) {
	border := min(max(chain.At(r.floor()+1, 0), q.Low), q.High)
	if q.Low.Height() == 0 {
		q.Low = chain.At(1, 0)
	}
	sides := [2]chain.Query{q, q}
	sides[0].High, sides[1].Low = border, border
	if q.Backward {
		sides[0], sides[1] = sides[1], sides[0]
	}
	for _, side := range sides {
		if side.Low >= side.High {
			continue
		}
		side.Limit -= len(entries)
		if side.Limit == 0 {
			return entries, restFrom(q, side), nil
		}
		var more []*Entry
		if side.Low < border {
			more, rest, err = r.archivedHistory(side)
		} else {
			more, rest, err = r.indexedHistory(side)
		}
		entries = append(entries, more...)
		switch {
		case err != nil && len(entries) == 0:
			return nil, nil, err
		case err != nil:
			return entries, restFrom(q, side), nil
		case rest != nil:
			return entries, restFrom(q, *rest), nil
		}
	}
	return entries, nil, nil
}

// restFrom returns the query that resumes q at the start of part, in q's direction.
func restFrom(q, part chain.Query) *chain.Query {
	if q.Backward {
		return q.From(part.High - 1)
	}
	return q.From(part.Low)
}

func (r *Reader) indexedHistory(q chain.Query) (entries []*Entry, rest *chain.Query, err error) {
	var places []chain.Place
	err = r.fromIndex(func() (err error) {
		places, rest, err = r.index.History(q)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	c := cursor{Reader: r}
	for i, place := range places {
		if i > 0 && r.bucketSpent > BucketPatience/2 {
			return entries, q.From(place), nil // the rest of the time is for their proofs
		}
		e, err := c.at(place)
		if err != nil && len(entries) > 0 {
			// The next page says why. If that is a hole, a client will go on after it, and must have these by then.
			return entries, q.From(place), nil
		} else if err != nil {
			return nil, nil, err
		}
		if q.Matches(e.Transfer) {
			entries = append(entries, e)
		}
		r.caller.Yield()
	}
	return entries, rest, nil
}

func (r *Reader) archivedHistory(q chain.Query) (entries []*Entry, rest *chain.Query, err error) {
	found, err := fromArchive(r, (q.High - 1).Height(), func(ctx context.Context) (found []*archive.Found, err error) {
		found, rest, err = r.older.History(ctx, q)
		return found, err
	})
	if err != nil {
		return nil, nil, err
	}
	for _, f := range found {
		if q.Matches(f.Transfer) {
			entries = append(entries, entryOf(f))
		}
	}
	return entries, rest, nil
}

// CandidateStride is how many of a block's positions Candidates looks at, which bounds its memory.
const CandidateStride = 4096

// Candidates returns every place in one block where some accounts may be named, in order. It begins at low, and gets
// as far as high, which is no further than end. For a block in memory that takes no read of the index, and no wait for it.
func (r *Reader) Candidates(accounts []ledger.Key, low, end chain.Place) (places []chain.Place, high chain.Place, err error) {
	height, high := low.Height(), min(end, low+CandidateStride)
	recent := r.recent(height)
	if recent == nil && height <= r.floor() {
		places, err = r.candidatesInBlock(accounts, low)
		return places, end, err
	}
	for _, account := range accounts {
		if recent != nil {
			for position := range recent.mentioning(account, low.Position(), high.Position()) {
				places = append(places, chain.At(height, position))
			}
			continue
		}
		err := r.fromIndex(func() error {
			found, _, err := r.index.History(chain.Query{Account: account, Low: low, High: high, Limit: CandidateStride})
			places = append(places, found...)
			return err
		})
		if err != nil {
			return nil, low, err
		}
	}
	slices.Sort(places)
	return slices.Compact(places), high, nil // a transfer may have two of the accounts
}

// candidatesInBlock reads the rest of a block that is not indexed, which is one read of the archive for any
// number of accounts.
func (r *Reader) candidatesInBlock(accounts []ledger.Key, low chain.Place) (places []chain.Place, err error) {
	block, err := r.Block(low.Height())
	if err != nil {
		return nil, err
	}
	wanted := make(map[ledger.Key]bool, len(accounts))
	for _, account := range accounts {
		wanted[account] = true
	}
	for position := low.Position(); position < len(block.Transfers); position++ {
		if t := block.Transfers[position]; wanted[t.From()] || wanted[t.To()] {
			places = append(places, chain.At(block.Height, position))
		}
	}
	return places, nil
}

// CanFollow fails if an account's transfers cannot now be read from a place on, as far as can be told without reading them all.
func (r *Reader) CanFollow(account ledger.Key, from chain.Place) (err error) {
	if from.Height() <= r.memory.Load().floor() { // only a read tells whether the archive answers
		_, _, err = r.Page(chain.Query{Account: account, Low: from, High: from + 1, Limit: 1})
	}
	if gap := r.gap(); err == nil && gap.Len() > 0 && from.Height() <= gap.Last {
		return &chain.Missing{Span: gap, Cause: chain.NotFetched}
	}
	return err
}
