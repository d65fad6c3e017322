package blocks

import (
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

// A chunk costs every node a frame from each signer, however small it is. So the builder holds transfers back until they are
// worth that. But votes wait for the last chunk, so it also sends what it has lastChunkPeriod before the seal, unless
// that is a trifle: less than one part in trifleParts of a worthwhile chunk. Until then nothing waits for a chunk, so
// it sends one only every earlyChunkPeriod, or when it has half of the largest. A block that is little longer than
// lastChunkPeriod is not split for that, since its last chunk would be hardly smaller. A quick block's chunks travel while
// its head is pledged, so it is split only if it nearly fills the largest: signatures too are cheaper in large batches.
const (
	earlyChunkPeriod = 200 * time.Millisecond
	lastChunkPeriod  = 200 * time.Millisecond
	trifleParts      = 8
)

// quickChunkBytes grows with the signers, as the frames of a stripe do.
func quickChunkBytes(code *relay.Code) int { return code.MaxChunkBytes() / 12 * 11 }

func (f *filling) stream() relay.Stream { return relay.Stream{Turn: f.mandate.Turn, Height: f.height} }

// isWorthSending reports whether the transfers that are held back should go out now.
func (f *filling) isWorthSending(code *relay.Code, quick bool, now time.Time) bool {
	worthwhile := code.WorthwhileBytes()
	switch ending := f.dueAt.Add(-lastChunkPeriod); {
	case quick:
		worthwhile = quickChunkBytes(code)
	case now.Before(ending) && now.Sub(f.sentAt) < earlyChunkPeriod:
		worthwhile = code.MaxChunkBytes() / 2
	case !now.Before(ending) && f.sentAt.Before(ending) && (f.chunks > 0 || ending.Sub(f.sentAt) >= lastChunkPeriod/2):
		worthwhile /= trifleParts
	}
	return f.bytes-f.sentBytes >= worthwhile
}

// send publishes the transfers that are held back.
func (b *Builder) send(signers *ledger.SignerSet) {
	f := b.open
	chunks := split(f.transfers[f.sent:], signers)
	if f.restart {
		if len(chunks) == 0 {
			chunks = make([]chunk, 1)
		}
		chunks[0].kind, f.restart = chunkRestart, false
	}
	if len(chunks) > 0 {
		f.sent, f.sentBytes, f.sentAt = len(f.transfers), f.bytes, time.Now()
		b.publish(signers, chunks)
	}
}

// split puts transfers into as few chunks as hold them, of about equal size.
func split(transfers []ledger.Transfer, signers *ledger.SignerSet) (chunks []chunk) {
	// A chunk ends with the transfer that takes it past evenBytes. Rows take no room, since every node can make them from their bulk.
	bytes, longest := 0, ledger.MaxTransferBytes
	for _, t := range ledger.WithoutRows(transfers) {
		bytes, longest = bytes+len(t), max(longest, len(t))
	}
	evenBytes := bytes / (1 + bytes/(relay.CodeOf(signers).MaxChunkBytes()-longest-chunkHeaderBytes))
	for len(transfers) > 0 {
		count := 0
		for size := 0; count < len(transfers) && size <= evenBytes; count = min(count+1+transfers[count].PlacedRows(), len(transfers)) {
			size += len(transfers[count])
		}
		chunks, transfers = append(chunks, chunk{transfers: transfers[:count]}), transfers[count:]
	}
	return chunks
}

// publish adds chunks to the open block's stream. They are coded and sent while the caller takes more, and it must wait for
// b.sending before it leaves the stream.
func (b *Builder) publish(signers *ledger.SignerSet, chunks []chunk) {
	if len(chunks) == 0 {
		return
	}
	f := b.open
	id, first := f.stream(), f.chunks
	for _, k := range chunks {
		if f.chunks++; k.beginsEdition() {
			f.since = f.chunks
		}
	}
	b.voided.add(edition{id, f.since}, f.transfers[:f.sent:f.sent], f.sent)
	b.sending.Wait()
	b.sending.Go(func() {
		for i, k := range chunks {
			b.relay.Publish(signers, id, first+uint32(i), k.payload())
		}
	})
}
