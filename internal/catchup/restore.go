package catchup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A node may lack part of a committed block for two reasons: its disk damaged it, or it skipped it and means to keep
// all history (gap.go). Each has its own search, so that a signer's one bad record never waits behind a year's gap.
// What they find is fetched and checked in the same way, and needs no tracker: the chain knows each hash.

const repairInterval = 100 * time.Millisecond

// repairBackoff follows a repair for which no peer had the data.
var repairBackoff = wait.Backoff{First: 500 * time.Millisecond, Last: time.Minute}

// A setback is a repair that failed.
type setback struct {
	failures int
	next     time.Time
}

// repairDamage restores what the chain finds damaged.
func (s *Syncer) repairDamage(ctx context.Context) error {
	setbacks := map[chain.Damage]setback{}
	for wait.For(ctx, repairInterval) {
		damaged := s.chain.Damaged()
		pending := make(map[chain.Damage]bool, len(damaged))
		for _, d := range damaged {
			pending[d] = true
		}
		maps.DeleteFunc(setbacks, func(d chain.Damage, _ setback) bool { return !pending[d] })
		for _, d := range damaged {
			if !pending[d] || time.Now().Before(setbacks[d].next) || ctx.Err() != nil {
				continue
			}
			switch err := s.repairOne(ctx, d, pending); {
			case isFatal(err):
				return err
			case errors.Is(err, errLacking):
				failures := setbacks[d].failures + 1
				setbacks[d] = setback{failures, time.Now().Add(repairBackoff.After(failures))}
			}
		}
	}
	return nil
}

// repairOne also mends the pending heads just below a damaged one, and takes them out of pending.
func (s *Syncer) repairOne(ctx context.Context, d chain.Damage, pending map[chain.Damage]bool) error {
	if !d.Head {
		signed, err := s.chain.Signed(d.Height)
		if err != nil {
			return err
		}
		_, err = s.restoreBodies(ctx, &signed.Head)
		return err
	}
	if _, err := s.chain.HashAt(d.Height); err != nil {
		return err // the head above is lost too, and has now been listed
	}
	span := chain.Span{First: d.Height, Last: d.Height}
	for span.Len() < archivedHeads && pending[chain.Damage{Height: span.First - 1, Head: true}] {
		span.First--
	}
	err := s.restoreHeads(ctx, span)
	for ; err == nil && d.Height >= span.First; d.Height-- {
		delete(pending, d)
	}
	return err
}

// restoreHeads fetches at most archivedHeads, just below one that the chain knows.
func (s *Syncer) restoreHeads(ctx context.Context, span chain.Span) error {
	return s.askHeads(ctx, span, func(heads []ledger.Signed) error { return blame(s.chain.RestoreHeads(heads)) })
}

// restoreBodies fetches the transfers of rising heads side by side, and saves those that come with one fsync. If any
// does not come, it returns the highest such height, and why.
func (s *Syncer) restoreBodies(ctx context.Context, heads ...*ledger.Head) (missing uint64, err error) {
	blocks, errs := make([]*ledger.Block, len(heads)), make([]error, len(heads))
	var fetchers sync.WaitGroup
	for i, head := range heads {
		fetchers.Go(func() { blocks[i], errs[i] = s.FetchBody(ctx, head) })
	}
	fetchers.Wait()
	for i, head := range heads {
		if errs[i] != nil {
			missing, err = head.Height, errs[i]
		}
	}
	if err := s.chain.RestoreBodies(slices.DeleteFunc(blocks, func(b *ledger.Block) bool { return b == nil })...); err != nil {
		return heads[len(heads)-1].Height, fromChain(err)
	}
	return missing, err
}
