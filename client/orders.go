package client

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// abandonedFor is how long a wallet goes on counting an order that no call waits for against its funds.
const abandonedFor = 10 * time.Minute

// An order is a payment with a ref, from when a call is given it until it is decided. Calls for one ref share it.
// Wallet.mu guards all but the first group of fields, which do not change once it has been shared.
type order struct {
	ref  ledger.Ref
	text string // empty if the ref is unnamed, or its text is not known
	// old is what an earlier release's store has for the ref, and noted what a Journal has.
	old, noted ledger.Transfer
	// likeOld is a ref transfer whose text is not known, so that the store cannot be asked for it.
	likeOld      ledger.Transfer
	earlier      ledger.Transfer // what the journal has for its ref from the network before a refounding
	unwanted     ledger.Transfer // what Cancel was given
	unwantedRank string          // the highest rankOf all that it was given for this ref
	// publishes says that the order's close is to put on the chain what the old store or the book already says.
	publishes bool

	once.Order
	payment       *Payment        // nil if the order is only to close its ref
	out           ledger.Transfer // the last that was signed
	paying        ledger.Transfer // the last of those that is no close
	bulk          *bulk           // of which out is a row, or nil
	tie           *tie            // of the last bulk transfer that it was signed in, or nil
	goesAlone     bool            // it is signed by itself
	use           *use
	reason        string // why it is still pending, for people
	mayBeAnchored bool   // a gateway says so of the use
	isEndedByKeys bool   // the wallet cannot sign for it under the account's present keys

	feeIfFirst uint64 // what a hold would have paid, had another not been its pocket's first

	isClear bool   // Clear is proven. For a named ref that takes the book.
	cost    uint64 // what it adds to Wallet.orders.owed
	calls   int
	leftAt  time.Time // when the last of them ended

	isRepeated bool // one of them had Options.Repeats
}

func (o *order) isUsed() bool { return o.use != nil }

// isCoveredBy reports whether a book has all that the account has sent since the order's checkpoint, up to its own.
func (o *order) isCoveredBy(book once.Checkpoint) bool {
	return book.Height >= o.Clear.Height && book.Unread <= o.Clear.Nonce
}

// decidingEntry picks among the book's entries for the order's ref. A payment says more than any close. What is to be published is
// decided only by what this network shows.
func (o *order) decidingEntry(entries []Entry) (Entry, bool) {
	if i := slices.IndexFunc(entries, func(e Entry) bool { return o.publishes && e.isOnThisChain() || !o.publishes && !e.Transfer.IsClose() }); i >= 0 {
		return entries[i], true
	} else if len(entries) == 0 || o.publishes {
		return Entry{}, false
	}
	return entries[0], true
}

// openOrders are a wallet's undecided orders, and what its last proven balance must still cover. Wallet.mu guards them.
type openOrders struct {
	byRef map[ledger.Ref]*order
	// owed is what the open orders may take, and what spent has taken.
	owed     uint64
	spent    map[uint64]uint64 // by the height of its block, while that is above the proof
	prunedAt uint64
	// exact is closed when the payment that is out for the account's exact nonce has had its turn. It is nil if none is out.
	exact chan struct{}
}

func (s *openOrders) add(o *order, cost uint64) {
	o.cost = min(cost, math.MaxUint64-s.owed)
	s.byRef[o.ref], s.owed = o, s.owed+o.cost
}

// drop ends an order. If it was paid in a block, its cost counts until a proof of the account has that block.
func (s *openOrders) drop(o *order, paidAt uint64) {
	if s.byRef[o.ref] != o {
		return
	}
	if delete(s.byRef, o.ref); paidAt > s.prunedAt {
		s.spent[paidAt] += o.cost
	} else {
		s.owed -= o.cost
	}
}

// prune takes the height of a new proof of the account.
func (s *openOrders) prune(height uint64) {
	s.prunedAt = height
	maps.DeleteFunc(s.spent, func(at, cost uint64) bool {
		if at <= height {
			s.owed -= cost
		}
		return at <= height
	})
	for _, o := range s.byRef {
		if o.calls == 0 && time.Since(o.leftAt) > abandonedFor {
			s.drop(o, 0)
		}
	}
}

// newOrder knows nothing of a ref's past.
func (w *Wallet) newOrder(text string) *order {
	if text == "" {
		return &order{ref: ledger.NewUnnamedRef(), Order: once.Order{Naming: once.Unnamed}}
	}
	return &order{ref: ledger.NamedRef(w.key, text), text: text, Order: once.Order{Naming: once.Named}}
}

func (w *Wallet) noteUse(o *order, u use) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.applyUse(o, u)
}

// applyUse is called with w.mu held. Each call judges the terms for itself.
func (w *Wallet) applyUse(o *order, u use) {
	if o.isUsed() {
		return
	}
	if u.Transfer == nil {
		u.Transfer = o.old // the store knows the terms that no gateway shows
	}
	if o.use = &u; w.account.Proof != nil && u.Height > w.account.Height {
		w.noteDate(u.Time, false)
	}
	o.Used(u.judgedBy(nil))
	if u.Transfer != nil && w.orders.byRef[o.ref] == o {
		cost := min(u.Transfer.Cost(), o.cost) // a close takes only its fee
		w.orders.owed, o.cost = w.orders.owed-o.cost+cost, cost
	}
	w.orders.drop(o, u.Height)
	if u.Transfer != nil && u.Transfer.Kind() == ledger.Rekey && u.Transfer.To() == w.key && u.Height > w.account.Height {
		w.doubtKeys()
	}
	if !w.account.Fenced && w.client.predatesRefs() && u.Height > w.account.Height {
		w.readAt = time.Time{} // the next order must see the fence, or it would go alone
	}
}

// noteClear takes a checkpoint up to which the book, or a span, lacks an order's ref.
func (w *Wallet) noteClear(o *order, to once.Checkpoint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if o.Naming == once.Named || o.isClear && to.Unread <= o.Clear.Nonce {
		o.Cleared(to)
		o.isClear = true
	}
}

func (w *Wallet) unused(orders []*order) []*order {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(orders), (*order).isUsed)
}

// view is called with w.mu held. The order's own part is left to next.
func (w *Wallet) view() once.View {
	return once.View{
		NowMillis: w.millisAt(time.Now()), Account: w.account.checkpoint(), Earlier: w.client.predatesRefs(),
		CloseFee: w.currency.MinFee, FeeLimit: w.feeLimit, PricesProven: w.pricesProven,
	}
}

// next is called with w.mu held.
func (w *Wallet) next(o *order, view once.View) once.Step {
	if o.payment != nil && w.account.Proof != nil { // an order that was signed early knows better than the genesis
		view.LeastFee = w.leastFee(*o.payment)
	}
	step := o.Next(view)
	if step.Do == once.Rejected && !o.isUsed() {
		w.orders.drop(o, 0)
	}
	return step
}

// transferOf returns what to sign for a draft of an order's.
func (w *Wallet) transferOf(o *order, d once.Draft) ledger.Payment {
	t := ledger.Payment{To: w.key, Memo: w.closeMemo(o, o.withRank(d.Close))}
	if p := o.payment; d.Close == "" {
		t = ledger.Payment{
			Kind: p.Kind, To: p.To, Amount: p.Amount, Memo: p.Memo, Pocket: p.Pocket, HoldSeconds: p.holdSeconds(), Approval: p.Approval,
			ValidUntil: o.Expiry.Height, DeadlineMillis: o.Expiry.DateMillis,
		}
	}
	t.Ref, t.Since, t.Nonce, t.Fee = o.ref, d.Since, d.Nonce, d.Fee
	if cmp.Or(t.Kind, ledger.Pay).MayHaveRef() {
		t.Generation = w.generationOf(o)
	}
	return t
}

// signDrafts signs the drafts that orders have just taken for signed. It signs all or none. The caller holds w.mu.
func (w *Wallet) signDrafts(orders []*order) error {
	groups := w.inBulks(orders)
	err := w.signEach(len(groups), max(len(orders)/max(len(groups), 1), 1), func(i int) error { return w.signGroup(groups[i]) })
	for _, o := range orders {
		if err != nil {
			o.signAnew()
			o.out = nil
		} else if !o.out.IsClose() {
			o.paying = o.out
		}
	}
	return err
}

// setExpiry fills in when a payment that was ordered at a time ends, with so many before it in its call. The caller holds w.mu.
func (w *Wallet) setExpiry(o *order, orderedAt time.Time, place int) {
	usual := time.Duration(0)
	if w.mayFreeze() || o.payment.holds() {
		usual = DefaultLifetime + time.Duration(place)*lifetimePerQueued
	}
	var span time.Duration
	if o.Expiry, span = w.expiryOf(*o.payment, orderedAt, usual); span > 0 {
		o.CloseAtMillis = w.millisAt(orderedAt) + uint64(span.Milliseconds())
	}
}

// expiryOf returns a payment's expiry under rules with deadlines, and the time that it gives, if it gives one. The usual
// time is for a payment that names no end. The caller holds w.mu.
func (w *Wallet) expiryOf(p Payment, orderedAt time.Time, usual time.Duration) (expiry once.Expiry, span time.Duration) {
	if w.account.Proof == nil { // only a retry of an early payment comes before the first proof
		return once.Expiry{Height: w.lastHeight(Payment{ValidUntil: p.ValidUntil}, 0)}, p.Expires
	}
	if span = p.timeFrom(w.chainTimeAt(orderedAt)); p.ValidUntil != 0 || p.ValidFor != 0 {
		expiry.Height = w.lastHeight(p, 0)
	} else {
		span = cmp.Or(span, usual)
	}
	if span == 0 {
		return expiry, 0
	}
	height, date := ledger.ExpiryAfter(&w.account.Proof.Header, w.settings.BlockInterval(w.client.Genesis()), w.chainTimeAt(orderedAt), span)
	if !p.EndsAt.IsZero() {
		date = min(date, uint64(max(p.EndsAt.UnixMilli(), 1)))
	}
	return once.Expiry{Height: min(cmp.Or(expiry.Height, height), height), DateMillis: date}, span
}

// withRoom returns a map that takes many more keys without growing step by step. It may be the same one.
func withRoom[M ~map[K]V, K comparable, V any](m M, more int) M {
	if more <= max(len(m), ledger.MaxBulkRows) {
		return m
	}
	larger := make(M, len(m)+more)
	maps.Copy(larger, m)
	return larger
}

// onEveryCore calls do with each number below n.
func onEveryCore(n int, do func(int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error {
			do(i)
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// eachAtOnce does something that waits for a gateway, for several orders side by side.
func eachAtOnce[T any](all []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(maxProofsAtOnce)
	for _, one := range all {
		group.Go(func() error {
			do(one)
			return nil
		})
	}
	_ = group.Wait() // none fails
}
