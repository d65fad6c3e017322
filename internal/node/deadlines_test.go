package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestDatesThatRunAheadNeitherExpireAShortPaymentNorKeepItOpen(t *testing.T) {
	for _, ahead := range []time.Duration{0, 10 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := newClusterWith(t, func(g *ledger.Genesis) {
				g.TimeMillis, g.BlockIntervalMillis = uint64(time.Now().Add(ahead).UnixMilli()), 2000
			}, 1, 1, 1, 1)
			c.start()
			c.confirm(0)
			tip := func() *ledger.Tip { return c.gateway.Chain().Tip() }
			within := func(span time.Duration, nonce uint64) ledger.Transfer {
				p := ledger.Payment{To: ledger.Key{1}, Amount: 1, Ref: ledger.NewUnnamedRef(), Nonce: nonce}
				p.ValidUntil, p.DeadlineMillis = ledger.ExpiryAfter(&tip().Header, tip().BlockInterval(), time.Now(), span)
				return p.Sign(c.genesis.ChainID(), ledger.DevKey(0))
			}
			for nonce := uint64(1); nonce < 8; nonce++ {
				time.Sleep(300 * time.Millisecond * time.Duration(nonce))
				require.NoError(t, c.gateway.Outbox().Submit(t.Context(), []ledger.Transfer{within(3*time.Second, nonce)})[0])
				c.until("a short payment is confirmed", func() bool { return c.gateway.nonce() > nonce })
			}
			for step := range 7 {
				time.Sleep(300 * time.Millisecond * time.Duration(step))
				lost, began := within(7*time.Second, 8), time.Now()
				c.until("a block shows that a payment can never be made", func() bool { return lost.ExpiredAfter(&tip().Header) })
				require.WithinRange(t, time.Now(), began.Add(6*time.Second), began.Add(10*time.Second), "with dates %v ahead", ahead)
			}
		})
	}
}
