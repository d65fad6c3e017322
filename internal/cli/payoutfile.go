package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// This file gathers all that is known of a payout, from the notes, the stores and the book. Package payout judges it.

// A payoutFile is a file that may be paid, and its payout's past.
type payoutFile struct {
	*payout.File
	*payout.Past
	passed []payout.Doubt // by --record-checked
	digest [sha256.Size]byte
	// isFinished says that an earlier run saw each row of this very file paid, under the number that the store has for it.
	isFinished bool
}

// finishedMark names the network, since a refounding may lose payments and keeps the marks.
func (read payoutFile) finishedMark(p *payer) []byte {
	return fmt.Appendf(nil, "finished %q %x on %s", read.Name, read.digest, p.folder.Chain())
}

// noteFinished spares the next run of a file the reading of the whole book, and so it may fail.
func (p *payer) noteFinished(read payoutFile, outcomes []client.Outcome) {
	if !read.isFinished && !p.isBeforeRefs && len(read.Overruled) == 0 && !slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return !o.Paid() }) {
		_, _ = p.folder.Ref(read.Name, read.finishedMark(p))
	}
}

// errDryRun keeps a dry run from noting which payout its file belongs to, since later runs would go by that.
var errDryRun = errors.New("a dry run")

// readPayout reads a file, and has it judged. With no --ref, it recognises a file that was run before by its contents, or else by
// its name. Of the steps, the first adds what the chain knows, and the others are further checks. A file that fails is not noted.
func (f *sendFlags) readPayout(p *payer, data []byte, steps ...func(*payoutFile) error) (read payoutFile, err error) {
	read.digest = sha256.Sum256(data)
	_, err = p.folder.Payout(f.ref, filepath.Base(f.csv), data, func(name string) error {
		roster, err := p.folder.Roster(name)
		if err != nil {
			return err
		}
		mark := fmt.Appendf(nil, "reconciled %q %s", name, data)
		if read.Past, err = f.readPast(p, name, roster, mark); err != nil {
			return err
		} else if err := f.checkPayout(p, data, &read, steps); err != nil {
			return fmt.Errorf("%s: %w", f.csv, err)
		} else if f.dryRun {
			return errDryRun
		}
		if f.onlyMatches {
			if _, err := p.folder.Ref(name, mark); err != nil {
				return err
			}
		}
		return cmp.Or(p.noteAnswers(read), p.folder.Enrol(name, roster, read.OwnRefs()))
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return read, err
}

// readPast reads the account's notes. The mark is that which reconcile leaves for this very file.
func (f *sendFlags) readPast(p *payer, name string, roster keyring.Roster, mark []byte) (*payout.Past, error) {
	unended, unread := p.folder.Unended()
	reconciledAs, unmarked := p.folder.GivenRef(mark)
	planned, err := readPlanned(p.folder)
	others := p.folder.OtherPayments()
	past := &payout.Past{
		Name: name, IsGiven: f.ref != "", IsReconciled: reconciledAs != "" || f.onlyMatches, Planned: planned,
		MayHaveHad: roster.MayHave, MayBeCut: unended.MayHave, Origins: f.origins, MessageID: f.messageID,
		Answers: payout.Answers{
			IsOther:   func(id ledger.Hash) bool { return others.MayHave(id.String()) },
			IsChecked: p.isRecordChecked, IsShared: p.sharesKey, IsResent: f.resent,
		},
	}
	if f.origins != nil {
		past.NotedOrigins = p.folder.Origins()
	}
	return past, cmp.Or(unread, unmarked, err)
}

func (f *sendFlags) checkPayout(p *payer, data []byte, read *payoutFile, steps []func(*payoutFile) error) (err error) {
	if read.File, err = payout.Parse(data, read.Name, p.amounts); err == nil && !f.onlyMatches {
		err = read.Settle(f.expectTotal)
	}
	if err == nil && !f.onlyMatches {
		err = cmp.Or(p.refuseNotedCancel(read.Name), p.refuseNotedCancel(read.MessageID))
	}
	if err != nil {
		return err
	} else if read.NoteCells = read.CellsOfNotes(); len(steps) == 0 {
		p.learn(read, nil)
	} else if err := steps[0](read); err != nil {
		return err
	}
	if !f.onlyMatches {
		if read.Elsewhere, err = p.signedElsewhere(read.Rows...); err != nil {
			return err
		}
	}
	read.passed, err = read.Judge(read.Rows, p.amounts.Currency)
	for i := 1; err == nil && i < len(steps); i++ {
		err = steps[i](read)
	}
	return err
}

// learn joins the store and a book, which may be nil, and numbers the rows by them.
func (p *payer) learn(read *payoutFile, book *sentBook) {
	read.Learn(p.signedByRef(), book.refs(), read.Rows)
	p.guarded.overruled = read.Overruled
}

// learn reads as new a book as the file needs. A row that is new needs one that is vouched for. Rows that are signed can do with any,
// so that an outage does not keep them from a gateway, and rows that are decided need no gateway at all.
func (f *sendFlags) learn(ctx context.Context, p *payer, read *payoutFile) error {
	if p.unproven != nil || f.dryRun && p.proveAccount(ctx) != nil { // it goes on to say so
		p.learn(read, nil)
		return nil
	}
	isNew := func(row payout.Row) bool {
		signed, _ := p.store.Find(row.Ref) // it never fails
		return signed == nil
	}
	isOpen := func(row payout.Row) bool {
		_, isUsed := p.book.refs().Use(row.Ref)
		return !isUsed
	}
	if !f.dryRun && !slices.ContainsFunc(read.Rows, isNew) {
		if name, _ := p.folder.GivenRef(read.finishedMark(p)); name != "" && read.SetAside == nil {
			p.learn(read, nil)
			read.isFinished = true
			return nil
		} else if _, err := p.keptBook(ctx); err != nil {
			return err
		} else if read.SetAside != nil || slices.ContainsFunc(read.Rows, isOpen) {
			_, _ = p.readBook(ctx) // the wallet meets the same failure, and the rows are then pending
		}
		if p.learn(read, p.book); !read.HasNew(read.Rows) {
			return nil
		}
	}
	book, err := p.vouchedBook(ctx)
	if err == nil {
		p.learn(read, book)
	} else if ctx.Err() != nil && slices.ContainsFunc(read.Rows, func(row payout.Row) bool { return !isNew(row) }) {
		return exitError{fmt.Errorf("rows that an earlier run signed may be pending, so run the same command again: %w", err), exitUndecided}
	}
	return err
}

// noteAnswers keeps what a person has said of other payments, and which bank's order each new row is from.
func (p *payer) noteAnswers(read payoutFile) error {
	if read.MessageID != "" && read.MessageID != read.Name { // which `cancel --ref` takes too
		roster, err := p.folder.Roster(read.MessageID)
		if err == nil {
			err = p.folder.Enrol(read.MessageID, roster, read.OwnRefs())
		}
		if err != nil {
			return err
		}
	}
	if read.Origins != nil {
		noted := maps.Clone(read.NotedOrigins)
		for ref, order := range read.Origins {
			if read.Signed[ref] == nil || noted[ref] == "" || read.IsPaidElsewhere(ref) {
				noted[ref] = order
			}
		}
		if err := p.folder.NoteOrigins(noted); err != nil {
			return err
		}
	}
	ids := make([]string, len(read.passed))
	for i, doubt := range read.passed {
		ids[i] = doubt.ID.String()
	}
	if len(ids) == 0 {
		return nil
	}
	return p.folder.NoteOtherPayments(ids...)
}

// readPlanned returns the rows that an account has drafted for co-signers, or is to sign in their turn, by ref. Those that an
// earlier release drafted are nil.
func readPlanned(account keyring.Account) (map[string]ledger.Transfer, error) {
	planned := map[string]ledger.Transfer{}
	for _, ref := range account.Drafted().Refs {
		planned[ref] = nil
	}
	records, err := client.ReadFileStore(account.PlannedPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w. It lists the rows of orders and unfinished payouts; see each of those to its end, and then remove it", err)
	}
	texts := make(map[ledger.Ref]string, len(records))
	for _, r := range records { // one with no text is from a later draft, which has corrected the row
		if text := cmp.Or(r.Ref, texts[r.Transfer.Ref()]); text != "" {
			planned[text], texts[r.Transfer.Ref()] = r.Transfer, text
		}
	}
	return planned, nil
}

// readOrdered returns all that another of the wallet's accounts has signed or planned. A record may lack its transfer.
func readOrdered(account keyring.Account) ([]client.Record, error) {
	planned, unread := readPlanned(account)
	records := make([]client.Record, 0, len(planned))
	for _, ref := range slices.Sorted(maps.Keys(planned)) {
		records = append(records, client.Record{Ref: ref, Transfer: planned[ref]})
	}
	signed, err := client.ReadFileStore(account.StorePath())
	return append(records, signed...), cmp.Or(err, unread)
}
