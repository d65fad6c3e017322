package bitcoin

import (
	"cmp"
	"context"
	"errors"
	"math"
)

// These are in satoshis for each virtual byte.
const (
	blindFeeRate      = 10 // when the node has no estimate
	defaultMaxFeeRate = 200
	highestFeeRate    = 10_000 // Bitcoin Core refuses to send more
)

// fees are the operator's bounds on the fee rate.
type fees struct{ least, blind, most int64 }

func newFees(config Config) (fees, error) {
	most := cmp.Or(config.MaxFeeRate, max(config.FeeRate, defaultMaxFeeRate))
	if most > highestFeeRate || config.FeeRate > most {
		return fees{}, errors.New("fee rates are in satoshis for each virtual byte: base.fee_rate is at most base.max_fee_rate, and that is at most 10,000")
	}
	return fees{least: int64(max(config.FeeRate, 1)), blind: int64(min(cmp.Or(config.FeeRate, blindFeeRate), most)), most: int64(most)}, nil
}

// rate returns what it takes to be in the next block, since a bid counts in no other. A node that has just started has no
// estimate, and btcd never has one. That must not stop an anchor, so then the rate stays as it was.
func (f fees) rate(ctx context.Context, rpc *RPC, was int64) int64 {
	var estimate struct {
		Rate float64 `json:"feerate"` // in bitcoins for 1,000 virtual bytes
	}
	if err := rpc.Call(ctx, &estimate, "estimatesmartfee", 1); err != nil || estimate.Rate <= 0 {
		return cmp.Or(was, f.blind)
	}
	market := math.Ceil(math.Round(estimate.Rate*satoshisPerBitcoin) / 1000)
	return max(f.least, int64(min(market, float64(f.most))))
}
