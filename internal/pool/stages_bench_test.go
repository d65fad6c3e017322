package pool

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

var stageAccounts = flag.Uint64("stage-accounts", 2_000_000, "the size of the state in BenchmarkStages")

// BenchmarkStages takes blocks of 500,000 through an outbox and a pool, on one goroutine and with no signatures. It
// reports each step in nanoseconds for a transfer. Only part of a step is under a lock.
func BenchmarkStages(b *testing.B) {
	for _, by := range []string{"nonce", "ref"} {
		b.Run("every sender differs, by "+by, func(b *testing.B) { timeStages(b, 1, by == "ref") })
		b.Run("bulk senders, by "+by, func(b *testing.B) { timeStages(b, 250, by == "ref") })
	}
}

func timeStages(b *testing.B, perSender uint64, byRef bool) {
	const count, scatter, callTransfers = 500_000, 2654435761, 500
	state, err := accounts.Derive(*stageAccounts, ledger.DevOpening{Balance: 1 << 30})
	require.NoError(b, err)
	defer state.Close()
	l := ledgerOn(state, genesis)
	l.settings.Load().PromisedRate = 1e6
	l.commit(b) // so that a claim has a height to name
	config := Config{Genesis: genesis, Ledger: fixedTip{l, l.Tip()}, Network: nowhere{}, MaxTransfers: 4 * count}
	p, o, d := NewPool(config), NewOutbox(config), l.Draft()
	o.Direct(ledger.Turn{}, ledger.Key{'p'})
	took := map[string]time.Duration{}
	timed := func(name string, transfers []ledger.Transfer, size int, step func([]ledger.Transfer)) {
		began := time.Now()
		for batch := range slices.Chunk(transfers, size) {
			step(batch)
		}
		took[name] += time.Since(began)
	}
	clients := slices.Repeat([]Client{{ID: 1}}, callTransfers)
	for next := uint64(0); b.Loop(); {
		var body []byte
		for end := next + count; next < end; next++ {
			from := ledger.IdleAccount(next / perSender * scatter % *stageAccounts)
			to := ledger.IdleAccount(rand.Uint64N(*stageAccounts))
			if account, height := state.Account(from); byRef {
				body = append(body, withRef(from, to, 1, next, claim{height, account.Nonce})...)
			} else {
				body = append(body, unsigned(from, to, 1, account.Nonce+next%perSender, 0)...)
			}
		}
		transfers, _ := ledger.SplitTransfers(nil, body)
		timed("outbox-admit", transfers, callTransfers, func(batch []ledger.Transfer) {
			fresh, _ := o.sift(batch, clients, make([]error, len(batch)))
			o.add(fresh, clients)
			for f := o.forwarders[0]; o.flush(false) > 0; {
				for len(f.batches) > 0 {
					f.acknowledged(f.batches[0].serial, false, moment{})
				}
			}
		})
		timed("pool-admit", transfers, maxBatchTransfers, func(batch []ledger.Transfer) {
			fresh, _ := p.sift(ledger.Key{'g'}, true, []message{{transfers: batch}})
			p.add(ledger.Key{'g'}, true, fresh)
		})
		timed("pool-take", transfers, 4096, func(batch []ledger.Transfer) { take(p, d, len(batch)) })
		timed("outbox-unchecked", transfers, ledger.BatchSize, func(batch []ledger.Transfer) { require.Empty(b, o.Unchecked(batch)) })
		require.Equal(b, count, d.Transfers())
		block := &ledger.Block{Transfers: transfers}
		block.Height = d.Height()
		_, err := d.Finish(block.Producer)
		require.NoError(b, err)
		require.NoError(b, l.Commit(d, nil))
		d = d.Next(d.Settings())
		timed("pool-settle", transfers, count, func([]ledger.Transfer) { p.Committed(block) })
		timed("outbox-settle", transfers, count, func([]ledger.Transfer) { o.Committed(block) })
		require.Zero(b, o.Len()+p.Len())
	}
	for name, spent := range took {
		b.ReportMetric(float64(spent)/float64(b.N*count), name)
	}
}

// A fixedTip answers as cheaply as a chain does.
type fixedTip struct {
	testLedger
	tip *ledger.Tip
}

func (f fixedTip) Tip() *ledger.Tip { return f.tip }

// BenchmarkBusyProducer fills blocks of 500,000 as fast as it can, while five gateways replace what it takes and the
// block before is settled. So it shows what Take loses in waiting for the lock.
func BenchmarkBusyProducer(b *testing.B) {
	const count, gateways, sendersEach, takeTransfers = 500_000, 5, 32, 4700
	state, err := accounts.Derive(*stageAccounts, ledger.DevOpening{Balance: 1 << 30})
	require.NoError(b, err)
	l := ledgerOn(state, genesis)
	l.settings.Load().PromisedRate = 1e6
	p, d := NewPool(Config{Genesis: genesis, Ledger: fixedTip{l, l.Tip()}, Network: nowhere{}, MaxTransfers: 8 * count}), l.Draft()
	var admitting, settling sync.WaitGroup
	b.Cleanup(func() { admitting.Wait(); settling.Wait(); state.Close() })
	for g := range uint64(gateways) {
		admitting.Go(func() {
			for turn := uint64(0); b.Context().Err() == nil; turn++ {
				for p.Len() > 3*count && b.Context().Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
				from, batch := ledger.IdleAccount(g*sendersEach+turn%sendersEach), make([]ledger.Transfer, maxBatchTransfers)
				for i := range batch {
					batch[i] = unsigned(from, ledger.IdleAccount(rand.Uint64N(state.Len())), 1, turn/sendersEach*maxBatchTransfers+uint64(i), 0)
				}
				fresh, _ := p.sift(ledger.Key{'g', byte(g)}, true, []message{{transfers: batch}})
				p.add(ledger.Key{'g', byte(g)}, true, fresh)
			}
		})
	}
	var taking time.Duration
	for b.Loop() {
		block := &ledger.Block{Transfers: make([]ledger.Transfer, 0, count+takeTransfers)}
		for len(block.Transfers) < count {
			began := time.Now()
			taken := take(p, d, takeTransfers)
			block.Transfers, taking = append(block.Transfers, taken...), taking+time.Since(began)
			if len(taken) < takeTransfers {
				time.Sleep(50 * time.Millisecond)
			}
		}
		settling.Wait()
		block.Height = d.Height()
		_, err := d.Finish(block.Producer)
		require.NoError(b, err)
		require.NoError(b, l.Commit(d, nil))
		d = d.Next(d.Settings())
		settling.Go(func() { p.Committed(block) })
	}
	b.ReportMetric(float64(taking)/float64(b.N*count), "ns/taken")
}
