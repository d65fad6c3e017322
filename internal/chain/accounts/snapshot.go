package accounts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A snapshot is the state's pages in order, each as a piece that can be checked
// alone against the state root:
//
//	piece = accounts:u64 | index:u32 | siblings:15×32 | records
//
// On a private network one of the siblings is a secret: see salts.go.
// The pieces of the window of refs come after those: see windowpiece.go.
const (
	pieceHeaderBytes = 8 + 4 + topTreeDepth*32
	// PieceBytes is the size of every page's piece but the last, and more than that of any other piece.
	PieceBytes = pieceHeaderBytes + pageAccounts*ledger.AccountBytes
)

// ErrBadPiece means that some bytes are not part of the state they claim to be.
var ErrBadPiece = errors.New("the snapshot does not match the state root")

// PieceHeader says where a piece belongs.
type PieceHeader struct {
	Accounts uint64 // in the whole state
	Index    uint32
	Siblings [topTreeDepth]ledger.Hash
}

// Pieces returns how many pieces so many accounts take. A snapshot may have more: see LeastPieces.
func Pieces(accounts uint64) uint32 { return uint32(pagesFor(uint32(accounts))) }

// CheckPiece returns the header of a piece if it is part of the state with this root.
func CheckPiece(piece []byte, root ledger.Hash) (PieceHeader, error) {
	var h PieceHeader
	if _, err := binary.Decode(piece, binary.BigEndian, &h); err != nil {
		return PieceHeader{}, ErrBadPiece
	}
	if h.Accounts > ledger.MaxAccounts {
		return PieceHeader{}, ErrBadPiece
	} else if h.IsWindow() {
		return h, checkWindowPiece(piece, &h, root)
	}
	records := piece[pieceHeaderBytes:]
	if len(records) != int(accountsIn(int(h.Index), uint32(h.Accounts)))*ledger.AccountBytes {
		return PieceHeader{}, ErrBadPiece
	}
	secret, siblings := h.split()
	top, _ := hashRecords(newSalts(secret), int(h.Index), records, 0)
	if ledger.StateRoot(h.Accounts, ledger.ClimbState(top, uint64(h.Index), siblings[:])) != root {
		return PieceHeader{}, ErrBadPiece
	}
	return h, nil
}

// hashRecords returns the root that a page of these records would have, and the path to it from one leaf.
func hashRecords(salts *salts, page int, records []byte, from int) (_ ledger.Hash, path [pageDepth]ledger.Hash) {
	nodes := make([]ledger.Hash, 0, len(records)/ledger.LeafBytes+2)
	leaves := salts.hasher(cap(nodes))
	for chunk := range slices.Chunk(records, ledger.LeafBytes) {
		var leaf [ledger.LeafBytes]byte
		copy(leaf[:], chunk)
		nodes = append(nodes, ledger.Hash{})
		leaves.add(&nodes[len(nodes)-1], page, uint32(len(nodes)-1), &leaf)
	}
	leaves.flush()
	for level := range pageDepth {
		if sibling := from>>level ^ 1; sibling < len(nodes) {
			path[level] = nodes[sibling]
		}
		nodes = parentsOf(nodes)
	}
	return nodes[0], path
}

// HeaderOf returns the header of a piece, or of its values, unchecked. It is zero if they are too short.
func HeaderOf(piece []byte) (h PieceHeader) {
	_, _ = binary.Decode(piece, binary.BigEndian, &h)
	return h
}

// ReadPiece reads one piece of a snapshot and checks it.
func ReadPiece(snapshot io.ReaderAt, index uint32, root ledger.Hash) ([]byte, PieceHeader, error) {
	piece := make([]byte, PieceBytes)
	n, err := snapshot.ReadAt(piece, int64(index)*PieceBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, PieceHeader{}, err
	}
	h, err := CheckPiece(piece[:n], root)
	if err != nil || h.Index != index {
		return nil, PieceHeader{}, fmt.Errorf("piece %d: %w", index, ErrBadPiece)
	}
	return piece[:n], h, nil
}

// ProveSaved returns a proof of the account at a position in a snapshot. It reads one piece.
func ProveSaved(snapshot io.ReaderAt, position uint64, root ledger.Hash) (*ledger.AccountProof, error) {
	piece, h, err := ReadPiece(snapshot, uint32(position/pageAccounts), root)
	if err != nil {
		return nil, err
	} else if position >= h.Accounts {
		return nil, ErrUnknownAccount
	}
	records, leaf := piece[pieceHeaderBytes:], int(position%pageAccounts/ledger.AccountsPerLeaf)
	secret, siblings := h.split()
	salts := newSalts(secret)
	_, path := hashRecords(salts, int(h.Index), records, leaf)
	proof := &ledger.AccountProof{Accounts: h.Accounts, Position: position}
	copy(proof.Leaf[:], records[leaf*ledger.LeafBytes:])
	copy(proof.Path[:], slices.Concat(path[:], siblings[:]))
	salts.hide(proof)
	return proof, nil
}

// Load reads a snapshot of the state at a height, on every core, and checks it
// against that height's root.
func Load(snapshot io.ReaderAt, height uint64, root ledger.Hash) (*State, error) {
	_, first, err := ReadPiece(snapshot, 0, root) // proves the size before memory is spent on it
	if err != nil {
		return nil, err
	}
	secret, _ := first.split()
	s := &State{salts: newSalts(secret)}
	if first.hasWindow() {
		if err := s.loadWindow(snapshot, Pieces(first.Accounts), root); err != nil {
			s.Close()
			return nil, err
		}
	}
	s, err = assemble(s, uint32(first.Accounts), func(page int, records []byte) error {
		if n, err := snapshot.ReadAt(records, int64(page)*PieceBytes+pieceHeaderBytes); n < len(records) {
			return fmt.Errorf("piece %d: %w", page, err)
		}
		return nil
	}, &root)
	if err != nil {
		return nil, err
	}
	s.version.height = height
	return s, nil
}

// assemble gives a state, which has at most a window, the pages that fill writes in parallel. With a root
// to check, it checks before it indexes: a damaged file can hold millions of
// equal keys, which would take an index hours.
func assemble(s *State, count uint32, fill func(page int, records []byte) error, want *ledger.Hash) (*State, error) {
	index, err := newIndex(count)
	if err != nil {
		s.Close()
		return nil, err
	}
	s.count, s.index = count, index
	if err := s.pages.grow(pagesFor(count)); err != nil {
		s.Close()
		return nil, err
	}
	errs := make([]error, pagesFor(count))
	spread(len(errs), func(number int) {
		page, accounts := s.pages.all[number], accountsIn(number, count)
		errs[number] = fill(number, page.records[:accounts*ledger.AccountBytes])
		page.hash(s.salts, number, accounts)
	})
	if root := s.rebuildTopTree(); want != nil && root != *want {
		errs = append(errs, ErrBadPiece)
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		s.Close()
		return nil, errs[i]
	}
	s.index.extend(&s.pages, count)
	return s, nil
}

// Frozen is the state as it was at one height, kept readable while later blocks
// are committed. It costs memory only for the accounts that change before their
// piece is read. It is for one goroutine.
type Frozen struct {
	state   *State
	count   uint32
	topTree topTree
	next    int                  // pages below this have been read
	was     []map[uint32]Account // for each page, what its changed slots held

	window   window
	parts    []windowPart
	nextPart int
}

// Freeze freezes the state as it is now, and releases any earlier Frozen.
func (s *State) Freeze() *Frozen {
	s.treeMu.Lock()
	defer s.treeMu.Unlock()
	s.frozen = &Frozen{state: s, count: s.count, topTree: s.topTree, was: make([]map[uint32]Account, pagesFor(s.count))}
	s.frozen.window, s.frozen.parts = s.window, s.window.parts()
	return s.frozen
}

// Pieces returns how many pieces the snapshot has.
func (f *Frozen) Pieces() uint32 { return uint32(len(f.was) + len(f.parts)) }

// preserve saves what a patch is about to overwrite.
func (f *Frozen) preserve(p *patch, old *page) {
	if p.page < f.next || p.page >= len(f.was) {
		return
	}
	if f.was[p.page] == nil {
		f.was[p.page] = make(map[uint32]Account, len(p.edits))
	}
	was, accounts := f.was[p.page], accountsIn(p.page, f.count)
	for _, e := range p.edits {
		if _, saved := was[e.slot()]; !saved && e.slot() < accounts {
			was[e.slot()] = recordIn(old.records[:], e.slot()).account()
		}
	}
}

// NextPiece returns the next piece, reusing buffer. It returns io.EOF after the
// last, and ErrStale if f has been released, its state closed, or its stubs overwritten.
//
// The window's pieces come first, although their indexes are last, since later blocks are pushing those stubs out.
func (f *Frozen) NextPiece(buffer []byte) ([]byte, error) {
	s := f.state
	s.treeMu.RLock()
	defer s.treeMu.RUnlock()
	if s.frozen != f {
		return nil, ErrStale
	}
	if f.nextPart < len(f.parts) {
		return f.nextWindowPiece(buffer)
	}
	if f.next == len(f.was) {
		return nil, io.EOF
	}
	header := PieceHeader{Accounts: uint64(f.count), Index: uint32(f.next), Siblings: f.topTree.path(f.next)}
	if s.salts != nil {
		*header.secretSlot() = ledger.Hash(s.salts.secret)
	}
	piece, err := binary.Append(buffer[:0], binary.BigEndian, &header)
	if err != nil {
		return nil, err
	}
	piece = append(piece, s.pages.all[f.next].records[:accountsIn(f.next, f.count)*ledger.AccountBytes]...)
	for slot, account := range f.was[f.next] {
		recordIn(piece[pieceHeaderBytes:], slot).setAccount(account)
	}
	f.was[f.next] = nil
	f.next++
	return piece, nil
}

// Release stops preserving the frozen state.
func (f *Frozen) Release() {
	s := f.state
	s.treeMu.Lock()
	defer s.treeMu.Unlock()
	if s.frozen == f {
		s.frozen = nil
	}
}

// WriteTo writes the pages of the state as it is now, end to end. That is a balances file, which has no window.
func (s *State) WriteTo(w io.Writer) (written int64, err error) {
	frozen := s.Freeze()
	defer frozen.Release()
	if len(frozen.parts) > 0 {
		return 0, errors.New("a state that has had ref transfers does not fit a balances file")
	}
	var piece []byte
	for {
		piece, err = frozen.NextPiece(piece)
		if errors.Is(err, io.EOF) {
			return written, nil
		} else if err != nil {
			return written, err
		}
		n, err := w.Write(piece)
		written += int64(n)
		if err != nil {
			return written, err
		}
	}
}
