package history

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/internal/peer/fair"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// loansAtOnce is many, because each mostly waits for the bucket.
const loansAtOnce = 16

var errNoSuchPlace = errors.New("this gateway has no such block or transfer yet")

// Lend answers the call of a gateway that keeps no history.
func (s *Store) Lend(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	var q question
	if err := codec.Decode(call, &q); err != nil {
		return nil, err
	} else if s.archive == nil {
		return codec.Encode(&loan{lacks: &lostBlocks{1, chain.MaxHeight}}), nil
	}
	ctx, cancel := context.WithTimeout(ctx, BucketPatience)
	defer cancel()
	var answer loan
	var err error
	if busy := s.loans.Do(ctx, fair.Party{Key: from}, func() time.Duration {
		began, r := time.Now(), s.Reader(borrower{ctx})
		answer, err = r.lend(&q)
		return time.Since(began) - r.bucketSpent + r.bucketSpent/loansAtOnce
	}); busy != nil {
		return nil, busy
	}
	if hole := chain.HoleIn(err); hole != nil && hole.Cause == chain.GivenUp {
		answer = loan{lacks: (*lostBlocks)(&hole.Span)}
	} else if err != nil {
		return nil, chain.NotRead // err may name the bucket, which is no peer's business
	}
	return codec.Encode(&answer), nil
}

func (r *Reader) lend(q *question) (l loan, err error) {
	if q.kind == askHeads || q.kind == askPages {
		l.proofs = make([]proof, len(q.places))
		for i := 0; i < len(q.places) && err == nil; i++ {
			l.proofs[i], err = r.lendProof(q, q.places[i])
		}
		return l, err
	}
	if q.Low >= q.High || (q.High-1).Height() > r.memory.Load().tip {
		return l, errNoSuchPlace
	}
	if q.kind == askFind {
		found, err := r.Find(q.subject, chain.Span{First: q.Low.Height(), Last: (q.High - 1).Height()})
		if found != nil {
			l.places = []chain.Place{found.Place}
		}
		return l, err
	}
	entries, rest, err := r.Page(q.Query)
	for _, e := range entries {
		l.places = append(l.places, e.Place)
	}
	switch l.low, l.high = q.Low, q.High; {
	case rest != nil && q.Backward:
		l.low = rest.High
	case rest != nil:
		l.high = rest.Low
	}
	return l, err
}

func (r *Reader) lendProof(q *question, place chain.Place) (p proof, err error) {
	if max(place.Height(), q.above) > r.memory.Load().tip {
		return p, errNoSuchPlace
	}
	signed, err := r.Signed(place.Height())
	if err != nil {
		return p, err
	}
	if p.signed = *signed; q.above > signed.Height {
		p.historyPath, err = r.HistoryPath(signed.Height, q.above)
	}
	if err != nil || q.kind == askHeads {
		return p, err
	} else if place.Position() >= int(signed.Count) {
		return p, errNoSuchPlace
	}
	start := pageStart(place)
	count := min(archive.PageTransfers, int(signed.Count)-start.Position())
	for at := 0; at < count; at += index.PageTransfers {
		transfers, err := r.pageAt(start + chain.Place(at))
		if err != nil {
			return p, err
		}
		for _, t := range transfers {
			p.transfers = append(p.transfers, t...)
		}
	}
	path, err := r.transferPath(start)
	if err == nil {
		p.pagePath = path[bits.Len(uint(count-1)):] // without the steps inside the page
	}
	return p, err
}

func pageStart(place chain.Place) chain.Place { return place - place%archive.PageTransfers }

// A borrower is the Caller for another gateway's question.
type borrower struct{ context.Context }

// Await does not wait: what is borrowed is old, so the index lacks it only while it is being rebuilt.
func (borrower) Await(<-chan struct{}) bool { return false }
func (borrower) Yield()                     {}
func (b borrower) Reserve(int) error        { return b.Err() }

func (b borrower) AskBucket(_ time.Duration, read func(context.Context) error) error { return read(b) }
