package relay

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	kindShard = 0x23
	// neededPercent of a chunk's shards rebuild it.
	neededPercent = 40
	// shardAlignment is what the Leopard coder asks of a shard's size.
	shardAlignment = 64
)

// Shards is the other way to spread chunks, built to be measured against the tree. The producer
// erasure-codes each chunk into one shard for each signer, and each signer sends its own to everyone.
// It serves 3 to 256 signers, needs no repair while 40% of them by head count do their part, and
// keeps no shard that outruns its turn.
type Shards struct {
	config Config

	mu      sync.Mutex
	view    view
	coder   reedsolomon.Encoder
	streams map[Stream]*shardStream
}

type shardStream struct {
	chunks       map[uint32]*shardedChunk
	next         uint32
	payloadBytes int
}

type shardedChunk struct {
	seal      seal
	pieces    [][]byte // nil once the chunk has been rebuilt
	count     int
	payload   []byte
	forwarded bool
}

// A seal is what the producer signs: the Merkle root of a chunk's shards.
type seal struct {
	stream Stream
	index  uint32
	size   uint32
	root   ledger.Hash
}

func (s *seal) Code(c *codec.Codec) {
	s.stream.Code(c)
	codeIndex(c, &s.index)
	if c.U32(&s.size); s.size > MaxChunkBytes {
		c.Fail("a chunk of %d bytes", s.size)
	}
	s.root.Code(c)
}

func (s *seal) message(chainID ledger.Hash) []byte {
	return codec.Append(append([]byte("quillway/shards/v1"), chainID[:]...), s)
}

type shard struct {
	seal      seal
	signature ledger.Signature
	number    uint8
	path      []ledger.Hash
	data      []byte
}

func (s *shard) Code(c *codec.Codec) {
	codeKind(c, kindShard)
	s.seal.Code(c)
	c.Fixed(s.signature[:])
	c.U8(&s.number)
	codec.List(c, &s.path, 8)
	c.Bytes(&s.data, MaxChunkBytes)
}

// NewShards returns Shards that follow no turn yet. Deliver must not call them.
func NewShards(config Config) *Shards {
	return &Shards{config: config, streams: map[Stream]*shardStream{}}
}

func needed(total int) int { return max(1, total*neededPercent/100) }

func shardBytes(size, total int) int {
	unit := needed(total) * shardAlignment
	return (size/unit + 1) * shardAlignment
}

// Follow is as for a Relay.
func (s *Shards) Follow(turn ledger.Turn, producer ledger.Key, signers *ledger.SignerSet, tipHeight uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if total := len(signers.Signers); signers != s.view.signers {
		var err error
		if s.coder, err = reedsolomon.New(needed(total), total-needed(total), reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false)); err != nil {
			signers = nil
		}
		clear(s.streams)
	}
	s.view = view{turn, producer, signers, tipHeight}
	maps.DeleteFunc(s.streams, func(id Stream, _ *shardStream) bool { return !s.view.wants(id) })
}

// Publish is as for a Relay.
func (s *Shards) Publish(id Stream, index uint32, payload []byte, _ bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.view.wants(id) {
		return
	}
	signers := s.view.signers.Signers
	size := shardBytes(len(payload), len(signers))
	coded := make([]byte, size*len(signers))
	copy(coded, payload)
	pieces := slices.Collect(slices.Chunk(coded, size))
	if s.coder.Encode(pieces) != nil {
		return
	}
	leaves := make([]ledger.Hash, len(pieces))
	for i, piece := range pieces {
		leaves[i] = ledger.LeafHash(piece)
	}
	sealed := seal{stream: id, index: index, size: uint32(len(payload)), root: ledger.MerkleRoot(leaves)}
	signature := ledger.Sign(s.config.Key, sealed.message(s.config.ChainID))
	for i, signer := range signers {
		s.config.Network.Send(signer.Key, peer.Bulk, codec.Encode(&shard{sealed, signature, uint8(i), ledger.MerklePath(leaves, i), pieces[i]}))
	}
}

// Expect does nothing, since nothing is repaired.
func (s *Shards) Expect(Stream, uint32) {}

// Run only waits: all the work is done in Receive.
func (s *Shards) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// Receive is as for a Relay.
func (s *Shards) Receive(from ledger.Key, frame []byte) {
	var got shard
	if codec.Decode(frame, &got) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	chunk := s.chunk(&got)
	if chunk == nil {
		return
	}
	total := len(s.view.signers.Signers)
	own := from == s.view.producer && !chunk.forwarded
	if !own && chunk.pieces == nil || len(got.data) != shardBytes(int(got.seal.size), total) ||
		ledger.CheckMerklePath(got.seal.root, ledger.LeafHash(got.data), uint64(got.number), uint64(total), got.path) != nil {
		return
	}
	if own {
		chunk.forwarded = true
		for _, key := range s.config.Network.Connected() {
			if key != from {
				s.config.Network.Send(key, peer.Bulk, frame)
			}
		}
	}
	if chunk.pieces != nil && chunk.pieces[got.number] == nil {
		chunk.pieces[got.number] = got.data
		if chunk.count++; chunk.count == needed(total) {
			s.rebuild(chunk)
		}
	}
}

// chunk returns the chunk that a shard belongs to. Its signature is checked with its first shard.
func (s *Shards) chunk(got *shard) *shardedChunk {
	id := got.seal.stream
	if !s.view.wants(id) {
		return nil
	}
	if s.streams[id] == nil {
		s.streams[id] = &shardStream{chunks: map[uint32]*shardedChunk{}}
	}
	stream := s.streams[id]
	if chunk := stream.chunks[got.seal.index]; chunk != nil {
		if chunk.seal != got.seal {
			return nil
		}
		return chunk
	}
	if stream.payloadBytes+int(got.seal.size) > s.config.MaxStreamBytes || !s.view.producer.Verify(got.seal.message(s.config.ChainID), got.signature) {
		return nil
	}
	stream.payloadBytes += int(got.seal.size)
	stream.chunks[got.seal.index] = &shardedChunk{seal: got.seal, pieces: make([][]byte, len(s.view.signers.Signers))}
	return stream.chunks[got.seal.index]
}

func (s *Shards) rebuild(chunk *shardedChunk) {
	pieces := chunk.pieces
	chunk.pieces = nil
	if s.coder.ReconstructData(pieces) != nil {
		return
	}
	chunk.payload = bytes.Join(pieces[:needed(len(pieces))], nil)[:chunk.seal.size]
	for stream := s.streams[chunk.seal.stream]; stream.chunks[stream.next] != nil && stream.chunks[stream.next].payload != nil; stream.next++ {
		s.config.Deliver(chunk.seal.stream, stream.next, stream.chunks[stream.next].payload)
	}
}
