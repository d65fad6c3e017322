package relay

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/tallyport/quillway/ledger"
)

// The other way for a busy producer to save its uplink: a chunk's frame is coded into shards, of which
// any dataShards rebuild it, and each goes down a deep tree of its own with a single root. A shard is
// framed and signed as a chunk is, with its number as the first byte of its payload.
const (
	kindShard  = 0x24
	dataShards = 8
)

type shardSet struct {
	shards    [][]byte
	forwarded []bool
	count     int
}

func newCoder(parityShards int) reedsolomon.Encoder {
	coder, _ := reedsolomon.New(dataShards, parityShards, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	return coder
}

func (r *Relay) shardDomain() ledger.Hash { return ledger.LeafHash(r.config.ChainID[:]) }

func (r *Relay) sendShards(v view, listeners []listener, rotation int, chunk *Chunk, frame []byte) {
	shards, _ := r.coder.Split(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	_ = r.coder.Encode(shards)
	for i, data := range shards {
		shard := Chunk{Stream: chunk.Stream, Index: chunk.Index, Payload: append([]byte{byte(i)}, data...)}
		shard.Sign(r.shardDomain(), r.config.Key)
		frame := shard.Frame()
		frame[0] = kindShard
		r.sendDeep(v, planDeep(listeners, len(v.signers.Signers), rotation*len(shards)+i, 1), 1, frame)
	}
}

func (r *Relay) receiveShard(from ledger.Key, frame []byte, m *routed, whole []byte) {
	shard, err := ParseChunk(slices.Concat([]byte{kindChunk}, frame[1:]))
	total := dataShards + r.config.ParityShards
	if err != nil || len(shard.Payload) < 2 || int(shard.Payload[0]) >= total {
		return
	}
	s, v := r.admit(from, shard.Stream, whole)
	if s == nil {
		return
	}
	s.checking.Lock()
	set, number := s.shards[shard.Index], shard.Payload[0]
	if set == nil {
		set = &shardSet{shards: make([][]byte, total), forwarded: make([]bool, total)}
		s.shards[shard.Index] = set
	}
	var rebuilt []byte
	switch {
	case m == nil && set.count >= dataShards:
	case !shard.signedBy(r.shardDomain(), v.producer):
		r.ignore(from)
	default:
		if m != nil && !set.forwarded[number] && v.producer.Verify(m.message(r.config.ChainID), m.signature) {
			self, _ := v.signers.Index(r.self)
			set.forwarded[number] = true
			r.forward(v, m.tree.route(self), frame, m.tree, whole)
		}
		if set.count < dataShards && set.shards[number] == nil {
			set.shards[number] = shard.Payload[1:]
			set.count++
			if set.count == dataShards && r.coder.ReconstructData(set.shards) == nil {
				rebuilt, set.shards = slices.Concat(set.shards[:dataShards]...), nil
			}
		}
	}
	s.checking.Unlock()
	var chunk []byte
	if rebuilt != nil {
		chunk = rebuilt[4:][:min(int(binary.BigEndian.Uint32(rebuilt)), len(rebuilt)-4)]
		r.receiveChunk(from, chunk)
	}
}
