package relay

import (
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/ledger"
)

// A stream is what a node has of one Stream. The Relay's lock guards all but checking.
type stream struct {
	id           Stream
	chunks       map[uint32]*held
	payloadBytes int
	next         uint32 // the first chunk not yet delivered
	known        uint32 // how many chunks are known to exist
	oversized    bool   // the producer went past the bound, so there is no use in asking for more

	// checking is held while a signature is checked, so that of two copies that come together only
	// one is.
	checking sync.Mutex

	search           search
	forwardedBytes   int                // down the producer's trees
	repairedBytes    int                // sent in answer to members' asks
	repairedBytesFor map[ledger.Key]int // each member
}

// A held chunk has a good signature. The first to come for an index stays, even if the producer
// signed another.
type held struct {
	frame     []byte // with no route
	forwarded atomic.Bool
	repaired  map[ledger.Key]bool // members that have asked for it and been sent it
}

// keep stores a chunk's frame. It returns nil if that would take the stream beyond maxBytes.
func (s *stream) keep(index uint32, frame []byte, maxBytes int) *held {
	size := len(frame) - chunkOverheadBytes
	if s.payloadBytes+size > maxBytes {
		s.oversized = true
		return nil
	}
	s.payloadBytes += size
	s.chunks[index] = &held{frame: frame}
	s.learn(index + 1)
	return s.chunks[index]
}

func (s *stream) frameBytes() int { return s.payloadBytes + len(s.chunks)*chunkOverheadBytes }

// learn notes that the stream has at least this many chunks, and reports whether that is new.
func (s *stream) learn(chunks uint32) bool {
	news := chunks > s.known
	s.known = max(s.known, chunks)
	return news
}

// has counts how many of these chunks have come.
func (s *stream) has(indexes []index) (count int) {
	for _, i := range indexes {
		if s.chunks[uint32(i)] != nil {
			count++
		}
	}
	return count
}

// missing returns the first few chunks below limit that have not come.
func (s *stream) missing(limit uint32) (indexes []index) {
	for i := s.next; i < limit && len(indexes) < maxAsked && !s.oversized; i++ {
		if s.chunks[i] == nil {
			indexes = append(indexes, index(i))
		}
	}
	return indexes
}
