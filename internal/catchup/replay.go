package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A replay does only what a certified block needs: see journal/a-signer-that-is-behind.md.
const (
	// Bodies that are on their way, or waiting to be committed, stay within both bounds.
	windowBlocks = 32
	windowBytes  = 64 << 20
	// checkedAtOnce bounds the blocks whose signatures are verified at once. Each uses every core, so more would
	// only delay the first.
	checkedAtOnce = 2
	// Blocks that have come share their syncs, in groups that take up to groupBytes of the window. On a slow disk they may take all of it.
	groupBytes = windowBytes / 4
)

// A body is a block that is being fetched. Once done is closed, it has either an error or a block that matches its head, and
// whose transfers are signed.
type body struct {
	tip   *ledger.Tip
	last  *ledger.Tip // of the heads that came with its own
	done  chan struct{}
	block *ledger.Block
	err   error
}

// A replayer is one replay. One goroutine sends for the bodies, and another commits them.
type replayer struct {
	*Syncer
	how            question
	inCharge       bool
	room, checkers *semaphore.Weighted
	bodies         chan *body
	fetchers       sync.WaitGroup
	executed       atomic.Uint64 // the height
	staysFor       time.Duration // see attempts
	hasFetched     atomic.Bool   // so the node has lacked blocks, and perhaps not time
	caughtUpAt     time.Time     // for the first time
}

func (s *Syncer) newReplayer() *replayer {
	return &replayer{
		Syncer: s, room: semaphore.NewWeighted(windowBytes), checkers: semaphore.NewWeighted(checkedAtOnce), bodies: make(chan *body, windowBlocks),
	}
}

// replay commits the blocks behind checked heads, fetching and checking later ones meanwhile, and then those that have been
// announced since. It sends for none after firstTurn, so that a node that is given them slowly gets to look for a snapshot again.
func (s *Syncer) replay(ctx context.Context, tips []*ledger.Tip, giver ledger.Key) error {
	// Whoever gave the heads is asked first for a block or two: it may be the only peer still within
	// reach. More are better spread over many.
	r, last := s.newReplayer(), tips[len(tips)-1]
	if r.how.hint = giver; len(tips) >= fewestLacked {
		r.how, r.inCharge = question{pace: patient}, true
		if last.Window() > 1 { // or the chain moves on by a window while one peer is waited for
			r.how.pace.wait, r.how.spreads = min(patient.wait, last.Slack()/2), true
		}
	}
	// A node that checks every signature anyway would save little by staying. One that holds these blocks is in time to vote.
	if _, holds := s.chain.InFlight(last.Hash); r.inCharge && s.trusts && !holds {
		r.staysFor = s.attempts.failed()
	}
	s.lag.beginReplay(tips[0].Height, last.Height)
	defer s.lag.replaying.Store(false)
	defer s.charge.set(Charge{})
	defer r.fetchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.fetchers.Go(func() { r.sendForAll(ctx, tips) })
	var queue []*body
	for {
		if len(queue) == 0 {
			first, ok := <-r.bodies
			if !ok {
				break
			}
			queue = append(queue, first)
		}
		if b := queue[0]; b.last != last {
			last = b.last
			s.lag.extendReplay(b.tip, last, s.tracker.View().Goal)
		}
		if s.hasNoRoom() {
			return errNoRoom
		}
		r.await(queue[0])
		for range len(r.bodies) {
			queue = append(queue, <-r.bodies)
		}
		passed, err := r.commit(queue)
		if err != nil {
			return err
		}
		s.lag.replayedBlock()
		r.room.Release(roomOf(queue[:passed]))
		queue = slices.Delete(queue, 0, passed) // so that their memory is freed along with their share of the window
	}
	if r.inCharge && ctx.Err() == nil {
		s.announced.leaveToRules()
		if s.attempts.beganAt = time.Now(); r.hasFetched.Load() {
			s.attempts = attempts{}
		}
	}
	return ctx.Err()
}

func (r *replayer) sendForAll(ctx context.Context, tips []*ledger.Tip) {
	defer close(r.bodies)
	for began := time.Now(); len(tips) > 0; {
		last := tips[len(tips)-1]
		goesOn := r.inCharge && last.Window() > 1
		if r.inCharge {
			r.charge.set(Charge{last.Height, goesOn})
		}
		for _, tip := range tips {
			if r.room.Acquire(ctx, roomFor(tip)) != nil || time.Since(began) > firstTurn {
				return
			}
			b := &body{tip: tip, last: last, done: make(chan struct{})}
			r.bodies <- b // never waits, since each takes a share of room
			if goesOn && r.awaitStream != nil {
				r.awaitStream(ctx, &tip.Header)
			}
			r.fetchers.Go(func() {
				defer close(b.done)
				b.block, b.err = r.checkedBody(ctx, tip)
			})
		}
		if !goesOn {
			return
		}
		tips = r.awaitAnnounced(ctx, last)
	}
}

// roomFor is a block's share of the window. It is at most half, so that however large blocks are, one is
// fetched while another is checked.
func roomFor(tip *ledger.Tip) int64 {
	return int64(min(max(bodyBytes(&tip.Header), windowBytes/windowBlocks), windowBytes/2))
}

func roomOf(bodies []*body) (room int64) {
	for _, b := range bodies {
		room += roomFor(b.tip)
	}
	return room
}

func (r *replayer) checkedBody(ctx context.Context, tip *ledger.Tip) (*ledger.Block, error) {
	if own := r.chain.Tip(); tip.Height <= own.Height {
		return nil, chain.ErrStale
	} else if branch := r.chain.Branch(tip.Hash); branch != nil {
		return branch[len(branch)-1], nil // its signatures were checked before it was held
	}
	if r.streamed == nil || len(r.streamed(&tip.Header)) < int(tip.Count) {
		r.hasFetched.Store(true)
	}
	block, err := r.fetchBody(ctx, &tip.Head, r.how)
	if errors.Is(err, errLacking) {
		block = r.chain.SavedBody(tip.Height, tip.Hash)
	}
	if block == nil {
		return nil, fmt.Errorf("block %d: %w", tip.Height, err)
	} else if r.trusts {
		return block, nil
	}
	if err := r.checkers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.checkers.Release(1)
	if !ledger.AllSignedParallel(r.genesis.ChainID(), block.Transfers) {
		return nil, fmt.Errorf("block %d is certified but %w: it holds a forged transfer, so its signers lied", tip.Height, chain.ErrInvalid)
	}
	return block, nil
}

// await waits for a body, unless the node gets there first by itself.
func (r *replayer) await(b *body) {
	for committed := r.chain.Changed(); r.chain.Tip().Height < b.tip.Height; committed = r.chain.Changed() {
		select {
		case <-b.done:
			return
		case <-committed:
		}
	}
}

// commit takes the tip past the first of some bodies, which has been awaited, and past as many more as can share its syncs. It
// returns how many that is.
func (r *replayer) commit(queue []*body) (passed int, err error) {
	first, group := queue[0], queue[:1]
	switch isFull := r.chain.Room() >= chain.Full; {
	case r.chain.Tip().Height >= first.tip.Height:
	case first.err != nil:
		err = first.err
	case isFull && r.chain.Held(first.tip.Hash) == nil:
		err = r.commitUnsaved(first)
	default:
		if !isFull {
			group = r.group(queue)
		}
		err = r.holdAndCommit(group)
	}
	last := group[len(group)-1].tip.Height
	if errors.Is(err, chain.ErrStale) && r.chain.Tip().Height >= last {
		err = nil
	}
	r.noteExecuted(last)
	return len(group), err
}

func (r *replayer) noteExecuted(height uint64) {
	if r.executed.Swap(height) < height {
		r.wake()
	}
}

// group returns the bodies that have come, as far as the chain can hold them at once. A slow disk waits a moment for more, or
// it would replay blocks little faster than the signers make them.
func (r *replayer) group(queue []*body) []*body {
	most, until := int64(groupBytes), time.Now()
	if r.chain.SyncsAreSlow() {
		most, until = windowBytes, until.Add(headStart)
	}
	bytes := 0
	for i, b := range queue[1:] {
		before := queue[i]
		bytes += ledger.TransferBytes(before.block.Transfers)
		if roomOf(queue[:i+1]) >= most || bytes > chain.MostBytesInFlight(before.tip.Settings) || before.tip.Switch != nil || b.tip.Switch != nil ||
			!b.comesBy(until) || b.err != nil {
			return queue[:i+1]
		}
	}
	return queue
}

func (b *body) comesBy(until time.Time) bool {
	select {
	case <-b.done:
		return true
	default:
		return time.Now().Before(until) && !wait.Unless(context.Background(), time.Until(until), b.done)
	}
}

// holdAndCommit commits the blocks of a group up to the first that fails.
func (r *replayer) holdAndCommit(group []*body) error {
	blocks, certificates := make([]*ledger.Block, len(group)), make([]ledger.Certificate, len(group))
	for i, b := range group {
		blocks[i], certificates[i] = b.block, b.tip.Certificate
	}
	good, failure := r.chain.HoldRun(blocks)
	if failure = fromChain(failure); isFatal(failure) {
		return failure
	}
	// An anchor may have come since the heads were checked.
	if i := slices.IndexFunc(group[:good], func(b *body) bool { return !r.tracker.Admits(b.tip.Height, b.tip.Hash) }); i >= 0 {
		good, failure = i, errNotAdmitted
	}
	if good == 0 {
		return failure
	}
	r.noteExecuted(group[good-1].tip.Height)
	var err error
	if r.chain.SyncsAreSlow() {
		err = r.chain.SaveAhead(blocks[:good], certificates[:good])
	}
	for _, b := range slices.Backward(group[:good]) { // each waits for its parent, so all share the first one's sync
		if err == nil {
			err = r.chain.Commit(b.tip.Hash, b.tip.Certificate)
		}
	}
	if err == nil {
		r.committed.Add(float64(good))
	}
	return cmp.Or(fromChain(err), failure)
}

// commitUnsaved takes a full signer past a block. Those who signed it have saved it, and this one fetches it again
// once it has room, unless it is archived by then.
func (s *Syncer) commitUnsaved(b *body) error {
	if s.tracker.Admits(b.tip.Height, b.tip.Hash) {
		return fromChain(s.chain.CommitUnsaved(b.block, b.tip.Certificate))
	}
	return errNotAdmitted
}
