package blocks

import (
	"slices"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

// A new turn has a third of an interval for its first block. That is too little to take, send and check a whole one. But
// the last turn has already streamed much of a block for the same height, and every node has checked that. So the new
// producer carries it over: its first chunk only says how much of the earlier stream its block begins with.
//
// The last producer may have been hostile, and shown its stream to some nodes only. So nodes tell the new one what they hold,
// and it supplies what any of them lacks. A liar can thus cost it the sending, but neither the taking nor the checks.
// journal/carrying-over.md has the figures.

// carried is the beginning of a block that was carried over.
type carried struct {
	from     relay.Stream
	count    int
	supplied int // the last so many have been sent after all
}

// carriesOver reports whether every member understands the chunks and frames of this file.
func carriesOver(tip *ledger.Tip) bool { return tip.Settings.RuleVersion > ledger.FirstRuleVersion }

// carryOver begins the open block, which must be empty and have had no chunk, with the longest voided stream of its height.
func (b *Builder) carryOver(tip *ledger.Tip) {
	f := b.open
	earlier := b.voided.longest(f.height)
	transfers := b.worthCarrying(earlier.transfers[:earlier.signed], tip)
	if len(transfers) < progressStep || !carriesOver(tip) {
		return
	}
	now, _, draft := b.chain.Next()
	draft.ReserveAsBefore()
	if _, err := draft.ApplyAll(transfers); err != nil || now.Hash != f.parent {
		return // they were for another parent, or their producer was hostile
	}
	f.carried = carried{from: earlier.id, count: len(transfers)}
	f.draft, f.bytes = draft, ledger.TransferBytes(transfers)
	f.transfers = append(roomLike(max(int(tip.Count), len(transfers))), transfers...)
	f.sent, f.sentBytes = len(f.transfers), f.bytes
	b.publish(tip.Signers, []chunk{{kind: chunkCarry, earlier: earlier.id, count: uint32(len(transfers))}})
}

// worthCarrying cuts a stream to what the links carry in an interval, since it may have to be supplied, and to half a
// block, since its producer may have left out all that is owed.
func (b *Builder) worthCarrying(transfers []ledger.Transfer, tip *ledger.Tip) []ledger.Transfer {
	b.mu.Lock()
	weight, bytes := b.window.carries(tip.BlockInterval()), int(tip.Settings.MaxBlockBytes/2)
	b.mu.Unlock()
	count := 0
	for i, t := range transfers {
		if weight, bytes = weight-t.Weight(), bytes-len(t); weight < 0 || bytes < 0 {
			break
		}
		if t.Kind() != ledger.Exchange || t.IsSecondLeg() {
			count = i + 1
		}
	}
	return transfers[:count]
}

// heedHoldings supplies what nodes lack of the carried transfers. It reports false if they must be given up instead, because the last
// producer streamed more than signers could check, which would cost this one its turn.
func (b *Builder) heedHoldings(tip *ledger.Tip) bool {
	f := b.open
	if f.carried.count == 0 {
		return true
	}
	end := f.carried.count - f.carried.supplied
	start, farBehind := end, uint64(0)
	b.mu.Lock()
	for key, h := range b.holdings {
		if h.Turn != f.mandate.Turn || h.Tip+2 < f.height { // a node that is so far behind must fetch blocks anyway
			continue
		}
		var own holding
		if i := slices.IndexFunc(h.streams, func(s holding) bool { return s.id == f.carried.from }); i >= 0 {
			own = h.streams[i]
		}
		start = min(start, int(own.held))
		if i, signer := tip.Signers.Index(key); signer && f.carried.count-int(own.signed) > b.window.uncheckedAtMost() {
			farBehind += tip.Signers.Signers[i].Weight
		}
	}
	b.mu.Unlock()
	if !tip.Signers.IsQuorum(tip.Signers.Total() - farBehind) {
		return false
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
