// Package chain owns a node's copy of the signed chain: its blocks on disk, the
// accounts that they lead to, and the snapshots that keep a restart short.
//
// A block arrives in two steps. Hold checks it and puts it on disk; Commit, given
// its certificate, makes it the tip. Held blocks form a tree above the tip, so that
// several can be in flight. Together the two logs, of bodies and of
// heads, are the write-ahead log of the accounts: Open loads the newest good
// snapshot and replays them for as far as they are intact. Whatever the disk has
// lost, the result is a true, if older, chain.
//
// The package trusts its callers with the signatures of transfers and the
// certificates of blocks, and with nothing else. It never talks to a peer.
package chain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/patient"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// How many heights share a segment file. Both are part of the format on disk.
const (
	headsPerSegment  = 1024
	bodiesPerSegment = 32
)

const bodiesDir = "bodies"

var (
	// ErrInvalid means that a block, head or piece can never be part of this chain.
	ErrInvalid = errors.New("invalid")
	// ErrStale means that a call was meant for another tip than the present one.
	ErrStale = errors.New("the chain's tip is elsewhere")
	// ErrNotFound means that the chain has not reached a height, or has no such snapshot.
	ErrNotFound = errors.New("this node does not have it")
	// ErrPruned means that a block's transfers were dropped or skipped by a snapshot, or its head likewise.
	ErrPruned = errors.New("this node no longer keeps the block's transfers; ask a gateway that keeps them all")
	// ErrDamaged means that the disk lost something. Damaged lists it until it is repaired.
	ErrDamaged = errors.New("damaged on this node's disk; it will be fetched again from peers")
	// ErrUnread comes with ErrDamaged or ErrPruned if a read has failed or given wrong bytes. The disk may then have the block all the same.
	ErrUnread = store.ErrUnread
)

// Config says where a chain lives.
type Config struct {
	NewestRules uint32 // 0 means ledger.NewestRuleVersion

	FS      vfs.FS
	Dir     string
	Genesis *ledger.Genesis
	// Balances is the path of the opening balances. Without it they are derived
	// on a devnet, and otherwise have to be installed from peers.
	Balances string
	// DeferOpening leaves a chain that has no use for the opening balances yet without them,
	// until BuildOpening or an install. They take long to build, and peers may have moved on.
	DeferOpening bool
	// MemoryBytes, unless 0, is the most that the process may use. The chain refuses to load accounts that need more.
	MemoryBytes uint64
	// KeepBodies stops the chain from dropping any body that Release has not allowed it to.
	KeepBodies bool
	// FinalGrace is the least time for which a body is kept after it has become final, so that clients can prove that it is.
	FinalGrace time.Duration
	// HoldForGateways is for a signer with KeepBodies. Its chain remembers how far it was Released, through
	// snapshots and restarts, and keeps some Room on its disk.
	HoldForGateways bool
	// MayHoldLater is for any signer. Its chain may be one that KeepsAllHeads.
	MayHoldLater bool
	// Self is the node's key, and KeptHeads how many it keeps below its first body, or 0 for the default. See oldheads.go.
	Self      ledger.Key
	KeptHeads uint64
	// BeforeTip, unless nil, is called while a new tip's head is being saved. No reader sees that tip until both are done.
	// Open calls it too. Its error counts as a failed write.
	BeforeTip func(height uint64) error
	// BeforeAccounts, unless nil, is called by Open before the slow part of its work, with a way to read the heads meanwhile.
	BeforeAccounts func(preview func() *Chain)
	Log            *slog.Logger
	Metrics        prometheus.Registerer // may be nil
}

// A tipView is the chain at one height. Its fields never change, but later commits change the accounts that
// state points to.
type tipView struct {
	*headState
	state   *accounts.State
	recent  []recentBlock // ending with the tip
	changed chan struct{} // closed when the view is replaced
	missing bool          // the opening balances have not been installed
}

// Chain is safe for concurrent use.
type Chain struct {
	config  Config
	log     *slog.Logger
	metrics *metrics
	heads   *store.Log
	bodies  *store.Log

	view      atomic.Pointer[tipView]
	ahead     atomic.Pointer[headState] // heads above the tip, on the way to a snapshot; or nil
	confirmed atomic.Uint64             // see KeepHeads
	final     atomic.Uint64
	firstBody atomic.Uint64
	released  atomic.Uint64

	hasBalances    atomic.Bool // the balances file loaded, and can be served
	warnOfBalances sync.Once
	deferred       atomic.Bool // the opening balances were put off, and BuildOpening has not tried them

	dropMu       wait.Mutex // keeps CloseGap from lowering firstBody over bodies that are being dropped
	droppedBelow uint64
	savedDropped atomic.Uint64 // see released.go
	grace        grace

	wantedFirstHead   atomic.Uint64
	headsDroppedBelow uint64 // guarded by dropMu

	writeMu    wait.Mutex // one change of the tip or the heads at a time
	schedule   schedule
	savedAhead []*ledger.Signed // by the last write of heads, if that was a SaveAhead
	slowSyncs  atomic.Bool

	stateMu sync.RWMutex // holds readers back while a snapshot replaces the state

	held       heldBlocks
	snapshots  *snapshots
	damage     damage
	unscrubbed unscrubbed
	hashes     oldHashes
	signers    signerCache
	writeTimer writeTimer
}

// Open recovers the chain in a folder, or starts one. Damage costs blocks, which
// peers can supply again; it is never a reason to fail.
func Open(config Config) (*Chain, error) {
	if config.Genesis.Opening.Accounts == 0 {
		return nil, errors.New("the genesis has no opening balances")
	}
	c := &Chain{config: config, log: config.Log}
	if c.log == nil {
		c.log = slog.New(slog.DiscardHandler)
	}
	if config.BeforeTip == nil {
		c.config.BeforeTip = func(uint64) error { return nil }
	}
	fs := config.FS
	err := c.checkMemory(config.Genesis.Opening.Accounts)
	if err != nil {
		return nil, err
	}
	if c.snapshots, err = openSnapshots(patient.Without(fs), fs.PathJoin(config.Dir, "snapshots")); err != nil {
		return nil, err
	}
	if c.heads, err = store.Open(fs, fs.PathJoin(config.Dir, "heads"), headsPerSegment); err != nil {
		return nil, err
	}
	if c.bodies, err = store.Open(fs, fs.PathJoin(config.Dir, bodiesDir), bodiesPerSegment); err != nil {
		return nil, errors.Join(err, c.heads.Close())
	}
	if err := c.openHashes(); err != nil {
		return nil, errors.Join(err, c.heads.Close(), c.bodies.Close())
	}
	if config.BeforeAccounts != nil {
		config.BeforeAccounts(c.preview)
	}
	err = c.loadDropped()
	if err == nil {
		err = c.recover()
	}
	if err == nil {
		err = c.CheckRules(c.Tip())
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.metrics = newMetrics(config.Metrics, c)
	return c, nil
}

// Run takes snapshots, drops old bodies and looks for damage. It returns nil
// when ctx ends, or the error of a failed write.
func (c *Chain) Run(ctx context.Context) error {
	group, inner := errgroup.WithContext(ctx)
	group.Go(func() error { return c.keepSnapshots(inner) })
	group.Go(func() error { return c.resume(inner) })
	group.Go(func() error { return c.keepScrubbing(inner) })
	group.Go(func() error { return c.reread(inner) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// Close ends all writing; call it after Run has returned. Reads go on giving true
// answers, so the accounts' memory is freed only when the Chain is unreachable.
func (c *Chain) Close() error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	return errors.Join(c.heads.Close(), c.bodies.Close(), c.hashes.log.Close())
}

// publish replaces the view, drops the held blocks that have lost, and wakes those who wait for a change.
func (c *Chain) publish(v *tipView) {
	c.held.mu.Lock()
	defer c.held.mu.Unlock()
	c.held.on, v.changed = v, make(chan struct{})
	c.held.prune()
	if old := c.view.Swap(v); old != nil {
		close(old.changed)
	}
}

// Changed returns a channel that is closed when the tip next changes.
func (c *Chain) Changed() <-chan struct{} { return c.view.Load().changed }

// Tip returns the highest committed block.
func (c *Chain) Tip() *ledger.Tip { return c.view.Load().tip }

// History returns the history root for the header after the tip.
func (c *Chain) History() ledger.Hash { return c.view.Load().history.root() }

// Draft returns an empty draft of the block after the tip.
func (c *Chain) Draft() *accounts.Draft {
	_, _, draft := c.Next()
	return draft
}

// Next returns Tip, History and Draft for one and the same height.
func (c *Chain) Next() (*ledger.Tip, ledger.Hash, *accounts.Draft) {
	for {
		v := c.view.Load()
		if draft := v.state.Draft(v.tip.Genesis, v.tip.Settings); c.view.Load() == v {
			return v.tip, v.history.root(), draft
		}
	}
}

// NeedsSnapshot reports whether the chain lacks even the opening balances. Until they
// are built or a snapshot is installed it holds no block, and knows nothing of any account.
func (c *Chain) NeedsSnapshot() bool { return c.view.Load().missing }

// Account returns an account and the height that it reflects, which is the tip's
// at some moment during the call.
func (c *Chain) Account(key ledger.Key) (accounts.Account, uint64) {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	return c.view.Load().state.Account(key)
}

// Senders is Account for the sender of each transfer, all at one height.
func (c *Chain) Senders(transfers []ledger.Transfer, into []accounts.Account) uint64 {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	return c.view.Load().state.Senders(transfers, into)
}

// ProveAccount returns a proof of an account and the block whose state root it
// leads to, or accounts.ErrUnknownAccount.
func (c *Chain) ProveAccount(key ledger.Key) (*ledger.AccountProof, *ledger.Signed, error) {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	proof, height, err := c.view.Load().state.Prove(key)
	if err != nil {
		return nil, nil, err
	}
	signed, err := c.Signed(height)
	return proof, signed, err
}

// ProveOpening returns a proof of an account under the genesis's state root, from the balances file. It returns
// accounts.ErrUnknownAccount if the genesis lacks the account, and ErrNotFound if that file is missing or wrong.
func (c *Chain) ProveOpening(key ledger.Key) (*ledger.AccountProof, error) {
	now, _, err := c.ProveAccount(key) // accounts never move
	opening := c.config.Genesis.Opening
	switch {
	case err != nil:
		return nil, err
	case now.Position >= opening.Accounts:
		return nil, accounts.ErrUnknownAccount
	case c.config.Balances == "":
		return nil, ErrNotFound
	}
	file, err := c.config.FS.Open(c.config.Balances)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	proof, err := accounts.ProveSaved(file, now.Position, opening.Root)
	if errors.Is(err, accounts.ErrBadPiece) {
		c.warnOfBalances.Do(func() {
			c.log.Warn("the balances file is damaged; put a sound copy in its place", "path", c.config.Balances)
		})
		return nil, ErrNotFound
	}
	return proof, err
}

// SetFinal says that blocks up to a height are final. No others are ever dropped.
func (c *Chain) SetFinal(height uint64) {
	if c.final.Swap(height) != height {
		c.snapshots.wake()
	}
}

func invalid(height uint64, why error) error {
	return fmt.Errorf("block %d is %w: %w", height, ErrInvalid, why)
}
