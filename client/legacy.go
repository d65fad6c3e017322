package client

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// The files whose names begin with "legacy" pay on networks below rule version 4, where the ledger knows nothing of refs and
// only a wallet's store keeps one from being paid twice. They are frozen. The rest of the package reaches them only through
// Wallet.legacy, so they can be deleted whole together with the lines that name that field.

// A legacyWallet gives each ref one nonce, and saves each transfer before it leaves.
type legacyWallet struct {
	*Wallet

	checking   chan struct{}           // held while the store is compared with the account
	tallied    chan struct{}           // gets a signal when a call has tallied its outcomes
	unblocking sync.Mutex              // one caller at a time does it for all
	leftOver   atomic.Bool             // the store held open transfers, which may never have been sent
	listed     atomic.Pointer[listing] // what Missing last gave its caller

	// life ends when the wallet has seen that the ledger has refs.
	life   context.Context
	retire context.CancelFunc

	// Wallet.mu guards the rest.

	// open has, by nonce, the signed transfers that could still be confirmed after account.Height. A nonce
	// has a second transfer only after Cancel, or a rise of the fee.
	open     map[uint64][]ledger.Transfer
	loaded   bool                       // open has all that the store has
	pursued  map[uint64]ledger.Transfer // those that a call is waiting for, and so sends itself
	unsaved  []Record                   // those with a ref whose save failed
	setAside map[string]Record          // those of them whose nonce has got a filler
	// unpriced has the nonces that were signed at a remembered least fee, with no fee or limit given. Had the wallet
	// asked first it would have paid the fee in force, so it may still do that when it next finds them stuck.
	unpriced map[uint64]bool
	// firstHolds has the nonces of the open holds that findFirstHolds last found to be their pockets' first, and to pay too
	// little under the settings firstHoldsUnder.
	firstHolds      map[uint64]bool
	firstHoldsUnder *ledger.Settings

	line list.List // of the calls that have yet to sign, oldest first

	tally        tally
	abandonedEnd uint64          // below this nonce there may be transfers that no call waits for
	forgets      bool            // it has no store, and its caller has not taken on keeping refs from being paid again
	leading      chan struct{}   // not nil while a call works to pass a head, and closed when it stops
	expired      map[uint64]bool // the unused nonces whose transfers have all expired at some time

	// review works these out, so that signing costs the same however many transfers are open.
	reviewed bool
	funds    uint64 // the balance less the reserve, and less what open transfers may take
	end      uint64 // all nonces from this on are free
	// heads has, in order, the nonces that must be accounted for before any payment above them leaves.
	heads []uint64
	// underpriced has, in order, the nonces of the payments whose fees were below the least.
	underpriced []uint64
}

func newLegacyWallet(w *Wallet, hasNoStore bool) *legacyWallet {
	life, retire := context.WithCancel(context.Background())
	return &legacyWallet{
		Wallet: w, life: life, retire: retire,
		open: map[uint64][]ledger.Transfer{}, unpriced: map[uint64]bool{}, pursued: map[uint64]ledger.Transfer{}, setAside: map[string]Record{},
		checking: make(chan struct{}, 1), tally: tally{off: hasNoStore}, forgets: hasNoStore, tallied: make(chan struct{}, 1), expired: map[uint64]bool{},
	}
}

// noteRead follows each proof of the account. The caller holds w.mu.
func (w *legacyWallet) noteRead(isOfThePresent bool) {
	if w.reviewed = false; w.hasSeenRefs() {
		w.retire()
	} else if isOfThePresent {
		w.tally.notePresent(w.account.Nonce)
	}
}

// shareKey is called with w.mu held.
func (w *legacyWallet) shareKey() { w.tally.off, w.forgets = true, false }

// errSwitched stops all work here once the wallet has seen that the ledger has refs. No caller of the package gets it.
var errSwitched = errors.New("the network has switched to rule version 4")

// sendAll hands over whatever it has not seen paid, if it finds that the network has switched.
func (w *legacyWallet) sendAll(ctx context.Context, payments []Payment, options Options) ([]Outcome, error) {
	began, recalled := time.Now(), map[uint64]bool{}
	transfers, err := w.sign(ctx, payments, recalled)
	if errors.Is(err, errSwitched) || err != nil && !errors.Is(err, ErrMayBeStored) && w.usesRefs(ctx) {
		return w.payAll(ctx, withTimeLeft(payments, began), options)
	} else if err != nil {
		return nil, err
	}
	outcomes := w.client.pursue(ctx, transfers, "", func(all []*Outcome) {
		untilSwitch, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(w.life, cancel)()
		w.deliver(untilSwitch, began, all, options.Progress)
		for _, o := range all {
			o.mayBeAnchored = o.mayBeAnchored || recalled[o.Transfer.SignedNonce()]
		}
	})
	w.doubtPricesAfter(outcomes)
	if slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Status == Rejected }) {
		w.distrust() // its nonce is used by somebody else, or free again
		w.withholdRejections(ctx, outcomes)
	}
	if w.usesRefs(ctx) {
		w.handOver(ctx, began, payments, outcomes, options)
	}
	_ = w.client.Await(ctx, outcomes, options.Wait) // SendAll has checked that status
	return outcomes, nil
}

// withTimeLeft takes from each payment's time what has passed since it was ordered.
func withTimeLeft(payments []Payment, orderedAt time.Time) []Payment {
	payments = slices.Clone(payments)
	for i, p := range payments {
		if p.Expires > 0 {
			payments[i].Expires = max(p.Expires-timeBetween(orderedAt, time.Now()), time.Millisecond)
		}
	}
	return payments
}

// handOver has the ledger decide the payments that the switch found unpaid. The store has the transfer of each that has a ref. One
// that has none is ordered anew only once the fence is proven to have ended its transfer.
func (w *legacyWallet) handOver(ctx context.Context, began time.Time, payments []Payment, outcomes []Outcome, options Options) {
	var unnamed []*Outcome
	for i, o := range outcomes {
		if !o.Paid() {
			if outcomes[i].Status, outcomes[i].Reason = Pending, errSwitched.Error(); payments[i].Ref == "" {
				unnamed = append(unnamed, &outcomes[i])
			}
		}
	}
	if w.lookUp(ctx, unnamed) == nil {
		explain(unnamed, w.endRefless(ctx, pendingOf(unnamed)))
	}
	var again []Payment
	var places []*Outcome
	for i, o := range outcomes {
		if o.Status == Pending && payments[i].Ref != "" || o.Status == Rejected && o.Reason == api.CodeFenced {
			p := payments[i]
			if p.Ref == "" {
				p.heir = w.heirOf(o.Transfer)
			}
			again, places = append(again, p), append(places, &outcomes[i])
		}
	}
	if again == nil {
		return
	}
	anew, err := w.payAll(ctx, withTimeLeft(again, began), Options{Progress: options.Progress})
	for i, o := range places {
		if err == nil {
			*o = anew[i]
		} else if o.Status == Pending {
			o.Reason = err.Error()
		}
	}
}
