package returns

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// bareState is a ledger with no blocks at all.
type bareState struct {
	*accounts.State
	genesis *ledger.Genesis
}

func (s bareState) Tip() *ledger.Tip {
	tip := &ledger.Tip{Settings: &s.genesis.Settings}
	_, tip.Height = s.Account(ledger.Key{})
	return tip
}

func (s bareState) commit(t *testing.T, transfers []ledger.Transfer) *ledger.Block {
	draft, block := s.Draft(s.genesis, &s.genesis.Settings), &ledger.Block{Transfers: transfers}
	block.Height = draft.Height()
	_, err := draft.ApplyAll(transfers)
	require.NoError(t, err)
	_, err = draft.FinishAs(&block.Head)
	require.NoError(t, err)
	require.NoError(t, s.Commit(draft, nil))
	return block
}

func TestACurrentGatewayWithNoHistoryRefundsEveryPocketWithinItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pockets, share = 100, 40 // two blocks of 2 s, at 10 a second
		state, err := accounts.Derive(2, ledger.DevOpening{Keyed: 2, Balance: 1000})
		require.NoError(t, err)
		defer state.Close()
		s := bareState{state, ledgertest.NewSigners(0, 1).Genesis()}
		s.genesis.Settings.RuleVersion, s.genesis.Settings.PromisedRate = ledger.NewestRuleVersion, 10
		var holds, refunds []ledger.Transfer
		for i := range uint8(pockets) {
			purse, market := ledgertest.NewPurse(0, i), ledgertest.Market{Read: func(ledger.Key) (ledger.Account, uint64) { return ledger.Account{Nonce: uint64(i)}, 1 }}
			holds, refunds = append(holds, market.Hold(purse, 7, 1)), append(refunds, ledger.NewReturn(purse.Address(), purse.Home, ledger.Account{Balance: 7}))
		}
		s.commit(t, holds)
		for range ledger.HoldDeadline(0, time.Second, 2*time.Second) {
			s.commit(t, nil)
		}

		var current atomic.Bool
		outbox := pool.NewOutbox(pool.Config{Genesis: s.genesis, Ledger: s})
		sender := New(s, outbox, func() (*standing.View, <-chan struct{}) {
			if current.Load() {
				return &standing.View{VouchedAt: time.Now()}, nil
			}
			return new(standing.View), nil
		})
		go func() { _ = outbox.Run(t.Context()) }()
		go func() { _ = sender.Run(t.Context()) }()
		time.Sleep(time.Second)
		require.Zero(t, outbox.Len())
		current.Store(true)
		for len(refunds) > 0 {
			time.Sleep(time.Second)
			synctest.Wait()
			block := refunds[:min(len(refunds), share)]
			require.Equal(t, len(block), outbox.Len())
			require.Empty(t, outbox.Unchecked(block), "the outbox holds these very bytes")
			outbox.Committed(s.commit(t, block))
			refunds = refunds[len(block):]
		}
	})
}
