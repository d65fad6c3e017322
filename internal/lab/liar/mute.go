package liar

import (
	"context"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A mute signer looks alive and does no work. It keeps its links and sends its status, so it is drawn as a
// relay and asked for what is missing, which a dead one is not. It passes on no chunk, casts no vote,
// reports no progress and answers no call. And it asks for chunks that it has, to use up the repairs
// that others will need.

// mutes reports whether the frame is to be dropped.
func (l *Liar) mutes(frame []byte) bool {
	lie := l.lie("mute_signers")
	if lie == nil || frame[0] == statusFrame || relay.IsAsk(frame) {
		return false
	}
	if relay.CarriesChunk(frame) {
		l.count(lie, "chunks_dropped")
	} else {
		l.count(lie, "messages_withheld")
	}
	return true
}

// wasteRepairs asks the producer and the heaviest other signer for a chunk that has just come from the producer.
func (l *Liar) wasteRepairs(from ledger.Key, frame []byte) {
	lie := l.lie("mute_signers")
	if lie == nil {
		return
	}
	chunk, err := relay.ParseChunk(frame)
	if err != nil || chunk.Route == nil {
		return
	}
	var heaviest ledger.Signer
	for _, signer := range l.chain().Tip().Signers.Signers {
		if signer.Weight > heaviest.Weight && signer.Key != l.self {
			heaviest = signer
		}
	}
	for _, to := range []ledger.Key{from, heaviest.Key} {
		l.network.Send(to, peer.Bulk, relay.AskFrame(chunk.Stream, chunk.Index))
		l.count(lie, "needless_asks")
	}
}

// sitsOnCall keeps a caller waiting for as long as it will, and reports whether it did.
func (l *Liar) sitsOnCall(ctx context.Context) bool {
	lie := l.lie("mute_signers")
	if lie != nil {
		l.count(lie, "calls_unanswered")
		<-ctx.Done()
	}
	return lie != nil
}
