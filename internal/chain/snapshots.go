package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	accountsSuffix   = ".accounts"
	keysSuffix       = ".keys"
	checkpointSuffix = ".checkpoint"
	paritySuffix     = ".parity"

	// Until a snapshot is complete, its files have one of these names in place of its height.
	ownName     = "writing"
	fetchedName = "fetching"

	// keptSnapshots counts the one being written: disks are sized for this many.
	keptSnapshots = 2
	// snapshotBytesPerSecond paces writing, to leave the disk free for the fsyncs that votes wait on. It lets even a
	// first snapshot of 200 million accounts, which writes every key, end before the next is due.
	snapshotBytesPerSecond = 80 << 20
)

// Snapshot describes a snapshot that this node can serve.
type Snapshot struct {
	Height uint64
	Pieces uint32
	root   ledger.Hash
	path   string
	// soundKeys is how many keys the next snapshot may share. It is 0 unless this process has loaded or written them.
	soundKeys uint64
}

// snapshots is the folder of snapshots.
type snapshots struct {
	fs     vfs.FS
	dir    string
	wakeup chan struct{}

	writtenBytes atomic.Uint64

	// filesMu belongs to whoever is adding a snapshot, for as long as that takes.
	filesMu wait.Mutex
	fetched *fetched // nil if this process has saved nothing in the files of an install
	begun   uint32   // how many of its own snapshots this process has begun

	mu         sync.Mutex
	kept       []Snapshot // oldest first
	waiting    *pending   // frozen, and not yet being written
	writing    context.CancelFunc
	installing bool
}

// A pending snapshot exists only in memory so far.
type pending struct {
	*headState
	frozen   *accounts.Frozen
	accounts uint64
}

func openSnapshots(fs vfs.FS, dir string) (*snapshots, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	return &snapshots{fs: fs, dir: dir, wakeup: make(chan struct{}, 1)}, durable.SyncDir(fs, dir)
}

func (s *snapshots) path(height uint64, suffix string) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%012d%s", height, suffix))
}

// onDisk returns the heights of the snapshots that were completed, rising.
func (s *snapshots) onDisk() ([]uint64, error) {
	names, err := s.fs.List(s.dir)
	var heights []uint64
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, accountsSuffix)
		if height, err := strconv.ParseUint(digits, 10, 64); ok && err == nil {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights, err
}

// describe leaves out any snapshot that cannot be served.
func (c *Chain) describe(heights []uint64) (described []Snapshot) {
	for _, height := range heights {
		path := c.snapshots.path(height, accountsSuffix)
		if start, err := c.checkpointAt(height); err == nil {
			if pieces, err := c.snapshots.countPieces(height); err == nil {
				described = append(described, Snapshot{Height: height, Pieces: pieces, root: start.tip.StateRoot, path: path})
			}
		}
	}
	return described
}

// countPieces does not go by the file's size, since an install can leave slots of a larger snapshot at its end.
func (s *snapshots) countPieces(height uint64) (uint32, error) {
	files, err := s.open(height)
	if err != nil {
		return 0, err
	}
	defer files.Close()
	values, err := files.readValues(nil, 0)
	if pages := accounts.Pieces(accounts.HeaderOf(values).Accounts); err == nil && pages == 0 {
		err = accounts.ErrBadPiece
	} else if err == nil && accounts.LeastPieces(values) > pages {
		values, err = files.readValues(nil, pages)
	}
	return accounts.LeastPieces(values), err
}

func (s *snapshots) list() []Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.kept)
}

func (s *snapshots) reset(kept []Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept, s.waiting = kept, nil
}

func (s *snapshots) wake() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// offer freezes the state for a snapshot. It skips this snapshot if the last is still being written, as can
// happen while a node catches up.
func (s *snapshots) offer(h *headState, state *accounts.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing == nil {
		s.waiting = &pending{headState: h, frozen: state.Freeze(), accounts: state.Len()}
		s.wake()
	}
}

// makeRoom deletes all but the newest kept snapshot and some other files, and so whatever a crash or damage has left
// in the folder. It returns the snapshot whose keys the next may share, if there is one. It needs filesMu.
//
// It spares the newest that seemed damaged, if that is above the tip or no other is kept. The disk may only have been
// away, and the blocks that led to it may be gone. Nothing is shared then, since nobody knows which keys that one needs.
func (s *snapshots) makeRoom(tip uint64, keep ...string) (last Snapshot, err error) {
	saved, err := s.onDisk()
	if err != nil {
		return last, err
	}
	spare := func(snapshot Snapshot) {
		last = snapshot
		for _, suffix := range []string{accountsSuffix, keysSuffix, checkpointSuffix, paritySuffix} {
			keep = append(keep, s.path(snapshot.Height, suffix))
		}
	}
	s.mu.Lock()
	s.kept = s.kept[max(0, len(s.kept)+1-keptSnapshots):]
	kept := len(s.kept)
	for _, snapshot := range s.kept {
		spare(snapshot)
	}
	s.mu.Unlock()
	if len(saved) > 0 && (slices.Max(saved) > tip || kept == 0) {
		spare(Snapshot{Height: slices.Max(saved)})
	}
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if path := s.fs.PathJoin(s.dir, name); !slices.Contains(keep, path) {
			err = errors.Join(err, s.fs.RemoveAll(path))
		}
	}
	return last, err
}

// stopSharing has the next snapshot write a file of keys of its own.
func (s *snapshots) stopSharing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.kept {
		s.kept[i].soundKeys = 0
	}
}

// create opens the files of a new snapshot. Those of an install are as the last install left them, unless the node
// has taken a snapshot of its own since. It needs filesMu.
func (s *snapshots) create(tip uint64, name string) (*snapshotFiles, error) {
	stem := s.fs.PathJoin(s.dir, name)
	f := &snapshotFiles{keysPath: stem + keysSuffix + durable.TemporarySuffix, valuesPath: stem + accountsSuffix + durable.TemporarySuffix}
	keep := []string{f.keysPath, f.valuesPath}
	if name != fetchedName {
		keep, s.fetched = nil, nil
	}
	last, err := s.makeRoom(tip, keep...)
	if err != nil {
		return nil, err
	}
	if _, err := s.fs.Stat(f.keysPath); err != nil && last.soundKeys > 0 {
		f.keysPath, f.sharedKeys = s.path(last.Height, keysSuffix), last.soundKeys
	}
	if f.keys, err = s.fs.OpenReadWrite(f.keysPath, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	info, err := f.keys.Stat()
	if err == nil {
		f.sharedKeys = min(f.sharedKeys, uint64(info.Size())/uint64(accounts.KeyBytes)) // it may have been cut short, or deleted
		f.values, err = s.fs.OpenReadWrite(f.valuesPath, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, errors.Join(err, f.keys.Close())
	}
	return f, nil
}

// complete closes the files. The rename of the values comes last: a crash before it leaves only litter.
func (s *snapshots) complete(files *snapshotFiles, h *headState, firstBody uint64) error {
	err := errors.Join(files.keys.Sync(), files.keys.Close())
	if err == nil {
		err = s.nameKeys(files.keysPath, s.path(h.tip.Height, keysSuffix))
	}
	if err == nil {
		err = s.writeCheckpoint(h, firstBody) // which syncs the folder
	}
	if err != nil {
		return errors.Join(err, files.values.Close())
	}
	return durable.Publish(s.fs, files.values, files.valuesPath, s.path(h.tip.Height, accountsSuffix))
}

func (s *snapshots) nameKeys(written, path string) error {
	if strings.HasSuffix(written, durable.TemporarySuffix) {
		return s.fs.Rename(written, path)
	}
	err := vfs.LinkOrCopy(s.fs, written, path)
	if errors.Is(err, syscall.EPERM) { // which is how Linux says that a file system has no hard links
		return vfs.Copy(s.fs, written, path)
	}
	return err
}

func (s *snapshots) writePiece(files *snapshotFiles, index uint32, b *buffers, skipKeyBytes int) (written int, err error) {
	written, err = files.writePiece(index, b, skipKeyBytes)
	s.writtenBytes.Add(uint64(written))
	return written, err
}
