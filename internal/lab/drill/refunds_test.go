package drill

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

var duePockets = flag.Int("pockets", 1000, "how many BenchmarkPocketsFallDueAtOnce has")

// BenchmarkPocketsFallDueAtOnce times wallets on real processes, in calm and then while every pocket is refunded.
//
//	go test ./internal/lab/drill -run - -bench PocketsFallDue -benchtime 1x -pockets 1000000
func BenchmarkPocketsFallDueAtOnce(b *testing.B) {
	each := *duePockets / ownAccounts
	d := &Drill{Name: "refunds", Script: func(r *Run) {
		timed := func(name string, play func()) {
			from, turns := time.Now(), r.handOffsForBacklog()
			play()
			span := time.Since(from)
			b.ReportMetric(span.Seconds(), name+"-s")
			b.ReportMetric(r.handOffsForBacklog()-turns, name+"-producers-blamed")
			r.later = append(r.later, func(result *load.Result) {
				waits := result.Window(from, span)
				b.ReportMetric(waits.P99Ms, name+"-p99-ms")
				b.ReportMetric(waits.MaxMs, name+"-max-ms")
			})
		}
		const calm, holdsPerSecond = 15 * time.Second, 12_000
		due := time.Now().Add(calm + ledger.MaxHeadStart + time.Duration(10+*duePockets/holdsPerSecond)*time.Second)
		var homes errgroup.Group
		currency := r.settings().Currencies()[0]
		for home := range uint64(ownAccounts) {
			homes.Go(func() error { return r.holdUntil(due, home, each, currency.HoldFee(true)) })
		}
		r.Must(homes.Wait())
		r.SleepUntil(due.Add(-calm))
		timed("calm", func() { r.SleepUntil(due) })
		timed("refunds", func() {
			for home := range uint64(ownAccounts) {
				for account := new(api.Account); account.Balance != r.Network.Balance-uint64(each)*currency.HoldFee(true); r.pause(100 * time.Millisecond) {
					r.Prove(time.Since(due) < 15*time.Minute, "the pockets were not all refunded")
					r.Get("/v1/accounts/"+ledger.KeyOf(ledger.DevKey(home)).String(), account)
				}
			}
		})
	}}
	config := d.Defaults()
	config.Network.Program, config.Network.Money = devnettest.Program(b), true
	config.Network.Signers, config.Network.Accounts, config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 8, 100_000, 2000, 0
	for b.Loop() {
		report, err := d.Run(b.Context(), config)
		require.NoError(b, err)
		require.NoError(b, report.Err())
	}
}

// holdUntil opens pockets that all fall due within a few blocks after a time.
func (r *Run) holdUntil(due time.Time, home uint64, pockets int, fee uint64) error {
	key, gateways := ledger.DevKey(home), r.Net.Manifest().Gateways
	terms := ledger.Pocket{Home: ledger.KeyOf(key), Takers: ledger.DevPesos(home).Policy}
	for nonce := 0; nonce < pockets; {
		holds := make([]ledger.Transfer, min(pockets-nonce, 6000))
		for i := range holds {
			terms.Payee = ledger.IdleAccount(uint64(nonce))
			hold := ledger.Payment{Kind: ledger.Hold, To: terms.Address(), Amount: 7, Fee: fee, Nonce: uint64(nonce), ValidUntil: 1 << 30, Pocket: &terms}
			hold.HoldSeconds = uint32(max(time.Until(due)-ledger.MaxHeadStart, 0).Seconds())
			holds[i], nonce = hold.Sign(r.Net.Genesis.ChainID(), key), nonce+1
		}
		var reply api.BatchReply
		if err := web.Call(r.ctx, gateways[int(home)%len(gateways)]+"/v1/transfers/batch?wait=confirmed", batchOf(holds...), &reply); err != nil {
			return err
		}
		if i := slices.IndexFunc(reply.Results, func(r api.Result) bool { return r.Height == 0 }); i >= 0 {
			return fmt.Errorf("a hold was not confirmed: %+v", reply.Results[i])
		}
	}
	return nil
}
