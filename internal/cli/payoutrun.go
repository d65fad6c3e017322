package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// mostRoundsSingly is the longest line of one receiver's rows that goes a row to a block. Each then has a signature of its own.
const mostRoundsSingly = 3

// A payoutRun pays a file in rounds, as package payout gives each row its turn. A file with a ref column, or with one row for
// each receiver, takes one round.
type payoutRun struct {
	*payer
	flags    *sendFlags
	read     *payoutFile
	terms    client.Payment
	outcomes []client.Outcome // by the row's place
	progress func(decided int)

	hasSent   bool
	isPlanned bool // the rows that wait have been checked and noted
	isRivaled bool // the last rows that went together have lost their nonce
}

func newPayoutRun(f *sendFlags, p *payer, read *payoutFile, terms client.Payment) *payoutRun {
	r := &payoutRun{payer: p, flags: f, read: read, terms: terms, outcomes: make([]client.Outcome, len(read.Rows))}
	for i := range r.outcomes {
		r.outcomes[i] = waitingOutcome
	}
	return r
}

var waitingOutcome = client.Outcome{Status: client.Pending, Reason: "it waits for its turn among its receiver's rows"}

func (r *payoutRun) isDecided(place int) bool { return r.outcomes[place].Status != client.Pending }

func (r *payoutRun) countDecided() (count int) {
	for i := range r.outcomes {
		if r.isDecided(i) {
			count++
		}
	}
	return count
}

func (r *payoutRun) nextTurn() (payout.Turn, error) {
	return r.read.Next(r.read.Rows, r.isDecided, r.amounts.Currency)
}

// check is that of exclusively. Once some rows are saved, it is for the wallet's other accounts to stop.
func (r *payoutRun) check() error {
	if r.hasSent {
		return nil
	}
	return cmp.Or(r.checkAgain(*r.read), r.refuseUnchecked())
}

func (r *payoutRun) payments(places []int) []client.Payment {
	payments, left := make([]client.Payment, len(places)), r.flags.timeLeft()
	for n, i := range places {
		p := &payments[n]
		*p = r.read.Rows[i].Payment
		p.Fee, p.ValidUntil, p.EvenIfFrozen, p.Expires = r.terms.Fee, r.terms.ValidUntil, r.terms.EvenIfFrozen, left
	}
	return payments
}

// pay returns an outcome for each row, and what stopped it early. If it has signed and sent nothing, it returns only an error.
func (r *payoutRun) pay(ctx context.Context, progress func(decided int)) ([]client.Outcome, error) {
	r.progress = progress
	goesOn, err := r.round(ctx)
	for goesOn && ctx.Err() == nil {
		known, lost := r.book.count(), err
		if err = r.renumber(ctx); err == nil && lost != nil && r.book.count() == known {
			err = lost // the book does not show who won the number
		}
		if err != nil {
			break
		}
		goesOn, err = r.round(ctx)
	}
	if err != nil && !r.hasSent {
		return nil, err
	}
	r.withholdRejections()
	if ctx.Err() != nil {
		err = nil // the outcomes say that it is not done yet
	}
	return r.outcomes, err
}

// round takes one turn, and reports whether the book must be read for another. An error with true is that of a number which was lost.
func (r *payoutRun) round(ctx context.Context) (goesOn bool, _ error) {
	turn, err := r.nextTurn()
	if err != nil {
		return false, err
	}
	due, longest, lined := slices.Concat(turn.Used, turn.Free), 0, 0
	for _, line := range turn.Lines {
		longest, lined = max(longest, len(line)), lined+len(line)
	}
	if _, _ = r.usesRefs(ctx); r.isBeforeRefs || r.read.isFinished { // nonces order the rows, or nothing is left to order
		_, err := r.send(ctx, slices.Sorted(slices.Values(append(due, slices.Concat(turn.Lines...)...))))
		return false, err
	}
	if r.flags.expires > 0 && time.Since(r.flags.began) >= r.flags.expires { // as when an outage has kept the rows waiting
		turn.Closing[client.ReasonExpired] = slices.Concat(turn.Closing[client.ReasonExpired], turn.Free, slices.Concat(turn.Lines...))
		due, turn.Lines, longest = turn.Used, nil, 0
	}
	if longest > 1 && !r.isPlanned {
		if err := r.plan(ctx, turn); err != nil {
			return errors.Is(err, client.ErrRefReused), err
		}
	}
	hasClosed, err := r.close(ctx, turn.Closing)
	if err != nil {
		return false, err
	}
	isHurried := r.flags.expires > 0 || r.flags.validFor > 0
	if (longest > mostRoundsSingly || longest > 1 && isHurried) && len(turn.Free) == 0 && 2*len(turn.Lines) <= min(lined, ledger.MaxBulkRows) && !r.isRivaled && !hasClosed {
		if _, err := r.send(ctx, due); err != nil {
			return errors.Is(err, client.ErrRefReused), err
		} else if status, err := r.sendTogether(ctx, slices.Concat(turn.Lines...)); err != nil || status != "" {
			r.isRivaled = status == client.Rejected
			return err == nil, err
		}
		due = nil
	}
	r.isRivaled = false
	for _, line := range turn.Lines {
		due = append(due, line[0])
	}
	slices.Sort(due)
	isSurprised, err := r.send(ctx, due)
	if err != nil {
		return errors.Is(err, client.ErrRefReused), err
	}
	isStuck := slices.ContainsFunc(slices.Concat(due, slices.Concat(slices.Collect(maps.Values(turn.Closing))...)), func(i int) bool {
		return !r.isDecided(i) && r.outcomes[i].Reason != waitingOutcome.Reason
	})
	return !isStuck && (longest > 1 || isSurprised || hasClosed), nil
}

// renumber reads the book again, and forgets the outcome of each row whose number has changed.
func (r *payoutRun) renumber(ctx context.Context) error {
	book, err := r.vouchedBook(ctx)
	if book == nil {
		return cmp.Or(err, payout.ErrUnvouched)
	}
	refs := make([]string, len(r.outcomes))
	for i := range refs {
		refs[i] = r.read.Rows[i].Ref
	}
	r.learn(r.read, book)
	for i, ref := range refs {
		if ref != r.read.Rows[i].Ref {
			r.outcomes[i] = waitingOutcome
		}
	}
	return nil
}

// send gives rows to the wallet. It reports whether another transfer than the book knew of has used the number of one.
func (r *payoutRun) send(ctx context.Context, places []int) (isSurprised bool, err error) {
	if len(places) == 0 {
		return false, nil
	}
	decided, isSigned := r.countDecided(), false
	outcomes, err := r.confirm(ctx, r.payments(places), r.check, client.Options{
		Wait: r.flags.wait, Signed: func() { isSigned = true }, Progress: func(more, _ int) { r.progress(decided + more) },
	})
	r.hasSent = r.hasSent || err == nil || isSigned
	for n, o := range outcomes {
		row := &r.read.Rows[places[n]]
		if o.Status == client.Rejected && row.IsNumbered() && !r.isBeforeRefs {
			_, wasKnown := r.read.Book.Use(row.Ref)
			if isSurprised = isSurprised || !wasKnown; o.Reason == client.ReasonRefReused { // which rejects only the number
				o, err = waitingOutcome, client.ErrRefReused
			}
		}
		r.outcomes[places[n]] = o
	}
	return isSurprised, withFrozenLines(err, r.read.Rows, places)
}

// close closes the refs of rows, for the reasons that they are listed by, and reports whether there were any.
func (r *payoutRun) close(ctx context.Context, closing map[string][]int) (hasClosed bool, _ error) {
	for reason, places := range closing {
		refs := make([]string, len(places))
		for n, i := range places {
			refs[n] = r.read.Rows[i].Ref
		}
		if len(refs) == 0 {
			continue
		}
		if err := r.check(); err != nil {
			return false, err
		}
		outcomes, err := r.CloseRefs(ctx, reason, refs...)
		if err != nil {
			return hasClosed, err
		}
		for n, o := range outcomes {
			if o.Paid() { // perhaps with other terms, so the next round looks
				o = waitingOutcome
			}
			r.outcomes[places[n]] = o
		}
		hasClosed, r.hasSent = true, true
	}
	return hasClosed, nil
}

// withholdRejections leaves a numbered row pending while another of its receiver's is, since that number may yet pay it.
func (r *payoutRun) withholdRejections() {
	isOpen := map[ledger.Key]bool{}
	for i := range r.outcomes {
		if row := &r.read.Rows[i]; !r.isDecided(i) && row.IsNumbered() && !r.isBeforeRefs {
			isOpen[row.To] = true
		}
	}
	for i := 0; len(isOpen) > 0 && i < len(r.outcomes); i++ {
		if row := &r.read.Rows[i]; r.outcomes[i].Status == client.Rejected && row.IsNumbered() && isOpen[row.To] {
			r.outcomes[i] = waitingOutcome
		}
	}
}

// plan checks the funds and the receivers of all the unpaid rows before any is signed, and notes the rows for `cancel` to find.
func (r *payoutRun) plan(ctx context.Context, turn payout.Turn) error {
	places := slices.Concat(turn.Lines...)
	for _, i := range turn.Free {
		if signed := r.read.Signed[r.read.Rows[i].Ref]; signed == nil || signed.HasRef() {
			places = append(places, i)
		}
	}
	if _, err := r.folder.Ref(r.read.Name, inTurnMark(r.read.Name)); err != nil {
		return err
	}
	isNew := func(i int) bool {
		row := &r.read.Rows[i]
		return r.read.Signed[row.Ref] == nil && r.read.Planned[row.Ref] == nil
	}
	if r.isPlanned = !slices.ContainsFunc(places, isNew); r.isPlanned {
		return nil
	}
	order, err := r.draftRows(ctx, slices.Sorted(slices.Values(places)))
	if err == nil {
		err = r.notePlanned(ctx, order)
	}
	if r.isPlanned = err == nil || errors.Is(err, client.ErrAllPaid); r.isPlanned {
		return nil
	}
	return err
}

// inTurnMark is left by a payout that this machine pays itself, and so tells its planned rows from those of a draft.
func inTurnMark(name string) []byte { return fmt.Appendf(nil, "in turn %q", name) }

func (r *payoutRun) draftRows(ctx context.Context, places []int) (*ledger.Payout, error) {
	order, err := r.DraftPayout(ctx, r.payments(places))
	return order, withFrozenLines(err, r.read.Rows, places)
}

// notePlanned durably notes a draft's rows, unless another of the wallet's accounts has meanwhile taken one of their refs.
func (r *payoutRun) notePlanned(ctx context.Context, order *ledger.Payout) error {
	return r.folder.Alone(ctx, func() error {
		if err := r.check(); err != nil {
			return err
		}
		planned, err := client.OpenFileStore(ctx, r.folder.PlannedPath())
		if err != nil {
			return err
		}
		var records []client.Record
		for _, record := range r.recordsOf(order.Preview()) {
			if earlier := r.read.Planned[record.Ref]; earlier == nil {
				records = append(records, record)
			} else if termsOfTransfer(earlier) != termsOfTransfer(record.Transfer) {
				records = append(records, client.Record{Transfer: record.Transfer})
			}
		}
		return errors.Join(planned.Save(records), planned.Close())
	})
}

// recordsOf returns the rows of some bulk transfers, with the texts of their refs.
func (r *payoutRun) recordsOf(bulks []ledger.Transfer) (records []client.Record) {
	texts := map[ledger.Ref]string{}
	for i := range r.read.Rows {
		if ref := r.read.Rows[i].Ref; !r.isDecided(i) {
			texts[ledger.NamedRef(r.Key(), ref)] = ref
		}
	}
	for _, bulk := range bulks {
		for _, t := range bulk.AppendRows(nil) {
			records = append(records, client.Record{Ref: texts[t.Ref()], Transfer: t})
		}
	}
	return records
}

// sendTogether pays the first of some rows in one bulk transfer that needs the account's exact nonce. The ledger takes that only if the
// account has sent nothing since the book was read, so a receiver's many rows need not take a block each. It returns the transfer's
// status, or nothing if the rows must go singly.
func (r *payoutRun) sendTogether(ctx context.Context, places []int) (client.Status, error) {
	places = places[:min(len(places), ledger.MaxBulkRows)]
	bulk, end := r.signTogether(ctx, places)
	if bulk == nil {
		return "", nil
	}
	records := r.recordsOf([]ledger.Transfer{bulk})
	signed := byRef(records)
	for i := range records {
		if earlier, _ := r.guarded.Find(records[i].Ref); earlier != nil {
			records[i].Ref = ""
		}
	}
	if err := r.exclusively(ctx, r.check, func() error { return r.guarded.Save(records) }); err != nil {
		return "", err
	}
	r.hasSent = true
	until, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	outcomes, err := r.client.Submit(until, []ledger.Transfer{bulk}, client.Options{})
	if err != nil {
		return "", err
	}
	o := outcomes[0]
	for n := 0; o.Status == client.Pending && n < len(places); n++ {
		if t := signed[r.read.Rows[places[n]].Ref]; t != nil {
			r.outcomes[places[n]] = client.Outcome{Transfer: t, ID: t.ID(r.client.Genesis().ChainID()), Status: o.Status, Reason: o.Reason}
		}
	}
	if o.Paid() && len(o.Transfer.SkippedRows()) == 0 {
		return client.Confirmed, nil
	}
	return client.Rejected, nil // a row that goes singly tells why, or is closed
}

// signTogether returns nil if the rows cannot go together now. Rows that were signed before keep their fee and their end.
func (r *payoutRun) signTogether(ctx context.Context, places []int) (_ ledger.Transfer, end time.Time) {
	const longestWait = 24 * time.Hour
	terms, earlier := r.payments(places[:1])[0], r.read.Signed[r.read.Rows[places[0]].Ref]
	switch {
	case earlier != nil && earlier.DeadlineMillis() != 0:
		left := time.Until(time.UnixMilli(int64(earlier.DeadlineMillis())))
		terms.Expires, terms.ValidUntil = min(cmp.Or(terms.Expires, left), left), earlier.ValidUntil()
	case earlier != nil:
		terms.ValidUntil = cmp.Or(earlier.ValidUntil(), client.Never)
	case terms.Expires == 0 && terms.ValidUntil == 0 && r.amounts.Currency.Freezer != ledger.Key{}:
		terms.Expires = client.DefaultLifetime
	case terms.Expires == 0 && terms.ValidUntil == 0:
		terms.ValidUntil = client.Never
	}
	end = time.Now().Add(cmp.Or(terms.Expires, longestWait))
	payments := r.payments(places)
	for i := range payments {
		payments[i].Expires, payments[i].ValidUntil = terms.Expires, terms.ValidUntil
	}
	if terms.Expires < 0 || r.book == nil {
		return nil, end
	}
	order, err := r.DraftPayout(ctx, payments)
	for err == nil && len(order.Preview()) > 1 { // a draft may reorder its rows, so only a whole one is sure to leave no gap
		payments = payments[:order.Preview()[0].RowCount()]
		order, err = r.DraftPayout(ctx, payments)
	}
	for i := 0; err == nil && order.Missing() > 0 && i < len(r.signers); i++ {
		err = order.Sign(r.signers[i])
	}
	if err != nil {
		return nil, end // the wallet says why
	}
	parts, err := order.Finish()
	if err != nil || parts[0].SignedNonce() != r.book.Nonce || earlier != nil && parts[0].FeeEach() > earlier.Fee() && r.flags.maxFee == "" {
		return nil, end
	}
	return parts[0], end
}
