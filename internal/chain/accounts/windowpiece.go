package accounts

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"unsafe"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Once a chain has had a ref transfer, the window's pieces follow the pages in its snapshots. Each has all the runs, so
// that it can be checked alone, and then the stubs of as many whole runs as fit in runStubs:
//
//	piece = accounts:u64 | index:u32 | zeros:14×32 | the left child of the tree's top:32 | floor:u64 | list of run | stubs
const maxWindowPieceBytes = pieceHeaderBytes + 8 + 4 + maxRuns*runBytes + runStubs*stubBytes

// A window's piece is saved whole, in the place of a page's values.
const _ = uint(MaxPieceValueBytes - maxWindowPieceBytes)

// A windowPart is the runs whose stubs are in one piece.
type windowPart struct {
	runs       []run
	first, end uint64 // serial numbers
}

// parts has one part even for a window that is empty, unless it is unused.
func (w *window) parts() []windowPart {
	if w.isUnused() {
		return nil
	}
	parts := []windowPart{{first: w.first, end: w.first}}
	for _, r := range w.runs {
		if last := parts[len(parts)-1]; last.end-last.first+uint64(r.count) > runStubs {
			parts = append(parts, windowPart{first: last.end, end: last.end})
		}
		last := &parts[len(parts)-1]
		last.runs, last.end = append(last.runs, r), last.end+uint64(r.count)
	}
	return parts
}

// IsWindow reports whether the piece is one of the window's, and so has no accounts.
func (h *PieceHeader) IsWindow() bool { return h.Index >= Pieces(h.Accounts) }

// topChild is the child of the tree's top that the piece is not under.
func (h *PieceHeader) topChild() *ledger.Hash { return &h.Siblings[topTreeDepth-1] }

// hasWindow reports whether a page's state has a window, which lies where the accounts from maxAccountsWithRefs on would.
func (h *PieceHeader) hasWindow() bool {
	return h.Accounts <= maxAccountsWithRefs && *h.topChild() != ledger.Hash{}
}

// readWindow reads what follows the header of a window's piece, and checks none of it.
func readWindow(piece []byte) (w window, stubs []byte, err error) {
	const listAt = pieceHeaderBytes + 8
	if len(piece) < listAt+4 {
		return window{}, nil, ErrBadPiece
	}
	stubsAt := listAt + 4 + int(binary.BigEndian.Uint32(piece[listAt:]))*runBytes
	if stubsAt > len(piece) || codec.Decode(piece[pieceHeaderBytes:stubsAt], &w) != nil {
		return window{}, nil, ErrBadPiece
	}
	for _, r := range w.runs {
		w.end += uint64(r.count)
	}
	return w, piece[stubsAt:], nil
}

func checkWindowPiece(piece []byte, h *PieceHeader, root ledger.Hash) error {
	w, stubs, err := readWindow(piece)
	if err != nil {
		return err
	}
	parts, number := w.parts(), int(h.Index-Pieces(h.Accounts))
	want := PieceHeader{Accounts: h.Accounts, Index: h.Index}
	*want.topChild() = *h.topChild()
	top := ledger.ClimbState(*h.topChild(), 0, []ledger.Hash{w.hash()})
	if *h != want || ledger.StateRoot(h.Accounts, top) != root || number >= len(parts) || len(stubs) != int(parts[number].end-parts[number].first)*stubBytes {
		return ErrBadPiece
	}
	for _, r := range parts[number].runs {
		size := int(r.count) * stubBytes
		if sha256.Sum256(stubs[:size]) != r.hash {
			return ErrBadPiece
		}
		stubs = stubs[size:]
	}
	return nil
}

// LeastPieces returns how many pieces a snapshot has, as far as one of them shows. A page shows all the pages, and whether a
// window follows. Any piece of the window shows the whole number. It takes a piece or its values, and checks nothing.
func LeastPieces(piece []byte) uint32 {
	h := HeaderOf(piece)
	count := Pieces(h.Accounts)
	if h.IsWindow() {
		w, _, _ := readWindow(piece)
		count += uint32(max(len(w.parts()), 1))
	} else if h.hasWindow() {
		count++
	}
	return count
}

// loadWindow fills the window and the ring of a new state from the pieces that follow so many pages.
func (s *State) loadWindow(snapshot io.ReaderAt, pages uint32, root ledger.Hash) error {
	for index, end := pages, pages+1; index < end; index++ {
		piece, _, err := ReadPiece(snapshot, index, root)
		if err != nil {
			return err
		}
		var stubs []byte
		if s.window, stubs, err = readWindow(piece); err != nil {
			return fmt.Errorf("piece %d: %w", index, err)
		}
		if end = LeastPieces(piece); len(stubs) > 0 {
			if err := s.ring.add(unsafe.Slice((*ledger.Stub)(stubs), len(stubs)/stubBytes)); err != nil {
				return err
			}
		}
	}
	return nil
}

// nextWindowPiece needs the state's treeMu.
func (f *Frozen) nextWindowPiece(buffer []byte) ([]byte, error) {
	part := f.parts[f.nextPart]
	header := PieceHeader{Accounts: uint64(f.count), Index: uint32(len(f.was) + f.nextPart)}
	*header.topChild() = f.topTree.node(topTreeDepth-1, 0)
	piece, err := binary.Append(buffer[:0], binary.BigEndian, &header)
	if err != nil {
		return nil, err
	}
	piece, ok := f.state.ring.appendStubs(codec.Append(piece, &f.window), part.first, part.end)
	if !ok {
		return nil, ErrStale
	}
	f.nextPart++
	return piece, nil
}

// firstNeeded returns the serial number of the oldest stub that the state, or a snapshot of it, has yet to read. It
// needs treeMu.
func (s *State) firstNeeded() uint64 {
	if f := s.frozen; f != nil && f.nextPart < len(f.parts) {
		return min(f.parts[f.nextPart].first, s.window.first)
	}
	return s.window.first
}
