package history

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/ledger"
)

const (
	// The caches hold about 30 MB together.
	cachedHeads = 1024
	cachedPages = 512
	// borrowedPages bounds what one page of an account's history reads.
	borrowedPages = 4 * maxLentProofs
)

// borrowed is the oldest tier of a gateway that has no archive. It asks the keepers, and checks every head and transfer
// against its own chain. So a lying keeper can cost an answer, and it takes the settings' Copies
// of them, or else all, to leave a transfer out of a history.
type borrowed struct {
	chainID ledger.Hash
	chain   *chain.Chain
	index   *index.Index
	keepers Keepers
	heads   *lru.Cache[uint64, *ledger.Signed]
	pages   *lru.Cache[chain.Place, *archive.Page] // by first place
}

func (s *Store) borrowFrom(keepers Keepers) *borrowed {
	b := &borrowed{chainID: s.chainID, chain: s.chain, index: s.index, keepers: keepers}
	// Only a size of zero is an error.
	b.heads, _ = lru.New[uint64, *ledger.Signed](cachedHeads)
	b.pages, _ = lru.New[chain.Place, *archive.Page](cachedPages)
	return b
}

// Through includes the blocks that a snapshot skipped, which may not be final yet.
func (b *borrowed) Through() uint64 { return max(b.chain.FirstBody()-1, b.index.Floor()) }

func only(height uint64) chain.Span { return chain.Span{First: height, Last: height} }

// knownHead returns nil if the head has to be borrowed.
func (b *borrowed) knownHead(height uint64) *ledger.Signed {
	signed, cached := b.heads.Get(height)
	if !cached {
		signed, _ = b.chain.Signed(height)
	}
	return signed
}

// checkHead goes by the history root of a head on this gateway's disk. A certificate alone could be retired signers'.
func (b *borrowed) checkHead(p *proof, height, above uint64) (*ledger.Signed, error) {
	if signed := b.knownHead(height); signed != nil {
		return signed, nil
	}
	signed, top := p.signed, b.knownHead(above) // a copy, or the cache would keep the whole loan
	if top == nil || checkHistoryPath(&signed, top, p.historyPath) != nil || signed.Height != height {
		return nil, errFalseLoan
	}
	signers, err := b.chain.SignersAt(height)
	if err == nil {
		err = signers.Verify(b.chainID, ledger.Signing(height, signed.Hash()), signed.Certificate)
	}
	if err != nil {
		return nil, err
	}
	b.heads.Add(height, &signed)
	return &signed, nil
}

func checkHistoryPath(block, top *ledger.Signed, path []ledger.Hash) error {
	hash := block.Hash()
	return ledger.CheckMerklePath(top.History, ledger.LeafHash(hash[:]), block.Height, top.Height, path)
}

func (b *borrowed) Signed(ctx context.Context, height uint64) (*ledger.Signed, error) {
	if signed := b.knownHead(height); signed != nil {
		return signed, nil
	}
	above := b.chain.FirstHead()
	return askHead(ctx, b, height, above, func(p *proof) (*ledger.Signed, error) { return b.checkHead(p, height, above) })
}

func askHead[T any](ctx context.Context, b *borrowed, height, above uint64, check func(*proof) (T, error)) (T, error) {
	q := question{kind: askHeads, above: above, places: []chain.Place{chain.At(height, 0)}}
	lent, err := askAny(ctx, b, q, only(height), func(_ context.Context, l *loan) (none T, _ error) {
		if len(l.proofs) != 1 {
			return none, errFalseLoan
		}
		return check(&l.proofs[0])
	})
	// A network may have no keeper, and nobody can check or change its settings without the old heads.
	if top := b.knownHead(above); err != nil && top != nil && 0 < height && height < above {
		if signed, path, failed := b.keepers.FetchAncestor(ctx, height, &top.Head); failed == nil {
			return check(&proof{signed: *signed, historyPath: path})
		}
	}
	return lent, err
}

func (b *borrowed) ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	block, err := b.Signed(ctx, height)
	if err != nil {
		return nil, err
	}
	top, err := b.Signed(ctx, inHeaderAt)
	if err != nil {
		return nil, err
	}
	return askHead(ctx, b, height, inHeaderAt, func(p *proof) ([]ledger.Hash, error) {
		return p.historyPath, checkHistoryPath(block, top, p.historyPath)
	})
}

func (b *borrowed) Block(ctx context.Context, height uint64) (*ledger.Block, error) {
	signed, err := b.Signed(ctx, height)
	if err == nil && signed.Count > 0 { // only a loan can say that the block is in a hole
		_, err = b.Page(ctx, chain.At(height, 0))
	}
	if err != nil {
		return nil, err
	}
	block, err := b.keepers.FetchBody(ctx, &signed.Head)
	if err != nil {
		return nil, &chain.Missing{Span: only(height), Cause: chain.NotLent}
	}
	return block, nil
}

func (b *borrowed) Page(ctx context.Context, place chain.Place) (*archive.Page, error) {
	if page, cached := b.pages.Get(pageStart(place)); cached && page.Holds(place.Position()) {
		return page, nil
	}
	pages, err := b.askPages(ctx, []chain.Place{place})
	if err != nil {
		return nil, err
	}
	return pages[0], nil
}

// askPages returns the page that holds each of up to maxLentProofs places.
func (b *borrowed) askPages(ctx context.Context, places []chain.Place) ([]*archive.Page, error) {
	q := question{kind: askPages, above: b.chain.FirstHead(), places: places}
	about := chain.Span{First: slices.Min(places).Height(), Last: slices.Max(places).Height()}
	return askAny(ctx, b, q, about, func(_ context.Context, l *loan) (pages []*archive.Page, _ error) {
		if len(l.proofs) != len(places) {
			return nil, errFalseLoan
		}
		for i, place := range places {
			signed, err := b.checkHead(&l.proofs[i], place.Height(), q.above)
			if err != nil {
				return nil, err
			}
			page := archive.CheckPage(signed, place.Position()/archive.PageTransfers, slices.Clone(l.proofs[i].transfers), l.proofs[i].pagePath)
			if page == nil || !page.Holds(place.Position()) {
				return nil, errFalseLoan
			}
			b.pages.Add(pageStart(place), page)
			pages = append(pages, page)
		}
		return pages, nil
	})
}

// Find never says that a transfer does not exist, since that would rest on the keepers' word alone.
func (b *borrowed) Find(ctx context.Context, id ledger.Hash, above, through uint64) (*archive.Found, error) {
	q := question{kind: askFind, subject: id, Query: chain.Query{Low: chain.At(above+1, 0), High: chain.At(through+1, 0)}}
	return askAny(ctx, b, q, chain.Span{First: above + 1, Last: through}, func(ctx context.Context, l *loan) (*archive.Found, error) {
		if len(l.places) == 0 || l.places[0] < q.Low || l.places[0] >= q.High {
			return nil, dropped(chain.Span{First: 1, Last: through})
		}
		page, err := b.Page(ctx, l.places[0])
		if err != nil || page.Transfer(l.places[0].Position()).ID(b.chainID) != id {
			return nil, errFalseLoan
		}
		return page.Found(l.places[0]), nil
	})
}

// History gives every place that any keeper names, as far as enough of them have looked.
func (b *borrowed) History(ctx context.Context, q chain.Query) (found []*archive.Found, rest *chain.Query, err error) {
	start := only(q.Low.Height()) // a keeper answers up to a hole, so one that lies further on excuses nobody
	if q.Backward {
		start = only((q.High - 1).Height())
	}
	loans, needed, err := b.askAll(ctx, questionOf(q), start)
	if err != nil {
		return nil, nil, err
	}
	places, rest := unite(q, loans, needed)
	var starts []chain.Place
	for i, place := range places {
		opens := !slices.Contains(starts, pageStart(place))
		if i == q.Limit || opens && len(starts) == borrowedPages {
			places, rest = places[:i], q.From(place)
			break
		} else if opens {
			starts = append(starts, pageStart(place))
		}
	}
	var askers errgroup.Group
	for batch := range slices.Chunk(slices.DeleteFunc(starts, b.pages.Contains), maxLentProofs) {
		askers.Go(func() error {
			_, err := b.askPages(ctx, batch)
			return err
		})
	}
	err = askers.Wait()
	for i := 0; i < len(places) && err == nil; i++ {
		var page *archive.Page
		if page, err = b.Page(ctx, places[i]); err == nil {
			found = append(found, page.Found(places[i]))
		}
	}
	if stuck := rest != nil && rest.Low == q.Low && rest.High == q.High; err != nil || stuck {
		return nil, nil, &chain.Missing{Span: start, Cause: chain.NotLent} // never a hole, which a client would skip to
	}
	return found, rest, nil
}

// unite returns the places of all the loans in a query's order, as far as the needed number of keepers have looked, and the
// query for the rest.
func unite(q chain.Query, loans []*loan, needed int) (places []chain.Place, rest *chain.Query) {
	var lows, highs []chain.Place
	for _, l := range loans {
		places, lows, highs = append(places, l.places...), append(lows, l.low), append(highs, l.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	low, high := q.Low, q.High
	if q.Backward {
		low = min(max(low, lows[needed-1]), high)
	} else {
		high = max(min(high, highs[len(highs)-needed]), low)
	}
	slices.Sort(places)
	places = slices.DeleteFunc(slices.Compact(places), func(p chain.Place) bool { return p < low || p >= high })
	if q.Backward {
		slices.Reverse(places)
	}
	switch {
	case low > q.Low:
		rest = q.From(low - 1)
	case high < q.High:
		rest = q.From(high)
	}
	return places, rest
}

// Tenures are not borrowed, since only a producer's own wallet needs them.
func (*borrowed) Tenures(_ context.Context, in chain.Span, _ *ledger.Key, _ bool, _ int) ([]uint64, error) {
	return nil, dropped(chain.Span{First: 1, Last: in.Last})
}

func (*borrowed) Prefetch(_ context.Context, heights []uint64) (covered int) { return len(heights) }
