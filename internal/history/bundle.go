package history

import (
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// Anybody can ask for a bundle, of any account. With its limit, these bound one request, whether its
// transfers lie in one block or in many large ones. Other clients go first between its steps.
const (
	// bundleWork is the time after which a bundle takes on no further block or stride. The first second of
	// waiting for the bucket does not count, or a bundle would end as soon as it had read its transfers from there.
	bundleWork = 150 * time.Millisecond
	// bundleStride is how much of the account's history is read at once.
	bundleStride = 512
)

// A BundleQuery asks for the proofs of an account's transfers, from Low up to but excluding High.
type BundleQuery struct {
	Account     ledger.Key
	Low, High   chain.Place
	Limit       int
	Incoming    bool // only payments from others
	Sent        bool // only transfers from the account
	WithAnchors bool
}

// Bundle proves as many of the transfers as it can, and returns the place to go on from. That is always past
// q.Low, however little time there is, so a client that pages through bundles makes progress.
func (p *Prover) Bundle(q BundleQuery) (_ *ledger.Bundle, next chain.Place, _ error) {
	b := bundler{Prover: p, query: q, next: q.Low, stops: time.Now().Add(bundleWork)}
	err := b.fill()
	return &b.bundle, b.next, err
}

// BundleOf proves some entries, which rise. It leaves out those beyond ledger.MaxBundleBlocks.
func (p *Prover) BundleOf(entries []*Entry, withAnchors bool) (*ledger.Bundle, error) {
	b := bundler{Prover: p, query: BundleQuery{WithAnchors: withAnchors}}
	for _, e := range entries {
		if e.Place.Height() != b.height {
			if err := b.closeBlock(); err != nil || len(b.bundle.Blocks) == ledger.MaxBundleBlocks {
				return &b.bundle, err
			}
		}
		b.add(e)
	}
	return &b.bundle, b.closeBlock()
}

// A bundler fills one bundle.
type bundler struct {
	*Prover
	query BundleQuery
	stops time.Time

	bundle    ledger.Bundle
	open      []ledger.Placed // of the block at height, which is not in the bundle yet
	height    uint64
	transfers int
	next      chain.Place // all before it have been looked at
}

func (b *bundler) add(e *Entry) {
	b.open = append(b.open, ledger.Placed{Position: uint32(e.Place.Position()), Transfer: e.Transfer})
	b.height = e.Place.Height()
	b.transfers++
}

func (b *bundler) full() bool {
	return b.transfers >= b.query.Limit || len(b.bundle.Blocks) == ledger.MaxBundleBlocks || time.Now().After(b.stops.Add(min(b.bucketSpent, BucketPatience/4)))
}

func (b *bundler) fill() error {
	q := b.query
	for more := true; more; more = b.next < q.High && !b.full() {
		page := b.nextPage()
		entries, rest, err := b.Page(page)
		if err != nil && b.next > q.Low {
			break // the next bundle says why, so a client gets all that comes before a hole
		}
		if err == nil {
			err = b.stride(entries, rest, page.High)
		}
		if err != nil {
			return b.endEarly(err)
		}
		b.caller.Yield()
	}
	return b.endEarly(b.closeBlock())
}

// nextPage uses the index by sender from the first block that has one. Before that, or if the chain cannot say where that
// is, stride picks what was sent out of the whole history.
func (b *bundler) nextPage() chain.Query {
	q := b.query
	page := chain.Query{Account: q.Account, Low: b.next, High: q.High, Limit: min(bundleStride, q.Limit-b.transfers)}
	if !q.Sent {
		return page
	}
	if first, err := b.chain.FirstWith(ledger.RefTransfers); err == nil && b.next.Height() >= first {
		page.Sent = true
	} else if err == nil {
		page.High = min(page.High, chain.At(first, 0))
	}
	return page
}

// endEarly ends the bundle before an open block that could not be proven. It returns the error only if the bundle is
// empty, and then names no hole: a client goes on after a hole that it is told of, and one that a proof meets may lie
// far beyond transfers that are whole.
func (b *bundler) endEarly(err error) error {
	switch hole := chain.HoleIn(err); {
	case err == nil || len(b.open) == 0:
		return err
	case len(b.bundle.Blocks) > 0:
		b.next = chain.At(b.height, int(b.open[0].Position))
		return nil
	case hole != nil:
		return fmt.Errorf("this gateway cannot prove block %d, since it lacks blocks %d to %d; ask another", b.height, hole.First, hole.Last)
	}
	return err
}

// stride adds a page of the account's history, which was asked for up to a place.
func (b *bundler) stride(entries []*Entry, rest *chain.Query, high chain.Place) (err error) {
	for _, e := range entries {
		if isSent := e.Transfer.From() == b.query.Account; b.query.Incoming && isSent || b.query.Sent && !isSent {
			continue
		}
		if len(b.open) > 0 && e.Place.Height() != b.height {
			err = b.closeBlock()
			if err != nil || b.full() {
				b.next = e.Place
				return err
			}
			b.caller.Yield()
		}
		b.add(e)
	}
	b.next = high
	if rest != nil {
		b.next = rest.Low
	}
	return nil
}

// closeBlock moves the open transfers into the bundle, with their proof.
func (b *bundler) closeBlock() error {
	if len(b.open) == 0 {
		return nil
	}
	signed, err := b.Signed(b.height)
	if err != nil {
		return err
	}
	block := ledger.BundledBlock{Transfers: b.open, Header: signed.Header, Certificate: signed.Certificate}
	block.Hashes, err = b.subtreeRoots(&signed.Header, ledger.OtherSubtrees(int(signed.Count), block.Transfers))
	if err == nil && b.query.WithAnchors {
		block.Settlement, err = b.Settlement(b.height)
	}
	if err != nil {
		return err
	}
	// Tops never fall, so the last block's switches are those of all.
	retirement, switches, err := b.attest(block.Top())
	if err != nil {
		return err
	}
	block.Retirement = retirement
	b.bundle.Blocks, b.bundle.Switches, b.open = append(b.bundle.Blocks, block), switches, nil
	return nil
}
