package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

const (
	// An audit holds at most so many receipts, or else movements without their receipts. It reads a longer backlog twice.
	maxHeldReceipts  = 1 << 16
	maxHeldMovements = 1 << 20
	// excusedFor is how long an audit goes on without the word of a gateway that has failed to give it.
	excusedFor = time.Minute
	// turnLength is how long each gateway may take by itself, once something has been left out.
	turnLength = time.Minute
)

// ErrOmission says that a gateway has left something out of an account's history, and that no other has given it.
var ErrOmission = errors.New("a gateway has left something out; try again, or with another operator's gateway")

// ErrNoOpening says that an account is in the genesis, and that no gateway proves its balance there. A payment could then
// be left out unnoticed.
var ErrNoOpening = errors.New("no gateway proves the account's opening balance; list one that has balances.bin, or start from a cursor with a known balance")

// ErrFalseCursor says that the chain does not bear a cursor out. Either it was mistyped, or blocks before it have been replaced.
var ErrFalseCursor = errors.New("the cursor's balance and nonce are not the account's at that place")

var errBooks = fmt.Errorf("the history does not add up to the proven balance: %w", ErrOmission)

// An audit reads an account's movements, and holds them to its proven balances.
//
// Each payment from the account raises its nonce by 1, so the nonce shows any that is missing. All other movements add to the balance, and each is proven. So
// if those that a gateway gave lead from a known balance to a proven one, it has left none out.
//
// No movement is given on before that is shown. A backlog that is too long to hold is first only added up. Once the sum is
// right, so is each balance on the way, and the backlog is read again from one such balance to the next.
//
// With no known balance nothing of the kind can be shown: see unproven.go.
type audit struct {
	feed *feed
	at   Cursor // all before it has been given on
	// waypoints are the known balances ahead, in a backlog that has been added up.
	waypoints []Cursor

	keepsReceipts bool
	wantsFreezes  bool // which may change neither the balance nor the nonce
	most          int  // movements at a time
	excused       []time.Time
	workedBack    *Statement // if it began with no known balance, and no accepted gap
}

// A stretch is what the gateways have given of an account's transfers, from one place to another.
type stretch struct {
	from, end Cursor
	movements []Movement
	holes     []api.Hole   // that no gateway has filled, in order
	sources   map[int]bool // the gateways
}

func (c *Client) newAudit(account ledger.Key, most int) *audit {
	return &audit{feed: c.newFeed(account, Cursor{}, Confirmed, false), most: most, excused: make([]time.Time, len(c.config.Gateways))}
}

// knownBefore returns where to begin an audit that must cover all from a cursor on: at a known balance. With patient, it
// returns ErrNoOpening only once every gateway has refused.
func (c *Client) knownBefore(ctx context.Context, account ledger.Key, from Cursor, latest Account, patient bool) (Cursor, error) {
	if from.Height == 0 {
		from.Height, from.Index = 1, 0
	}
	opening, beginning := c.config.Genesis.Opening, Cursor{Height: 1, Known: true}
	switch {
	case from.Known || from.isInGap():
		return from, nil
	case from.compare(latest.Next()) >= 0:
		return latest.Next(), nil
	case !c.isInGenesis(latest) || account.IsSwept() && !c.config.Genesis.Settings.Has(ledger.Money):
		return beginning, nil
	case opening.Dev != nil:
		beginning.Balance = opening.Dev.Balance
		return beginning, nil
	}
	goal := decision.Search
	if patient {
		goal = decision.Fetch
	}
	record, err := c.opening(ctx, account, goal)
	beginning.Balance, beginning.Nonce = record.Balance, record.Nonce
	return beginning, err
}

// opening returns an account of the genesis as it was there. Its nonce is above 0 only on a refounded network.
func (c *Client) opening(ctx context.Context, account ledger.Key, goal decision.Goal) (record ledger.Account, _ error) {
	_, err := call(ctx, c, request{path: "/v1/accounts/" + account.String() + "/opening", tokenless: true, goal: goal}, func(reply *api.Opening) (err error) {
		record, err = fromHex(reply.Proof, func(data []byte) (_ ledger.Account, err error) {
			var proof ledger.AccountProof
			if err = proof.UnmarshalBinary(data); err == nil {
				_, _, err = proof.Check(c.config.Genesis.Opening.Root, account)
			}
			return proof.Claim(), err
		})
		return err
	})
	if isRefusal(err) || isUnavailable(err) {
		return ledger.Account{}, fmt.Errorf("%w (%w)", ErrNoOpening, err)
	} else if err != nil {
		return ledger.Account{}, err
	}
	return record, nil
}

// isInGenesis tells from a proven account's position, since accounts never move.
func (c *Client) isInGenesis(latest Account) bool {
	return latest.Proof.Account.Position < c.config.Genesis.Opening.Accounts
}

// next returns the next movements up to a proven balance, and goes past them. If they do not add up, and no
// hole explains that, it gives every gateway its turn, and one that lags some time.
func (a *audit) next(ctx context.Context, latest Account) ([]Movement, error) {
	if a.at.isLevelWith(latest.Next()) && (!a.wantsFreezes || a.at.compare(latest.Next()) >= 0) {
		a.at, a.waypoints = latest.Next(), nil
		return nil, nil
	}
	c, count := a.feed.client, len(a.excused)
	first, began := a.feed.gateway, time.Now()
	a.feed.earlyHole = nil
	for tries := 1; ; tries++ {
		movements, err := a.try(ctx, latest)
		if !errors.Is(err, ErrOmission) || count == 1 || tries > count && time.Since(began) >= holePatiences*c.config.Patience {
			if errors.Is(err, ErrOmission) && a.feed.earlyHole != nil {
				err = holedOmissionError{err, *a.feed.earlyHole}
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
	if !a.at.Known {
		return a.tryUnproven(ctx, latest)
	}
	a.feed.mayGuess, a.feed.guessed = !a.wantsFreezes, false
	movements, err := a.addUpAll(ctx, latest, false)
	a.feed.mayGuess = false
	if err != nil && a.feed.guessed && ctx.Err() == nil { // a gateway that is silent may have what is missing
		return a.addUpAll(ctx, latest, false)
	}
	return movements, err
}

// addUpAll adds up every stretch as far as the next known balance, and returns the first one's movements.
// Few accounts earn fees or issue money, so it looks for those in every stretch only once the sum has fallen short.
func (a *audit) addUpAll(ctx context.Context, latest Account, fellShort bool) (first []Movement, _ error) {
	goal, most, later := latest.Next(), a.most, a.waypoints
	if len(later) > 0 {
		goal, most, later = later[0], math.MaxInt, later[1:] // no gateway can prove more than were added up
	}
	var passed []Cursor
	var holes []api.Hole
	for at := a.at; at != goal; passed = append(passed, at) {
		s, err := a.read(ctx, at, goal, most)
		if err != nil {
			return nil, err
		}
		var movements []Movement
		movements, at, err = a.addUp(ctx, s, latest, fellShort)
		if errors.Is(err, errBooks) && len(passed) > 0 && !fellShort {
			return a.addUpAll(ctx, latest, true)
		}
		if holes = append(holes, s.holes...); errors.Is(err, errBooks) && len(holes) > 0 {
			// A caller that accepts only what is lost for good must not pass a hole that may yet be filled.
			return nil, &HoleError{Hole: holes[max(0, slices.IndexFunc(holes, func(h api.Hole) bool { return !h.Lost }))]}
		} else if err != nil {
			return nil, err
		}
		if passed == nil {
			first = movements
		}
	}
	a.at, a.waypoints = passed[0], append(passed[1:], later...)
	return first, nil
}

// addUp gives balances to a stretch that begins at a known one, and returns the cursor after it. If the stretch ends at a
// known balance too, the movements must lead there.
func (a *audit) addUp(ctx context.Context, s stretch, latest Account, fellShort bool) ([]Movement, Cursor, error) {
	if kept, at, err := s.from.pass(s.movements); s.end.Known && err == nil && at.isLevelWith(s.end) {
		return kept, s.end, nil
	} else if err == nil && !s.end.Known && !fellShort {
		return kept, at, nil
	}
	all, err := a.withEarnings(ctx, s, latest)
	if err != nil {
		return nil, Cursor{}, err
	}
	all, at, err := s.from.pass(all)
	switch {
	case err != nil || !s.end.Known:
		return all, at, err
	case at.Nonce < s.end.Nonce:
		err = errMissing(at.Nonce)
	case at.Nonce > s.end.Nonce || at.Balance > s.end.Balance:
		err = ErrFalseCursor
	case at.Balance < s.end.Balance:
		err = fmt.Errorf("credits of %d are missing up to block %d: %w", s.end.Balance-at.Balance, s.end.Height-1, errBooks)
	}
	return all, s.end, err
}

// withEarnings returns a stretch's transfers together with the rises of supply or the fees that the account got in it.
func (a *audit) withEarnings(ctx context.Context, s stretch, latest Account) (earned []Movement, err error) {
	if account := a.feed.account; account.HasPolicy() {
		earned, err = a.feed.client.supplyRises(ctx, account, s.from.Height, s.end.Height-1, &latest.Proof.Header)
	} else {
		earned, err = a.feesIn(ctx, s)
	}
	if isRefusal(err) { // it may be a liar's, while the others were busy
		return nil, fmt.Errorf("the search for fees earned or supply issued was refused (%w): %w", err, ErrOmission)
	} else if err != nil {
		return nil, err
	}
	all := slices.Concat(s.movements, earned)
	slices.SortStableFunc(all, func(a, b Movement) int { return cmp.Compare(a.Height, b.Height) }) // both come after a block's transfers
	return all, nil
}

// feesIn returns the fees that the account earned in a stretch, outside its holes.
func (a *audit) feesIn(ctx context.Context, s stretch) (all []Movement, _ error) {
	c, first := a.feed.client, s.from.Height
	for _, hole := range append(slices.Clone(s.holes), api.Hole{FirstHeight: s.end.Height}) {
		fees, err := c.feesEarned(ctx, a.feed.account, first, max(hole.FirstHeight, 1)-1)
		if err != nil {
			return nil, err
		}
		all, first = append(all, fees...), hole.LastHeight+1
	}
	return all, nil
}

func errMissing(nonce uint64) error {
	return fmt.Errorf("the account's payment with nonce %d is missing: %w", nonce, errBooks)
}

// isLevelWith reports whether nothing can have moved between a cursor and a later proven balance.
func (c Cursor) isLevelWith(later Cursor) bool {
	return c.Known && c.Balance == later.Balance && c.Nonce == later.Nonce
}

// pass works forward from a cursor. It returns the movements that took place, with their balances, and the cursor after them.
func (c Cursor) pass(movements []Movement) (kept []Movement, _ Cursor, _ error) {
	for _, m := range movements {
		switch {
		case m.belowReserve && c.Balance == 0 && c.Nonce == 0:
			continue // those fees went to the network
		case m.pays && m.isExact && m.nonce < c.Nonce:
			return nil, c, ErrFalseCursor
		case m.pays && m.nonce > c.Nonce:
			return nil, c, errMissing(c.Nonce)
		case c.Balance+m.In < m.Out+m.Fee:
			return nil, c, fmt.Errorf("credits are missing before block %d: %w", m.Height, errBooks)
		case m.pays:
			c.Nonce++
		}
		c.Height, c.Index, c.Balance = m.next.Height, m.next.Index, c.Balance+m.In-m.Out-m.Fee
		c.Block = ledger.Hash{} // which was that of the place before
		m.Balance, m.next = c.Balance, c
		kept = append(kept, m)
	}
	return kept, c, nil
}

// read returns the account's transfers from one place to another, going past holes. It stops early once it has most.
func (a *audit) read(ctx context.Context, from, end Cursor, most int) (stretch, error) {
	a.feed.rewind(from)
	s := stretch{from: from, end: end, sources: map[int]bool{}}
	for reached := from; reached.compare(end) < 0; {
		if len(s.movements) >= most {
			s.end = s.movements[len(s.movements)-1].next
			break
		}
		receipts, next, err := a.feed.read(ctx)
		if hole, ok := errors.AsType[*HoleError](err); ok {
			hole.LastHeight = max(min(hole.LastHeight, end.Height-1), reached.Height) // no hole has blocks that are yet to be made
			hole.FirstHeight = min(hole.FirstHeight, hole.LastHeight)
			s.holes, next = append(s.holes, hole.Hole), hole.Next()
			a.feed.rewind(next)
		} else if err != nil {
			return s, err
		}
		s.movements, s.sources[a.feed.gateway], reached = append(s.movements, a.movementsOf(receipts, end)...), true, next
	}
	return s, nil
}

func (a *audit) movementsOf(receipts []*Receipt, end Cursor) (movements []Movement) {
	for _, r := range receipts {
		if r.Next().compare(end) > 0 {
			break
		}
		if t := r.Transfer; t.PaysSwept() && t.To() == a.feed.account {
			continue // rule version 1 paid any address, and the network took that money at the switch
		}
		m := movementOf(r, a.feed.account)
		if a.keepsReceipts && m.isCredit() {
			m.receipt = r
		}
		movements = append(movements, m)
	}
	return movements
}

// probe asks a gateway for a receipt beyond the audit. If it has one, no older balance is taken from any other.
func (a *audit) probe(ctx context.Context, gateway int) {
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
}
