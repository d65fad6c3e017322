// Package guard makes the signatures that confirm blocks: one hash for a
// height, ever. It keeps a file of its
// own and trusts nothing else, so a bug elsewhere can stall the chain but not
// fork it. Nothing else in a node may sign a ledger.Signing statement.
package guard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

const (
	// FileName is that of the guard's file in its folder.
	FileName  = "guard"
	markBytes = 8 + len(ledger.Hash{}) // a height that was signed, and its hash
	// The file has a mark for each block that was signed in the last window of heights, the highest first. A signer signs several
	// before any has a certificate. If the votes are lost in a crash, it must be able to give them all again. Where that
	// window has a gap, the file also has the mark before it.
	//
	// Invariant: the file has every signature from its lowest mark up. So a height above that with no mark has never been signed.
	fileBytes = ledger.MaxWindow * markBytes
)

// ErrRefused means that signing could make a second signature at one height.
// Any other error from Sign is a failed disk, and must stop the node.
var ErrRefused = errors.New("the guard refuses to sign")

// ErrPassed is the ErrRefused for a height in the last window but below the lowest mark, as just after the window has widened.
var ErrPassed = fmt.Errorf("%w below its last height", ErrRefused)

// A Guard is safe for concurrent use.
type Guard struct {
	chainID ledger.Hash
	secret  *ledger.VoteSecret

	mu       sync.Mutex
	register *register.Register
	marks    []Block // the highest first; never empty
	window   uint64  // of the last Prepare
}

// A Block is one that is signed, or is to be.
type Block struct {
	Height uint64
	Hash   ledger.Hash
}

// Create makes the file of a guard that has signed nothing. It is for package
// votes, which knows when that is safe.
func Create(disk vfs.FS, dir string) error {
	return register.Create(disk, disk.PathJoin(dir, FileName), fileBytes, make([]byte, markBytes))
}

// Check reports whether Open would succeed.
func Check(disk vfs.FS, dir string) error {
	g, err := Open(disk, dir, ledger.Hash{}, nil)
	if err != nil {
		return err
	}
	return g.Close()
}

// HighestIn returns the highest block that a guard's file has signed, and writes nothing. A copy gives register.ErrLost.
func HighestIn(disk vfs.FS, path string) (uint64, error) {
	value, isCopy, err := register.Peek(disk, path, fileBytes)
	if err != nil {
		return 0, err
	} else if isCopy {
		return 0, fmt.Errorf("%s %w: it is a copy", path, register.ErrLost)
	}
	marks, err := decode(path, value)
	if err != nil {
		return 0, err
	}
	return marks[0].Height, nil
}

// Open never creates the file. If that is missing, damaged or visibly a copy,
// the error is register.ErrLost.
func Open(disk vfs.FS, dir string, chainID ledger.Hash, secret *ledger.VoteSecret) (*Guard, error) {
	path := disk.PathJoin(dir, FileName)
	r, value, err := register.Open(disk, path, fileBytes)
	if err != nil {
		return nil, err
	}
	marks, err := decode(path, value)
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return &Guard{chainID: chainID, secret: secret, register: r, marks: marks, window: 1}, nil
}

func decode(path string, value []byte) (marks []Block, _ error) {
	if len(value) == 0 || len(value)%markBytes != 0 {
		return nil, fmt.Errorf("%s %w: it is not a guard's file", path, register.ErrLost)
	}
	for mark := range slices.Chunk(value, markBytes) {
		marks = append(marks, Block{binary.BigEndian.Uint64(mark), ledger.Hash(mark[8:])})
	}
	return marks, nil
}

// Sign returns a signature only once the height and hash are on disk. Asking
// again for one of the last window gives the same signature, with no write.
func (g *Guard) Sign(height uint64, hash ledger.Hash) (ledger.VoteSignature, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.moveUpTo(Block{height, hash}); err != nil {
		return ledger.VoteSignature{}, err
	}
	hasMark := slices.ContainsFunc(g.marks, func(b Block) bool { return b.Height == height })
	if !hasMark && height > 0 && g.marks[0].Height-height < g.window {
		return ledger.VoteSignature{}, ErrPassed
	}
	if height == 0 || !slices.Contains(g.marks, Block{height, hash}) {
		return ledger.VoteSignature{}, fmt.Errorf("%w %s at height %d: it has signed %s at height %d",
			ErrRefused, hash.Short(), height, g.marks[0].Hash.Short(), g.marks[0].Height)
	}
	return g.secret.Vote(g.chainID, ledger.Signing(height, hash)), nil
}

// Prepare does the writing for the calls of Sign that are to follow, in one sync, and binds the guard just as they would. If the
// write fails, so do they. From now on the guard remembers a window of so many heights.
func (g *Guard) Prepare(window uint64, rising ...Block) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window = min(max(window, 1), ledger.MaxWindow)
	_ = g.moveUpTo(rising...) // a register that has failed fails every later save
}

func (g *Guard) moveUpTo(rising ...Block) error {
	marks := g.marks
	for _, b := range rising {
		// A signer passes over the blocks that it gets by catching up. If every node loses its data, a quorum may need it for those.
		i := slices.IndexFunc(marks, func(mark Block) bool { return mark.Height <= b.Height })
		if i >= 0 && marks[i].Height < b.Height && (i == 0 || marks[0].Height-b.Height < g.window) {
			marks = slices.Concat(marks[:i], []Block{b}, marks[i:])
		}
	}
	if len(marks) == len(g.marks) {
		return nil
	}
	if i := slices.IndexFunc(marks, func(b Block) bool { return marks[0].Height-b.Height >= g.window }); i >= 0 {
		marks = marks[:min(uint64(i)+1, g.window)]
	}
	var value []byte
	for _, b := range marks {
		value = append(binary.BigEndian.AppendUint64(value, b.Height), b.Hash[:]...)
	}
	if err := g.register.Save(value); err != nil {
		return err
	}
	g.marks = marks
	return nil
}

// HasSigned reports whether the guard has ever signed.
func (g *Guard) HasSigned() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.marks[0].Height > 0
}

// Close releases the file.
func (g *Guard) Close() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.register.Close()
}
