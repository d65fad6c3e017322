package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

var errOtherKeys = fmt.Errorf("the snapshot's keys differ from those on this node's disk, and will be saved apart: %w", ErrStale)

// fetched is what this process has saved in the files of an install that is not finished. What an earlier process
// left there may read rightly and yet not be saved. So that spares fetching, but is written again.
type fetched struct {
	keysPath string
	root     ledger.Hash
	have     []bool         // the pieces that are saved as they are under root
	keyBytes map[uint32]int // for each piece, at whatever height
}

// halves are what the disk holds of a piece, unchecked.
type halves struct{ keys, values []byte }

// Missing lists the pieces still to be Put. Until one has been, it lists only
// piece 0, since a peer's word for how many there are proves nothing. The first piece of a window of refs may add more.
func (in *Install) Missing() []uint32 {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.have == nil {
		return []uint32{0}
	}
	var missing []uint32
	for index, have := range in.have {
		if !have {
			missing = append(missing, uint32(index))
		}
	}
	return missing
}

// Pieces returns how many pieces this snapshot and every later one has at least, or 0 until one has been Put. That leaves
// out the window of refs, which may shrink.
func (in *Install) Pieces() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.pages
}

// Summary tells a peer's SnapshotDifference what this node already holds of a piece.
func (in *Install) Summary(index uint32) ledger.Hash {
	held := in.holds(index)
	return accounts.Summarize(held.keys, held.values)
}

// holds gives the same answer until the piece has been Put, so that a disk that misreads makes no peer look false.
func (in *Install) holds(index uint32) halves {
	held, known := in.held.Load(index)
	if !known {
		held, _ = in.held.LoadOrStore(index, in.search(index))
	}
	found, _ := held.(halves)
	return found
}

// search looks for a piece in what has been fetched so far, then in the newest snapshot, even if that is damaged,
// and then in the balances file.
func (in *Install) search(index uint32) (found halves) {
	c := in.chain
	consider := func(keys, values []byte) {
		if len(keys) > len(found.keys) {
			found.keys = keys
		}
		if len(found.values) == 0 {
			found.values = values
		}
	}
	read := func(files *snapshotFiles) { // what cannot be read is fetched
		var keys []byte
		if len(found.keys) < accounts.PieceKeyBytes {
			keys, _ = files.readKeys(nil, index)
		}
		values, _ := files.readValues(nil, index)
		consider(withoutHole(keys), values)
	}
	in.fileMu.RLock()
	defer in.fileMu.RUnlock()
	if in.file == nil {
		return found
	}
	read(in.file)
	if saved, _ := c.snapshots.onDisk(); len(saved) > 0 && len(found.values) == 0 {
		if files, err := c.snapshots.open(slices.Max(saved)); err == nil {
			defer files.Close()
			read(files)
		}
	}
	if len(found.keys) == 0 && c.config.Balances != "" {
		if piece, err := c.readPiece(c.opening(), index); err == nil {
			consider(accounts.Split(make([]byte, 0, len(piece)), nil, piece))
		}
	}
	return found
}

// withoutHole drops the zeros at the end of some keys. Pieces come in any order, so a file of keys can have holes.
func withoutHole(keys []byte) []byte {
	for len(keys) >= accounts.KeyBytes && ledger.Key(keys[len(keys)-accounts.KeyBytes:]) == (ledger.Key{}) {
		keys = keys[:len(keys)-accounts.KeyBytes]
	}
	return keys
}

// Put checks that a peer's reply gives the piece with this index under the signed state root, and saves it. The reply
// is the whole piece, or its difference from Summary. ErrInvalid means that whoever sent it lied.
func (in *Install) Put(index uint32, reply []byte) error {
	held := in.holds(index)
	piece := accounts.Restore(reply, held.keys, held.values)
	header, err := accounts.CheckPiece(piece, in.to.tip.StateRoot)
	if err != nil || header.Index != index {
		return fmt.Errorf("piece %d of snapshot %d is %w", index, in.to.tip.Height, ErrInvalid)
	}
	in.fileMu.RLock()
	defer in.fileMu.RUnlock()
	if in.file == nil {
		return errInstallEnded
	}
	keyBytes, err := in.save(index, piece, in.beginPiece(header, accounts.LeastPieces(piece)))
	in.mu.Lock()
	defer in.mu.Unlock()
	if err != nil {
		in.failed = in.failed || !errors.Is(err, errOtherKeys)
		return in.chain.forgiveNoRoom(err)
	}
	in.have[index], in.fetched.keyBytes[index] = true, keyBytes
	in.held.Delete(index)
	return nil
}

// beginPiece returns how many bytes of a piece's keys this process has saved. The first true piece takes up an
// earlier install of the same state, or else ends it. So an offer that nobody can make good costs no progress.
func (in *Install) beginPiece(header accounts.PieceHeader, leastPieces uint32) (savedKeyBytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if root := in.to.tip.StateRoot; in.fetched.root != root {
		in.fetched.root, in.fetched.have = root, nil
	}
	for len(in.fetched.have) < int(leastPieces) {
		in.fetched.have = append(in.fetched.have, false)
	}
	in.have, in.pages = in.fetched.have, int(accounts.Pieces(header.Accounts))
	return in.fetched.keyBytes[header.Index]
}

// save never changes a key that a completed snapshot relies on: retired signers can sign any state root, and the
// install may yet be overruled.
func (in *Install) save(index uint32, piece []byte, savedKeyBytes int) (keyBytes int, err error) {
	b := split(piece)
	defer spareBuffers.Put(b)
	shared := min(in.file.sharedKeyBytes(index), len(b.keys))
	skip := max(shared, min(savedKeyBytes, len(b.keys)))
	if !in.file.hasKeys(index, b.keys[:skip]) {
		if skip = shared; !in.file.hasKeys(index, b.keys[:shared]) {
			in.chain.snapshots.stopSharing()
			return 0, errOtherKeys
		}
	}
	_, err = in.chain.snapshots.writePiece(in.file, index, b, skip)
	return len(b.keys), err
}
