package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

const (
	// An audit holds at most so many receipts, or else movements without their receipts, before it gives them on.
	maxHeldReceipts  = 1 << 16
	maxHeldMovements = 1 << 20
	// excusedFor is how long an audit goes on without the word of a gateway that has failed to give it.
	excusedFor = time.Minute
	// turnLength is how long each gateway may take by itself, once something has been left out.
	turnLength = time.Minute
	// recheckTransfers is how many receipts a probe can fetch in its time.
	recheckTransfers = 512
)

// ErrOmission says that a gateway has left something out of an account's history, and that no other has given it.
var ErrOmission = errors.New("a gateway has left something out; try again, or with another operator's gateway")

// ErrNoOpening says that an account is in the genesis, and that no gateway proves its balance there. A payment could then
// be left out unnoticed.
var ErrNoOpening = errors.New("no gateway proves the account's opening balance; list one that has balances.bin, or start from a cursor with a known balance")

var (
	errBooks  = fmt.Errorf("the history does not add up to the proven balance: %w", ErrOmission)
	errCursor = errors.New("the cursor's balance and nonce are not the account's at that place")
)

// An audit reads an account's movements, and holds them to its proven balances.
//
// Nonces show any payment from the account that is missing. All other movements add to the balance, and each is proven. So
// if those that a gateway gave lead from a known balance to a proven one, it has left none out.
//
// Some movements are given on before that is shown: those before a hole, and those of a backlog too long to hold. Their
// cursors carry the sum so far, so an omission still comes to light at the next proven balance. Those, and movements
// that follow no known balance, are compared with every other gateway's that answers.
type audit struct {
	feed *feed
	at   Cursor // all before it has been given on

	keepsReceipts bool
	most          int // movements at a time
	excused       []time.Time

	// If the audit began with no known balance, these say what rests on the gateways' word alone.
	unproven   span
	rechecks   map[int]*span // for each gateway that has yet to vouch for it, how much it has given
	workedBack *Statement    // of its last part
}

// A span is a part of the chain, and a number of the account's transfers in it.
type span struct {
	from, end Cursor
	transfers int
}

func (c *Client) newAudit(account ledger.Key, most int) *audit {
	return &audit{
		feed: c.newFeed(account, Cursor{}, Confirmed, false), most: most,
		excused: make([]time.Time, len(c.config.Gateways)), rechecks: map[int]*span{},
	}
}

// knownBefore returns where to begin an audit that must cover all from a cursor on: at a known balance. With patient, it
// returns ErrNoOpening only once every gateway has refused.
func (c *Client) knownBefore(ctx context.Context, account ledger.Key, from Cursor, latest Account, patient bool) (Cursor, error) {
	if from.Height == 0 {
		from.Height, from.Index = 1, 0
	}
	opening, beginning := c.config.Genesis.Opening, Cursor{Height: 1, Known: true}
	switch {
	case from.Known:
		return from, nil
	case from.compare(latest.Next()) >= 0:
		return latest.Next(), nil
	case !c.isInGenesis(latest):
		return beginning, nil
	case opening.Dev != nil:
		beginning.Balance = opening.Dev.Balance
		return beginning, nil
	}
	goal := decision.Search
	if patient {
		goal = decision.Fetch
	}
	_, err := call(ctx, c, request{path: "/v1/accounts/" + account.String() + "/opening", tokenless: true, goal: goal}, func(reply *api.Opening) (err error) {
		beginning.Balance, err = fromHex(reply.Proof, func(data []byte) (balance uint64, err error) {
			var proof ledger.AccountProof
			if err = proof.UnmarshalBinary(data); err == nil {
				balance, _, err = proof.Check(opening.Root, account)
			}
			return balance, err
		})
		return err
	})
	if isRefusal(err) || isUnavailable(err) {
		err = fmt.Errorf("%w (%w)", ErrNoOpening, err)
	}
	return beginning, err
}

// isInGenesis tells from a proven account's position, since accounts never move.
func (c *Client) isInGenesis(latest Account) bool {
	return latest.Proof.Account.Position < c.config.Genesis.Opening.Accounts
}

// next returns the next movements up to a proven balance, and goes past them. With a *HoleError it returns those before
// the hole. If they do not add up, it gives every gateway its turn, and one that lags some time.
func (a *audit) next(ctx context.Context, latest Account) ([]Movement, error) {
	if a.at.isLevelWith(latest) {
		a.at = latest.Next()
		return nil, nil
	}
	c, count := a.feed.client, len(a.excused)
	first, began := a.feed.gateway, time.Now()
	a.feed.earlyHole = 0
	for tries := 1; ; tries++ {
		movements, err := a.try(ctx, latest)
		if !errors.Is(err, ErrOmission) || count == 1 || tries > count && time.Since(began) >= holePatiences*c.config.Patience {
			if errors.Is(err, ErrOmission) && a.feed.earlyHole > 0 {
				err = holedOmissionError{err, a.feed.earlyHole}
			}
			return movements, err
		}
		_ = c.report(ctx, c.config.Gateways[a.feed.gateway], err)
		if tries >= count {
			c.pause(ctx, tries)
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w (%w)", err, ctx.Err())
		}
		a.feed.turnTo((first + tries) % count)
		a.feed.keptUntil = time.Now().Add(turnLength) // or a liar could take over from a slow gateway every time
		c.preferred.Store(uint64(a.feed.gateway))     // the list of tenures comes from it too
	}
}

func (a *audit) try(ctx context.Context, latest Account) ([]Movement, error) {
	began := time.Now()
	movements, end, sources, hole := a.read(ctx, latest.Next())
	if _, isHole := errors.AsType[*HoleError](hole); hole != nil && (!isHole || len(movements) == 0) {
		return nil, hole
	}
	if !a.at.Known || end != latest.Next() {
		movements, end = a.corroborate(ctx, movements, end, sources, time.Since(began))
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	isWhole := end == latest.Next()
	// Few accounts earn fees, so those are looked for only if something is missing.
	if kept, at, err := a.at.pass(movements); isWhole && err == nil && at.isLevelWith(latest) {
		a.at = end
		return kept, nil
	}
	if !isWhole && !a.at.Known {
		a.noteUnproven(movements, end)
		a.at = end
		return movements, hole
	}
	fees, err := a.feed.client.feesEarned(ctx, a.feed.account, a.at.Height, end.Height-1)
	if isRefusal(err) { // it may be a liar's, while the others were busy
		return nil, fmt.Errorf("the search for fees earned was refused (%w): %w", err, ErrOmission)
	} else if err != nil {
		return nil, err
	}
	if a.feed.client.isInGenesis(latest) { // it has always existed, even with a balance of 0
		for i := range fees {
			fees[i].belowReserve = false
		}
	}
	all := slices.Concat(movements, fees) // a block's fees are paid after its transfers
	slices.SortStableFunc(all, func(a, b Movement) int { return cmp.Compare(a.Height, b.Height) })
	if !a.at.Known {
		if all, err = a.workBack(all, latest); err == nil {
			a.noteUnproven(movements, end)
			a.at = end
		}
		return all, err
	}
	all, at, err := a.at.pass(all)
	switch {
	case err != nil:
		return nil, err
	case !isWhole:
		a.at = at
		return all, hole
	case at.Nonce < latest.Nonce:
		return nil, errMissing(at.Nonce)
	case at.Nonce > latest.Nonce || at.Balance > latest.Balance:
		return nil, errCursor
	case at.Balance < latest.Balance:
		return nil, fmt.Errorf("credits of %d are missing up to block %d: %w", latest.Balance-at.Balance, latest.Height, errBooks)
	}
	a.at = end
	return all, nil
}

func errMissing(nonce uint64) error {
	return fmt.Errorf("the account's payment with nonce %d is missing: %w", nonce, errBooks)
}

// isLevelWith reports whether nothing can have moved between a cursor and a later proven balance.
func (c Cursor) isLevelWith(latest Account) bool {
	return c.Known && c.Balance == latest.Balance && c.Nonce == latest.Nonce
}

// pass works forward from a cursor. It returns the movements that took place, with their balances, and the cursor after them.
func (c Cursor) pass(movements []Movement) (kept []Movement, _ Cursor, _ error) {
	for _, m := range movements {
		pays := m.Kind == Sent || m.Kind == SentToSelf
		switch {
		case m.belowReserve && c.Balance == 0 && c.Nonce == 0:
			continue // those fees went to the network
		case pays && m.nonce < c.Nonce:
			return nil, c, errCursor
		case pays && m.nonce > c.Nonce:
			return nil, c, errMissing(c.Nonce)
		case c.Balance+m.In < m.Out+m.Fee:
			return nil, c, fmt.Errorf("credits are missing before block %d: %w", m.Height, errBooks)
		case pays:
			c.Nonce++
		}
		c.Height, c.Index, c.Balance = m.next.Height, m.next.Index, c.Balance+m.In-m.Out-m.Fee
		m.Balance, m.next = c.Balance, c
		kept = append(kept, m)
	}
	return kept, c, nil
}

// workBack gives balances to movements that follow no known one.
func (a *audit) workBack(movements []Movement, latest Account) ([]Movement, error) {
	nonce := latest.Nonce
	for i := len(movements) - 1; i >= 0; i-- {
		m := &movements[i]
		m.next.Nonce = nonce
		if m.Kind == Sent || m.Kind == SentToSelf {
			if nonce--; m.nonce != nonce {
				return nil, errMissing(nonce)
			}
		}
	}
	if a.at == (Cursor{Height: 1}) && nonce > 0 {
		return nil, errMissing(nonce - 1)
	}
	a.workedBack = &Statement{Latest: latest}
	err := a.workedBack.balance(movements, nonce)
	for i := range a.workedBack.Movements {
		m := &a.workedBack.Movements[i]
		m.next.Known, m.next.Balance = true, m.Balance
	}
	return a.workedBack.Movements, err
}

// read returns the account's transfers up to a place, or as many as the audit may hold, or those before an error. It
// also returns where they end, and the gateways that gave them.
func (a *audit) read(ctx context.Context, end Cursor) (movements []Movement, _ Cursor, sources map[int]bool, err error) {
	a.feed.rewind(a.at)
	sources = map[int]bool{}
	if a.at.compare(end) >= 0 {
		return nil, end, sources, nil
	}
	for err == nil && len(movements) < a.most {
		var receipts []*Receipt
		var reached Cursor
		receipts, reached, err = a.feed.read(ctx)
		sources[a.feed.gateway] = true
		movements = append(movements, a.movementsOf(receipts, end)...)
		if reached.compare(end) >= 0 {
			return movements, end, sources, nil
		}
	}
	if hole, ok := errors.AsType[*HoleError](err); ok { // or gateways could have a caller skip blocks that are yet to be made
		hole.LastHeight = min(hole.LastHeight, end.Height-1)
		hole.FirstHeight = min(hole.FirstHeight, hole.LastHeight)
	}
	return movements, a.feed.proven, sources, err
}

func (a *audit) movementsOf(receipts []*Receipt, end Cursor) (movements []Movement) {
	for _, r := range receipts {
		if r.Next().compare(end) > 0 {
			break
		}
		m := movementOf(r, a.feed.account)
		if a.keepsReceipts && m.Kind == Received {
			m.receipt = r
		}
		movements = append(movements, m)
	}
	return movements
}

// corroborate adds what other gateways prove in the same part of the chain. One that fails or lags is soon left out.
func (a *audit) corroborate(ctx context.Context, movements []Movement, end Cursor, sources map[int]bool, took time.Duration) ([]Movement, Cursor) {
	c := a.feed.client
	for gateway := range a.excused {
		if len(sources) == 1 && sources[gateway] {
			continue
		}
		if time.Now().After(a.excused[gateway]) {
			limit, cancel := context.WithTimeout(ctx, c.config.Patience+2*took)
			theirs, err := a.readAt(limit, gateway, end)
			cancel()
			movements = append(movements, theirs...)
			slices.SortStableFunc(movements, func(a, b Movement) int { return a.next.compare(b.next) })
			movements = slices.CompactFunc(movements, func(a, b Movement) bool { return a.next == b.next })
			if len(movements)-bundleTransfers > a.most {
				movements, end = movements[:a.most], movements[a.most-1].next
			}
			if err == nil {
				continue
			}
			a.excused[gateway] = time.Now().Add(excusedFor)
			_ = c.report(ctx, c.config.Gateways[gateway], err)
		}
		if !a.at.Known {
			a.rechecks[gateway] = new(span)
		}
	}
	return movements, end
}

// readAt is read from one gateway. It passes over that gateway's holes, and waits for one that is busy or behind.
func (a *audit) readAt(ctx context.Context, gateway int, end Cursor) (movements []Movement, _ error) {
	for from, misses := a.at, 0; from.compare(end) < 0 && len(movements)-bundleTransfers <= a.most; {
		receipts, next, more, err := a.feed.fetchFrom(ctx, gateway, from, bundleTransfers)
		movements = append(movements, a.movementsOf(receipts, end)...)
		problem, isProblem := errors.AsType[*api.Problem](err)
		if hole := holeAt(err, from); hole != nil {
			next, more, a.feed.failures[gateway] = Cursor{Height: hole.LastHeight + 1}, true, nil
		} else if err != nil && (!isProblem || !problem.Retry) || ctx.Err() != nil {
			return movements, cmp.Or(err, ctx.Err())
		}
		if from = next; !more && from.compare(end) < 0 {
			a.feed.client.pause(ctx, misses)
			misses++
		}
	}
	return movements, nil
}

func (a *audit) noteUnproven(movements []Movement, end Cursor) {
	if a.unproven.end != a.at {
		a.unproven = span{from: a.at}
		for gateway := range a.rechecks {
			a.rechecks[gateway] = new(span)
		}
	}
	a.unproven.end = end
	a.unproven.transfers += len(movements)
}

// probe asks a gateway for a receipt beyond the audit. If it has one, no older balance is taken from any other. A gateway
// that has yet to vouch for the unproven span is asked for that too.
func (a *audit) probe(ctx context.Context, gateway int) error {
	f := a.feed
	ctx, cancel := context.WithTimeout(ctx, f.client.config.Patience/2)
	defer cancel()
	f.proven = a.at
	for more := true; more; {
		var receipts []*Receipt
		receipts, more, _ = f.fetch(ctx, gateway, 1) // one that fails has proven nothing
		if len(receipts) > 0 {
			f.client.prove(receipts[0].Height)
			break
		}
	}
	for given, more := a.rechecks[gateway], true; given != nil && more; {
		var receipts []*Receipt
		receipts, given.end, more, _ = f.fetchFrom(ctx, gateway, farther(given.end, a.unproven.from), recheckTransfers)
		given.transfers += len(a.movementsOf(receipts, a.unproven.end))
		if given.transfers > a.unproven.transfers {
			return fmt.Errorf("%s proves a transfer in blocks %d to %d that was not given; make a statement of them: %w",
				f.client.config.Gateways[gateway], a.unproven.from.Height, a.unproven.end.Height-1, ErrOmission)
		}
		if given.end.compare(a.unproven.end) >= 0 {
			delete(a.rechecks, gateway)
			break
		}
	}
	return nil
}
