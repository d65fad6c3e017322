package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// TradeLife is how long an exchange stays valid if it does not say, and TradeBlocks the least number of blocks. A person can
	// read both legs in that time. It is no longer, since whoever signs last can wait until then to see how the rate moves.
	TradeLife   = 30 * time.Second
	TradeBlocks = 15
	// tradeLagBlocks is how far one party's gateway may be behind the other's. CheckTrade waits for so many blocks.
	tradeLagBlocks = 5
	// tradeClockSlack is how far one party's clock may be ahead of the other's.
	tradeClockSlack = 5 * time.Second
)

// A Leg is one side of an exchange: what a pocket pays its payee. The pocket pays the least fee too.
type Leg struct {
	Pocket *ledger.Pocket
	Amount uint64
	Memo   []byte
	// EvenIfFrozen is as in a Payment.
	EvenIfFrozen bool
}

// NewTrade is NewOrder for an exchange between two open pockets that have the same takers. It is valid for so many
// blocks, or with 0 for TradeLife. Each party calls CheckTrade, reads both legs of Preview, and signs. Then give Submit
// the two legs from Finish, and nothing else.
//
// It has the pockets' next nonces, so of the quotes that are open at once only one can be confirmed.
func (c *Client) NewTrade(ctx context.Context, first, second Leg, blocks uint64) (*ledger.Trade, error) {
	life, err := c.tradeLife(ctx)
	if err != nil {
		return nil, err
	}
	var legs [2]ledger.Payment
	for i, leg := range [...]Leg{first, second} {
		if leg.Amount == 0 {
			return nil, fmt.Errorf("leg %d: the amount must be above 0", i+1)
		}
		payment := Payment{Kind: ledger.Take, Pocket: leg.Pocket, Amount: leg.Amount, Memo: leg.Memo, EvenIfFrozen: leg.EvenIfFrozen, ValidFor: blocks}
		if blocks == 0 {
			payment.Expires = life
		}
		take, err := c.NewOrder(ctx, Draft{Payment: payment})
		if err != nil {
			return nil, fmt.Errorf("leg %d: %w", i+1, err)
		}
		legs[i] = take.Preview().Payment()
	}
	blocks, err = c.tradeBlocks(ctx, blocks)
	if err != nil {
		return nil, err
	}
	// It counts from a proven height and not by the clock, so that an old proof can only shorten it.
	end := c.prove(0) + blocks
	legs[0].ValidUntil, legs[1].ValidUntil, legs[0].DeadlineMillis = end, end, legs[1].DeadlineMillis
	return ledger.NewTrade(c.Genesis().ChainID(), legs[0], legs[1])
}

// CheckTrade refuses the tricks that a reader of an exchange could miss: a leg that pays its own home, and an expiry
// beyond so many blocks, or with 0 beyond TradeLife, by its height or its date. Whether the amounts and the payees are those agreed is for you to check.
func (c *Client) CheckTrade(ctx context.Context, trade *ledger.Trade, blocks uint64) error {
	if trade.ChainID() != c.Genesis().ChainID() {
		return fmt.Errorf("the exchange is for another chain, %s", trade.ChainID().Short())
	}
	legs := trade.Preview()
	if i := slices.IndexFunc(legs[:], ledger.Transfer.IsRefund); i >= 0 {
		return fmt.Errorf("leg %d pays its own pocket's home, and so gives the other party nothing", i+1)
	}
	c.meet(legs[0])
	most, err := c.tradeBlocks(ctx, blocks)
	if err != nil {
		return err
	}
	end := legs[0].ValidUntil()
	now, err := c.Account(ctx, legs[0].From())
	for misses := 0; err == nil && end > now.Height+most && end <= now.Height+most+tradeLagBlocks; misses++ {
		c.pause(ctx, misses)
		now, err = c.Account(ctx, legs[0].From())
	}
	switch {
	case err != nil:
		return err
	case end <= now.Height:
		return fmt.Errorf("the exchange expired after block %d, and the chain is at %d", end, now.Height)
	case legs[0].ExpiredAfter(&now.Proof.Header):
		return fmt.Errorf("the exchange expired at %s", time.UnixMilli(int64(legs[0].DeadlineMillis())).UTC().Format(ledger.TimeLayout))
	case end-now.Height > most:
		return fmt.Errorf("the exchange is valid for %d more blocks, and not at most %d; whoever signs last could wait so long for the rate to move", end-now.Height, most)
	case blocks == 0:
		return c.checkTradeDeadline(ctx, legs[0], &now.Proof.Header)
	}
	return nil
}

// checkTradeDeadline refuses an exchange that only a height ends, where the rules have dates. An outage would stretch it.
func (c *Client) checkTradeDeadline(ctx context.Context, leg ledger.Transfer, recent *ledger.Header) error {
	settings, err := c.Settings(ctx)
	if err != nil || !settings.Has(ledger.RefTransfers) {
		return err
	}
	life, err := c.tradeLife(ctx)
	latest := max(time.Now().UnixMilli(), int64(recent.TimeMillis)) + (life + tradeClockSlack).Milliseconds()
	if deadline := leg.DeadlineMillis(); err == nil && (deadline == 0 || deadline > uint64(latest)) {
		return fmt.Errorf("the exchange has no deadline within %s; whoever signs last could wait out an outage for the rate to move", life)
	}
	return err
}

// tradeBlocks returns an exchange's life in blocks, given the caller's choice or 0.
func (c *Client) tradeBlocks(ctx context.Context, chosen uint64) (uint64, error) {
	if chosen > 0 {
		return min(chosen, math.MaxInt64), nil
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return 0, err
	}
	return max(TradeBlocks, uint64(TradeLife/settings.BlockInterval(c.Genesis()))), nil
}

// tradeLife returns how long an exchange that does not say stays valid.
func (c *Client) tradeLife(ctx context.Context) (time.Duration, error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return 0, err
	}
	return max(TradeLife, TradeBlocks*settings.BlockInterval(c.Genesis())), nil
}

func isLeg(t ledger.Transfer) bool { return t != nil && t.Kind() == ledger.Exchange }

// checkLegs lets an exchange be sent only by itself, so that no request can end between its legs.
func checkLegs(transfers []ledger.Transfer) error {
	if !slices.ContainsFunc(transfers, isLeg) {
		return nil
	} else if len(transfers) != 2 {
		return errors.New("submit both legs of an exchange in one call, with no other transfer")
	}
	return ledger.CheckPair(transfers[0], transfers[1])
}

// sendingOrder is that of nonces, so that no batch waits for a later one. Legs keep their own.
func sendingOrder(a, b *Outcome) int {
	if isLeg(a.Transfer) {
		return 0
	}
	return cmp.Compare(a.Transfer.SignedNonce(), b.Transfer.SignedNonce())
}

// joinLegs gives each leg of an exchange what is proven of the other, since a block has both or neither. So no gateway
// can have half an exchange reported, or one leg sent again alone.
func joinLegs(batch []*Outcome) {
	if len(batch) != 2 || !isLeg(batch[0].Transfer) {
		return
	}
	for i, o := range batch {
		if other := batch[1-i]; o.Status == Pending && other.Status != Pending {
			o.Status, o.Reason, o.Height, o.BlockHash, o.Time = other.Status, other.Reason, other.Height, other.BlockHash, other.Time
		}
	}
}
