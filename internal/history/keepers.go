package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// nextKeeperAfter is how long one keeper has before another is asked too.
	nextKeeperAfter = 300 * time.Millisecond
	// sparesGet so long to add to a list that enough other keepers have given.
	sparesGet = time.Second
)

// Keepers are the gateways from which one with no archive borrows history.
type Keepers interface {
	// Keepers lists them all, whether or not they can be reached.
	Keepers() []ledger.Key
	// AskKeeper passes a call to a keeper's Store.Lend.
	AskKeeper(ctx context.Context, keeper ledger.Key, call []byte) ([]byte, error)
	// FetchBody returns the block behind a checked head.
	FetchBody(ctx context.Context, head *ledger.Head) (*ledger.Block, error)
	// FetchAncestor asks any peer for the head at a height, and its path to the history root of a checked head.
	FetchAncestor(ctx context.Context, height uint64, of *ledger.Head) (*ledger.Signed, []ledger.Hash, error)
}

var errFalseLoan = errors.New("a keeper's answer is false, or of no use")

// ask returns a *chain.Missing if the keeper will never have some of the blocks that the question is about.
func (b *borrowed) ask(ctx context.Context, keeper ledger.Key, q question, about chain.Span) (*loan, error) {
	reply, err := b.keepers.AskKeeper(ctx, keeper, codec.Encode(&q))
	if err != nil {
		return nil, err
	}
	l := new(loan)
	if err := codec.Decode(reply, l); err != nil || l.lacks == nil {
		return l, err
	} else if len(chain.Cover(chain.Span(*l.lacks)).Meeting(about)) == 0 {
		return nil, errFalseLoan
	}
	return nil, &chain.Missing{Span: chain.Span(*l.lacks), Cause: chain.GivenUp}
}

// unlent is the error of a question that no keeper has answered. It names a hole only where every keeper has one, since
// a client may go on after a hole.
func (b *borrowed) unlent(about chain.Span, failures []error) error {
	lost := chain.Span{First: 1, Last: max(b.Through(), about.Last)}
	for _, err := range failures {
		hole := chain.HoleIn(err)
		if hole != nil {
			lost = chain.Span{First: max(lost.First, hole.First), Last: min(lost.Last, hole.Last)}
		}
		if hole == nil || lost.Len() == 0 {
			return &chain.Missing{Span: about, Cause: chain.NotLent}
		}
	}
	return dropped(lost)
}

// askAny returns the first answer that passes its check. Keepers are asked in a random order.
func askAny[T any](ctx context.Context, b *borrowed, q question, about chain.Span, check func(context.Context, *loan) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	keepers := b.keepers.Keepers()
	order, outcomes := rand.Perm(len(keepers)), make(chan outcome, len(keepers))
	var failures []error
	for len(failures) < len(keepers) {
		if len(order) > 0 {
			go func(keeper ledger.Key) {
				var o outcome
				l, err := b.ask(ctx, keeper, q, about)
				if o.err = err; err == nil {
					o.value, o.err = check(ctx, l)
				}
				outcomes <- o
			}(keepers[order[0]])
			order = order[1:]
		}
		select {
		case <-time.After(nextKeeperAfter):
		case o := <-outcomes:
			if o.err == nil {
				return o.value, nil
			}
			failures = append(failures, o.err)
		}
	}
	return none, b.unlent(about, failures)
}

// askAll returns the answers of enough keepers that one is honest, and says how many that takes. Nothing proves that a list is
// whole. So unless the settings allow for spares, it needs every keeper that has an archive: one that is silent, or has a hole,
// could be the only one that is honest.
func (b *borrowed) askAll(ctx context.Context, q question, about chain.Span) (loans []*loan, needed int, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		loan *loan
		err  error
	}
	keepers, copies := b.keepers.Keepers(), b.chain.Tip().Settings.Copies()
	outcomes := make(chan outcome, len(keepers))
	for _, keeper := range keepers {
		go func() {
			l, err := b.ask(ctx, keeper, q, about)
			outcomes <- outcome{l, err}
		}()
	}
	var failures []error
	var silent int
	isEnough := func() bool { return copies > 0 && len(loans) >= copies }
	for patience := time.After(sparesGet); len(loans)+len(failures) < len(keepers) && (patience != nil || !isEnough()); {
		select {
		case <-patience:
			patience = nil
		case o := <-outcomes:
			if o.err == nil {
				loans = append(loans, o.loan)
			} else if failures = append(failures, o.err); chain.HoleIn(o.err) == nil {
				silent++
			}
		}
		if silent > 0 && (copies == 0 || len(keepers)-silent < copies) {
			return nil, 0, &chain.Missing{Span: about, Cause: chain.NotLent}
		}
	}
	holeInArchive := func(err error) bool { hole := chain.HoleIn(err); return hole != nil && hole.Last < chain.MaxHeight }
	switch {
	case isEnough():
		return loans, copies, nil
	case len(loans) == 0:
		return nil, 0, b.unlent(about, failures)
	case copies > 0 || slices.ContainsFunc(failures, holeInArchive):
		return nil, 0, &chain.Missing{Span: about, Cause: chain.NotLent}
	}
	return loans, len(loans), nil
}
