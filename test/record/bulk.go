package main

// Bulk transfers, written from docs/reference/formats.md alone; with their client.

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const rowBit, listedRefBit, partBit = 0x10, 0x80, 0x8000

func init() {
	checks = append(checks, struct{ name, promises, says string }{"rows", "E430 E431 E530", "a bulk transfer is followed by just its rows, each paid if it could be by itself"})
}

func (t transfer) isRow() bool { return t[0]&rowBit != 0 }

type listedRow struct {
	to        hash
	amount    uint64
	memo, ref []byte
}

// A listing is the end of a bulk transfer's body.
type listing struct {
	network, salt, paid []byte
	isPart              bool // of a payout
	rows                []listedRow
	number              uint64
}

// listing reads it, and returns how many of its bytes are not signed.
func (r *reader) listing() (l listing, unsigned int) {
	l.network, l.salt = r.take(8), r.take(16)
	count, size, digest := int(be.Uint16(r.take(2))), r.u32(), r.hash()
	l.isPart, count = count&partBit != 0, count&^partBit
	rest := r.b
	rows := reader{r.take(size)}
	must(sum(rows.b) == digest, "its rows have another hash")
	for range count {
		row, length := listedRow{to: rows.hash(), amount: rows.u64()}, rows.take(1)[0]
		if row.memo = rows.take(int(length &^ listedRefBit)); length&listedRefBit != 0 {
			row.ref = rows.take(16)
		}
		l.rows = append(l.rows, row)
	}
	rows.end()
	l.number, l.paid = r.u64(), r.take((count+7)/8)
	return l, len(r.since(rest))
}

func (p parts) leads() bool   { return p.listing.isPart && p.since == 0 }
func (p parts) follows() bool { return p.listing.isPart && p.since != 0 }

func (t transfer) leadStub() stub {
	from := t.from()
	h := sum([]byte("quillway/lead/v1"), from[:], u64(t.nonce()), t.parts().listing.salt)
	return stub(h[:])
}

// A bulk is a bulk transfer whose rows are being executed.
type bulk struct {
	transfer
	parts
	next int
}

func (b *bulk) isOpen() bool { return b.next < len(b.listing.rows) }

func (b *bulk) row(isPaid bool) transfer {
	seed := sum([]byte("quillway/rows/v1"), b.body)
	mark := sum(seed[:], be.AppendUint16(nil, uint16(b.next)))
	listed, first, nonce, keyed := b.listing.rows[b.next], byte(rowBit|kindPay), b.listing.number+uint64(b.next), byte(0)
	var options []byte
	if !isPaid {
		listed, first = listedRow{to: b.from()}, rowBit|kindSkipped
	}
	if listed.ref != nil {
		first, nonce, options = first|hasRef, b.nonce(), slices.Concat(listed.ref, u64(b.since))
	}
	if b.deadline != 0 {
		first, options = first|hasDeadline, append(options, u64(b.deadline)...)
	}
	if b.generation != 0 && isPaid {
		keyed, options = keyedBit, be.AppendUint32(options, b.generation)
	}
	return slices.Concat([]byte{first}, b.transfer[1:33], listed.to[:], u64(listed.amount), u64(b.fee()), u64(nonce), u64(b.validUntil()),
		[]byte{byte(len(listed.memo)) | keyed}, listed.memo, options, b.listing.network, mark[:24])
}

// take reports whether a transfer is the next row, as the rules decide it.
func (b *bulk) take(t transfer, at moment) bool {
	if !b.isOpen() {
		return false
	}
	get, aside := at.get, b.fee()*uint64(len(b.listing.rows)-b.next-1)
	at.get = func(key hash) account {
		a := get(key)
		if key == b.from() {
			a.balance -= aside
		}
		return a
	}
	isPaid := b.listing.rows[b.next].amount > 0 && !slices.ContainsFunc(at.objections(b.row(true)), func(code string) bool {
		return slices.Contains([]string{"malformed", "ref_used", "insufficient_funds", "below_reserve", "not_opened"}, code)
	})
	ok := bytes.Equal(t, b.row(isPaid)) && isPaid == (b.listing.paid[b.next/8]>>(b.next%8)&1 == 1)
	b.next++
	return ok
}

func (d *draft) list(chain hash, rows []listedRow, salt []byte, flags uint16) {
	var all []byte
	for _, row := range rows {
		all = slices.Concat(all, row.to[:], u64(row.amount), []byte{byte(len(row.memo)) | byte(len(row.ref)/16)*listedRefBit}, row.memo, row.ref)
	}
	digest := sum(all)
	d.kind, d.to, d.amount, d.tag = kindBulk, d.from, 0, nil
	d.more = slices.Concat(chain[:8], salt, be.AppendUint32(be.AppendUint16(nil, uint16(len(rows))|flags), uint32(len(all))), digest[:])
	d.unsigned = slices.Concat(all, make([]byte, 8+(len(rows)+7)/8))
}

// someRows mixes good rows with some that cannot be paid, and with names that other transfers may pay or close too.
func (cl *client) someRows(from hash, orders *atomic.Int64) (rows []listedRow) {
	currency := currencyOf(from)
	for range 1 + cl.rand.IntN(10) {
		row := listedRow{to: cl.moneyAccount(currency), amount: cl.rand.Uint64N(8) * 300, memo: []byte("row")[:cl.rand.IntN(4)]}
		switch cl.rand.IntN(12) {
		case 0:
			row.amount = 1 << 50
		case 1:
			row.to = markedKey(cl.rand.IntN(currencies), hash(random(32)))
		case 2:
			row.to = from
		case 3, 4:
			row.ref = unnamedRef()
		case 5, 6, 7:
			row.ref = namedRef(from, fmt.Sprint("order-", cl.someOrder(orders)))
			a, _ := cl.get("ref", fmt.Sprintf("/v1/accounts/%s/refs/%x", from, row.ref))
			if a.Code != "not_found" {
				continue
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// payInBulk sends a bulk transfer, or a payout in parts.
func (cl *client) payInBulk(by party, currency int, orders *atomic.Int64, kept *[]draft) {
	from := by.in(currency)
	d, sender, ok := cl.begin(by, kindPay, from, from)
	count, salt, flags := 1, random(16), uint16(0)
	if cl.rand.IntN(2) == 0 {
		count, flags = 4, partBit
	}
	drafts := make([]draft, count)
	for i := range drafts {
		rows := cl.someRows(from, orders)
		if d.ref, d.since, d.until = unnamedRef(), sender.Height, 0; !ok || rows == nil {
			return
		}
		d.list(cl.chain, rows, salt, flags)
		drafts[i] = d
	}
	if count == 1 {
		cl.drive(d)
		return
	}
	// One part goes before its lead, and one after it. The last is kept until the window may have lost the lead, which may never have come.
	drafts[0].since, *kept = 0, append(*kept, drafts[3])
	cl.offer(drafts[1], "")
	cl.drive(drafts[0])
	cl.drive(drafts[2])
	cl.drive((*kept)[len(*kept)-1-cl.rand.IntN(min(len(*kept), 6))])
}

func (c *cluster) startBulkClients(loop func(string, int, time.Duration, func(*client, int)), orders *atomic.Int64) {
	var ownOrders atomic.Int64
	var kept [2][]draft
	loop("lister", 2, 400*time.Millisecond, func(cl *client, i int) {
		if cl.dressed = true; !cl.hasRefs() || !cl.listed() {
			return
		} else if i == 0 {
			cl.payInBulk(plainKey(firstOrderer), 0, orders, &kept[i])
		} else {
			cl.payInBulk(holder(1, 2), 1, &ownOrders, &kept[i])
		}
	})
}
