package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// While a signer waits for missing members, it names them in waitingFile, among its votes. StopWaiting renames that file to
// stopFile, and the signer deletes it to say that it has gone on. So only someone who may change the signer's votes can end
// the wait. The admin address would not do, since it asks for no password.
const (
	waitingFile = "waiting"
	stopFile    = "stop-waiting"

	coldStartPoll     = 100 * time.Millisecond
	stopWaitingWithin = 5 * time.Second
)

// answersForBucket reports whether the node has one that outlasts its data.
func (c *Config) answersForBucket() bool { return c.Archive != nil && !c.Archive.InData }

// ownBucket returns tenure.Config's Bucket.
func (n *Node) ownBucket() func() tenure.Bucket {
	if !n.config.answersForBucket() {
		return nil
	}
	return func() tenure.Bucket { return describeBucket(n.archive.Backup(), n.archive.Identity()) }
}

func describeBucket(backup *archive.Backup, identity archive.Identity) tenure.Bucket {
	if !backup.IsListed() || !identity.IsRead {
		return tenure.Bucket{Unread: true, Name: identity.Name}
	}
	newest, _ := backup.Newest()
	return tenure.Bucket{Newest: newest, Reached: backup.Reached(), Stopped: backup.TailHasStopped(), Outside: identity.IsOutside, Name: identity.Name}
}

// Awaited returns the signers and listed gateways without which this node will not finish its cold start.
func (n *Node) Awaited() []ledger.Key {
	if keys := n.votes.awaited.Load(); keys != nil {
		return *keys
	}
	return nil
}

// noteAwaited follows each step of the rules.
func (l *loop) noteAwaited(state tenure.State) {
	if state.NoWitness {
		l.votes.awaited.Store(new(l.machine.Missing()))
	} else if before := l.votes.awaited.Swap(nil); before != nil && state.Phase == tenure.Wary && l.machine.GoesWithoutMissing() {
		l.log.Warn("no longer waiting for members that may know of later blocks", "missing", l.nameMembers(l.machine.Missing()))
	}
}

func (n *Node) nameMembers(keys []ledger.Key) string {
	tip, names := n.chain.Tip(), make([]string, len(keys))
	for i, key := range keys {
		names[i] = "newcomer " + key.Short()
		if s, member := tip.Signers.Index(key); member {
			names[i] = "signer " + cmp.Or(tip.Signers.Signers[s].Name, key.Short())
		} else if g := slices.IndexFunc(tip.Settings.Gateways, func(g ledger.Member) bool { return g.Key == key }); g >= 0 {
			names[i] = "gateway " + cmp.Or(tip.Settings.Gateways[g].Name, key.Short())
		}
	}
	return strings.Trim(strconv.Quote(strings.Join(names, ", ")), `"`) // other operators chose the names, which must not control a terminal
}

// heedOperators tells the rules of a signer that waits when its operators end that wait: by StopWaiting, or by approving a
// change that unlists the missing gateways and waits for nobody else.
func (n *Node) heedOperators(ctx context.Context) error {
	disk := n.config.FS
	waiting, stop := disk.PathJoin(n.config.VotesDir, waitingFile), disk.PathJoin(n.config.VotesDir, stopFile)
	for wait.For(ctx, coldStartPoll) {
		if n.Awaited() == nil {
			continue
		}
		// A request that an earlier process left, or that came back with an image, is no consent to this wait.
		if err := disk.Remove(stop); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for shown := ""; n.Awaited() != nil && ctx.Err() == nil; wait.For(ctx, coldStartPoll) {
			if missing := n.nameMembers(n.Awaited()); missing != shown {
				shown = missing
				if err := durable.WriteFile(disk, waiting, []byte(missing)); err != nil {
					n.log.Warn("stop-waiting will not work; use accept-lost-votes --without-witness in its place", "why", err)
				}
			}
			if disk.Remove(stop) == nil {
				n.inbox.post(tenure.StopWaiting{})
			}
			for _, change := range n.offers.Prompt() { // any other lies on disks for long, while the gateways that it unlists go on confirming
				n.inbox.post(tenure.Relisted{Epoch: change.Epoch, Gateways: change.Settings.Gateways})
			}
		}
		_ = disk.Remove(waiting) // if it stays, StopWaiting finds that nobody takes it up
	}
	return nil
}

// ErrNotWaiting is StopWaiting's answer if the signer has no such wait to end.
var ErrNotWaiting = errors.New("this signer is not waiting for missing members, so nothing was changed. " +
	"Either it votes already, or it has yet to read the base chain, hear from 70% of the weight and catch up: `quillway doctor` says which")

// StopWaiting has a running signer finish its cold start without the members that are missing, and names them.
func StopWaiting(ctx context.Context, disk vfs.FS, votesDir string) (missing string, err error) {
	waiting, stop := disk.PathJoin(votesDir, waitingFile), disk.PathJoin(votesDir, stopFile)
	isThere := func(path string) bool { _, err := disk.Stat(path); return !errors.Is(err, fs.ErrNotExist) }
	soon := func(done func() bool) bool {
		for end := time.Now().Add(stopWaitingWithin); !done(); {
			if time.Now().After(end) || !wait.For(ctx, coldStartPoll) {
				return false
			}
		}
		return true
	}
	if !soon(func() bool { return isThere(waiting) }) { // the signer may only just have started
		return "", ErrNotWaiting
	}
	file, err := disk.Open(waiting)
	if err != nil {
		return "", err
	}
	names, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err == nil {
		err = disk.Rename(waiting, stop)
	}
	if err != nil {
		return "", err
	}
	if !soon(func() bool { return !isThere(stop) }) && disk.Rename(stop, waiting) == nil {
		return "", ErrNotWaiting
	}
	return string(names), nil
}
