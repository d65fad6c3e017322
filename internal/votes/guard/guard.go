// Package guard makes the signatures that confirm blocks: one hash for a
// height, ever, and never a lower height than the last. It keeps a file of its
// own and trusts nothing else, so a bug elsewhere can stall the chain but not
// fork it. Nothing else in a node may sign a ledger.Signing statement.
package guard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

const (
	fileName  = "guard"
	markBytes = 8 + len(ledger.Hash{}) // the last height signed, and its hash
)

// ErrRefused means that signing could make a second signature at one height.
// Any other error from Sign is a failed disk, and must stop the node.
var ErrRefused = errors.New("the guard refuses to sign")

// A Guard is safe for concurrent use.
type Guard struct {
	chainID ledger.Hash
	secret  *ledger.VoteSecret

	mu       sync.Mutex
	register *register.Register
	height   uint64
	hash     ledger.Hash
}

// Create makes the file of a guard that has signed nothing. It is for package
// votes, which knows when that is safe.
func Create(disk vfs.FS, dir string) error {
	return register.Create(disk, disk.PathJoin(dir, fileName), markBytes, make([]byte, markBytes))
}

// Check reports whether Open would succeed.
func Check(disk vfs.FS, dir string) error {
	g, err := Open(disk, dir, ledger.Hash{}, nil)
	if err != nil {
		return err
	}
	return g.Close()
}

// Open never creates the file. If that is missing, damaged or visibly a copy,
// the error is register.ErrLost.
func Open(disk vfs.FS, dir string, chainID ledger.Hash, secret *ledger.VoteSecret) (*Guard, error) {
	path := disk.PathJoin(dir, fileName)
	r, mark, err := register.Open(disk, path, markBytes)
	if err != nil {
		return nil, err
	}
	if len(mark) != markBytes {
		return nil, errors.Join(fmt.Errorf("%s %w: it is not a guard's file", path, register.ErrLost), r.Close())
	}
	return &Guard{
		chainID: chainID, secret: secret, register: r,
		height: binary.BigEndian.Uint64(mark), hash: ledger.Hash(mark[8:]),
	}, nil
}

// Sign returns a signature only once the height and hash are on disk. Asking
// again for the last one gives the same signature, with no write.
func (g *Guard) Sign(height uint64, hash ledger.Hash) (ledger.VoteSignature, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.moveUpTo(height, hash); err != nil {
		return ledger.VoteSignature{}, err
	}
	if height == 0 || height != g.height || hash != g.hash {
		return ledger.VoteSignature{}, fmt.Errorf("%w %s at height %d: it has signed %s at height %d",
			ErrRefused, hash.Short(), height, g.hash.Short(), g.height)
	}
	return g.secret.Vote(g.chainID, ledger.Signing(height, hash)), nil
}

// Prepare does the writing for a Sign that is to follow, and binds the guard just as that would. If the write fails, so does the Sign.
func (g *Guard) Prepare(height uint64, hash ledger.Hash) {
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.moveUpTo(height, hash) // a register that has failed fails every later save
}

func (g *Guard) moveUpTo(height uint64, hash ledger.Hash) error {
	if height > g.height {
		if err := g.register.Save(append(binary.BigEndian.AppendUint64(nil, height), hash[:]...)); err != nil {
			return err
		}
		g.height, g.hash = height, hash
	}
	return nil
}

// HasSigned reports whether the guard has ever signed.
func (g *Guard) HasSigned() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.height > 0
}

// Close releases the file.
func (g *Guard) Close() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.register.Close()
}
