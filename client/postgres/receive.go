package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tallyport/quillway/client"
)

const (
	// Up to maxCredits share one commit, which comes sooner if they take commitAfter.
	maxCredits  = 256
	commitAfter = time.Second
	// checkCursorEvery is how soon a Receive with nothing to do notices that credits were lost.
	checkCursorEvery = 5 * time.Second
	// lacksASkip is the code of receive.sql for an outdated plan.
	lacksASkip = "QW001"
)

// mayBeACredits has the codes of bad data, a broken constraint, a trigger's error, and a failure that a credit has not passed on.
var mayBeACredits = regexp.MustCompile(`^(22|23|P0|25P02)`)

// A Credit writes one deposit into your own tables. Its transaction may yet fail, so it must change nothing outside it.
// Other replicas wait for the transaction, so the server ends it if it is idle for 5 s. A credit must return once its context ends.
type Credit = func(context.Context, pgx.Tx, *client.Receipt) error

// AddCursor makes a cursor, and returns its plan. Keep that in the service's configuration, and give it to Receive. The zero
// start credits all of the account's history, and a proven client.Account.Next all after that balance.
//
// Call it once, and never when a replica starts: a cursor that is missing then may be in a dump that is still being loaded.
// It fails if the cursor exists.
func (a *Account) AddCursor(ctx context.Context, name string, start client.Cursor) (plan string, _ error) {
	if id := a.client.Genesis().ChainID(); cmp.Or(start.ChainID, id) != id {
		return "", client.ErrOtherChain
	}
	err := a.query(ctx, "SELECT quillway_add_cursor(quillway_new_plan($1, $2, $3))", []any{[]byte(name), asJSON(start)}, []any{&plan}, nil)
	return plan, err
}

// Receive credits each payment to the account exactly once, however many replicas run it, and after any restore or failover.
// It calls credit in the transaction that moves the plan's cursor.
//
// The plan is JSON from the service's configuration. It names the cursor, its start, and the ranges whose deposits are skipped.
// AddCursor makes one. Given the name of a cursor instead, as after an upgrade, Receive fails with an error that has its plan.
//
// Deposits come in the chain's order. But one whose credit has failed for 10 s is set aside if a later one can be credited, and
// is tried again until it passes. OnError is told of those.
//
// Receive runs until the context ends or something fails, with the errors of Client.Incoming too. Then call it again.
func (a *Account) Receive(ctx context.Context, plan string, wait client.Status, credit Credit) error {
	earlier, _ := a.outdated.Load(plan)
	if refusal, isOutdated := earlier.(error); isOutdated {
		return refusal
	}
	err := a.receive(ctx, plan, wait, credit)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == lacksASkip {
		a.outdated.Store(plan, refusal)
	}
	return unlessOtherSchema(err)
}

func (a *Account) receive(ctx context.Context, plan string, wait client.Status, credit Credit) error {
	r := &receiver{account: a, wait: wait, credit: a.hangs.watching(credit)}
	if err := a.query(ctx, "SELECT quillway_read_plan($1, $2)", []any{[]byte(plan)}, []any{&r.plan}, nil); err != nil {
		return err
	}
	var parsed struct {
		Skips []skip `json:"skips"`
	}
	if err := json.Unmarshal([]byte(r.plan), &parsed); err != nil {
		return err
	}
	r.skips = parsed.Skips
	if err := r.advance(ctx, func(_ context.Context, _ pgx.Tx, at client.Cursor) (client.Cursor, error) { return at, nil }); err != nil {
		return err
	}
	var retrying sync.WaitGroup
	defer retrying.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	retrying.Go(func() { r.retrySetAside(ctx) })
	return r.run(ctx)
}

// A skip holds the transfers between two places.
type skip struct {
	From client.Cursor `json:"from"`
	To   client.Cursor `json:"to"`
}

// A receiver is one call of Receive.
type receiver struct {
	account *Account
	plan    string // as quillway_read_plan gives it
	skips   []skip
	wait    client.Status
	credit  Credit
	reached client.Cursor // where the cursor was last seen; every deposit after it is in the feed, or is skipped
}

// run begins again inside each gap that the plan accepts.
func (r *receiver) run(ctx context.Context) error {
	var last client.Cursor
	var hole *client.HoleError
	for ended := error(nil); ; {
		args := []any{r.plan, asJSON(r.reached), nil, nil}
		if hole != nil {
			args[2], args[3] = hole.FirstHeight, hole.LastHeight
		}
		var from client.Cursor
		var text string
		err := r.account.query(ctx, "SELECT coalesce(quillway_with_block($1, $2, quillway_read_from($1, $2, $3, $4, $5)), 'null')", args, []any{&text}, func() error {
			return json.Unmarshal([]byte(text), &from)
		})
		if err != nil {
			return err
		}
		if hole != nil && (text == "null" || from == last) {
			next := hole.Next()
			return fmt.Errorf("%w. To accept the gap, add this to the plan's skips: %s", ended, asJSON(skip{client.Cursor{Height: next.Height, Index: next.Index}, next}))
		}
		ended, last = r.follow(ctx, from), from
		if !errors.As(ended, &hole) {
			return ended
		}
	}
}

// A feed has the deposits that the plan does not skip.
type feed struct {
	receipts chan *client.Receipt
	ended    error // set before receipts is closed
}

func (r *receiver) fill(ctx context.Context, f *feed, from client.Cursor) {
	defer close(f.receipts)
	for receipt, err := range r.account.client.Incoming(ctx, r.account.address, from, r.wait) {
		if f.ended = err; err != nil {
			return
		}
		if slices.ContainsFunc(r.skips, func(s skip) bool { return isBefore(s.From, receipt.Next()) && !isBefore(s.To, receipt.Next()) }) {
			continue
		}
		select {
		case f.receipts <- receipt:
		case <-ctx.Done():
			f.ended = ctx.Err()
			return
		}
	}
}

// follow credits the deposits after a place. It ends only with an error.
func (r *receiver) follow(ctx context.Context, from client.Cursor) (err error) {
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &feed{receipts: make(chan *client.Receipt, maxCredits)}
	reading.Go(func() { r.fill(ctx, f, from) })
	var batch []*client.Receipt
	for err == nil {
		if len(batch) == 0 {
			select {
			case first, ok := <-f.receipts:
				if !ok {
					return f.ended
				}
				batch = append(batch, first)
			case <-time.After(checkCursorEvery):
				err = r.account.exec(ctx, "SELECT quillway_check_cursor($1, $2, $3, $4)", r.plan, r.reached.Height, r.reached.Index)
				continue
			}
		}
		for len(f.receipts) > 0 && len(batch) < maxCredits {
			batch = append(batch, <-f.receipts)
		}
		if batch = after(r.reached, batch); len(batch) > 0 { // or another replica has credited them
			if err = r.creditSome(ctx, batch); err != nil {
				batch, err = r.getPast(ctx, err, batch, f)
			}
			batch = after(r.reached, batch)
		}
	}
	return err
}

// creditSome takes the next deposits, and commits the credits of at least the first. It fails with a *creditError if one of them does.
func (r *receiver) creditSome(ctx context.Context, batch []*client.Receipt) error {
	err := r.creditWith(ctx, r.credit, batch)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && mayBeACredits.MatchString(failure.Code) && !errors.As(err, new(*creditError)) {
		return r.creditWith(ctx, r.checkedCredit, batch)
	}
	return err
}

// checkedCredit also fails for what would otherwise show only at the commit, such as a deferred constraint.
func (r *receiver) checkedCredit(ctx context.Context, tx pgx.Tx, receipt *client.Receipt) error {
	if err := r.credit(ctx, tx, receipt); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, "SAVEPOINT quillway_check; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO quillway_check; RELEASE quillway_check")
	return err
}

func (r *receiver) creditWith(ctx context.Context, credit Credit, batch []*client.Receipt) error {
	return r.advance(ctx, func(ctx context.Context, tx pgx.Tx, at client.Cursor) (client.Cursor, error) {
		began, due := time.Now(), after(at, batch)
		if len(due) == 0 {
			return at, nil
		}
		for i, receipt := range due[:min(len(due), maxCredits)] {
			if err := credit(ctx, tx, receipt); err != nil {
				return at, &creditError{receipt, due[:i], at, err}
			}
			if at = receipt.Next(); time.Since(began) > commitAfter {
				break
			}
		}
		return at, r.move(ctx, tx, at, map[string]client.Cursor{})
	})
}

// advance runs work with the cursor locked, and notes where work has left it.
func (r *receiver) advance(ctx context.Context, work func(context.Context, pgx.Tx, client.Cursor) (client.Cursor, error)) error {
	var to client.Cursor
	err := r.withCursor(ctx, r.reached, func(ctx context.Context, tx pgx.Tx, at client.Cursor) (err error) {
		to, err = work(ctx, tx, at)
		return err
	})
	if err == nil {
		r.reached = to
	}
	return err
}

// withCursor fails if the cursor is before a place that it had reached.
func (r *receiver) withCursor(ctx context.Context, reached client.Cursor, work func(context.Context, pgx.Tx, client.Cursor) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	return r.account.transact(ctx, func(tx pgx.Tx) error {
		var text string
		var at client.Cursor
		if err := r.account.queryIn(ctx, tx, "SELECT quillway_take_cursor($1, $2, $3, $4)", []any{r.plan, reached.Height, reached.Index}, &text); err != nil {
			return err
		}
		if err := json.Unmarshal([]byte(text), &at); err != nil {
			return err
		}
		return work(ctx, tx, at)
	})
}

func (r *receiver) move(ctx context.Context, tx pgx.Tx, to client.Cursor, setAside map[string]client.Cursor) error {
	return r.account.queryIn(ctx, tx, "SELECT quillway_move_cursor($1, $2, $3, $4)", []any{r.plan, asJSON(to), asJSON(setAside)})
}

// after drops the receipts that a cursor has passed.
func after(at client.Cursor, batch []*client.Receipt) []*client.Receipt {
	return slices.DeleteFunc(slices.Clone(batch), func(r *client.Receipt) bool { return !isBefore(at, r.Next()) })
}

func isBefore(a, b client.Cursor) bool {
	return a.Height < b.Height || a.Height == b.Height && a.Index < b.Index
}

func asJSON[T client.Cursor | skip | map[string]client.Cursor](value T) string {
	text, _ := json.Marshal(value) // none of these types can fail
	return string(text)
}
