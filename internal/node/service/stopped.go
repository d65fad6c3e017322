package service

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/internal/votes/locked"
	"github.com/tallyport/quillway/internal/votes/recent"
	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

// Stopped is the disk of a node that is not running. It is opened as a start would open it, but talks to no peer.
type Stopped struct {
	Role  Role
	Key   ledger.Key // zero if the key file is lost
	Chain *chain.Chain
	// Signed is the last block that a signer has signed. It is zero for other roles, and if the votes cannot be read.
	Signed finality.Block
	// VotesLost says that a signer may have signed more: its votes are missing, damaged, or a copy of unknown age.
	VotesLost bool
	Recent    *recent.Log      // a signer's newest blocks; nil for other roles
	Archive   *archive.Options // nil unless it is a gateway that keeps history
	// OtherBuckets are the addresses of more buckets to read.
	OtherBuckets []string
	Log          *slog.Logger

	service *service
	secret  ed25519.PrivateKey // nil if the key file is lost
	base    *base.Follower
	closers []io.Closer

	isSimulated bool // the base chain
}

// OpenStopped locks a node's folders until Close.
func OpenStopped(config *Config, release Release, log *slog.Logger) (*Stopped, error) {
	genesis, err := LoadGenesis(config.Genesis)
	if err != nil {
		return nil, err
	}
	n := &Stopped{Role: config.Role, Log: log, service: &service{config: config, env: Env{Release: release, FS: vfs.Default}, genesis: genesis, log: log}}
	if n.Archive, err = config.archiveOptions(vfs.Default); err != nil {
		return nil, err
	}
	for _, open := range []func() error{n.openChain, n.openBase, n.readKey, n.readVotes} {
		if err := open(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	return n, nil
}

func (n *Stopped) path(name string) string { return filepath.Join(n.service.config.Data, name) }

func (n *Stopped) openChain() error {
	s := n.service
	if _, err := os.Stat(n.path("chain")); err != nil {
		if _, noVotes := os.Stat(s.config.Votes); (noVotes != nil || n.Role != Signer) && n.Archive == nil { // votes or a bucket alone say how far it got
			return fmt.Errorf("this node has no chain: %w", err)
		}
	}
	lock, err := s.openData()
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock)
	n.Chain, err = chain.Open(chain.Config{
		FS: s.env.FS, Dir: n.path("chain"), Genesis: s.genesis, NewestRules: s.env.Release.NewestRules,
		Balances: s.config.Balances, MemoryBytes: memoryBytes(), KeepBodies: true, Log: s.log,
	})
	if err != nil {
		return fmt.Errorf("opening the chain: %w", err)
	}
	n.closers = append(n.closers, n.Chain)
	return nil
}

func (n *Stopped) openBase() error {
	s := n.service
	reading := s.config.Base
	reading.Key = "" // it posts nothing, and so needs no coins
	source, err := reading.open(ledger.Key{}, s.config.Data, &s.genesis.Base)
	if err != nil {
		return err
	}
	s.demandSignatures(source, n.Chain)
	n.isSimulated = source.Mines()
	n.base, err = base.Open(base.Config{FS: s.env.FS, Dir: n.path("base"), Genesis: s.genesis, Source: source})
	if err != nil {
		return fmt.Errorf("opening the copy of the base chain: %w", err)
	}
	n.closers = append(n.closers, n.base)
	return nil
}

func (n *Stopped) readKey() error {
	keys, err := LoadKeys(n.Role, n.service.config.Key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		n.Key, n.secret = keys.Key(), keys.Node
	}
	return err
}

func (n *Stopped) readVotes() error {
	if n.Role != Signer {
		return nil
	}
	lock, err := LockFolder(vfs.Default, n.service.config.Votes)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock)
	if n.Recent, err = recent.Open(vfs.Default, n.service.config.Votes, n.Chain); err != nil {
		return err
	}
	n.closers = append(n.closers, n.Recent)
	if n.Signed.Height, n.Signed.Hash, n.VotesLost, err = guard.Last(vfs.Default, n.service.config.Votes); errors.Is(err, register.ErrLost) {
		n.VotesLost = true
		return nil
	}
	return err
}

// LockedCopy returns one of the blocks that a signer last locked on, or nil.
func (n *Stopped) LockedCopy(hash ledger.Hash) *ledger.Block {
	if n.Recent == nil {
		return nil
	} else if block := n.Recent.Find(hash); block != nil {
		return block
	}
	return locked.Find(vfs.Default, n.service.config.Votes, hash)
}

// ReadBase brings the node's copy of the base chain up to date.
func (n *Stopped) ReadBase(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return n.base.Run(running) })
	for !n.base.Current() && n.base.Failing() == nil && wait.For(running, 10*time.Millisecond) {
	}
	stop()
	switch err := errors.Join(group.Wait(), ctx.Err()); {
	case err != nil:
		return err
	case !n.base.Current():
		return n.base.Failing()
	case !n.isSimulated:
		return nil
	}
	// A role that lost its data may since have mined a heavier fork. No reorg of its own making is as deep.
	lost := n.base.MayLag()
	err := n.base.Fork().Orphans(func(_ *base.Block, depth uint64) { lost = lost || depth >= ledger.FinalDepth })
	if lost {
		return errors.New("the base role has lost blocks that this node once read")
	}
	return err
}

// HighestAnchor returns the highest block above the tip that the tip's signers have certified, and whose anchor is above a
// base height, or in a block that the base chain has dropped: a certificate is as good there. It returns the tip's height if there is none.
func (n *Stopped) HighestAnchor(aboveBase uint64) (uint64, error) {
	tip, fork := n.Chain.Tip(), n.base.Fork()
	highest := tip.Height
	read := func(block *base.Block) {
		for _, a := range block.Anchors {
			if a.Height > highest && a.Verify(tip.Genesis.ChainID(), tip.Signers) == nil {
				highest = a.Height
			}
		}
	}
	for block := fork.Tip(); block != nil && block.Height > aboveBase; block = fork.At(block.Height - 1) {
		read(block)
	}
	err := fork.Orphans(func(block *base.Block, _ uint64) { read(block) })
	return highest, err
}

// JudgeAnchors judges the node's copy of the base chain by its own chain, and by any heads that follow its tip. It also
// reports whether the View covers all of that copy, which it does not if an anchor names a block that the chain lacks.
// Anchors whose heads the chain has skipped are judged by their links: those that the node has kept, or else moreLinks'.
func (n *Stopped) JudgeAnchors(following []ledger.Head, moreLinks func(baseHeight uint64) [][]finality.Link) (view *finality.View, whole bool, err error) {
	s := n.service
	tracker, err := finality.New(finality.Config{
		Genesis: s.genesis, Self: n.Key, Chain: n.Chain, Base: n.base, TraceBlocks: s.config.TraceBlocks, Trusted: s.config.TrustedBlock, FS: s.env.FS, Dir: n.path(node.FinalityDir),
	})
	if err != nil {
		return nil, false, fmt.Errorf("reading the anchors: %w", err)
	}
	err = cmp.Or(showLinks(tracker, n.Chain.FirstHead(), moreLinks), tracker.Show(following))
	view = tracker.View()
	return view, view.Fork.Tip().Hash == n.base.Fork().Tip().Hash, errors.Join(err, tracker.Close())
}

// showLinks answers the tracker's wants for the links of anchors below the chain's first head, for as long as it can.
func showLinks(tracker *finality.Tracker, firstHead uint64, moreLinks func(baseHeight uint64) [][]finality.Link) error {
	const atOnce, atOnceBytes = 2048, 4 << 20
	for last := (finality.Want{}); ; {
		wanted := tracker.View().Wanted
		at := slices.IndexFunc(wanted, func(w finality.Want) bool { return w.BaseHeight > 0 && w.Height < firstHead })
		if at < 0 || wanted[at] == last {
			return nil
		}
		last = wanted[at]
		answers := func(links []finality.Link) bool {
			return slices.ContainsFunc(links, func(l finality.Link) bool { return l.Answers(last) })
		}
		lists := [][]finality.Link{tracker.Links(last.BaseHeight, atOnce, atOnceBytes)}
		if !answers(lists[0]) {
			lists = moreLinks(last.BaseHeight)
		}
		if i := slices.IndexFunc(lists, answers); i >= 0 {
			if err := tracker.ShowLinks(lists[i]); err != nil {
				return err
			}
		}
	}
}

// Close unlocks the folders.
func (n *Stopped) Close() (err error) {
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
