package blocks

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// While a node replays certified blocks, its assemblies only gather chunks, and the replay takes its transfers from them.
// See journal/a-signer-that-is-behind.md.

// streamGrace is how long after a chunk a replay expects the next. It is about what a fetch would take.
const streamGrace = 150 * time.Millisecond

// A delivery is the last chunk that came.
type delivery struct {
	height uint64
	at     time.Time
	next   chan struct{} // closed at the next; nil if nobody waits for that
}

func (a *Assembler) noteDelivery(id relay.Stream) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last.next != nil {
		close(a.last.next)
	}
	a.last = delivery{height: id.Height, at: time.Now()}
}

func (a *Assembler) lastDelivery() delivery {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last.next == nil {
		a.last.next = make(chan struct{})
	}
	return a.last
}

// Streamed returns the transfers that have come in chunks for a block. If its producer is honest, it begins with them.
func (a *Assembler) Streamed(header *ledger.Header) (all []ledger.Transfer) {
	id := relay.Stream{Turn: header.Turn, Height: header.Height}
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.streams[id]; s != nil {
		_, all, _ = s.held()
		return all
	}
	return a.voided.find(id).transfers
}

// AwaitStream returns once Streamed has all of a certified block, or the rest had better be fetched. Chunks are delivered
// lowest first, so it goes on waiting while those of earlier blocks are, but no longer than a proposal would.
func (a *Assembler) AwaitStream(ctx context.Context, header *ledger.Header) {
	id, began := relay.Stream{Turn: header.Turn, Height: header.Height}, time.Now()
	var movedAt time.Time
	for ctx.Err() == nil && time.Since(began) < chunkTimeout && a.chain.Tip().Height < id.Height {
		last := a.lastDelivery()
		if len(a.Streamed(header)) >= int(header.Count) {
			return
		}
		if last.height <= id.Height && last.at.After(movedAt) {
			movedAt = last.at
		}
		if time.Since(movedAt) >= streamGrace {
			if a.sources.Queued == nil || !a.sources.Queued(id) {
				return
			}
			began, movedAt = time.Now(), time.Now()
		}
		wait.Unless(ctx, streamGrace-time.Since(movedAt), last.next)
	}
}

// yield waits while a replay comes first. It reports whether the block at a height is still worth any work.
func (a *Assembler) yield(ctx context.Context, height uint64) bool {
	if a.sources.Yield != nil {
		a.sources.Yield(ctx, height)
	}
	return ctx.Err() == nil && height > a.chain.Tip().Height
}
