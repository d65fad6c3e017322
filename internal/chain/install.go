package chain

import (
	"errors"
	"fmt"
	"sync"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// To jump to a peer's snapshot: AddHeads until LastHead has reached its height,
// BeginInstall, Put every piece, and Finish. SkipTo may come first.

// LastHead returns the end of the heads given to AddHeads, or the tip if that is as high.
func (c *Chain) LastHead() *ledger.Tip {
	if ahead := c.ahead.Load(); ahead != nil {
		return ahead.tip
	}
	return c.Tip()
}

// AddHeads saves consecutive heads whose blocks a snapshot will skip. The first
// follows LastHead, or else the tip, which forgets the heads added so far;
// otherwise the error is ErrStale. The caller has verified their certificates,
// as Tip.Extend does. They are shown to nobody until the tip reaches them.
func (c *Chain) AddHeads(heads []*ledger.Signed) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	h := c.view.Load().headState
	for len(heads) > 0 && heads[0].Height <= h.tip.Height {
		heads = heads[1:]
	}
	if len(heads) == 0 {
		return nil
	}
	if ahead := c.ahead.Load(); ahead != nil && heads[0].Height == ahead.tip.Height+1 {
		h = ahead
	}
	if heads[0].Height != h.tip.Height+1 {
		return ErrStale
	}
	for _, head := range heads {
		if err := h.checkLink(&head.Head); err != nil {
			return err
		}
		h = h.after(*head)
	}
	if err := c.writeHeads(heads); err != nil {
		return err
	}
	c.ahead.Store(h)
	return nil
}

// An Install is a snapshot on its way from peers to the disk. It is safe for
// concurrent use, and must end with Finish or Abort.
type Install struct {
	chain *Chain
	to    *headState

	fileMu sync.RWMutex   // shared by writers of pieces
	file   *snapshotFiles // nil once ended

	held sync.Map // the halves that Summary has described, by index

	mu      sync.Mutex
	fetched *fetched
	have    []bool // nil until a piece has proved how many there are
	pages   int
	failed  bool // a write did
}

var errInstallEnded = fmt.Errorf("the install has ended: %w", ErrStale)

// BeginInstall starts to install the snapshot at a height above the tip and at
// most LastHead's; a chain that NeedsSnapshot also takes height 0. Any other
// height gives ErrStale, as does an install that is already under way.
func (c *Chain) BeginInstall(height uint64) (*Install, error) {
	to, err := c.headStateAt(height)
	if err != nil {
		return nil, err
	}
	s := c.snapshots
	if !s.beginInstall() {
		return nil, fmt.Errorf("another snapshot is being installed: %w", ErrStale)
	}
	file, err := s.create(c.Tip().Height, fetchedName)
	if err == nil {
		if err = durable.SyncDir(s.fs, s.dir); err != nil { // so that a power cut keeps what has been fetched
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		s.endInstall()
		return nil, c.forgiveNoRoom(err)
	}
	if s.fetched == nil || s.fetched.keysPath != file.keysPath {
		s.fetched = &fetched{keysPath: file.keysPath, keyBytes: map[uint32]int{}}
	}
	return &Install{chain: c, to: to, file: file, fetched: s.fetched}, nil
}

func (c *Chain) headStateAt(height uint64) (*headState, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	v, ahead := c.view.Load(), c.ahead.Load()
	switch {
	case v.missing && height == 0:
		return v.headState, nil
	case ahead == nil || height <= v.tip.Height || height > ahead.tip.Height:
		return nil, ErrStale
	case height == ahead.tip.Height && !ahead.knowsMandate():
		return nil, ErrNoMandate
	case height == ahead.tip.Height:
		return ahead, nil
	}
	h, err := c.walk(v.headState, height)
	if err != nil {
		c.ahead.Store(nil)
		return nil, fmt.Errorf("%w: add the heads again: %w", ErrStale, err)
	}
	return h, nil
}

// beginInstall cancels any snapshot that this node is writing, and takes filesMu. It returns false if another
// install has it.
func (s *snapshots) beginInstall() bool {
	s.mu.Lock()
	already := s.installing
	s.installing = true
	if s.writing != nil {
		s.writing()
	}
	s.mu.Unlock()
	if !already {
		s.filesMu.Lock()
	}
	return !already
}

func (s *snapshots) endInstall() {
	s.filesMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.installing = false
	s.wake()
}

// end returns the file to the first caller, who must then call endInstall.
func (in *Install) end() *snapshotFiles {
	in.fileMu.Lock()
	defer in.fileMu.Unlock()
	file := in.file
	in.file = nil
	return file
}

// Abort gives up, and leaves the pieces for the next install, at whatever height. A disk that has failed, or is short
// of room, keeps none. After Finish it does nothing.
func (in *Install) Abort() {
	c, file := in.chain, in.end()
	if file == nil {
		return
	}
	defer c.snapshots.endInstall()
	if err := errors.Join(file.sync(), file.Close()); err != nil || in.failed || c.Room() != Enough {
		c.discardFetched()
	}
}

// discardFetched ignores errors: what it leaves behind goes before the next snapshot is written.
func (c *Chain) discardFetched() {
	c.snapshots.fetched = nil
	_, _ = c.snapshots.makeRoom(c.Tip().Height)
}

// Finish moves the tip to the snapshot's height, or gives ErrStale if blocks have
// got there first. Reads of accounts wait while it loads: a node has memory for
// only one state.
func (in *Install) Finish() error {
	if missing := in.Missing(); len(missing) > 0 {
		return fmt.Errorf("%d pieces of snapshot %d are still missing", len(missing), in.to.tip.Height)
	}
	c, file, height := in.chain, in.end(), in.to.tip.Height
	if file == nil {
		return errInstallEnded
	}
	defer c.snapshots.endInstall()
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	old := c.view.Load()
	saved, _ := c.heads.Hash(height) // the heads may have been replaced meanwhile
	if (!old.missing && old.tip.Height >= height) || (height > 0 && saved != in.to.tip.Hash) {
		_ = file.Close() // nothing in it is wanted
		c.discardFetched()
		return ErrStale
	}
	c.snapshots.fetched = nil
	if err := c.snapshots.complete(file, in.to, height+1); err != nil {
		return c.forgiveNoRoom(err)
	}
	return c.restart(height)
}

// restart does what Open does, to reach a snapshot that is on disk. It needs writeMu and beginInstall.
func (c *Chain) restart(height uint64) error {
	c.stateMu.Lock()
	defer c.stateMu.Unlock()
	c.view.Load().state.Close()
	if err := c.recover(); err != nil {
		c.publishMissing()
		return err
	}
	if ahead := c.ahead.Load(); ahead != nil && ahead.tip.Height <= c.Tip().Height {
		c.ahead.Store(nil)
	}
	if c.NeedsSnapshot() || c.Tip().Height < height {
		return errors.New("the disk did not give back a snapshot that it had a moment ago; replace it")
	}
	return nil
}
