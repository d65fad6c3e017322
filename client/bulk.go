package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A large call's payments go in bulk transfers. Each stays an order with a ref of its own, and only the sending is shared: the
// order's transfer is its row, and the carrier posts the bulk in its place. The bulk's receipt then proves every row. A row that
// was skipped is signed again by itself, and takes the path that tells why it waits.
//
// A skipped row costs its fee. So a bulk's ref is a hash of its rows' refs: of two runs that send the same rows, the ledger takes one bulk.
// Rows go in the order of their refs, so that this holds however each run's file is sorted. A bulk that is given up stays valid, so
// whatever replaces it has its ref too, until that is proven used.

const (
	// leastBulkRows is the fewest that are worth a bulk transfer.
	leastBulkRows = 16
	// mostListedBytes lets a bulk transfer pass the slowest link that a portion of single transfers does.
	mostListedBytes = leastPortion*ledger.WeightBytes - 2*ledger.MaxTransferBytes

	listedRowBytes = len(ledger.Key{}) + 8 + 1 + len(ledger.Ref{}) // besides its memo
	bulkRefDomain  = "quillway/bulk-ref/v1"
)

var errBulkTooLong = errors.New("it takes no request as long as this bulk transfer")

// A bulk is a signed bulk transfer, and the order of each row. It never changes.
type bulk struct {
	transfer ledger.Transfer
	orders   []*order
	tie      *tie
}

// A tie is the ref that a bulk transfer shares with all that replace it. The ledger takes only one of them, so no row is both
// paid in one and skipped in another. Wallet.mu guards isUsed.
type tie struct {
	ref    ledger.Ref
	isUsed bool
}

// openTie is nil unless a bulk transfer with the order's row may still be confirmed.
func (o *order) openTie() *tie {
	if o.tie == nil || o.tie.isUsed {
		return nil
	}
	return o.tie
}

// askAfterTies looks for the receipts of bulk transfers that are said to have used some refs.
func (w *Wallet) askAfterTies(ctx context.Context, ties []*tie) {
	eachAtOnce(ties, func(t *tie) {
		if receipt, _ := w.client.winner(ctx, w.key, t.ref, decision.Try); receipt != nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			t.isUsed = true
		}
	})
}

func isBulkGivenUp(o *Outcome) bool { return o.Status == Rejected && o.Transfer.IsBulk() }

// setDependentsApart keeps out of bulk transfers each payment that may need another of its call to open its receiver. As a row it
// could come first, and be skipped. By itself it waits. The caller holds w.mu.
func (a *admission) setDependentsApart(payments []Payment) {
	rules := a.openingRules()
	isSmall := func(p Payment) bool { return p.kind() == ledger.Pay && !rules.opensAnyone(p) }
	if len(payments) <= transfersPerReceipt || !slices.ContainsFunc(payments, isSmall) {
		return
	}
	opened := map[ledger.Key]bool{}
	for _, p := range payments {
		if !isSmall(p) {
			opened[p.To] = true
		}
	}
	for i, p := range payments {
		a.orders[i].goesAlone = a.orders[i].goesAlone || opened[p.To] && isSmall(p)
	}
}

// postWeight is what a transfer counts as in a request. A bulk transfer goes by its bytes, since its rows cost a gateway no
// signature, result or proof.
func postWeight(t ledger.Transfer) int {
	if t.IsBulk() {
		return len(t)/ledger.WeightBytes + 1
	}
	return t.Weight()
}

func totalPostWeight(transfers []ledger.Transfer) (weight int) {
	for _, t := range transfers {
		weight += postWeight(t)
	}
	return weight
}

// lowestCeiling is the most weight that every gateway takes in one request, as far as is known.
func (c *Client) lowestCeiling() int {
	lowest := api.MaxBatch
	for _, q := range c.queues {
		lowest = min(lowest, q.ceiling.get())
	}
	return lowest
}

// mayBeRow reports whether an order's draft may go in a bulk transfer.
func (o *order) mayBeRow() bool {
	return (!o.goesAlone || o.openTie() != nil) && o.Signed.Close == "" && o.Signed.Since > 0 && o.payment.kind() == ledger.Pay
}

// shared is what the rows of one bulk transfer have in common. It is zero for an order that must go alone.
type shared struct {
	once.Draft
	once.Expiry
	generation uint32
	tie        *tie
}

func (w *Wallet) sharedOf(o *order) shared {
	if !o.mayBeRow() {
		return shared{}
	}
	return shared{*o.Signed, o.Expiry, w.generationOf(o), o.openTie()}
}

// sortedForBulks puts together the orders that may share a signature, by their refs. Any with no name keep their own order.
func (w *Wallet) sortedForBulks(orders []*order) []*order {
	type key struct {
		prefix       uint64
		group, place int32
	}
	keys, groups := make([]key, len(orders)), map[shared]int32{{}: 0}
	for i, o := range orders {
		s := w.sharedOf(o)
		group, isKnown := groups[s]
		if !isKnown {
			group = int32(len(groups))
			groups[s] = group
		}
		if keys[i] = (key{0, group, int32(i)}); group > 0 && o.ref.IsNamed() {
			keys[i].prefix = binary.BigEndian.Uint64(o.ref[:])
		}
	}
	slices.SortFunc(keys, func(a, b key) int {
		return cmp.Or(int(a.group-b.group), cmp.Compare(a.prefix, b.prefix), int(a.place-b.place))
	})
	sorted := make([]*order, len(orders))
	for i, k := range keys {
		sorted[i] = orders[k.place]
	}
	return sorted
}

// inBulks cuts orders that are to be signed into those that share a signature. A call that keeps its receipts shares none. The
// caller holds w.mu.
func (w *Wallet) inBulks(orders []*order) (groups [][]*order) {
	mostListed, mostInBlock := min(mostListedBytes, w.client.lowestCeiling()*ledger.WeightBytes-2*ledger.MaxTransferBytes), w.settings.MaxBulkBlockBytes()
	isLarge, ties := len(orders) > transfersPerReceipt && w.settings.Has(ledger.BulkTransfers), map[*tie]bool{}
	for _, o := range orders {
		if t := o.openTie(); t != nil && !ties[t] {
			ties[t], t.isUsed = true, w.mayHaveUsed(t.ref)
		}
	}
	if isLarge || len(ties) > 0 {
		orders = w.sortedForBulks(orders)
	}
	for len(orders) > 0 {
		count, listed, shared := 0, 0, w.sharedOf(orders[0])
		for _, o := range orders[:min(len(orders), ledger.MaxBulkRows)] {
			if !o.mayBeRow() || w.sharedOf(o) != shared || !isLarge && shared.tie == nil {
				break
			}
			listed += listedRowBytes + len(o.payment.Memo)
			if listed > mostListed || ledger.BulkBlockBytes(2*ledger.MaxTransferBytes, count+1, listed) > mostInBlock {
				break
			}
			count++
		}
		if count == 0 || count < leastBulkRows && shared.tie == nil {
			count = 1
		}
		groups, orders = append(groups, orders[:count:count]), orders[count:]
	}
	return groups
}

// signGroup signs one order's draft, or a bulk transfer of several. It may run on any goroutine while its caller holds w.mu.
func (w *Wallet) signGroup(orders []*order) (err error) {
	first := orders[0]
	p, tied := w.transferOf(first, *first.Signed), w.sharedOf(first).tie
	if len(orders) == 1 && tied == nil {
		first.bulk = nil
		first.out, err = w.signPayment(p)
		return err
	}
	rows := make([]ledger.Row, len(orders))
	for i, o := range orders {
		rows[i] = ledger.Row{To: o.payment.To, Amount: o.payment.Amount, Memo: o.payment.Memo, Ref: o.ref}
	}
	if tied == nil {
		tied = &tie{ref: refOfBulk(rows)}
		if first.tie != nil && first.tie.ref == tied.ref || w.mayHaveUsed(tied.ref) { // so each row is paid already, or was skipped
			for i := 0; i < len(orders) && err == nil; i++ {
				err = w.signGroup(orders[i : i+1])
			}
			return err
		}
	}
	p.Memo, p.Ref = nil, tied.ref
	if p, err = p.InBulk(w.client.Genesis().ChainID(), w.key, rows); err != nil {
		return err
	}
	b := &bulk{orders: slices.Clone(orders), tie: tied}
	if b.transfer, err = w.signPayment(p); err != nil {
		return err
	}
	for i, row := range b.transfer.AppendRows(nil) {
		orders[i].out, orders[i].bulk, orders[i].tie = row, b, tied
	}
	return nil
}

// refOfBulk is unnamed, so that no text has it. The rows' claim holds for it too, unless an earlier bulk skipped them all.
func refOfBulk(rows []ledger.Row) ledger.Ref {
	refs := append(make([]byte, 0, len(bulkRefDomain)+len(rows)*len(ledger.Ref{})), bulkRefDomain...)
	for i := range rows {
		refs = append(refs, rows[i].Ref[:]...)
	}
	return hashedRef(refs)
}

func (w *Wallet) mayHaveUsed(ref ledger.Ref) bool {
	ctx, cancel := context.WithTimeout(context.Background(), w.client.config.Patience)
	defer cancel()
	_, used, err := w.book.Find(ctx, []ledger.Ref{ref})
	return err != nil || len(used) > 0
}

// signAnew has an order's next step be a signature, whatever its draft then is.
func (o *order) signAnew() {
	o.Forget()
	o.bulk = nil
}

// dropBrokenBulks signs anew the orders of each bulk transfer that must not be posted again: one of its rows has been paid or
// closed apart from it, or it is too long for a gateway. The caller holds w.mu.
func (c *carrier) dropBrokenBulks(view once.View) {
	ceiling := c.client.lowestCeiling()
	broken := map[*bulk]bool{nil: false}
	for _, o := range c.pending {
		isBroken, isKnown := broken[o.bulk]
		if !isKnown {
			isBroken = postWeight(o.bulk.transfer) > ceiling || !c.isWhole(o.bulk, view)
			broken[o.bulk] = isBroken
		}
		if isBroken {
			o.signAnew()
		}
	}
}

// isWhole reports whether each of a bulk's rows should be sent as it is. The caller holds w.mu.
func (c *carrier) isWhole(b *bulk, view once.View) bool {
	for _, o := range b.orders {
		if o.payment != nil && c.account.Proof != nil {
			view.LeastFee = c.leastFee(*o.payment)
		}
		if trial := o.Order; o.bulk != b || b.tie.isUsed || o.isEndedByKeys || trial.Next(view).Do != once.Send {
			return false
		}
	}
	return true
}

// ordersOf returns the orders that an outcome of the present attempt is for.
func (c *carrier) ordersOf(outcome *Outcome) []*order {
	if b := c.bulks[outcome]; b != nil {
		return b.orders
	}
	return []*order{c.out[outcome]}
}

// entriesOfBulk returns a confirmed bulk transfer and its rows, as the book has them. It needs no lock.
func (c *carrier) entriesOfBulk(outcome *Outcome) []Entry {
	chainID, placed := c.client.Genesis().ChainID(), ledger.WithRows([]ledger.Transfer{outcome.Transfer})
	entries := make([]Entry, len(placed))
	for i, t := range placed {
		entries[i] = Entry{t.Ref(), t.ID(chainID), t, outcome.Height, outcome.BlockHash, outcome.Time}
	}
	return entries
}

// collectBulks is collect for the bulk transfers.
func (c *carrier) collectBulks() []Entry {
	var paid []*Outcome
	for outcome := range c.bulks {
		if outcome.Paid() {
			paid = append(paid, outcome)
		}
	}
	entries := make([][]Entry, len(paid))
	onEveryCore(len(paid), func(i int) { entries[i] = c.entriesOfBulk(paid[i]) })
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, outcome := range paid {
		b := c.bulks[outcome]
		b.tie.isUsed = true
		for j, e := range entries[i][1:] {
			if o := b.orders[j]; e.Transfer.Kind() == ledger.Pay {
				o.mayBeAnchored = outcome.mayBeAnchored
				c.applyUse(o, use{Entry: e})
			} else if o.bulk == b {
				o.Heard(api.CodeRefUsed) // which is the likeliest cause, so the wallet looks before it signs
				o.signAnew()
				o.goesAlone = true
			}
		}
		delete(c.bulks, outcome)
	}
	return slices.Concat(entries...)
}
