package blocks

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

// The open block usually lies on the last that the builder sealed. It is begun again when its turn ends, when its branch loses,
// or when the rules name another parent. The transfers of every block that is not its ancestor then wait in the pool again.

// streamed is how far a stream has got. After a switch block the same turn may be taken up again, and peers still have the earlier
// chunks, so their indexes must not be reused.
type streamed struct {
	chunks uint32
	weight int
}

// begin replaces the open block with an empty one.
func (b *Builder) begin(next *filling) (isNewStream bool) {
	if f := b.open; f != nil {
		b.streamed[f.stream()] = streamed{f.chunks, f.voided + f.weight}
	}
	tip, id := b.chain.Tip().Height, next.stream()
	maps.DeleteFunc(b.streamed, func(other relay.Stream, _ streamed) bool { return other.Turn != id.Turn || other.Height <= tip })
	before, restarts := b.streamed[id]
	b.open, next.chunks, next.voided, next.restart = next, before.chunks, before.weight, restarts
	return !restarts
}

// void discards the open block's transfers, and keeps only its position in its stream.
func (b *Builder) void() {
	if f := b.open; f != nil && f.draft != nil {
		b.open = &filling{mandate: f.mandate, height: f.height, parent: f.parent, begunAt: f.begunAt, chunks: f.chunks, voided: f.voided + f.weight}
	}
	b.pool.Rewind()
}

// follow keeps the open block, or begins it again. It puts it on the wanted parent if that is held, and reports whether there is an
// open block. The zero hash wants none.
func (b *Builder) follow(mandate *ledger.Mandate, wanted ledger.Hash) bool {
	f, tip := b.open, b.chain.Tip()
	b.noteTip(tip)
	if f == nil || wanted != f.parent {
		if parent, _, _ := b.chain.After(wanted); parent != nil {
			return b.beginOn(mandate, wanted)
		}
	}
	if f == nil || f.mandate != mandate && wanted != f.parent {
		return b.beginOn(mandate, tip.Hash)
	}
	if _, leadsOn := b.chain.InFlight(f.parent); !leadsOn {
		return b.beginOn(mandate, tip.Hash)
	}
	return f.draft != nil && f.mandate == mandate && b.heedHoldings(tip) || b.beginOn(mandate, f.parent)
}

// beginOn reports false if the chain can take no block on the parent at present.
func (b *Builder) beginOn(mandate *ledger.Mandate, hash ledger.Hash) bool {
	b.void()
	parent, _, draft := b.chain.After(hash)
	if parent == nil {
		return false
	}
	old, tip, ancestors := b.open, b.chain.Tip(), b.chain.Branch(hash)
	b.unsigned = slices.DeleteFunc(b.unsigned, func(u unsignedBlock) bool { return old.mandate != mandate || !slices.Contains(ancestors, u.Block) })
	for _, block := range ancestors {
		b.pool.Skip(block.Transfers)
	}
	f := &filling{mandate: mandate, height: parent.Height + 1, parent: hash, draft: draft, begunAt: time.Now()}
	f.parentMillis, f.parentAt, f.expectedAt = parent.TimeMillis, b.tipSeenAt, f.begunAt.Add(longestLinger(tip))
	if !parent.BeginsHandOff(mandate.Turn) {
		f.dueAt = f.begunAt.Add(min(time.Until(parent.Time()), 0) + parent.BlockInterval())
	}
	if f.dueAt.After(f.expectedAt) {
		f.expectedAt = f.dueAt
	}
	b.probeAfterOutage(tip)
	if b.begin(f) {
		b.carryOver(tip)
	} else if old.mandate == mandate && old.parent == hash {
		f.begunAt = old.begunAt // or it could linger until it was late
	}
	if f.carried.count > 0 {
		return b.follow(mandate, hash) // nodes may have said already what they hold, and an order to seal may be waiting
	}
	f.draft.ReserveAsBefore()
	return true
}
