package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// Below rule version 4 only a wallet's store says which ref a transfer has paid. This file reads such stores, and never writes one.

const (
	// maxMissing bounds the transfers that Missing reads.
	maxMissing = 1 << 20
	// reconciledMemo marks the record with which Reconcile settles all nonces up to the record's own.
	reconciledMemo = "reconciled"
	// insteadOfPrefix begins the refs that insteadOf gives.
	insteadOfPrefix = "instead of "
)

// A StoreBehindError says that the account has made transfers of which the wallet cannot tell what refs they paid. Either they
// were signed below rule version 4, and the store lacks them: it is an old copy or a new one, or another wallet has used the
// key. Or they are in a hole of history, or on the earlier network, and the book lacks them. Any of them may have paid a ref
// that looks new, so the wallet signs no new named ref until Reconcile is called.
type StoreBehindError struct {
	First, End uint64 // the missing transfers have nonces from First up to, and not including, End
	// InHole says that the gateways lack blocks which the check needs, so the store may be whole after all.
	InHole bool
}

func (e *StoreBehindError) Error() string {
	if e.InHole {
		return fmt.Sprintf("this store may lack payments among nonces %d to %d, and no gateway gives the blocks that would show it; "+
			"list a gateway with history, or reconcile the store", e.First, e.End-1)
	}
	return fmt.Sprintf("the account has made payments that this store lacks, among nonces %d to %d, so a new order may be paid already; reconcile the store first", e.First, e.End-1)
}

func isStoreBehind(err error) bool {
	_, ok := errors.AsType[*StoreBehindError](err)
	return ok
}

// An OrderStore is a Store that also keeps orders, and will give them to the wallet without anyone's asking again.
type OrderStore interface {
	Store
	// Unsigned returns the orders that wait. It should include those with a transfer, which may have been signed after a restore.
	Unsigned() ([]Payment, error)
}

func isReconciledMark(t ledger.Transfer) bool {
	return t.To() == t.From() && t.ValidUntil() == 1 && string(t.Memo()) == reconciledMemo
}

// insteadOf is the ref under which Reconcile saves what paid a rejected transfer's order, since a store takes no second
// transfer for the order's own ref.
func (w *Wallet) insteadOf(rejected ledger.Transfer) string {
	return insteadOfPrefix + rejected.ID(w.client.Genesis().ChainID()).String()
}

// find returns the transfer that pays a ref, or nil. The caller holds w.mu.
func (w *Wallet) find(ref string) (ledger.Transfer, error) {
	t, err := w.store.Find(ref)
	if t == nil || err != nil {
		return nil, err
	}
	if other, err := w.store.Find(w.insteadOf(t)); other != nil || err != nil {
		return other, err
	}
	return t, nil
}

// noncesPerMark is how far a store that keeps no checkpoint is matched before it gets a record that says so.
const noncesPerMark = 100

// afterLastMark returns the nonce below which marks have settled all.
func afterLastMark(stored map[uint64][]ledger.Transfer) (end uint64) {
	for nonce, transfers := range stored {
		if slices.ContainsFunc(transfers, isReconciledMark) {
			end = max(end, nonce+1)
		}
	}
	return end
}

// storedSince returns the store's transfers from a nonce on, by nonce.
func (w *Wallet) storedSince(first uint64) (map[uint64][]ledger.Transfer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	transfers, err := w.store.Since(first)
	stored := map[uint64][]ledger.Transfer{}
	for _, t := range transfers {
		if t.From() == w.Key() && !t.HasRef() {
			stored[t.SignedNonce()] = append(stored[t.SignedNonce()], t)
		}
	}
	return stored, err
}

// hasTransfer leaves out the signatures, since other keys of a policy make the same transfer.
func hasTransfer(transfers []ledger.Transfer, t ledger.Transfer) bool {
	return slices.ContainsFunc(transfers, func(held ledger.Transfer) bool { return bytes.Equal(held.Unsigned(), t.Unsigned()) })
}

// checkOwn returns ErrForeignStore unless some stored transfers are the wallet's. Only a signature shows the network, and a
// long list has too many to check, so it checks the first and the last.
func (w *Wallet) checkOwn(stored ...ledger.Transfer) error {
	isForNetwork := func(t ledger.Transfer) bool {
		earlier := w.client.earlierChain().ChainID
		return t.IsSignedFor(w.client.Genesis().ChainID()) || earlier != ledger.Hash{} && (w.ownsBook.Load() || t.IsSignedFor(earlier))
	}
	for i, t := range stored {
		switch isEnd := i == 0 || i == len(stored)-1; {
		case t.From() == w.key && (!isEnd || isForNetwork(t)):
		case t.From() == w.key && w.client.earlierChain().ChainID != ledger.Hash{}:
			return fmt.Errorf("%w. If it is from two or more refoundings ago, put back any copy of its book from the last two networks", ErrForeignStore)
		default:
			return ErrForeignStore
		}
	}
	return nil
}

// recognizeStore lets a wallet with no book know its store by the last transfer. No genesis names the networks before the earlier one.
func (w *Wallet) recognizeStore() {
	if w.client.earlierChain().ChainID == (ledger.Hash{}) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if stored, err := w.store.Since(0); err == nil && len(stored) > 0 && w.checkOwn(stored[len(stored)-1]) == nil {
		w.ownsBook.Store(true)
	}
}

// storedEnd returns the nonce below which the store accounts for every transfer, as an earlier release has proven. The account has
// used the nonces below next.
func (w *Wallet) storedEnd(next uint64) (end uint64, _ error) {
	if store, ok := w.store.(CheckpointStore); ok {
		w.mu.Lock()
		if checkpoint, found := store.Checkpoint(); found {
			end = checkpoint
		}
		w.mu.Unlock()
	}
	for back, isMarked := uint64(2*noncesPerMark), false; !isMarked; back *= 2 {
		first := max(next-min(next, back), end-min(end, 1))
		w.mu.Lock()
		stored, err := w.store.Since(first)
		w.mu.Unlock()
		if err := cmp.Or(err, w.checkOwn(stored...)); err != nil {
			return 0, err
		}
		for _, t := range stored {
			if isReconciledMark(t) {
				end, isMarked = max(end, t.SignedNonce()+1), true
			}
		}
		isMarked = isMarked || first == 0 || first < end
	}
	return end, nil
}

// vouchedEnd is storedEnd, but 0 for a store from before the earlier network if the book lacks what that network's refs did. The
// store's own network may have given up its last blocks, so those refs may have used nonces that the store accounts for.
func (w *Wallet) vouchedEnd(ctx context.Context, book once.Checkpoint) (uint64, error) {
	end, err := w.storedEnd(book.Nonce)
	earlier := w.client.earlierChain().ChainID
	if err != nil || end == 0 || book.Unread == 0 || earlier == (ledger.Hash{}) {
		return end, err
	}
	w.mu.Lock()
	stored, err := w.store.Since(0)
	w.mu.Unlock()
	if err != nil || len(stored) == 0 || stored[0].IsSignedFor(earlier) || stored[0].IsSignedFor(w.client.Genesis().ChainID()) {
		return end, err
	}
	opening, err := w.client.opening(ctx, w.key, decision.Fetch)
	if err != nil || opening.Fenced && book.Unread >= opening.Nonce {
		return 0, err
	}
	return end, nil
}

// heightOfStored returns the height of the stored transfer that used the nonce before this one, or else 0.
func (w *Wallet) heightOfStored(ctx context.Context, nonce uint64) uint64 {
	if nonce == 0 {
		return 0
	}
	stored, _ := w.storedSince(nonce - 1)
	for _, t := range slices.Backward(stored[nonce-1]) {
		if receipt, err := w.client.receipt(ctx, t.ID(w.client.Genesis().ChainID()), "", w.client.about(t, request{tokenless: true, goal: decision.Try})); err == nil {
			return receipt.Height
		}
	}
	return 0
}

// judgeOld finds out what had become, by a checkpoint of the book, of the transfers that an earlier release signed for some orders.
func (w *Wallet) judgeOld(ctx context.Context, orders []*order, book once.Checkpoint) error {
	if len(orders) == 0 {
		return nil
	}
	_, refless, err := w.findInBook(ctx, []ledger.Ref{{}})
	if err != nil {
		return err
	}
	earlier, users := w.client.earlierChain(), map[uint64]Entry{}
	isRefounded := earlier.ChainID != ledger.Hash{}
	for _, e := range refless {
		if e.Height == 0 || !isRefounded { // the store's transfers were signed for the earlier network
			users[e.Transfer.SignedNonce()] = e
		}
	}
	var unread []*order
	fencedAt := sync.OnceValue(func() uint64 { return w.heightOfFence(ctx) })
	for _, o := range orders {
		if o.old == nil {
			w.noteOld(o, once.Old{Fate: fateOfLike(o.likeOld, users)})
			continue
		}
		user, isUsed := users[o.old.SignedNonce()]
		switch outcome := w.client.newOutcome(o.old); {
		case isUsed && slices.Equal(user.Transfer.Unsigned(), o.old.Unsigned()):
			w.noteUse(o, use{Entry: user})
		case isUsed:
			q := inquiryInto(&outcome)
			q.nonceUser, q.followsRef = &use{Entry: user}, user.Height > fencedAt()
			q.settle()
			w.noteFate(o, outcome)
		case o.old.SignedNonce() < book.Unread:
			unread = append(unread, o)
		case !isRefounded:
			w.noteOld(o, once.Old{Fate: once.Open, ValidUntil: o.old.ValidUntil()})
		case o.old.ExpiredAt(earlier.Height + 1):
			w.noteOld(o, once.Old{Fate: once.Displaced})
		default:
			w.noteOld(o, once.Old{Fate: once.Open})
		}
	}
	if isRefounded {
		return w.judgeByStore(ctx, unread, book)
	}
	return w.judgeByChain(ctx, unread)
}

// heightOfFence returns that of the book's first ref transfer on this network, or else the highest that there can be.
func (w *Wallet) heightOfFence(ctx context.Context) uint64 {
	height := uint64(math.MaxUint64)
	entries, _ := w.transfersFrom(ctx, 1) // one that fails shows no fence
	for _, e := range entries {
		if e.Transfer.HasRef() {
			height = min(height, e.Height)
		}
	}
	return height
}

// fateOfLike is for a ref whose text is not known. Any old transfer with its terms that was confirmed meanwhile may have paid it.
func fateOfLike(t ledger.Transfer, users map[uint64]Entry) once.Fate {
	for nonce, user := range users {
		if nonce >= t.SignedNonce() && haveSameTerms(user.Transfer, t) {
			return once.Unknown
		}
	}
	return once.Open
}

// judgeByChain looks up old transfers that are below the book's beginning, and notes those that paid.
func (w *Wallet) judgeByChain(ctx context.Context, orders []*order) error {
	slices.SortFunc(orders, func(a, b *order) int { return cmp.Compare(a.old.SignedNonce(), b.old.SignedNonce()) })
	all := make([]*Outcome, len(orders))
	for i, o := range orders {
		all[i] = new(w.client.newOutcome(o.old))
	}
	err := w.client.confirmByReceipts(ctx, all)
	if err == nil {
		err = w.lookUp(ctx, all)
	}
	var paid []Entry
	for i, o := range orders {
		if w.noteFate(o, *all[i]); all[i].Paid() {
			paid = append(paid, all[i].entry(o.ref))
		}
	}
	if w.addToBook(ctx, paid); holeAt(err, Cursor{}) != nil || len(pendingOf(all)) == 0 {
		return nil
	}
	return err
}

// judgeByStore is for old transfers whose nonces were used on the earlier network, which cannot be asked. The store's checkpoint
// says that one of its own transfers, or a seizure, used each.
func (w *Wallet) judgeByStore(ctx context.Context, orders []*order, book once.Checkpoint) error {
	if len(orders) == 0 {
		return nil
	}
	stored, err := w.storedSince(0)
	if err != nil {
		return err
	}
	end, err := w.vouchedEnd(ctx, book)
	if err != nil {
		return err
	}
	w.mu.Lock()
	// Signers can give up a freezer, and a genesis does not say that there ever was one. A currency keeps its code.
	maySeize := w.currency.Code != "" || w.mayFreeze()
	w.mu.Unlock()
	earlier, marked := w.client.earlierChain(), afterLastMark(stored)
	for _, o := range orders {
		nonce := o.old.SignedNonce()
		hasRival := slices.ContainsFunc(stored[nonce], func(t ledger.Transfer) bool { return !samePayment(t, o.old) })
		switch {
		case marked <= nonce && nonce < end && !hasRival && !maySeize:
			w.noteUse(o, use{Entry: Entry{Ref: o.ref, ID: o.old.ID(earlier.ChainID), Transfer: o.old}})
		case !w.wasNeverPaid(o):
			w.noteOld(o, once.Old{Fate: once.Unknown})
		case nonce < end || hasRival || o.old.ExpiredAt(earlier.Height+1): // the wallet may have called it rejected
			w.noteOld(o, once.Old{Fate: once.Displaced})
		default:
			w.noteOld(o, once.Old{Fate: once.Open})
		}
	}
	return nil
}

func (o *Outcome) entry(ref ledger.Ref) Entry {
	return Entry{Ref: ref, ID: o.ID, Transfer: o.Transfer, Height: o.Height, BlockHash: o.BlockHash, Time: o.Time}
}

// noteFate takes the outcome of an order's old transfer, whose nonce is used.
func (w *Wallet) noteFate(o *order, outcome Outcome) {
	switch {
	case outcome.Paid():
		w.noteUse(o, use{outcome.entry(o.ref), outcome.Receipt})
	case outcome.Status == Pending:
		w.noteOld(o, once.Old{Fate: once.Unknown})
	case outcome.Reason == api.CodeFenced:
		w.noteOld(o, once.Old{Fate: once.Open, ValidUntil: o.old.ValidUntil()})
	default:
		w.noteOld(o, once.Old{Fate: once.Displaced, ValidUntil: o.old.ValidUntil()})
	}
}

func (w *Wallet) noteOld(o *order, old once.Old) {
	w.mu.Lock()
	defer w.mu.Unlock()
	o.Old = &old
}

// A listingStore is a Store that can list its refs, as FileStore does.
type listingStore interface {
	ByRef() map[string]ledger.Transfer
}

// textsOf returns the text of each transfer's ref, where the wallet or its store knows one.
func (w *Wallet) textsOf(transfers []ledger.Transfer) (texts []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	byRef, byTag := map[ledger.Ref]string{}, map[string]string{}
	if store, lists := w.store.(listingStore); lists {
		for text, t := range store.ByRef() {
			if byRef[ledger.NamedRef(w.key, text)] = text; len(t.Tag()) > 0 && !strings.HasPrefix(text, insteadOfPrefix) {
				byTag[string(t.Tag())] = text
			}
		}
	}
	for _, t := range transfers {
		text := cmp.Or(byRef[t.Ref()], byTag[string(t.Tag())])
		if open := w.orders.byRef[t.Ref()]; open != nil {
			text = cmp.Or(text, open.text)
		}
		texts = append(texts, text)
	}
	return texts
}

// markHiddenRefs is for transfers that have no text in textsOf. Only a store that lists its refs, and holds a transfer, shows
// that it was signed for none.
func (w *Wallet) markHiddenRefs(outcomes []*Outcome) {
	var stored map[uint64][]ledger.Transfer
	if _, lists := w.store.(listingStore); lists && len(outcomes) > 0 {
		stored, _ = w.storedSince(0) // one that fails shows nothing
	}
	for _, o := range outcomes {
		o.mayHideRef = w.client.predatesRefs() && !hasTransfer(stored[o.Transfer.SignedNonce()], o.Transfer)
	}
}

// recall fills in the transfers that were signed before, and counts the others. The caller holds w.mu.
func (w *Wallet) recall(payments []Payment, transfers []ledger.Transfer) (missing int, err error) {
	for i, p := range payments {
		if p.Ref != "" && transfers[i] == nil {
			transfers[i], err = w.find(p.Ref)
			if err != nil {
				return 0, err
			}
		}
		if t := transfers[i]; t == nil {
			missing++
		} else if t.From() != w.Key() || !p.wasSignedAs(t) {
			return 0, w.errReused(p.Ref, t)
		}
	}
	return missing, w.checkOwn(slices.DeleteFunc(slices.Clone(transfers), func(t ledger.Transfer) bool { return t == nil })...)
}
