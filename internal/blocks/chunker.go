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
// lastChunkPeriod is not split for that, since its last chunk would be hardly smaller.
const (
	earlyChunkPeriod = 200 * time.Millisecond
	lastChunkPeriod  = 200 * time.Millisecond
	trifleParts      = 8
)

func (f *filling) stream() relay.Stream { return relay.Stream{Turn: f.mandate.Turn, Height: f.height} }

// isWorthSending reports whether the transfers that are held back should go out now.
func (f *filling) isWorthSending(code *relay.Code, now time.Time) bool {
	worthwhile := code.WorthwhileBytes()
	switch ending := f.dueAt.Add(-lastChunkPeriod); {
	case now.Before(ending) && now.Sub(f.sentAt) < earlyChunkPeriod:
		worthwhile = code.MaxChunkBytes() / 2
	case !now.Before(ending) && f.sentAt.Before(ending) && (f.chunks > 0 || ending.Sub(f.sentAt) >= lastChunkPeriod/2):
		worthwhile /= trifleParts
	}
	return f.bytes-f.sentBytes >= worthwhile
}

// send publishes the transfers that are held back, in as few chunks as hold them, of about equal size. They are coded and sent
// while the caller takes more, and it must wait for b.sending before it leaves the stream.
func (b *Builder) send(signers *ledger.SignerSet) {
	f := b.open
	id, first, restart := f.stream(), f.chunks, f.restart
	unsent, unsentBytes := f.transfers[f.sent:], f.bytes-f.sentBytes
	// A chunk ends with the transfer that takes it past evenBytes.
	evenBytes := unsentBytes / (1 + unsentBytes/(relay.CodeOf(signers).MaxChunkBytes()-ledger.MaxTransferBytes))
	var chunks [][]ledger.Transfer
	for len(unsent) > 0 || f.restart {
		count := 0
		for size := 0; count < len(unsent) && size <= evenBytes; count++ {
			size += len(unsent[count])
		}
		chunks, unsent = append(chunks, unsent[:count]), unsent[count:]
		f.chunks, f.restart = f.chunks+1, false
	}
	if len(chunks) == 0 {
		return
	}
	f.sent, f.sentBytes, f.sentAt = len(f.transfers), f.bytes, time.Now()
	b.sending.Wait()
	b.sending.Go(func() {
		for i, chunk := range chunks {
			b.relay.Publish(signers, id, first+uint32(i), Payload(restart && i == 0, chunk))
		}
	})
}
