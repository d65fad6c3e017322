package relay

import (
	"errors"

	"github.com/tallyport/quillway/ledger/codec"
)

var errTooMuch = errors.New("the chunk is too large, repeats an index, or makes its stream too long")

// Publish signs a chunk and spreads it to the signers and to every other connected peer. It does
// nothing unless Follow has named this node the producer and the stream is wanted. The caller keeps
// the payload.
func (r *Relay) Publish(id Stream, index uint32, payload []byte, last bool) {
	chunk := Chunk{Stream: id, Index: index, Payload: payload}
	chunk.Sign(r.config.ChainID, r.config.Key)
	bare := chunk.Frame()

	v, rotation, err := r.keepOwn(&chunk, bare)
	if err != nil {
		r.log.Error("did not publish a chunk; please report this bug", "height", id.Height, "index", index, "error", err)
		return
	}
	if !v.wants(id) || v.producer != r.self {
		return
	}
	listeners := r.audience(v.signers)
	for _, b := range plan(listeners, len(v.signers.Signers), rotation) {
		if chunk.Route = b.route; b.route == nil {
			r.send(b.relay, bare)
		} else {
			r.send(b.relay, chunk.Frame())
		}
	}
	// A gap shows when a later chunk comes. Nothing comes after the last, so everyone is told of it.
	if last && len(listeners) > maxDirect {
		notice := codec.Encode(&end{stream: id, last: index})
		for _, l := range listeners {
			r.send(l.key, notice)
		}
	}
}

// keepOwn holds the producer's own chunk, for repairs.
func (r *Relay) keepOwn(chunk *Chunk, frame []byte) (v view, rotation int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.stream(chunk.Stream)
	if s == nil || r.view.producer != r.self {
		return r.view, 0, nil
	}
	if len(chunk.Payload) > MaxChunkBytes || chunk.Index >= MaxChunks || s.chunks[chunk.Index] != nil ||
		s.keep(chunk.Index, frame, r.config.MaxStreamBytes) == nil {
		return r.view, 0, errTooMuch
	}
	s.next = MaxChunks // nothing to deliver, and nothing to ask for
	r.metrics.payloadBytes.Add(float64(len(chunk.Payload)))
	r.rotation++
	return r.view, r.rotation, nil
}
