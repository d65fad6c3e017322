package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
)

// theRest, as a value of --was-paid or --never-paid, means every listed payment that the other flag does not name.
const theRest = "rest"

// listUnheard reports the payments that only a person can decide after a refounding or a hole, for JSON and in words.
func (p *payer) listUnheard(ctx context.Context) (reports []missingReport, _ string, _ error) {
	if book, _, err := p.store.Book().Find(ctx, nil); book == nil || book.Unread == 0 && p.earlier == "" {
		return nil, "", err // without a second check of the store
	}
	unheard, err := p.Unheard(ctx)
	if len(unheard) == 0 {
		return nil, "", err
	}
	var text strings.Builder
	text.WriteString("This machine signed these, and their end may lie on the earlier network or in a hole of history. They stay pending until you give --was-paid or --never-paid:\n")
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "amount\tto\tmemo\tid\tref")
	for _, r := range unheard {
		t, id := r.Transfer, p.client.IDOfStored(r.Transfer)
		reports = append(reports, missingReport{reportOutcome(client.Outcome{ID: id, Transfer: t, Status: client.Pending}, p.shown()), r.Ref})
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%q\n", p.shown().format(t.Amount()), t.To().Address(), harmlessMemo(t.Memo()), id, r.Ref)
	}
	_ = table.Flush() // a builder takes everything
	return reports, text.String(), nil
}

func (f *reconcileFlags) settleUnheard(ctx context.Context, cmd *cobra.Command, p *payer) error {
	unheard, err := p.Unheard(ctx)
	if err != nil {
		return err
	}
	isListed, isPaid := map[string]bool{theRest: true}, map[string]bool{}
	for _, r := range unheard {
		isListed[p.client.IDOfStored(r.Transfer).String()] = true
	}
	for i, id := range slices.Concat(f.wasPaid, f.neverPaid) {
		if !isListed[id] {
			return fmt.Errorf("nothing has changed: %.80q is not the id of a payment in doubt; run it with neither --was-paid nor --never-paid to list those", id)
		} else if isPaid[id] && i >= len(f.wasPaid) {
			return fmt.Errorf("nothing has changed: %s is given to both --was-paid and --never-paid", id)
		}
		isPaid[id] = i < len(f.wasPaid)
	}
	var paid []client.Record
	var unpaid []string
	for _, r := range unheard {
		wasPaid, isSaid := isPaid[p.client.IDOfStored(r.Transfer).String()]
		if !isSaid {
			wasPaid, isSaid = isPaid[theRest]
		}
		if wasPaid {
			paid = append(paid, r)
		} else if isSaid {
			unpaid = append(unpaid, r.Ref)
		}
	}
	if err := p.PaidBeforeRefounding(ctx, paid); err != nil {
		return err
	} else if err := p.folder.NoteNeverPaid(unpaid...); err != nil {
		return err
	}
	report := struct {
		WasPaid   int `json:"was_paid"`
		NeverPaid int `json:"never_paid"`
		InDoubt   int `json:"in_doubt"`
	}{len(paid), len(unpaid), len(unheard) - len(paid) - len(unpaid)}
	return show(cmd, f.asJSON, report, "Noted %d payments as paid, and %d as never paid, which are made when you order them again, unless they had been cancelled or had expired. %d are still in doubt.\n",
		report.WasPaid, report.NeverPaid, report.InDoubt)
}
