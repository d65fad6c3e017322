package audit

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/brief"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// traffic makes the same blocks each time, of payments among accounts that are spread over all.
type traffic struct {
	chainID ledger.Hash
	random  *rand.Rand
	nonces  []uint64
	stride  uint64
}

func newTraffic(active, all uint64) *traffic {
	return &traffic{random: rand.New(rand.NewPCG(1, 2)), nonces: make([]uint64, active), stride: all / active}
}

func (f *traffic) block(count int) *body {
	template, active := ledger.Payment{Amount: 1}.Sign(f.chainID, ledger.DevKey(0)), uint64(len(f.nonces))
	drawn, block := make([]struct{ from, to, nonce uint64 }, count), &body{transfers: make([]transfer, count)}
	for i := range drawn {
		d := &drawn[i]
		d.from, d.to = f.random.Uint64N(active), f.random.Uint64N(active)
		d.nonce = f.nonces[d.from]
		f.nonces[d.from]++
	}
	inParallel(count, func(i int) {
		t, from, to := slices.Clone(template), ledger.IdleAccount(drawn[i].from*f.stride), ledger.IdleAccount(drawn[i].to*f.stride)
		copy(t[1:], append(from[:], to[:]...))
		binary.BigEndian.PutUint64(t[81:], drawn[i].nonce)
		block.transfers[i], _ = readTransfer(f.chainID, t)
	})
	return block
}

func auditorOf(accounts uint64) *auditor {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Opening = ledger.Opening{Accounts: accounts, Dev: &ledger.DevOpening{Balance: 1e9}}
	a := &auditor{Config: Config{Genesis: genesis}, findings: newFindings()}
	a.openChain()
	a.chain.state = newDevState(accounts, genesis.Opening.Dev, nil)
	return a
}

// BenchmarkReplay replays blocks of 100,000 transfers among 3 million of 40
// million accounts. It leaves out signatures, which are checked on other cores.
func BenchmarkReplay(b *testing.B) {
	active, all, blockTransfers := brief.Size[uint64](3_000_000), brief.Size[uint64](40_000_000), brief.Size(100_000)
	a, payments := auditorOf(all), newTraffic(active, all)
	var header ledger.Header
	for b.Loop() {
		b.StopTimer()
		block := payments.block(blockTransfers)
		header.Height++
		b.StartTimer()
		require.NoError(b, a.chain.makeRoom(usualKept))
		a.replay(&header, block)
	}
	require.Empty(b, a.examples[CheckOrder])
	require.NoError(b, a.chain.close())
}

// BenchmarkAnHour replays an hour at 30,000 transfers a second, among 10 million of 200 million accounts. It then looks
// up every transfer, and some past nonces, as a history would. It leaves out signatures and JSON. With GOGC=20, which
// the command sets, it takes 18 GiB of memory and 11 GB of disk.
func BenchmarkAnHour(b *testing.B) {
	const blocks, reports, transfersPerRead = 1830, 6, 60
	active, all, blockTransfers := brief.Size[uint64](10_000_000), brief.Size[uint64](200_000_000), brief.Size(brief.Size(60_000))
	for b.Loop() {
		a, payments := auditorOf(all), newTraffic(active, all)
		for height := uint64(1); height <= blocks; height++ {
			require.NoError(b, a.chain.makeRoom(brief.Size(brief.Size(usualKept))))
			a.replay(&ledger.Header{Height: height}, payments.block(blockTransfers))
			if height%(blocks/reports) == 0 {
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.Logf("block %d, after %.0f s: %d MiB live, %d MiB from the system", height, b.Elapsed().Seconds(), memory.HeapAlloc>>20, memory.Sys>>20)
			}
		}
		payments = newTraffic(active, all)
		for height := uint64(1); height <= blocks; height++ {
			block := payments.block(blockTransfers)
			inParallel(blockTransfers, func(i int) {
				t := &block.transfers[i]
				where, _ := a.chain.places.get(shorten(t.id))
				if where.height != height || i%transfersPerRead == 0 && a.chain.state.heldAt(t.from, height).nonce() != payments.nonces[uint64(where.from)/payments.stride] {
					b.Errorf("transfer %d of block %d, or its sender's nonce, is not as it was replayed", i, height)
				}
			})
			require.False(b, b.Failed())
		}
		require.Empty(b, a.examples[CheckOrder])
		require.NoError(b, a.chain.close())
	}
}
