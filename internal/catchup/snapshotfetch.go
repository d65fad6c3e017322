package catchup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// surveysToFinish is how near its end a fetch must be to stay with a snapshot once a newer is offered.
const surveysToFinish = 2

var errSuperseded = errors.New("peers offered a newer one")

// A snapshotFetch is one turn at fetching a snapshot from some peers.
//
// Peers keep two snapshots, so on a slow link the chosen one is gone before its last piece has come. The fetch therefore
// moves on while they still have both it and the next. They can then send just the accounts that changed between the two.
type snapshotFetch struct {
	*Syncer
	chosen     offer
	offeredBy  backers
	worthwhile func(offer) bool
	turnEnds   time.Time

	provenPieces int          // of the last snapshot that gave any. A later one has at least as many.
	left, taken  atomic.Int64 // pieces: still missing, and taken since the last survey
	movingOn     atomic.Bool
}

// fetchSnapshot installs the chosen snapshot, or one that succeeds it.
func (s *Syncer) fetchSnapshot(ctx context.Context, chosen offer, offeredBy backers, worthwhile func(offer) bool) error {
	f := &snapshotFetch{
		Syncer: s, chosen: chosen, offeredBy: offeredBy, worthwhile: worthwhile, turnEnds: time.Now().Add(firstTurn << s.lap.doublings),
	}
	for {
		before := s.chain.LastHead().Height
		err := f.installWhileBacked(ctx)
		// On a quick chain the heads alone outlast a snapshot. A new turn would skip further, and so throw them away.
		gotHeads := s.chain.LastHead().Height > before && s.hasHonestSigner(f.offeredBy)
		if err == nil || isFatal(err) || errors.Is(err, errRetracing) || errors.Is(err, errNotAdmitted) || f.provenPieces == 0 && !gotHeads {
			return err
		}
		offers := s.survey(ctx, surveyAgain)
		next, found := f.successor(offers)
		if !found || ctx.Err() != nil || !s.hasHonestSigner(offers[next]) && f.mustYield(offers) {
			return err
		}
		f.chosen, f.offeredBy = next, offers[next]
	}
}

// installWhileBacked gives a snapshot up once few peers offer it and they must yield, or once it is time to move on.
func (f *snapshotFetch) installWhileBacked(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.left.Store(0)
	f.taken.Store(0)
	f.movingOn.Store(false)
	watching.Go(func() {
		for surveyed := time.Now(); wait.For(ctx, surveyAgain-time.Since(surveyed)); {
			surveyed = time.Now()
			offers := f.survey(ctx, surveyAgain)
			if ctx.Err() != nil {
				return
			}
			left, taken := f.left.Load(), f.taken.Swap(0)
			f.lag.far.Store(taken > 0 && f.hasHonestSigner(f.offeredBy))
			if taken > 0 {
				f.log.Info("still fetching a snapshot", "height", f.chosen.height, "pieces_left", left)
			}
			_, superseded := f.successor(offers)
			if superseded && left > surveysToFinish*taken {
				f.movingOn.Store(true) // the pieces on their way would take up the link even if they were cancelled
			}
			if superseded && len(offers[f.chosen]) == 0 || !f.hasHonestSigner(offers[f.chosen]) && f.mustYield(offers) {
				cancel()
			}
		}
	})
	return f.installOrRetrace(ctx)
}

// mustYield reports whether a few backers have to make way, because many offer another snapshot or their turn is over.
// Whoever alone has a snapshot sets the pace of its pieces, and could otherwise keep the node for days.
func (f *snapshotFetch) mustYield(offers map[offer]backers) bool {
	maps.Copy(f.offeredBy, offers[f.chosen]) // one that is busy sending pieces may miss a survey
	if !f.hasHonestSigner(f.offeredBy) && !time.Now().Before(f.turnEnds) && f.anotherMayHelp(f.offeredBy) {
		f.lap.cutShort = true
		return true
	}
	for o, b := range offers {
		if f.hasHonestSigner(b) && o.height > f.chain.Tip().Height && f.worthwhile(o) {
			return true
		}
	}
	return false
}

// successor returns a newer snapshot that is as sure to exist as the chosen one. So liars cannot draw the node away
// from an honest peer by inventing one.
func (f *snapshotFetch) successor(offers map[offer]backers) (_ offer, found bool) {
	newer := maps.Clone(offers)
	maps.DeleteFunc(newer, func(o offer, b backers) bool {
		return o.height <= f.chosen.height || !f.worthwhile(o) || !f.hasHonestSigner(b) && !f.areTheSameFew(b, offers[f.chosen])
	})
	if len(newer) == 0 {
		return offer{}, false
	}
	return heaviest(newer, func(b backers) float64 { return b.share(nil) }), true
}

// areTheSameFew reports whether few offered the chosen snapshot, and these backers include one of those, and all
// that still offer it.
func (f *snapshotFetch) areTheSameFew(b, stillOffering backers) bool {
	common := func(other backers) (count int) {
		for key := range other {
			if _, both := b[key]; both {
				count++
			}
		}
		return count
	}
	return !f.hasHonestSigner(f.offeredBy) && common(f.offeredBy) > 0 && common(stillOffering) == len(stillOffering)
}

// installOrRetrace goes back for the skipped heads that a snapshot needs, for as long as they come. It returns
// errRetracing if it has gone back to the tip, where blocks may do as well.
func (f *snapshotFetch) installOrRetrace(ctx context.Context) error {
	for {
		skipped := f.tracker.View().Skipped
		err := f.install(ctx, f.chosen.height)
		if !errors.Is(err, errRetracing) {
			return err
		}
		switch view := f.awaitVerdicts(ctx); {
		case view.Skipped >= skipped || ctx.Err() != nil:
			return errNoHeads
		case view.Skipped == 0:
			return errRetracing
		}
	}
}

func (f *snapshotFetch) install(ctx context.Context, height uint64) error {
	if err := f.addHeads(ctx, height); err != nil {
		return err
	}
	install, err := f.chain.BeginInstall(height)
	if errors.Is(err, chain.ErrNoMandate) {
		if err := f.addMandate(ctx); err != nil {
			return err
		}
		install, err = f.chain.BeginInstall(height)
	}
	if err != nil {
		return fromChain(err)
	}
	defer install.Abort()
	began := time.Now()
	// The first piece proves that the snapshot exists, and how many more there are.
	first, pace := []uint32{0}, urgent
	for len(first) < f.provenPieces {
		first, pace = append(first, uint32(len(first))), piecemeal
	}
	err = f.fetchPieces(ctx, install, first, pace)
	if install.Pieces() == 0 || isFatal(err) {
		return cmp.Or(err, errSuperseded)
	}
	if f.provenPieces == 0 {
		f.log.Info("fetching a snapshot from peers", "height", height, "pieces", install.Pieces())
	}
	f.provenPieces = install.Pieces()
	for tries := 1; len(install.Missing()) > 0; tries++ {
		if f.movingOn.Load() {
			return errSuperseded
		}
		err := f.fetchPieces(ctx, install, install.Missing(), piecemeal)
		if err != nil && (isFatal(err) || errors.Is(err, chain.ErrStale) || tries == pieceTries || !wait.For(ctx, lastRetry)) {
			return err
		}
	}
	if height > 0 && !f.ahead.admitted(f.tracker) {
		return errNotAdmitted
	}
	if err := install.Finish(); err != nil {
		return fromChain(err)
	}
	f.ahead = headerRange{}
	f.installed.Inc()
	f.log.Info("installed a snapshot", "height", height, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// fetchPieces asks for pieces in order. So after a move, those that the node holds are brought up to date first.
func (f *snapshotFetch) fetchPieces(ctx context.Context, install *chain.Install, indexes []uint32, pace pace) error {
	var parts []uint64
	for _, index := range indexes {
		parts = append(parts, uint64(index))
	}
	return f.ask(ctx, question{
		request: request{kind: kindPiece, height: f.chosen.height},
		parts:   parts,
		bytes:   accounts.PieceBytes,
		pace:    pace,
		enough:  f.movingOn.Load,
		hashFor: func(number uint64) ledger.Hash { return install.Summary(uint32(number)) },
		take: func(a answer) error {
			err := install.Put(uint32(a.number), a.reply)
			if errors.Is(err, chain.ErrInvalid) {
				return lie(err)
			}
			f.taken.Add(1)
			f.left.Store(int64(len(install.Missing())))
			return fromChain(err)
		},
	})
}
