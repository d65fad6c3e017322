package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
)

// retryWithin is how long after a run has given up that the same command is surely its retry.
const retryWithin = time.Hour

// An unnamedOrder is a payment that came with no --ref, and the ref that was invented for it.
type unnamedOrder struct {
	payer *payer
	mark  []byte
	ref   string
	isNew bool // this run has invented the ref
}

func markOf(payment client.Payment) []byte {
	mark := fmt.Appendf(nil, "send %s %d %x", payment.To, payment.Amount, payment.Memo)
	if payment.Pocket != nil {
		mark = fmt.Appendf(mark, " for %v", payment.HoldFor)
	}
	return mark
}

// lockUnnamed keeps an equal order out until this run ends, since that one would pass for its retry. A --ref of the user's own needs no lock.
func (f *sendFlags) lockUnnamed(ctx context.Context, c *client.Client, from source, payment client.Payment) (unlock func(), _ error) {
	ring, err := keyring.Default()
	if err != nil {
		return nil, err
	}
	folder := ring.Account(c.Genesis().ChainID(), from.address)
	if invented, err := folder.GivenRef(markOf(payment)); err == nil && f.ref != "" && f.ref != invented {
		return func() {}, nil
	}
	return folder.LockOrder(ctx, markOf(payment))
}

// unnamedOrderOf returns nil if --ref is the user's own. It fails if it cannot tell a retry from a second order.
func (f *sendFlags) unnamedOrderOf(ctx context.Context, p *payer, payment client.Payment) (*unnamedOrder, error) {
	order := &unnamedOrder{payer: p, mark: markOf(payment)}
	last, err := p.folder.Ending(order.mark)
	if err != nil || f.ref != "" && (last == nil || last.Ref != f.ref) {
		return nil, err
	}
	if order.isNew = last == nil; f.ref == "" && last != nil && !p.isRetry(ctx, last, f.wait) {
		return nil, fmt.Errorf("an earlier run may have made an equal payment, and did not see it to its end, so this could be a retry or a second payment. Nothing was sent. "+
			"To pay anew, add a new --ref. To follow the earlier one, add --ref %s; once that has finished, this question is not asked again", last.Ref)
	}
	order.ref, err = p.folder.InventRef(order.mark, notedMinter{minter{p, ctx}, last})
	if err == nil && (last == nil || !last.IsPaid) { // in case this run is killed
		err = order.end(client.Outcome{Status: client.Pending}, f.wait)
	}
	return order, err
}

// A notedMinter also knows the ref that an order's ending names. A minted ref's checksum holds only on its own network, so after a
// refounding only that second copy shows it to be whole.
type notedMinter struct {
	minter
	last *keyring.Ending
}

func (m notedMinter) IsNewRef(text string) bool {
	return m.minter.IsNewRef(text) || m.last != nil && !m.last.At.IsZero() && m.last.Ref == text
}

// isRetry reports whether a command plainly carries on the last: it is the same and comes soon, or that payment is still not made.
func (p *payer) isRetry(ctx context.Context, last *keyring.Ending, wait client.Status) bool {
	signed, _ := p.store.Find(last.Ref)
	if signed == nil { // the run was refused, or this folder is a copy from before it signed
		book, err := p.vouchedBook(ctx)
		_, isUsed := book.refs().Use(last.Ref)
		return err == nil && !isUsed
	}
	hasMovedOn := last.IsPaid && p.store.CountRefs() != last.Refs
	if last.Wait == string(wait) && time.Since(last.At).Abs() < retryWithin && !hasMovedOn {
		return true
	}
	if last.IsPaid {
		return false
	}
	outcome, err := p.client.Check(ctx, signed)
	return err == nil && !outcome.Paid()
}

// refused forgets the ref of a run that has signed nothing, so that no backup has it when a later run pays it.
func (o *unnamedOrder) refused() {
	if signed, _ := o.payer.store.Find(o.ref); signed == nil && o.isNew {
		_ = o.payer.folder.Forget(o.mark) // the next run then looks for it in the book
	}
}

// awaits notes that the payment is made, in case the run is killed while it waits for more.
func (o *unnamedOrder) awaits(outcome client.Outcome, wait client.Status) error {
	if !outcome.Paid() || outcome.Status.Reached(wait) {
		return nil
	}
	return o.end(outcome, wait)
}

// end is given only an outcome that is short of its status, or has been printed.
func (o *unnamedOrder) end(outcome client.Outcome, wait client.Status) error {
	if outcome.Status == client.Rejected || outcome.Status.Reached(wait) {
		return o.payer.folder.Forget(o.mark)
	}
	return o.payer.folder.NoteEnding(o.mark, keyring.Ending{Ref: o.ref, Wait: string(wait), At: time.Now(), IsPaid: outcome.Paid(), Refs: o.payer.store.CountRefs()})
}
