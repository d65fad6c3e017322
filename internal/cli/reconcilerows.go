package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// nameRows gives the missing payments the refs of the rows that they paid, in each --csv.
func (f *reconcileFlags) nameRows(p *payer, missing []client.Outcome, refs []string, isPaid func(ledger.Transfer) (bool, error)) error {
	for n, file := range f.files {
		read, err := f.readPayout(p, n, true)
		if err != nil {
			return err
		}
		// The notes from which a name is guessed are as old as the record.
		if !read.IsGiven && len(read.OwnRefs()) < len(read.Rows) {
			return fmt.Errorf("%s has rows with no ref, so give the --ref that it was sent under. If it had none, that is the name that the file had at its first run", file)
		}
		nonces := nthOrEmpty(f.nonces, n)
		open, err := openRows(read, nonces, missing, refs, isPaid)
		if err == nil {
			err = matchRows(open, nonces, missing, refs)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
	}
	return nil
}

// paidOnChain returns a function that proves whether one of the account's transfers has been confirmed.
func (p *payer) paidOnChain(ctx context.Context) func(ledger.Transfer) (bool, error) {
	readAccount := sync.OnceValues(func() (client.Account, error) { return p.client.Account(ctx, p.Key()) })
	return func(t ledger.Transfer) (bool, error) {
		if account, err := readAccount(); err != nil || t.SignedNonce() >= account.Nonce {
			return false, err
		}
		outcome, err := p.client.Check(ctx, t)
		return outcome.Paid(), err
	}
}

// rowTerms are what a row and its payment have in common.
type rowTerms struct {
	to     ledger.Key
	amount uint64
	memo   string
}

func termsOfRow(row payout.Row) rowTerms { return rowTerms{row.To, row.Amount, string(row.Memo)} }

func termsOfTransfer(t ledger.Transfer) rowTerms {
	return rowTerms{t.To(), t.Amount(), string(t.Memo())}
}

// openRows returns the rows that a missing payment may have paid: those that the record's own transfer has not. That is plain if
// there is none, or a missing payment has its nonce. The chain is asked about the other rows only when a payment still needs one.
func openRows(read payoutFile, nonces string, missing []client.Outcome, refs []string, isPaid func(ledger.Transfer) (bool, error)) (open []payout.Row, _ error) {
	isPayouts, err := parseNonces(nonces)
	if err != nil {
		return nil, err
	}
	isMissing, isNamed := map[uint64]bool{}, map[string]bool{}
	for i, o := range missing {
		isMissing[o.Transfer.SignedNonce()], isNamed[refs[i]] = true, true
	}
	spare, unasked := map[rowTerms]int{}, map[rowTerms][]payout.Row{}
	for _, row := range read.Rows {
		switch signed, key := read.Signed[row.Ref], termsOfRow(row); {
		case isNamed[row.Ref]:
			open = append(open, row)
		case signed == nil || isMissing[signed.SignedNonce()]:
			open, spare[key] = append(open, row), spare[key]+1
		default:
			unasked[key] = append(unasked[key], row)
		}
	}
	for i, o := range missing {
		t, key := o.Transfer, termsOfTransfer(o.Transfer)
		if refs[i] != "" || t.Kind() != ledger.Pay || !isPayouts(t.SignedNonce()) {
			continue
		}
		for ; spare[key] == 0 && len(unasked[key]) > 0; unasked[key] = unasked[key][1:] {
			row := unasked[key][0]
			if paid, err := isPaid(read.Signed[row.Ref]); err != nil {
				return nil, fmt.Errorf("line %d: what became of this machine's own transfer for it is not known: %w", row.Line, err)
			} else if !paid {
				open, spare[key] = append(open, row), 1
			}
		}
		if spare[key] == 0 && t.To() != t.From() {
			break // matchRows refuses this payment, so a wrong --ref need not cost a request for every row
		}
		spare[key] = max(0, spare[key]-1)
	}
	return open, nil
}

// notePayouts records which payout each --csv is, as send would have. It must come before any of their refs is saved.
func (f *reconcileFlags) notePayouts(p *payer) error {
	for n := range f.files {
		if _, err := f.readPayout(p, n, false); err != nil {
			return err
		}
	}
	return nil
}

func (f *reconcileFlags) readPayout(p *payer, n int, dryRun bool) (payoutFile, error) {
	flags := sendFlags{csv: f.files[n], ref: nthOrEmpty(f.payouts, n), dryRun: dryRun, onlyMatches: true}
	return flags.readPayout(p, f.contents[n])
}

func nthOrEmpty(values []string, n int) string {
	if n < len(values) {
		return values[n]
	}
	return ""
}

// parseNonces reads a value of --nonces. If that is empty, any nonce is possible.
func parseNonces(text string) (has func(nonce uint64) bool, err error) {
	if text == "" || text == "none" {
		return func(uint64) bool { return text == "" }, nil
	}
	var spans [][2]uint64
	for part := range strings.SplitSeq(text, ",") {
		ends := strings.SplitN(part, "-", 2)
		first, firstErr := strconv.ParseUint(ends[0], 10, 64)
		last, lastErr := strconv.ParseUint(ends[len(ends)-1], 10, 64)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("--nonces %.40q must be such as 12-40, or 12-40,45, or none", text)
		}
		spans = append(spans, [2]uint64{first, last})
	}
	return func(nonce uint64) bool {
		return slices.ContainsFunc(spans, func(span [2]uint64) bool { return span[0] <= nonce && nonce <= span[1] })
	}, nil
}

// matchRows fills in refs, which has one for each missing payment. Refs are not on the chain, so last month's salary looks
// just like this month's, and only the user can say which nonces a payout has used. Among those, every payment to
// somebody else must be exactly one row.
func matchRows(rows []payout.Row, nonces string, missing []client.Outcome, refs []string) error {
	isPayouts, err := parseNonces(nonces)
	if err != nil {
		return err
	}
	named, unmatched, lineOf := map[string]rowTerms{}, map[rowTerms][]string{}, map[ledger.Key]int{}
	for i, o := range missing {
		named[refs[i]] = termsOfTransfer(o.Transfer)
	}
	for _, row := range rows {
		key := termsOfRow(row)
		if paid, isNamed := named[row.Ref]; !isNamed {
			unmatched[key], lineOf[row.To] = append(unmatched[key], row.Ref), row.Line
		} else if paid != key {
			return fmt.Errorf("line %d: its ref %q is named for a payment with another receiver, amount or memo; check --paid", row.Line, row.Ref)
		}
	}
	isAny := false
	for i, o := range missing {
		t := o.Transfer
		isAny = isAny || isPayouts(t.SignedNonce())
		line, key := lineOf[t.To()], termsOfTransfer(t)
		switch equal := unmatched[key]; {
		case refs[i] != "" || t.Kind() != ledger.Pay || !isPayouts(t.SignedNonce()):
		case t.To() == t.From() && len(equal) == 0: // the wallet's own, to use up a nonce
		case line == 0:
			return fmt.Errorf("nonce %d paid %s, and no row of this payout is left for that receiver. The file may be an old copy, or its --ref another payout's. "+
				"If that payment is not this payout's, give --nonces that leave it out", t.SignedNonce(), t.To().Address())
		case nonces == "":
			return fmt.Errorf("line %d: its receiver was paid at nonce %d, on %s, but that may have been another payout, such as last month's. Find this payout's payments "+
				"in the list by their times, and give --nonces FIRST-LAST, or --nonces none", line, t.SignedNonce(), formatTime(o.Time))
		case len(equal) == 0:
			return fmt.Errorf("line %d: its receiver was paid at nonce %d, with the memo %q, and no row is left with just that amount and memo. If a row has changed, "+
				"put it back as it was paid. If that payment is not this payout's, leave it out of --nonces", line, t.SignedNonce(), t.Memo())
		default:
			refs[i], unmatched[key] = equal[0], equal[1:]
		}
	}
	if !isAny && nonces != "" && nonces != "none" {
		return fmt.Errorf("--nonces %.40s has none of the missing payments; if the payout made none, give --nonces none", nonces)
	}
	return nil
}
