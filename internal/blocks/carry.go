package blocks

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

// A new turn has a third of an interval for its first block. That is too little to take, send and check a whole one. But
// the last turn has already streamed much of a block for the same height, and every node has checked that. So the new
// producer carries it over: its first chunk only says how much of the earlier stream its block begins with.
//
// The last producer may have been hostile, and shown its stream to some nodes only. So nodes tell the new one what they hold,
// and it supplies what any of them lacks. A liar can thus cost it the sending, but neither the taking nor the checks.
// journal/carrying-over.md has the figures.

// carriedPerCheck is how many carried transfers a signer executes, hashes and writes again in the time that it takes for a new one.
const carriedPerCheck = 4

// carried is the beginning of a block that was carried over.
type carried struct {
	from      edition
	count     int
	supplied  int // the last so many have been sent after all
	unchecked int // by a quorum, as far as the producer knows

	// With less than these, more than a window is left to send or to check.
	leastHeld, leastSigned int
}

// carriesOver reports whether every member understands the chunks and frames of this file.
func carriesOver(tip *ledger.Tip) bool { return tip.Settings.Has(ledger.ProducerRing) }

// carryOver begins the open block, which must be empty and have had no chunk, with the longest voided stream of its height.
// It leaves half of the block free, since that stream may have nothing that is owed.
func (b *Builder) carryOver(tip *ledger.Tip) {
	f := b.open
	earlier := b.voided.longest(f.height)
	b.mu.Lock()
	b.window.update(f.stream(), tip.Signers, time.Now())
	most := pool.Room{Transfers: int(b.window.pace * tip.BlockInterval().Seconds() * 3 / 2), Bytes: int(tip.Settings.MaxBlockBytes / 2)}
	sendable, checkable := b.firstLimit(tip), b.window.within(longestLead)+minWindow
	b.mu.Unlock()
	transfers := within(earlier.transfers[:earlier.signed], most)
	// If the job has gone round since this producer sealed at this height, it may be the carried transfers that no turn has time for.
	if len(transfers) < progressStep || !carriesOver(tip) || b.sealed == f.height && f.mandate.Turn.HandOffsSince(tip.Turn) > 1 {
		return
	}
	if b.followsStall(tip) && b.pool.Cancels(transfers) {
		return
	}
	_, _, draft := b.chain.After(f.parent)
	if draft == nil {
		return
	}
	draft.ReserveAsBefore()
	draft.DateAtLeast(b.dating.leastDeadline(f))
	if _, err := draft.ApplyAll(transfers); err != nil {
		return // they were for another parent, a deadline has passed, or their producer was hostile
	}
	f.carried = carried{
		from: earlier.id, count: len(transfers), unchecked: len(transfers),
		leastHeld: beforeLast(transfers, sendable), leastSigned: beforeLast(transfers, checkable),
	}
	f.draft, f.bytes = draft, ledger.TransferBytes(transfers)
	f.transfers = append(roomLike(max(int(tip.Count), len(transfers))), transfers...)
	f.sent, f.sentBytes = len(f.transfers), f.bytes
	b.publish(tip.Signers, []chunk{{kind: chunkCarry, earlier: earlier.id, count: uint32(len(transfers))}})
	b.pool.Skip(transfers)
}

// within returns the first transfers that fit in some room. It parts no exchange, and no bulk transfer from its rows.
func within(transfers []ledger.Transfer, room pool.Room) []ledger.Transfer {
	count, dueRows := 0, 0
	for i, t := range transfers {
		if room.Transfers, room.Bytes = room.Transfers-t.Weight(), room.Bytes-len(t); room.Transfers < 0 || room.Bytes < 0 {
			break
		}
		if dueRows = max(dueRows-1, t.PlacedRows()); dueRows == 0 && (t.Kind() != ledger.Exchange || t.IsSecondLeg()) {
			count = i + 1
		}
	}
	return transfers[:count]
}

// beforeLast returns how many transfers come before the last ones of some weight.
func beforeLast(transfers []ledger.Transfer, weight int) int {
	count := len(transfers)
	for ; count > 0 && weight > 0; count-- {
		weight -= transfers[count-1].Weight()
	}
	return count
}

// heedHoldings supplies what nodes lack of the carried transfers. It reports false if they must be given up instead, because to
// send or check the rest could cost this producer its turn.
func (b *Builder) heedHoldings(tip *ledger.Tip) bool {
	f := b.open
	if f.carried.count == 0 {
		return true
	}
	end := f.carried.count - f.carried.supplied
	start, signed, farBehind := end, map[ledger.Key]int{}, uint64(0)
	for key, own := range b.holdingsOf(f.carried.from, f.mandate.Turn) {
		i, signer := tip.Signers.Index(key)
		if int(own.held) >= f.carried.leastHeld {
			start = min(start, int(own.held))
		} else if signer {
			return false
		}
		if signed[key] = int(own.signed); signer && signed[key] < f.carried.leastSigned {
			farBehind += tip.Signers.Signers[i].Weight
		}
	}
	if !tip.Signers.IsQuorum(tip.Signers.Total() - farBehind) {
		return false
	}
	f.carried.unchecked = max(f.carried.count-checkedByQuorum(signed, tip.Signers), 0)
	for start < end && f.transfers[start].IsRow() {
		start-- // a row goes only as part of its bulk transfer
	}
	chunks, place := split(f.transfers[start:end], tip.Signers), start
	for i := range chunks {
		chunks[i].kind, chunks[i].count = chunkSupply, uint32(place)
		place += len(chunks[i].transfers)
	}
	f.carried.supplied += end - start
	b.publish(tip.Signers, chunks)
	return true
}

// holdingsOf returns what nodes had of a stream as they entered a turn, but for those so far behind that they must fetch blocks anyway.
func (b *Builder) holdingsOf(id edition, turn ledger.Turn) map[ledger.Key]holding {
	window := b.chain.Tip().Window()
	b.mu.Lock()
	defer b.mu.Unlock()
	all := map[ledger.Key]holding{}
	for key, h := range b.holdings {
		if h.Turn != turn || h.Tip+2*window < id.Height || h.Tip >= id.Height {
			continue
		}
		all[key] = holding{}
		if i := slices.IndexFunc(h.streams, func(s holding) bool { return s.id == id }); i >= 0 {
			all[key] = h.streams[i]
		}
	}
	return all
}
