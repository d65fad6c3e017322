package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	return &legacyWallet{
		Wallet: w, open: map[uint64][]ledger.Transfer{}, unpriced: map[uint64]bool{}, pursued: map[uint64]ledger.Transfer{}, setAside: map[string]Record{},
		checking: make(chan struct{}, 1), tally: tally{off: hasNoStore}, forgets: hasNoStore, tallied: make(chan struct{}, 1), expired: map[uint64]bool{},
	}
}

// noteRead follows each proof of the account. The caller holds w.mu.
func (w *legacyWallet) noteRead(isOfThePresent bool) {
	if w.reviewed = false; isOfThePresent {
		w.tally.notePresent(w.account.Nonce)
	}
}

// shareKey is called with w.mu held.
func (w *legacyWallet) shareKey() { w.tally.off, w.forgets = true, false }

func (w *legacyWallet) sendAll(ctx context.Context, payments []Payment, options Options) ([]Outcome, error) {
	began, recalled := time.Now(), map[uint64]bool{}
	transfers, err := w.sign(ctx, payments, recalled)
	if err != nil {
		return nil, err
	}
	outcomes := w.client.pursue(ctx, transfers, options.Wait, func(all []*Outcome) {
		w.deliver(ctx, began, all, options.Progress)
		for _, o := range all {
			o.mayBeAnchored = o.mayBeAnchored || recalled[o.Transfer.SignedNonce()]
		}
	})
	w.doubtPricesAfter(outcomes)
	if slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Status == Rejected }) {
		w.distrust() // its nonce is used by somebody else, or free again
		w.withholdRejections(ctx, outcomes)
	}
	return outcomes, nil
}
