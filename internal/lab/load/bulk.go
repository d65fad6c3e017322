package load

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

// With Traffic.Bulk, bulk senders put that many payments under one signature. Each bulk transfer is one op, one request and one
// record, and the figures count its rows.

// rowsPerOpenTransfer is about how many rows take as much of the load's memory as one open transfer does.
const rowsPerOpenTransfer = 8

func (r *run) checkBulk(ruleVersion uint32) error {
	switch rows := r.Traffic.Bulk; {
	case rows == 0:
	case rows < 0 || rows > ledger.MaxBulkRows:
		return fmt.Errorf("a bulk transfer has 1 to %d payments", ledger.MaxBulkRows)
	case !ledger.BulkTransfers.In(ruleVersion):
		return fmt.Errorf("bulk transfers need rule version %d, and the network has version %d", ledger.BulkTransfers.Since(), ruleVersion)
	case r.Shipped.On:
		return errors.New("the shipped clients choose for themselves what shares a signature")
	}
	return nil
}

// addBulks adds n payments, in bulk transfers that come at random times.
func (g *generator) addBulks(n int, lengthUs int64) {
	for ; n > 0; n -= g.Bulk {
		o := op{kind: history.OpTransfer, atUs: g.random.Int64N(lengthUs), from: g.FirstAccount + 2 + g.random.Uint64N(g.bulk), group: GroupBulk}
		o.client, o.via = g.home(o.from)
		o.rows, o.drawRows = min(n, g.Bulk), g.rowsFrom(g.random.Uint64())
		g.ops = append(g.ops, o)
	}
}

// rowsFrom returns what draws a bulk's payments. The signers call it, since one core could not draw a million a second.
func (g *generator) rowsFrom(seed uint64) func() (draw func() op) {
	own := generator{shape: g.shape, bulk: g.bulk, people: g.people}
	return func() func() op {
		own.random = rand.New(rand.NewPCG(seed, 0))
		own.zipf = rand.NewZipf(own.random, zipfExponent, zipfOffset, own.people-1)
		return func() (o op) {
			own.choosePayment(&o)
			return o
		}
	}
}

// signBulk gives the bulk the ref of its op's nonce, and its rows, if they have refs, those of the numbers after that.
func (s *signer) signBulk(o *op) ledger.Transfer {
	payment, rows, draw := ledger.Payment{Fee: s.fee.Load(), Nonce: o.nonce}, make([]ledger.Row, o.rows), o.drawRows()
	s.claims.claim(&payment)
	receivers := make([]uint64, len(rows))
	for i := range rows {
		drawn := draw()
		if receivers[i], rows[i].Amount = drawn.to, drawn.amount; !s.claims.onlyBulks {
			rows[i].Ref = payment.Ref
			binary.BigEndian.PutUint64(rows[i].Ref[8:], o.nonce+1+uint64(i))
		}
	}
	for i, to := range receivers { // in a loop of their own, so that the cache misses overlap
		rows[i].To = s.key(to)
	}
	payment, _ = payment.InBulk(s.chainID, s.key(o.from), rows) // checkBulk has passed their number
	return payment.Sign(s.chainID, s.private(o.from))
}

// paymentsIn is how many payments a transfer's record stands for.
func paymentsIn(r *history.Record) int64 { return int64(max(r.Rows, 1)) }
