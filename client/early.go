package client

import (
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A new client believes no proof until its survey has heard from the farthest gateway. A wallet's first payment does not wait
// for that. It is signed early, from a glimpse: the nearest gateway's proof of the account, which is checked and not believed.
// Only its receipt waits for the survey.
//
// Retired keys could have forged a glimpse, so nothing of it enters the wallet, the book or a claim. An early transfer has the
// claim in its NewRef text, or else an exact nonce, for which the wallet knows by itself that no transfer before it has the ref.

// surveyGrace is how long a glimpse waits for a survey that is all but over. A claim from that needs no exact nonce.
const surveyGrace = 2 * time.Millisecond

// An earlyOrder is an unnamed order, with the glimpse that it was signed from.
type earlyOrder struct {
	*order
	glimpse Account
}

// signEarly opens the order of a wallet's first payment, if it can do so before the survey ends. It returns the order's ref, or
// else zero, and the payment then goes the usual way. The account is read in the background until finish is called.
func (w *Wallet) signEarly(ctx context.Context, p Payment) (_ ledger.Ref, finish func(), _ error) {
	if !w.client.survey.isOverdue() || w.provenAccount().Proof != nil || p.kind() != ledger.Pay || p.ValidFor != 0 || p.check(w.key) != nil {
		return ledger.Ref{}, func() {}, nil
	}
	o := w.newOrder(p.Ref)
	o.payment = &p
	a, err := w.newAdmission([]*order{o})
	if err != nil || o.old != nil || o.noted != nil || o.earlier != nil {
		return ledger.Ref{}, func() {}, nil // the usual way reports the error
	}
	known, err := w.knownWithout(ctx, o)
	if err != nil {
		return ledger.Ref{}, func() {}, nil
	}
	reply, finish := w.scout(ctx, o)
	glimpse := w.checkGlimpse(reply)
	if glimpse == nil {
		return ledger.Ref{}, finish, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.account.Proof != nil || len(w.orders.byRef) > 0 || w.mayFreeze() || !a.draftEarly(glimpse, known) {
		return ledger.Ref{}, finish, nil
	}
	if err := w.signDrafts(a.orders); err != nil {
		return ledger.Ref{}, finish, err
	} else if err := a.noteRefs(); err != nil {
		return ledger.Ref{}, finish, err
	}
	o.isClear, o.leftAt = true, time.Now()
	if w.orders.add(o, o.paying.Cost()); o.Naming == once.Unnamed {
		w.early = &earlyOrder{o, glimpse.account}
	}
	return o.ref, finish, nil
}

// knownWithout returns how many of the account's transfers the wallet knows to lack an order's ref: those up to the order's
// checkpoint, and those after it in the book. It fails if the book decides the order, or cannot vouch for it.
func (w *Wallet) knownWithout(ctx context.Context, o *order) (uint64, error) {
	if o.Naming == once.Unnamed {
		return 0, nil
	}
	book, used, err := w.findInBook(ctx, []ledger.Ref{o.ref})
	if err != nil || book == nil {
		return o.Clear.Nonce, err
	} else if len(used) > 0 {
		return 0, errAdmitAgain
	} else if err := w.consultBook(ctx, []*order{o}); err != nil {
		return 0, err
	}
	later, err := w.book.From(ctx, o.Clear.Height+1)
	if o.isUsed() || slices.ContainsFunc(later, func(e Entry) bool { return e.Ref == o.ref || !e.Transfer.HasRef() }) {
		return 0, errAdmitAgain
	}
	return o.Clear.Nonce + uint64(len(later)), err
}

// scout reads the account by the survey. It returns the nearest gateway's reply, or nil if the read has ended first.
func (w *Wallet) scout(ctx context.Context, o *order) (_ *api.Account, finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	nearest, ended, began := make(chan *api.Account, 1), make(chan struct{}), time.Now()
	go func() {
		defer close(ended)
		r := request{goal: decision.ProveAbsent, oldProofWillDo: true, nearest: nearest}
		if w.unlessRead(ctx, began.Add(-trustFor), func() error { return w.readAccount(ctx, r) }) == nil {
			w.followEarly(ctx, o)
		}
	}()
	finish = func() {
		if !w.client.survey.isOverdue() { // what is left takes no request, and saves the next payment one
			defer time.AfterFunc(w.client.config.Patience/4, cancel).Stop()
			<-ended
		}
		cancel()
		<-ended
	}
	select {
	case reply := <-nearest:
		select {
		case <-time.After(surveyGrace):
			return reply, finish
		case <-ended:
		}
	case <-ended:
	case <-time.After(w.client.config.Patience / 4): // no gateway is well, and the usual way knows what to do then
	}
	return nil, finish
}

// followEarly brings the book up to the survey's proof, if a named order was signed early. Failing costs only time.
func (w *Wallet) followEarly(ctx context.Context, o *order) {
	w.mu.Lock()
	wasSigned, account := o.Naming == once.Named && o.paying != nil, w.account
	w.mu.Unlock()
	if wasSigned && w.advanceBook(ctx, account) == nil {
		_ = w.consultBook(ctx, w.unused([]*order{o}))
	}
}

// checkGlimpse returns a wallet that has believed a reply, for the checks of a payment alone. It is nil if the reply is false or old.
func (w *Wallet) checkGlimpse(reply *api.Account) *Wallet {
	if reply == nil {
		return nil
	}
	c := w.client
	proof, err := fromHex(reply.Proof, ledger.ParseBalanceProof)
	if err != nil || proof.Header.Height < c.prove(0) || time.Since(proof.Header.Time()).Abs() > c.currentWithin() {
		return nil
	}
	held, err := c.verifier.Glimpse(proof, w.key)
	settings := &c.Genesis().Settings
	if err == nil && proof.Header.NextSettings != settings.Hash() {
		settings, err = fromHex(reply.Settings, func(data []byte) (*ledger.Settings, error) {
			return ledger.ParseSettings(data, proof.Header.NextSettings)
		})
	}
	if err != nil || !proof.Header.Epoch.Has(ledger.RefTransfers) || ledger.CheckRules(settings.RuleVersion) != nil {
		return nil
	}
	return &Wallet{
		client: c, key: w.key, policy: w.policy, madeAt: w.madeAt, dated: dating{date: proof.Header.Time(), at: time.Now()},
		settings: settings, currency: currencyOf(settings, w.key),
		account: Account{Balance: held.Balance, Nonce: held.Nonce, Height: proof.Header.Height, Proof: proof, Frozen: held.Frozen, Fenced: held.Fenced, Rekeyed: held.Rekeyed},
		openers: settings.Openers().Of(w.key.Currency()),
	}
}

// draftEarly gives the one order its terms and its first draft, if the glimpse shows no reason to refuse it or to ask more.
// The wallet knows that so many of the account's transfers lack the ref. The caller holds w.mu.
func (a *admission) draftEarly(glimpse *Wallet, known uint64) bool {
	o, account := a.orders[0], glimpse.account
	p := *o.payment
	glimpse.feeLimit = a.feeLimit
	draft := once.Draft{Nonce: account.Nonce, Fee: max(p.Fee, glimpse.leastFee(p))}
	cost, err := glimpse.checkTerms([]Payment{p}, make([]ledger.Transfer, 1))
	switch {
	case err != nil, cost > glimpse.spare(), glimpse.mayFreeze(), !glimpse.openingRules().opensAnyone(p):
		return false
	case p.Fee == 0 && a.feeLimit == nil && draft.Fee > a.leastFee(p): // nobody has agreed to more than the genesis asks
		return false
	case o.Naming == once.Unnamed, known == account.Nonce:
	case o.Naming == once.Minted && known < account.Nonce && o.Clear.Height > 0 && account.Height-o.Clear.Height < uint64(glimpse.settings.RefWindow().Blocks)/2:
		draft.Since, draft.Nonce = o.Clear.Height, o.Clear.Nonce
	default:
		return false
	}
	glimpse.setExpiry(o, a.began, 0)
	if o.Signed, o.Fee = &draft, draft.Fee; p.Fee == 0 {
		o.GuessedAt = account.Height
	}
	return true
}

// believeGlimpse follows a read of the account, and so the survey. If the glimpse still holds, the early order need not be
// followed from the genesis. The caller holds w.mu.
func (w *Wallet) believeGlimpse() {
	if e := w.early; e != nil {
		if _, err := w.client.verifier.Account(e.glimpse.Proof, w.key); err == nil && e.glimpse.Height > e.Clear.Height {
			e.Clear = e.glimpse.checkpoint()
		}
		w.early = nil
	}
}
