package payout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// A Past is all that a wallet knows of a payout, and of the payments around it. Learn fills in the part that the chain decides.
type Past struct {
	Name    string
	IsGiven bool // the user gave the name; otherwise it is a guess from the file
	// IsReconciled says that reconcile has taken this very file, which leaves a payout with some of its rows unsigned.
	IsReconciled bool
	Kin          Kin // nil if there are none
	// Signed is all that the account has signed, by ref.
	Signed map[string]ledger.Transfer
	// Planned is what this machine has drafted for co-signers, or is to sign in its turn. Earlier releases kept no terms, so some are nil.
	Planned map[string]ledger.Transfer
	// Elsewhere is what the wallet has signed or planned from its other accounts, and on other networks.
	Elsewhere map[string]ledger.Transfer
	// MayHaveHad reports whether a ref that the user chose may have stood in an earlier file of this payout.
	MayHaveHad func(ref string) bool
	// MayBeCut reports whether a file that an earlier release paid ended in a ref, with no line end.
	MayBeCut func(ref string) bool
	// NoteCells are those of the lines that the file sets aside, any of which may be a ref.
	NoteCells []string
	// Origins name the bank's order that each ref is in now, if the file is a pain.001, and NotedOrigins the one that it was signed from.
	Origins, NotedOrigins map[string]string
	MessageID             string // of that order, which is a second name for the payout
	Answers

	Book *Book // nil below rule version 4
	// Overruled has the numbers that the store has for another row than the ledger has left them to. It gives what paid each, or nil.
	Overruled map[string]ledger.Transfer

	paidElsewhere map[string]bool             // the refs in Signed that only the book has
	endings       map[ledger.Key]string       // the reason of a close among a receiver's numbers
	unseen        map[ledger.Key]string       // one of a receiver's numbers that has paid terms which nothing here shows
	unknown       map[ledger.Ref]client.Entry // the named refs that this machine has no text for
}

// Answers are what a person has said.
type Answers struct {
	// IsOther reports whether a payment with an unknown ref was shown to them, and found to be no row's.
	IsOther func(id ledger.Hash) bool
	// IsChecked says so of all that are in doubt in this run. IsShared says that other machines' payments are never in doubt.
	IsChecked, IsShared bool
	// IsResent says that a bank's id which has been paid means that same payment.
	IsResent bool
}

// A Doubt is a payment with an unknown ref that a new row may repeat.
type Doubt struct {
	Line int
	client.Entry
}

// String describes the payment.
func (d Doubt) String() string {
	if id, isHidden := client.PaidEarlier(d.Transfer); isHidden {
		return fmt.Sprintf("any line: paid with the id %s, on terms that this machine cannot see", id)
	}
	return fmt.Sprintf("line %d: paid on %s, with the memo %q and the id %s", d.Line, d.Time.UTC().Format(ledger.TimeLayout), d.Transfer.Memo(), d.ID)
}

// ErrUnvouched refuses new rows while the book may be old.
var ErrUnvouched = errors.New("the signers have not vouched for the account's newest payments, so no new row can be checked against them")

// Judge fails unless each row is just as it was signed, or surely a payment that never was. Less knowledge only makes it fail more
// often: what the chain shows, and the notes do not explain, is put to a person. It returns the doubts that IsChecked has passed.
func (p *Past) Judge(rows []Row, currency ledger.Currency) ([]Doubt, error) {
	if err := cmp.Or(p.refuseLinkName(rows), p.Compare(rows, currency), p.refuseOtherOrders(rows)); err != nil || p.Book == nil {
		return nil, err
	}
	fresh := p.newRows(rows)
	cancellation, isCancelled := p.Book.CloseOf(p.closedName())
	switch {
	case len(fresh) == 0:
		return nil, nil
	case isCancelled:
		return nil, atLine(fresh[0].Line, fmt.Errorf("the name %q was cancelled on %s, so no further row is paid under it. Nothing was sent. "+
			"Put the rows that are still owed, and no others, in a file with a new --ref", p.closedName(), cancellation.Time.UTC().Format(ledger.TimeLayout)))
	case !p.Book.IsVouched:
		return nil, ErrUnvouched
	}
	if i := slices.IndexFunc(fresh, func(row *Row) bool { return row.numbered && p.unseen[row.To] != "" }); i >= 0 {
		return nil, atLine(fresh[i].Line, fmt.Errorf("%q was paid, but this machine cannot see for which row, so it may have been this one. Nothing was sent. "+
			"Run the file on the machine that has the record, or put the rows that are still owed, and no others, in a file with a new --ref", p.unseen[fresh[i].To]))
	}
	doubts := p.doubtsOf(fresh)
	if len(doubts) == 0 || p.IsChecked {
		return doubts, nil
	}
	var lines strings.Builder
	for _, d := range doubts { // all, since the flag that passes one passes all
		fmt.Fprint(&lines, "\n  ", d)
	}
	return nil, fmt.Errorf("new rows may repeat %d payments whose refs this machine has no record of, as after a restore:%s\n"+
		"Nothing was sent. If those were these rows, run the file with the refs and the --ref that it had. If they were other payments, add --record-checked",
		len(doubts), &lines)
}

// closedName returns whichever of the payout's names is closed, or else its first.
func (p *Past) closedName() string {
	if _, isClosed := p.Book.CloseOf(p.MessageID); isClosed && p.MessageID != "" {
		return p.MessageID
	}
	return p.Name
}

// IsEnded reports whether a close has ended a row whose own ref is unused: that of the payout's name, or of its receiver's number.
func (p *Past) IsEnded(row *Row) bool {
	return row.numbered && p.endings[row.To] != "" || p.Signed[row.Ref] != nil && p.closeOf(p.closedName()) != ""
}

// newRows returns those that nothing is known to have been signed for.
func (p *Past) newRows(rows []Row) (fresh []*Row) {
	for i := range rows {
		if row := &rows[i]; p.Signed[row.Ref] == nil {
			if _, isUsed := p.Book.Use(row.Ref); !isUsed {
				fresh = append(fresh, row)
			}
		}
	}
	return fresh
}

// HasNew reports whether Judge needs a book that is vouched for.
func (p *Past) HasNew(rows []Row) bool { return len(p.newRows(rows)) > 0 }

// doubtsOf finds the payments that Compare might stop a row for, if it had their refs: one of the row's amount to its receiver, and
// for a row with no ref under a guessed name, one of any amount.
func (p *Past) doubtsOf(fresh []*Row) (doubts []Doubt) {
	if p.IsShared || len(p.unknown) == 0 {
		return nil
	}
	lines := map[terms]int{} // with no memo, and with the amount 0 for any
	for _, row := range slices.Backward(fresh) {
		if lines[terms{to: row.To, amount: row.Amount}] = row.Line; row.numbered && !p.IsGiven {
			lines[terms{to: row.To}] = row.Line
		}
	}
	for _, e := range p.unknown {
		t := e.Transfer
		if line := cmp.Or(lines[terms{to: t.To(), amount: t.Amount()}], lines[terms{to: t.To()}]); line != 0 && t.Kind() == ledger.Pay && !t.IsClose() && !p.IsOther(e.ID) {
			doubts = append(doubts, Doubt{line, e})
		} else if hidesTerms(t) && !p.IsOther(e.ID) { // it may have had any row's terms
			doubts = append(doubts, Doubt{fresh[0].Line, e})
		}
	}
	slices.SortFunc(doubts, func(a, b Doubt) int {
		return cmp.Or(a.Line-b.Line, a.Time.Compare(b.Time), slices.Compare(a.ID[:], b.ID[:]))
	})
	return doubts
}

// refuseOtherOrders fails if a bank's id has been signed, and not from this very order on this machine. That may be the same payment
// sent again, or a new one that would pass for paid. No date tells the two apart, since an order may be written long before it is sent.
func (p *Past) refuseOtherOrders(rows []Row) error {
	if p.Origins == nil || p.IsResent {
		return nil
	}
	count, lines := 0, new(strings.Builder)
	for _, row := range rows {
		earlier := "has been signed, and this machine has no record of the order"
		switch order, isNoted := p.NotedOrigins[row.Ref]; {
		case p.Signed[row.Ref] == nil:
			continue
		case !isNoted || p.paidElsewhere[row.Ref]:
		case order != p.Origins[row.Ref]:
			earlier = "was in the order " + order
		default:
			continue
		}
		count++
		fmt.Fprintf(lines, "\n  line %d: %q %s", row.Line, row.Ref, earlier)
	}
	if count == 0 {
		return nil
	}
	return fmt.Errorf("%d payments may have the EndToEndId of an earlier order's, and an id is paid only once:%s\n"+
		"Nothing was sent. If they are new payments, give each an id of its own. If they are the same ones, add --resent", count, lines)
}

func atLine(line int, err error) error { return &sheet.RowError{Line: line, Err: err} }
