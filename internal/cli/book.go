package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// Under rule version 4 the chain says which refs an account has paid, but only by their hashes. The store is then a journal of the
// texts that this machine has ordered, and the checks of payout files go by both.

// A sentBook is what an account has sent, up to a checkpoint.
type sentBook struct {
	*client.Checkpoint
	byRef map[ledger.Ref]client.Entry
	// withNoRef has the nonces that were used by transfers with no ref.
	withNoRef map[uint64]bool
}

// readBook brings the account's book up to date, once, and returns it. That is nil below rule version 4, and for an account that
// has never been paid. A store that is behind is left for the wallet to report.
func (p *payer) readBook(ctx context.Context) (*sentBook, error) {
	if p.book != nil {
		return p.book, nil
	}
	usesRefs, err := p.UsesRefs(ctx)
	if usesRefs {
		err = p.CheckStore(ctx)
	}
	if behind, isBehind := errors.AsType[*client.StoreBehindError](err); !usesRefs || err != nil && (!isBehind || behind.InHole) {
		if unknown, ok := errors.AsType[*client.UnknownAccountError](err); ok && len(unknown.Unanswered) == 0 {
			return nil, nil
		}
		return nil, err
	}
	checkpoint, _, err := p.store.Book().Find(ctx, nil)
	if err != nil {
		return nil, err
	}
	entries, err := p.store.Book().From(ctx, 0)
	if err != nil {
		return nil, err
	}
	p.book = &sentBook{checkpoint, make(map[ledger.Ref]client.Entry, len(entries)), map[uint64]bool{}}
	old := map[ledger.Hash]client.Entry{}
	for _, e := range entries {
		if e.Ref.IsZero() {
			p.book.withNoRef[e.Transfer.SignedNonce()], old[e.ID] = true, e
		} else if _, isKnown := p.book.byRef[e.Ref]; !isKnown || !e.Transfer.HasRef() {
			p.book.byRef[e.Ref] = e
		}
	}
	for ref, e := range p.book.byRef {
		if id, isPublished := client.PaidEarlier(e.Transfer); isPublished && old[id].Transfer != nil {
			p.book.byRef[ref] = old[id]
		}
	}
	return p.book, nil
}

// learnRows adds to a payout's past the rows that another machine has paid.
func (p *payer) learnRows(book *sentBook, read *payoutFile) {
	if len(book.byRef) == 0 {
		return
	}
	for _, text := range p.folder.Drafted() { // once paid, they count as if they had been signed here
		if e, isUsed := book.byRef[ledger.NamedRef(p.Key(), text)]; isUsed && read.Signed[text] == nil && !e.Transfer.IsClose() {
			read.Signed[text] = e.Transfer
		}
	}
	for _, row := range read.Rows {
		if e, isUsed := book.byRef[ledger.NamedRef(p.Key(), row.Ref)]; isUsed && read.Signed[row.Ref] == nil && !e.Transfer.IsClose() {
			read.Signed[row.Ref] = e.Transfer
			// Another machine may have been stopped in this very payout, so the rows that it left unpaid are not additions.
			read.paidElsewhere[row.Ref], read.IsReconciled = true, true
		}
	}
}

// refuseUnknown fails if a new row has the receiver and amount of a payment whose ref this machine has no text for. The checks that
// catch a changed ref, or a payout under another name, need that text.
func (p *payer) refuseUnknown(book *sentBook, read *payoutFile, isDryRun bool) error {
	type terms struct {
		to     ledger.Key
		amount uint64
	}
	known, unknown := make(map[ledger.Ref]bool, len(read.Signed)), map[terms]client.Entry{}
	for text := range read.Signed {
		known[ledger.NamedRef(p.Key(), text)] = true
	}
	checked, isChecked := p.folder.Checked()
	for ref, e := range book.byRef {
		if t := e.Transfer; ref.IsNamed() && !known[ref] && t.Kind() == ledger.Pay && (!isChecked || e.Height > checked) {
			unknown[terms{t.To(), t.Amount()}] = e
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	const maxShown = 10
	var doubts []payout.Row
	var lines strings.Builder
	for _, row := range read.Rows {
		_, isUsed := book.byRef[ledger.NamedRef(p.Key(), row.Ref)]
		if e, isEqual := unknown[terms{row.To, row.Amount}]; isEqual && !isUsed && read.Signed[row.Ref] == nil {
			if doubts = append(doubts, row); len(doubts) <= maxShown {
				fmt.Fprintf(&lines, "\n  line %d: paid on %s, with the memo %q and the id %s", row.Line, formatTime(e.Time), e.Transfer.Memo(), e.ID)
			}
		}
	}
	switch {
	case doubts == nil, p.sharesKey, p.isRecordChecked && isDryRun:
		return nil
	case p.isRecordChecked:
		return p.folder.NoteChecked(book.Height)
	}
	return fmt.Errorf("%d new rows have the receiver and amount of a payment whose ref this machine has no record of, as after a restore:%s\n"+
		"Nothing was sent. If those were these rows, run the file with the refs and the --ref that it had. If they were other payments, add --record-checked, once",
		len(doubts), &lines)
}

// isUndecided reports whether the payment of a transfer in the store may yet be made. The text is that of its ref, if it has one.
func (p *payer) isUndecided(book *sentBook, text string, t ledger.Transfer) bool {
	ref := t.Ref()
	if text != "" {
		ref = ledger.NamedRef(p.Key(), text)
	}
	switch _, isUsed := book.byRef[ref]; {
	case isUsed:
		return false
	case t.HasRef():
		return true
	case book.withNoRef[t.SignedNonce()] || t.SignedNonce() < book.Unread || t.ExpiredAt(book.Height+1):
		return false
	}
	return text != "" || !book.Fenced && t.SignedNonce() >= book.Nonce
}

// A minter gives a payment that has no --ref one for which the wallet need read no history.
type minter struct {
	*payer
	ctx context.Context
}

func (m minter) Mint() (string, error) {
	if m.unproven != nil {
		return "", m.unproven
	}
	if usesRefs, err := m.UsesRefs(m.ctx); !usesRefs {
		if errors.Is(err, client.ErrUnknownAccount) {
			return "", nil // the wallet says that better
		}
		return "", err
	}
	return m.NewRef(m.ctx)
}

// inherit carries the account's record over from the network that this one was refounded from.
func (p *payer) inherit(ctx context.Context) error {
	earlier := p.client.Genesis().Settings.Additions().Earlier.ChainID
	if earlier == (ledger.Hash{}) {
		return nil
	}
	p.earlier = p.folder.On(earlier)
	if others, err := p.folder.OnOtherChains(); err != nil || len(others) == 0 {
		return err
	}
	return p.folder.Alone(ctx, func() error { return p.folder.Inherit(p.earlier) })
}
