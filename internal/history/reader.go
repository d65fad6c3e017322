package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/ledger"
)

// BucketPatience is how long a Reader waits for the bucket, in all.
const BucketPatience = 4 * time.Second

// A Caller is whoever a Reader works for. It decides how long to wait, and how much of the process to take.
type Caller interface {
	// Await waits for the index to grow, and reports false if the caller gives up first.
	Await(grown <-chan struct{}) bool
	// Yield comes between the steps of a long read, and may let others go first.
	Yield()
	// Reserve comes before a whole block is read, which can be many megabytes.
	Reserve(bytes int) error
	// AskBucket runs a read of the bucket for no longer than a time.
	AskBucket(longest time.Duration, read func(context.Context) error) error
}

// A Reader answers one caller's questions, one at a time.
type Reader struct {
	*Store
	caller      Caller
	bucketSpent time.Duration

	lastHead  *ledger.Signed // a page of history names one block many times
	lastPage  *archive.Page
	lastBlock *ledger.Block // of which no single page could be read
	lastBulk  chain.Place   // whose rows span many pages
	lastRows  []ledger.Transfer

	lastDigest *digest
}

// Reader returns a value, so that a request can hold one without allocating.
func (s *Store) Reader(caller Caller) Reader { return Reader{Store: s, caller: caller} }

// Forget lets go of what was last read, which a caller should not keep while it waits for a block.
func (r *Reader) Forget() {
	r.lastHead, r.lastPage, r.lastBlock, r.lastDigest, r.lastBulk, r.lastRows = nil, nil, nil, nil, 0, nil
}

// Renew begins BucketPatience again, for a caller whose questions never end.
func (r *Reader) Renew() { r.bucketSpent = 0 }

// fromIndex runs a read of the index, waiting for the index to reach what it asks about.
func (r *Reader) fromIndex(read func() error) error {
	for {
		grown := *r.indexed.Load()
		if err := read(); !errors.Is(err, index.ErrNotReached) {
			return err
		}
		if r.caller.Await(grown) {
			continue
		}
		if gap := r.gap(); gap.Len() > 0 {
			return &chain.Missing{Span: gap, Cause: chain.NotFetched}
		}
		return r.notIndexed()
	}
}

// fromArchive runs a read of the archive, for blocks up to a height.
func fromArchive[T any](r *Reader, through uint64, read func(context.Context) (T, error)) (result T, err error) {
	if r.older == nil {
		return result, dropped(chain.Span{First: 1, Last: through})
	}
	began := time.Now()
	err = r.caller.AskBucket(BucketPatience-r.bucketSpent, func(ctx context.Context) (err error) {
		result, err = read(ctx)
		return err
	})
	r.bucketSpent += time.Since(began)
	return result, err
}

// dropped is the error of a gateway with no archive. Unless it is told of a hole, a client takes the failure for a passing
// one, and asks again for ever.
func dropped(blocks chain.Span) error {
	return fmt.Errorf("this gateway keeps only recent blocks: %w", &chain.Missing{Span: blocks, Cause: chain.GivenUp})
}
