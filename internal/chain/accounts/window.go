package accounts

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"unsafe"

	"github.com/tallyport/quillway/internal/sys/growing"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	windowDomain = "quillway/window/v1"

	stubBytes = len(ledger.Stub{})
	runStubs  = 1 << 16
	runBytes  = 8 + 4 + len(ledger.Hash{})
	// maxRuns counts one run for each block, which may be short, and as many whole ones as fit.
	maxRuns = ledger.MaxWindowBlocks + ledger.MaxWindowStubs/runStubs
)

// A run stands for up to runStubs stubs of one block, in the order of their transfers.
type run struct {
	height uint64
	count  uint32
	hash   ledger.Hash
}

// Code implements codec.Value.
func (r *run) Code(c *codec.Codec) {
	c.U64(&r.height)
	c.U32(&r.count)
	r.hash.Code(c)
}

// A window says which refs the ledger remembers after some block: those of every block above its floor. It never
// changes, so drafts and snapshots share it. The stubs themselves are in the state's ring.
type window struct {
	floor uint64 // the last block whose stubs have been dropped, or 0
	runs  []run  // oldest first
	room  growing.Room
	// Stubs are numbered in the order of the chain, from wherever this state was loaded. These are the window's.
	first, end uint64
}

// Code implements codec.Value. It gives what the state root covers.
func (w *window) Code(c *codec.Codec) {
	c.U64(&w.floor)
	codec.List(c, &w.runs, maxRuns)
}

// isUnused reports whether the chain has yet to have a ref transfer.
func (w *window) isUnused() bool { return w.floor == 0 && len(w.runs) == 0 }

// hash is zero for an unused window, so state roots are as before refs until someone uses one.
func (w *window) hash() ledger.Hash {
	if w.isUnused() {
		return ledger.Hash{}
	}
	// This is the window's encoding, a few runs at a time. The codec would take three times as long, in every block.
	hasher, piece := sha256.New(), append(make([]byte, 0, 4<<10), windowDomain...)
	piece = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(piece, w.floor), uint32(len(w.runs)))
	for i := range w.runs {
		if len(piece)+runBytes > cap(piece) {
			hasher.Write(piece)
			piece = piece[:0]
		}
		r := &w.runs[i]
		piece = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(piece, r.height), r.count), r.hash[:]...)
	}
	hasher.Write(piece)
	return ledger.Hash(hasher.Sum(nil))
}

// next returns the window after the block at a height. It drops whole blocks, oldest first, until the rest fit the settings.
func (w window) next(height uint64, stubs []ledger.Stub, settings *ledger.Settings) window {
	w.end += uint64(len(stubs))
	for some := range slices.Chunk(stubs, runStubs) {
		w.runs, w.room = growing.Append(w.runs, w.room, run{height, uint32(len(some)), sha256.Sum256(bytesOf(some))})
	}
	if len(w.runs) == 0 {
		return w
	}
	for most := settings.RefWindow(); len(w.runs) > 0; w.runs = w.runs[1:] {
		oldest := w.runs[0]
		if oldest.height > w.floor && oldest.height+uint64(most.Blocks) > height && w.end-w.first <= uint64(most.Stubs) {
			break
		}
		w.floor, w.first = oldest.height, w.first+uint64(oldest.count)
	}
	return w
}

// bytesOf views stubs, of which there is at least one, as they are hashed and saved.
func bytesOf(stubs []ledger.Stub) []byte { return unsafe.Slice(&stubs[0][0], len(stubs)*stubBytes) }

// A stubSet is the stubs of one draft, in the order of its transfers.
type stubSet struct {
	list     []ledger.Stub
	slots    touched // nil until the first is added
	expected int
}

func (s *stubSet) add(m *soughtStub) {
	if s.slots == nil {
		s.list, s.slots = make([]ledger.Stub, 0, s.expected), newTouched(s.expected)
	}
	s.slots, s.list = s.slots.add(m.hash, int32(len(s.list))), append(s.list, m.stub)
}

func (s *stubSet) has(m *soughtStub) bool {
	for t, i := s.slots, s.slots.home(m.hash); t != nil && t[i].place != 0; i = t.home(i + 1) {
		if t[i].hash == m.hash && s.list[t[i].place-1] == m.stub {
			return true
		}
	}
	return false
}

// warm brings the slots of the sought stubs into the cache, and changes nothing.
func (s *stubSet) warm(sought []soughtStub) {
	var sum int32
	for i := 0; i < len(sought) && s.slots != nil; i++ {
		sum += s.slots[s.slots.home(sought[i].hash)].place
	}
	runtime.KeepAlive(sum)
}
