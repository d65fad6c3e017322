// Package votes is the vote journal: a node's votes on disk, apart from all its other data.
// Votes cannot be fetched again, so it owns the question of whether they are
// lost. What a record says is the business of package tenure.
package votes

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

// MaxRecordBytes bounds a record.
const MaxRecordBytes = 16 << 10

const (
	fileName      = "journal"
	capacityBytes = len(ledger.Key{}) + MaxRecordBytes
)

// ErrLost means that the journal or the guard's file is missing, damaged,
// visibly a copy, or another key's. The signer may have cast votes that it no
// longer knows of.
var ErrLost = register.ErrLost

// A Journal holds one record: the last saved. It is not safe for concurrent use.
type Journal struct {
	register *register.Register
	key      ledger.Key
}

// Create makes an empty journal and the guard's file in dir. An empty journal
// says "this key has never voted", so it may only be made with a new key.
func Create(disk vfs.FS, dir string, key ledger.Key) error {
	if _, err := disk.Stat(disk.PathJoin(dir, fileName)); err == nil {
		return fmt.Errorf("%s already holds votes; give the new key a folder of its own: %w", dir, fs.ErrExist)
	}
	if err := makeDir(disk, dir); err != nil {
		return err
	}
	if err := guard.Create(disk, dir); err != nil {
		return err
	}
	return register.Create(disk, disk.PathJoin(dir, fileName), capacityBytes, key[:])
}

// Open returns the journal and its record, which is empty until the first Save.
func Open(disk vfs.FS, dir string, key ledger.Key) (*Journal, []byte, error) {
	if err := guard.Check(disk, dir); err != nil {
		return nil, nil, err
	}
	path := disk.PathJoin(dir, fileName)
	r, value, err := register.Open(disk, path, capacityBytes)
	if err != nil {
		return nil, nil, err
	}
	record, ours := bytes.CutPrefix(value, key[:])
	if !ours {
		return nil, nil, errors.Join(fmt.Errorf("%s %w: it holds another key's votes", path, ErrLost), r.Close())
	}
	return &Journal{r, key}, record, nil
}

// Recreate replaces a lost journal with one that holds record, which must say
// that votes were lost. A lost guard's file is replaced too; a sound one is
// kept, since all that it remembers is true. Open the guard afterwards.
func Recreate(disk vfs.FS, dir string, key ledger.Key, record []byte) (*Journal, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	if err := dropKept(disk, dir); err != nil { // they would miss the votes to come
		return nil, err
	}
	// The journal goes first. A crash between the two files then leaves a
	// record of the loss, never a journal that looks complete beside a blank guard.
	if err := register.Create(disk, disk.PathJoin(dir, fileName), capacityBytes, append(key[:], record...)); err != nil {
		return nil, err
	}
	err := guard.Check(disk, dir)
	if errors.Is(err, ErrLost) {
		err = guard.Create(disk, dir)
	}
	if err != nil {
		return nil, err
	}
	j, _, err := Open(disk, dir, key)
	return j, err
}

// Save replaces the record durably, with one fsync. An error must stop the node.
func (j *Journal) Save(record []byte) error { return j.register.Save(append(j.key[:], record...)) }

// Close releases the file.
func (j *Journal) Close() error { return j.register.Close() }

func makeDir(disk vfs.FS, dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.SyncParents(disk, dir)
}
