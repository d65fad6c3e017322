package relay

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The first byte of each frame.
const (
	kindChunk  = 0x20
	kindAsk    = 0x22
	kindRouted = 0x23
)

const (
	// MaxChunkBytes bounds a payload.
	MaxChunkBytes = 1 << 20
	// MaxChunks bounds the chunks of a stream.
	MaxChunks = 1 << 14
	// maxFollowers bounds the children of one relay that are not signers.
	maxFollowers = 64
	// maxAsked bounds the chunks named in one ask.
	maxAsked = 32
	// chunkOverheadBytes is the size of a chunk frame with no payload and no route.
	chunkOverheadBytes = 1 + 60 + 4 + 64 + 4
)

// A Stream is the chunks of the block that one turn builds for one height.
type Stream struct {
	Turn   ledger.Turn
	Height uint64
}

// Code implements codec.Value.
func (s *Stream) Code(c *codec.Codec) {
	s.Turn.Code(c)
	c.U64(&s.Height)
}

// A Chunk is a piece of a stream, signed by the turn's producer.
type Chunk struct {
	Stream    Stream
	Index     uint32
	Signature ledger.Signature
	Payload   []byte
	// Route is only in frames from the producer, and is not signed. It comes last, so that a relay
	// passes on the rest of the frame as it is.
	Route *Route
}

// A Route names the children to which a relay passes a chunk.
type Route struct {
	Signers   ledger.Bitmap
	Followers []ledger.Key
}

// Code implements codec.Value.
func (r *Route) Code(c *codec.Codec) {
	c.Bytes((*[]byte)(&r.Signers), ledger.MaxSigners/8)
	codec.List(c, &r.Followers, maxFollowers)
}

func (r *Route) add(child listener) {
	if child.signer != follower {
		r.Signers.Set(child.signer)
	} else if len(r.Followers) < maxFollowers {
		r.Followers = append(r.Followers, child.key)
	}
}

// ParseChunk fails for any frame but a well-formed chunk. The chunk points into the frame.
func ParseChunk(frame []byte) (*Chunk, error) {
	chunk := new(Chunk)
	if err := codec.Decode(frame, chunk); err != nil {
		return nil, fmt.Errorf("chunk: %w", err)
	}
	return chunk, nil
}

// Frame encodes the chunk, with its route if it has one.
func (k *Chunk) Frame() []byte {
	const usualRouteBytes = 256
	return codec.Append(make([]byte, 0, chunkOverheadBytes+len(k.Payload)+usualRouteBytes), k)
}

// Code implements codec.Value.
func (k *Chunk) Code(c *codec.Codec) {
	codeKind(c, kindChunk)
	k.Stream.Code(c)
	codeIndex(c, &k.Index)
	c.Fixed(k.Signature[:])
	c.Bytes(&k.Payload, MaxChunkBytes)
	if c.Decoding() && len(c.Rest()) > 0 {
		k.Route = new(Route)
	}
	if k.Route != nil {
		k.Route.Code(c)
	}
}

// Sign sets the signature.
func (k *Chunk) Sign(chainID ledger.Hash, producer ed25519.PrivateKey) {
	k.Signature = ledger.Sign(producer, k.message(chainID))
}

func (k *Chunk) signedBy(chainID ledger.Hash, producer ledger.Key) bool {
	return producer.Verify(k.message(chainID), k.Signature)
}

// message has the payload's hash in its place: SHA-256 is quicker than ed25519's own SHA-512.
func (k *Chunk) message(chainID ledger.Hash) []byte {
	digest := sha256.Sum256(k.Payload)
	message := codec.Append(append([]byte("quillway/chunk/v1"), chainID[:]...), &k.Stream)
	return append(codec.Append(message, (*index)(&k.Index)), digest[:]...)
}

// An ask is for chunks that the sender lacks. Those that the receiver lacks too go unanswered.
type ask struct {
	stream  Stream
	indexes []index
}

func (a *ask) Code(c *codec.Codec) {
	codeKind(c, kindAsk)
	a.stream.Code(c)
	codec.List(c, &a.indexes, maxAsked)
}

// AskFrame asks for one chunk.
func AskFrame(id Stream, chunk uint32) []byte { return codec.Encode(&ask{id, []index{index(chunk)}}) }

// IsAsk reports whether a frame asks for chunks.
func IsAsk(frame []byte) bool { return len(frame) > 0 && frame[0] == kindAsk }

type index uint32

func (i *index) Code(c *codec.Codec) { codeIndex(c, (*uint32)(i)) }

func codeIndex(c *codec.Codec, i *uint32) {
	c.U32(i)
	if *i >= MaxChunks {
		c.Fail("a stream has no chunk %d", *i)
	}
}

func codeKind(c *codec.Codec, want uint8) {
	got := want
	c.U8(&got)
	if got != want {
		c.Fail("a frame of kind %#x, not %#x", got, want)
	}
}
