package accounts

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/tallyport/quillway/ledger"
)

// A bulk transfer is judged as any ref transfer is, and its sender must be able to pay the fees of all its rows. The rows are then
// tried in order. One that could not be paid by itself is skipped, and still costs its fee, since it takes room in the block. So
// no row can make a bulk invalid, and a producer has no say in which are paid.
//
// The bulk's claim stands for each row's. That is sound because it is judged once, before any row: either the account has sent
// nothing since the claim, or all that it has sent is in the window. Each row raises the nonce, and a paid one's ref enters the window.

// Why a bulk transfer, or a block with one, is refused.
var (
	ErrBulkTooLarge = errors.New("the bulk transfer would take over a quarter of a block; put fewer rows in it")
	ErrWrongOutcome = errors.New("the bulk transfer names other rows as paid than the rules give")
	ErrWrongRows    = errors.New("a bulk transfer is not followed by just its rows")
)

const (
	// mostReadAhead bounds the bulk transfers whose rows are looked up while an earlier one is applied.
	mostReadAhead = 6
	// rowsPerCore are enough to be worth waking a core for, when nothing else can be done meanwhile.
	rowsPerCore = 8 * stubBatch
)

// A form says what a list has of its bulk transfers.
type form uint8

const (
	asSigned form = iota // no outcome, and no rows
	asPlaced             // each has its outcome, and is followed by what a block says are its rows
	asMade               // likewise, and this node has made those rows from it
)

// A bulkReading is all the work on a bulk's rows that does not depend on the order of transfers.
type bulkReading struct {
	done      sync.WaitGroup
	rows      []ledger.Transfer
	isShared  bool // the rows are the block's own, and must not change
	receivers [ledger.MaxBulkRows]change
	stubs     [ledger.MaxBulkRows]soughtStub
}

var spareReadings = sync.Pool{New: func() any { return new(bulkReading) }}

// read needs nothing that Apply writes, so it may run on any goroutine. The list begins with the bulk.
func (r *bulkReading) read(d *Draft, list []ledger.Transfer, f form, isAwaited bool) {
	bulk, count := list[0], list[0].RowCount()
	skips := len(bulk.SkippedRows()) > 0
	if r.isShared = f == asMade && !skips && count < len(list); r.isShared {
		r.rows = list[1:][:count]
	} else if r.rows = nil; skips { // those must be judged as they were signed
		bulk = slices.Clone(bulk)
		bulk.SetOutcome(new(ledger.Outcome))
	}
	if !r.isShared {
		r.rows = bulk.AppendRows(nil)
	}
	var helpers sync.WaitGroup
	for ; isAwaited && count > rowsPerCore; count -= rowsPerCore {
		first, end := count-rowsPerCore, count
		helpers.Go(func() { r.lookUp(d, first, end) })
	}
	r.lookUp(d, 0, count)
	helpers.Wait()
}

func (r *bulkReading) lookUp(d *Draft, first, end int) {
	for i := first; i < end; i++ {
		r.receivers[i].seek(r.rows[i].To())
	}
	for sought := range slices.Chunk(r.receivers[first:end], lookupBatch) {
		d.findBefore(sought)
	}
	for ; first < end; first += stubBatch {
		d.seekInWindow(r.rows[first:min(first+stubBatch, end)], r.stubs[first:])
	}
}

// A readAhead reads a list's bulk transfers, on other cores, a few ahead of the one that is being applied.
type readAhead struct {
	draft   *Draft
	form    form
	rest    []ledger.Transfer
	started []*bulkReading // oldest first
}

// next returns the reading of the next bulk. The caller gives it back to spareReadings.
func (a *readAhead) next() *bulkReading {
	for len(a.started) < min(runtime.GOMAXPROCS(0), mostReadAhead) {
		at := slices.IndexFunc(a.rest, ledger.Transfer.IsBulk)
		if at < 0 {
			a.rest = nil
			break
		}
		list, r, isAwaited := a.rest[at:], spareReadings.Get().(*bulkReading), len(a.started) == 0
		if a.rest, a.started = list[1:], append(a.started, r); a.form == asMade {
			a.rest = a.rest[min(list[0].RowCount(), len(a.rest)):]
		}
		r.done.Go(func() { r.read(a.draft, list, a.form, isAwaited) })
	}
	r := a.started[0]
	a.started = a.started[1:]
	r.done.Wait()
	return r
}

func (a *readAhead) stop() {
	for _, r := range a.started {
		r.done.Wait()
	}
}

// applyWithBulks is Refusals for a list that may have bulk transfers.
func (d *Draft) applyWithBulks(transfers []ledger.Transfer, f form, refused func(int, error) bool) {
	ahead := readAhead{draft: d, form: f, rest: transfers}
	defer ahead.stop()
	for place := 0; place < len(transfers); {
		var err error
		switch t := transfers[place]; {
		case len(d.dueRows) > 0:
			if !bytes.Equal(t, d.dueRows[0]) {
				refused(place, ErrWrongRows)
				return
			}
			d.dueRows = d.dueRows[1:]
		case t.IsBulk():
			reading := ahead.next()
			err = d.applyBulk(t, reading, f)
			reading.rows = nil
			spareReadings.Put(reading)
		default:
			singles := transfers[place:]
			if end := slices.IndexFunc(singles, ledger.Transfer.IsBulk); end >= 0 {
				singles = singles[:end]
			}
			for i, err := range d.refusalsOfSingles(singles) {
				if !refused(place+i, err) {
					return
				}
			}
			place += len(singles)
			continue
		}
		if err != nil && !refused(place, err) {
			return
		}
		place++
	}
}

// applyBulk leaves the draft unchanged on any error but ErrWrongOutcome, after which it cannot be finished. If the rows
// have not been read, r is nil. They are then read only once the bulk is known to execute, so that a refusal costs what any other does.
func (d *Draft) applyBulk(t ledger.Transfer, r *bulkReading, f form) error {
	sender, stub := d.before(t.From()), &d.seekStubs([]ledger.Transfer{t})[0]
	if d.finished || d.firstLeg != nil {
		return d.apply(t, &sender, &sender, stub) // which refuses it
	}
	// The fees are set aside first, so that no row spends what a later one needs in order to be skipped.
	fees := t.FeeEach() * uint64(t.RowCount())
	err := d.check(t, &sender, &sender, stub)
	if err == nil {
		err = checkCover(d.latest(&sender).Balance, fees, d.rules.ReserveOf(t))
	}
	if err != nil {
		return err
	}
	if r == nil {
		r = new(bulkReading)
		r.read(d, []ledger.Transfer{t}, f, false)
	}
	from := d.touch(&sender)
	from.Nonce, from.Fenced = from.Nonce+1, true
	if d.stubs.add(stub); t.Leads() {
		d.stubs.add(d.seekLead(t))
	}
	d.noteDeadline(t)
	d.transfers++

	outcome := ledger.Outcome{Number: from.Nonce}
	for i, row := range r.rows {
		if i%stubBatch == 0 {
			end := min(i+stubBatch, len(r.rows))
			d.warm(r.receivers[i:end])
			d.stubs.warm(r.stubs[i:end])
		}
		fees -= t.FeeEach()
		receiver := &r.receivers[i]
		isPaid := d.checkRow(row, d.latest(&sender).Balance-fees, receiver, &r.stubs[i]) == nil
		if isPaid {
			outcome.SetPaid(i)
		} else if receiver = &sender; r.isShared {
			break // the outcomes differ
		}
		if !r.isShared {
			r.rows[i] = row.Settle(isPaid, outcome.Number+uint64(i))
		}
		d.execute(r.rows[i], &sender, receiver, &r.stubs[i])
	}

	if f == asSigned {
		placed := slices.Clone(t)
		placed.SetOutcome(&outcome)
		d.placed = append(d.placed, placedBulk{placed, r.rows})
		return nil
	}
	if d.dueRows = r.rows; t.Outcome() != outcome {
		d.dueRows = []ledger.Transfer{nil}
		return ErrWrongOutcome
	}
	return nil
}

// checkRow holds the rules of a row that its bulk has not already met.
func (d *Draft) checkRow(row ledger.Transfer, balance uint64, receiver *change, stub *soughtStub) error {
	if row.HasRef() && (stub.isUsed || d.stubs.has(stub)) {
		return ErrRefUsed
	}
	err := row.CheckRules(d.rules.Version)
	if err == nil {
		err = d.rules.CheckOpening(row, func(ledger.Key) Account { return d.latest(receiver).Account })
	}
	if err == nil {
		err = d.rules.CheckFunds(row, balance)
	}
	return err
}

// A placedBulk is a bulk transfer as its block has it.
type placedBulk struct {
	bulk ledger.Transfer
	rows []ledger.Transfer
}

// Placed takes the transfers that Apply and Refusals have applied since it was last called, in order, and returns them as the
// block must have them: each bulk transfer with its outcome, and then its rows.
func (d *Draft) Placed(applied []ledger.Transfer) []ledger.Transfer {
	if len(d.placed) == 0 {
		return applied
	}
	count := len(applied)
	for _, p := range d.placed {
		count += len(p.rows)
	}
	all := make([]ledger.Transfer, 0, count)
	for _, t := range applied {
		if !t.IsBulk() {
			all = append(all, t)
			continue
		}
		all = append(append(all, d.placed[0].bulk), d.placed[0].rows...)
		d.placed = d.placed[1:]
	}
	d.placed = nil
	return all
}
