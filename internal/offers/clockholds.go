package offers

import (
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// This file serves only the rule versions before ledger.SignedStatus. Under those, wallets believe retired signers about
// whatever was final by the date of their last block. So a change of signers waits while blocks are dated ahead.

// isHeldForClocks reports whether a change of signers must wait for a clock to come near the tip's date.
func (b *Book) isHeldForClocks(ctx context.Context) bool {
	return !b.Chain.Tip().Settings.Has(ledger.SignedStatus) && (b.isAheadOfSimulator() || b.isDatedAhead(ctx))
}

// isDatedAhead reports whether signers who retired now would have time to bury a forged anchor before their last block's date.
// Wallets believe them about whatever was final by that date.
//
// This signer's clock may be slow, so it gives way to those of 40% of the weight, as it does when it votes on a date.
func (b *Book) isDatedAhead(ctx context.Context) bool {
	tip := b.Chain.Tip()
	safeFrom := safeToRetireFrom(tip)
	hasReached := func(ctx context.Context, signer ledger.Signer) bool {
		if signer.Key == b.Roll.Self {
			return false
		}
		c, err := rollcall.AskCondition(ctx, b.Network, signer.Key)
		return err == nil && int64(c.TimeMillis) >= safeFrom.UnixMilli()
	}
	return time.Now().Before(safeFrom) &&
		!holdsOfEnough(ctx, tip.Signers.Signers, hasReached, func(weight uint64) bool { return 10*weight >= 4*tip.Signers.Total() })
}

// safeToRetireFrom is when signers that are guarded after they retire can no longer bury a forged anchor before a tip's date.
func safeToRetireFrom(tip *ledger.Tip) time.Time {
	return tip.Time().Add(-max(ledger.FinalDepth*tip.Genesis.BaseInterval(), 2*tenure.DefaultTiming.Drift))
}

// isAheadOfSimulator is isDatedAhead by the clock that dates base blocks, which tells even if every signer's is fast.
func (b *Book) isAheadOfSimulator() bool {
	tip := b.Chain.Tip()
	reached, known := b.SimulatorsTime()
	return known && reached.Before(safeToRetireFrom(tip))
}

// AwaitsSimulatorsClock reports whether a change of signers waits for the simulator's clock to come near the tip's date.
func (b *Book) AwaitsSimulatorsClock() bool {
	return !b.Chain.Tip().Settings.Has(ledger.SignedStatus) && slices.ContainsFunc(b.lookAtOffers(), func(o *offer) bool { return o.change.Signers != nil }) && b.isAheadOfSimulator()
}
