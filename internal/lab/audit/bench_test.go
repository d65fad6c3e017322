package audit

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/tallyport/quillway/internal/lab/brief"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// BenchmarkReplay replays blocks of 100,000 transfers among 3 million of 40
// million accounts. It leaves out signatures, which are checked on other cores.
func BenchmarkReplay(b *testing.B) {
	active, all, blockTransfers := brief.Size[uint64](3_000_000), brief.Size[uint64](40_000_000), brief.Size(100_000)
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Opening = ledger.Opening{Accounts: all, Dev: &ledger.DevOpening{Balance: 1e9}}
	a := &auditor{Config: Config{Genesis: genesis}, findings: newFindings()}
	a.openChain()
	a.chain.state = newDevState(all, genesis.Opening.Dev)
	template, nonces := ledger.Payment{Amount: 1}.Sign(a.chainID, ledger.DevKey(0)), make([]uint64, active)

	var header ledger.Header
	for b.Loop() {
		b.StopTimer()
		block := new(body)
		for range blockTransfers {
			t, sender := append(ledger.Transfer(nil), template...), rand.Uint64N(active)
			from, to := ledger.IdleAccount(sender), ledger.IdleAccount(rand.Uint64N(active))
			copy(t[1:], append(from[:], to[:]...))
			binary.BigEndian.PutUint64(t[81:], nonces[sender])
			nonces[sender]++
			read, _ := readTransfer(a.chainID, t)
			block.transfers = append(block.transfers, read)
		}
		header.Height++
		b.StartTimer()
		a.replay(&header, block)
	}
	if a.failed[CheckOrder] > 0 {
		b.Fatal(a.examples[CheckOrder])
	}
}
