package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Costs for choosing between replay and a snapshot, in units of one replayed transfer.
const (
	blockCost    = 1000
	pieceCost    = 6000
	snapshotCost = 200_000 // besides its pieces: high enough that a short absence skips no block
)

const (
	// surveyPeers are asked for their snapshots. Honest nodes take theirs at the same heights.
	surveyPeers = 5
	// surveyGrace is how long the others have once one has answered.
	surveyGrace = 300 * time.Millisecond
	// piecesAtOnce is 48 MiB in flight, which fills 2 Gbit/s across the world.
	piecesAtOnce = 16
	// pieceTries is how many times all peers are asked for a piece before the snapshot is given up.
	pieceTries = 8
)

var errNoSnapshot = errors.New("no peer offers a snapshot that would help")

// savings returns the test for a snapshot that is quicker than replay, or nil if none can be.
func (s *Syncer) savings(next []*ledger.Tip) func(offer) bool {
	from, total := next[0].Height-1, uint64(0)
	for _, tip := range next {
		total += uint64(tip.Count) + blockCost
	}
	each := total / uint64(len(next))
	if known := max(s.tracker.View().Goal, next[len(next)-1].Height); known-from <= max(snapshotCost/each, s.leastSkip()) {
		return nil
	}
	return func(o offer) bool {
		return o.height-from > max((snapshotCost+uint64(o.pieces)*pieceCost)/each, s.leastSkip())
	}
}

// leastSkip is how many blocks the node would rather replay than skip. One that keeps bodies has to
// fetch them anyway, and lacks history until it has.
func (s *Syncer) leastSkip() uint64 {
	const keeperReplayBlocks = 256
	if s.keepBodies {
		return keeperReplayBlocks
	}
	return 0
}

// getAccounts gives a chain its first state. It prefers a peer's snapshot to building the opening balances. On
// a new network nothing is anchored yet, so it builds them without waiting for a peer.
func (s *Syncer) getAccounts(ctx context.Context) error {
	if !s.chain.OpeningDeferred() {
		return s.jump(ctx, func(offer) bool { return true })
	}
	if s.tracker.View().Goal > s.leastSkip() {
		if err := s.jump(ctx, func(o offer) bool { return o.height > s.leastSkip() }); err == nil || isFatal(err) || ctx.Err() != nil {
			return err
		}
	}
	return fromChain(s.chain.BuildOpening())
}

// jump installs the best snapshot above the tip that passes a test and can be had.
func (s *Syncer) jump(ctx context.Context, worthwhile func(offer) bool) error {
	backers := s.survey(ctx)
	best := slices.SortedFunc(maps.Keys(backers), func(a, b offer) int {
		return cmp.Or(cmp.Compare(len(backers[b]), len(backers[a])), cmp.Compare(b.height, a.height))
	})
	err := errNoSnapshot
	for _, o := range best {
		if o.height <= s.chain.Tip().Height && !s.chain.NeedsSnapshot() || !worthwhile(o) {
			continue
		}
		err = s.install(ctx, o.height)
		if err == nil || isFatal(err) || errors.Is(err, errRetracing) {
			return err
		}
		err = fmt.Errorf("snapshot %d: %w", o.height, err)
		for _, key := range backers[o] {
			s.peers.rest(key, restAfterFailing) // so that the next survey hears others
		}
	}
	return err
}

// survey asks a few peers for their snapshots, and returns who offers each.
func (s *Syncer) survey(ctx context.Context) map[offer][]ledger.Key {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	backers, heard := map[offer][]ledger.Key{}, map[ledger.Key]bool{}
	take := func(from ledger.Key, reply []byte) error {
		var offers offerList
		if err := codec.Decode(reply, &offers); err != nil {
			return lie(err)
		}
		mu.Lock()
		defer mu.Unlock()
		if heard[from] {
			return errAgain
		} else if len(heard) == 0 {
			time.AfterFunc(surveyGrace, cancel)
		}
		heard[from] = true
		for _, o := range offers {
			s.Heard(from, o.height)
			if !slices.Contains(backers[o], from) {
				backers[o] = append(backers[o], from)
			}
		}
		return nil
	}
	var askers sync.WaitGroup
	for range surveyPeers {
		askers.Go(func() { _ = s.ask(ctx, question{request: request{kind: kindOffers}, take: take}) }) // no answer is no offer
	}
	askers.Wait()
	return backers
}

func (s *Syncer) install(ctx context.Context, height uint64) error {
	if err := s.addHeads(ctx, height); err != nil {
		return err
	}
	install, err := s.chain.BeginInstall(height)
	if errors.Is(err, chain.ErrNoMandate) {
		return s.retrace(s.ahead.from - 1)
	}
	if err != nil {
		return fromChain(err)
	}
	defer install.Abort()
	began := time.Now()
	// The first piece proves that the snapshot exists, and how many more there are.
	if err := s.fetchPiece(ctx, install, height, 0, 1); err != nil {
		return err
	}
	missing := install.Missing()
	s.log.Info("fetching a snapshot from peers", "height", height, "pieces", len(missing)+1)
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(piecesAtOnce)
	for _, index := range missing {
		group.Go(func() error { return s.fetchPiece(inner, install, height, index, pieceTries) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if height > 0 && !s.ahead.admitted(s.tracker) {
		return errNotAdmitted
	}
	if err := install.Finish(); err != nil {
		return fromChain(err)
	}
	s.ahead = headerRange{}
	s.installed.Inc()
	s.log.Info("installed a snapshot", "height", height, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

func (s *Syncer) fetchPiece(ctx context.Context, install *chain.Install, height uint64, index uint32, tries int) error {
	q := question{
		request: request{kind: kindPiece, height: height, number: uint64(index)},
		bytes:   accounts.PieceBytes,
		take: func(_ ledger.Key, piece []byte) error {
			err := install.Put(index, piece)
			if errors.Is(err, chain.ErrInvalid) {
				return lie(err)
			}
			return fromChain(err)
		},
	}
	for {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := s.ask(ctx, q)
		tries--
		if err == nil || isFatal(err) || tries == 0 {
			return err
		}
		wait.For(ctx, lastRetry)
	}
}
