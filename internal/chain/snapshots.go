package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	accountsSuffix   = ".accounts"
	keysSuffix       = ".keys"
	checkpointSuffix = ".checkpoint"

	// keptSnapshots counts the one being written: disks are sized for this many.
	keptSnapshots = 2
	// snapshotBytesPerSecond paces writing, counted in whole pieces, to leave the disk free for the fsyncs that
	// votes wait on.
	snapshotBytesPerSecond = 48 << 20

	// A snapshot is due after so many blocks, once they have as many transfers as
	// the state has accounts, or as many as can be replayed in a few seconds.
	minBlocksPerSnapshot    = 64
	maxTransfersPerSnapshot = 2_000_000
	transfersLikeABlock     = 1000 // what fetching and committing an empty block costs

	// MaxBlocksPerSnapshot is how far apart snapshots are when blocks are empty.
	MaxBlocksPerSnapshot = maxTransfersPerSnapshot / transfersLikeABlock
)

// A schedule counts what has happened since a snapshot was last due. It depends
// only on the chain, so all nodes take their snapshots at the same heights, and
// a new node can fetch pieces of one from all of them.
type schedule struct{ blocks, transfers uint64 }

func (s *schedule) due(next *ledger.Header, accounts uint64) bool {
	s.blocks++
	s.transfers += uint64(next.Count) + transfersLikeABlock
	if s.blocks < minBlocksPerSnapshot || s.transfers < min(accounts, maxTransfersPerSnapshot) {
		return false
	}
	*s = schedule{}
	return true
}

// Snapshot describes a snapshot that this node can serve.
type Snapshot struct {
	Height uint64
	Pieces uint32
	root   ledger.Hash
	path   string
}

// snapshots is the folder of snapshots.
type snapshots struct {
	fs     vfs.FS
	dir    string
	wakeup chan struct{}

	writtenBytes atomic.Uint64

	// filesMu belongs to whoever is adding a snapshot, for as long as that takes.
	filesMu wait.Mutex

	mu         sync.Mutex
	kept       []Snapshot // oldest first
	waiting    *pending   // frozen, and not yet being written
	writing    context.CancelFunc
	installing bool
}

// A pending snapshot exists only in memory so far.
type pending struct {
	*headState
	frozen *accounts.Frozen
	pieces uint32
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
			if info, err := c.config.FS.Stat(path); err == nil {
				pieces := uint32((info.Size() + int64(slotBytes) - 1) / int64(slotBytes))
				described = append(described, Snapshot{Height: height, Pieces: pieces, root: start.tip.StateRoot, path: path})
			}
		}
	}
	return described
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
		s.waiting = &pending{headState: h, frozen: state.Freeze(), pieces: accounts.Pieces(state.Len())}
		s.wake()
	}
}

// makeRoom deletes all but the newest kept snapshot, and whatever else a crash or damage has left in the
// folder. If reuseAs is not empty, one old file of keys is renamed to it instead of being deleted. It needs
// filesMu.
//
// It spares the newest that seemed damaged, if that is above the tip or no other is kept. The disk may only have been
// away, and the blocks that led to it may be gone.
func (s *snapshots) makeRoom(tip uint64, reuseAs string) error {
	saved, err := s.onDisk()
	if err != nil {
		return err
	}
	var keep []string
	spare := func(height uint64) {
		keep = append(keep, s.path(height, accountsSuffix), s.path(height, keysSuffix), s.path(height, checkpointSuffix))
	}
	s.mu.Lock()
	s.kept = s.kept[max(0, len(s.kept)+1-keptSnapshots):]
	for _, kept := range s.kept {
		spare(kept.Height)
	}
	s.mu.Unlock()
	if len(saved) > 0 && (slices.Max(saved) > tip || len(keep) == 0) {
		spare(slices.Max(saved))
	}
	names, err := s.fs.List(s.dir)
	// The keys of a snapshot that failed may read rightly and yet not be saved, and the next would not write them.
	completed := func(name string) bool {
		return slices.Contains(names, strings.TrimSuffix(name, keysSuffix)+accountsSuffix)
	}
	reused := reuseAs == "" || slices.Contains(names, s.fs.PathBase(reuseAs))
	for _, name := range names {
		switch path := s.fs.PathJoin(s.dir, name); {
		case slices.Contains(keep, path):
		case strings.HasSuffix(name, keysSuffix) && !completed(name):
			err = errors.Join(err, s.fs.RemoveAll(path))
		case path == reuseAs:
		case strings.HasSuffix(name, keysSuffix) && !reused:
			reused, err = true, errors.Join(err, s.fs.Rename(path, reuseAs))
		default:
			err = errors.Join(err, s.fs.RemoveAll(path))
		}
	}
	return err
}

// create opens the files of a new snapshot. It needs filesMu.
func (s *snapshots) create(tip, height uint64) (*snapshotFiles, error) {
	if err := s.makeRoom(tip, s.path(height, keysSuffix)); err != nil {
		return nil, err
	}
	keys, err := s.fs.OpenReadWrite(s.path(height, keysSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	values, err := s.fs.Create(s.path(height, accountsSuffix+durable.TemporarySuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, keys.Close())
	}
	return &snapshotFiles{keys, values}, nil
}

// complete closes the files. The rename comes last: a crash before it leaves only litter. The keys are
// synced even if none was written, since a process that was killed may have left them unsynced.
func (s *snapshots) complete(files *snapshotFiles, h *headState, firstBody uint64) error {
	if err := errors.Join(files.keys.Sync(), files.keys.Close(), s.writeCheckpoint(h, firstBody)); err != nil {
		return errors.Join(err, files.values.Close())
	}
	path := s.path(h.tip.Height, accountsSuffix)
	return durable.Publish(s.fs, files.values, path+durable.TemporarySuffix, path)
}

func (s *snapshots) writePiece(files *snapshotFiles, index uint32, piece []byte) error {
	written, err := files.writePiece(index, piece)
	s.writtenBytes.Add(uint64(written))
	return err
}

func (c *Chain) keepSnapshots(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.snapshots.wakeup:
		}
		if err := c.writeWaiting(ctx); err != nil {
			return fmt.Errorf("cannot write a snapshot in %s; free some space or replace the disk, then start again: %w", c.snapshots.dir, err)
		}
		if err := c.dropBodies(); err != nil {
			return err
		}
	}
}

// writeWaiting writes the waiting snapshot, unless an install gets in its way.
func (c *Chain) writeWaiting(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, room := c.snapshots, c.Room()
	s.mu.Lock()
	p := s.waiting
	if p == nil || s.installing || room >= Full {
		s.mu.Unlock()
		return nil
	}
	s.waiting, s.writing = nil, cancel
	s.mu.Unlock()

	s.filesMu.Lock()
	defer s.filesMu.Unlock()
	err := c.writeSnapshot(ctx, p)
	p.frozen.Release()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = nil
	if err == nil {
		height := p.tip.Height
		s.kept = append(s.kept, Snapshot{Height: height, Pieces: p.pieces, root: p.tip.StateRoot, path: s.path(height, accountsSuffix)})
	} else if ctx.Err() == nil && !errors.Is(err, errInterrupted) {
		return err
	}
	return nil
}

var errInterrupted = errors.New("the snapshot was interrupted")

func (c *Chain) writeSnapshot(ctx context.Context, p *pending) error {
	if ctx.Err() != nil {
		return errInterrupted
	}
	file, err := c.snapshots.create(c.Tip().Height, p.tip.Height)
	if err != nil {
		return err
	}
	pace := rate.NewLimiter(snapshotBytesPerSecond, accounts.PieceBytes)
	var piece []byte
	for index := uint32(0); ; index++ {
		piece, err = p.frozen.NextPiece(piece)
		if errors.Is(err, io.EOF) {
			return c.snapshots.complete(file, p.headState, min(c.FirstBody(), p.tip.Height+1)) // later blocks may be unsaved
		}
		if err != nil || pace.WaitN(ctx, len(piece)) != nil {
			return errors.Join(errInterrupted, file.Close())
		}
		if err := c.snapshots.writePiece(file, index, piece); err != nil {
			return errors.Join(err, file.Close())
		}
	}
}

// Snapshots lists the snapshots that this node can serve, newest first. The
// balances file counts as one, at height 0, until there is a later one.
func (c *Chain) Snapshots() []Snapshot {
	kept := c.snapshots.list()
	if opening := c.config.Genesis.Opening; len(kept) == 0 && c.hasBalances.Load() {
		return []Snapshot{{Pieces: accounts.Pieces(opening.Accounts), root: opening.Root, path: c.config.Balances}}
	}
	slices.Reverse(kept)
	return kept
}

// SnapshotPiece returns at most accounts.PieceBytes, for a peer's Install.Put. If
// the piece is damaged, the snapshot is no longer offered.
func (c *Chain) SnapshotPiece(height uint64, index uint32) ([]byte, error) {
	offered := c.Snapshots()
	i := slices.IndexFunc(offered, func(s Snapshot) bool { return s.Height == height })
	if i < 0 || index >= offered[i].Pieces {
		return nil, ErrNotFound
	}
	file, err := c.openPieces(offered[i].path)
	if err != nil {
		return nil, errors.Join(ErrNotFound, err)
	}
	defer file.Close()
	piece, _, err := accounts.ReadPiece(file, index, offered[i].root)
	if errors.Is(err, accounts.ErrBadPiece) {
		c.log.Warn("a snapshot is damaged, and will be replaced by the next; check the disk", "path", offered[i].path, "piece", index)
		c.withdraw(offered[i])
		return nil, fmt.Errorf("snapshot %d: %w", height, ErrDamaged)
	}
	return piece, err
}

func (c *Chain) withdraw(damaged Snapshot) {
	if damaged.path == c.config.Balances {
		c.hasBalances.Store(false)
	}
	s := c.snapshots
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept Snapshot) bool { return kept == damaged })
}
