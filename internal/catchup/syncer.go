// Package catchup fetches from peers what a node lacks, and serves them what they lack: heads,
// blocks, snapshots, and whatever the disk has damaged.
//
// It believes no peer. Heads are checked against certificates and put to the judge, bodies against
// heads, and pieces of a snapshot against a signed root. It commits to the chain itself, and only
// what the judge admits. It knows nothing of turns or votes.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

const (
	// headStart is left to the node to commit the next block by itself.
	headStart = 100 * time.Millisecond
	// After a failure the wait doubles from firstRetry to lastRetry.
	firstRetry = 25 * time.Millisecond
	lastRetry  = 500 * time.Millisecond
	// stallPatience is how long the syncer fails before it says so, and before a node that keeps
	// every body settles for a snapshot.
	stallPatience = 10 * time.Second
)

// Config describes a Syncer.
type Config struct {
	Genesis *ledger.Genesis
	Chain   *chain.Chain
	Judge   *finality.Judge
	Network peer.Network
	// KeepBodies makes the node replay every block, unless no peer has them.
	KeepBodies bool
	Log        *slog.Logger          // may be nil
	Metrics    prometheus.Registerer // may be nil
}

// A Syncer is safe for concurrent use.
type Syncer struct {
	genesis    *ledger.Genesis
	chain      *chain.Chain
	judge      *finality.Judge
	network    peer.Network
	keepBodies bool
	log        *slog.Logger

	peers   roster
	heard   chan struct{}
	stalled atomic.Pointer[error]
	server  *server

	answers      *prometheus.CounterVec
	fetchedBytes prometheus.Counter
	committed    prometheus.Counter
	installed    prometheus.Counter
}

// New returns a Syncer, which can Serve and FetchBlock before it is Run.
func New(config Config) *Syncer {
	factory := promauto.With(config.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "quillway_catchup_" + name, Help: help})
	}
	return &Syncer{
		genesis: config.Genesis, chain: config.Chain, judge: config.Judge, network: config.Network, keepBodies: config.KeepBodies,
		log:    cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		peers:  roster{network: config.Network, standings: map[ledger.Key]*standing{}},
		heard:  make(chan struct{}, 1),
		server: newServer(config.Chain, config.Judge, counter("served_bytes_total", "Bytes of answers given to peers.")),
		answers: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quillway_catchup_answers_total", Help: "Peers' answers, by what they were worth.",
		}, []string{"worth"}),
		fetchedBytes: counter("fetched_bytes_total", "Bytes of answers from peers."),
		committed:    counter("blocks_total", "Blocks committed by catching up."),
		installed:    counter("snapshots_total", "Snapshots installed from peers."),
	}
}

func (s *Syncer) count(worth string, bytes int) {
	s.answers.WithLabelValues(worth).Inc()
	s.fetchedBytes.Add(float64(bytes))
}

// Heard notes a peer's unproven claim that its tip has a height. It never blocks.
func (s *Syncer) Heard(from ledger.Key, height uint64) {
	s.peers.update(from, func(peer *standing) { peer.claim = max(peer.claim, height) })
	if height > s.chain.Tip().Height {
		select {
		case s.heard <- struct{}{}:
		default:
		}
	}
}

// Stalled says what the node has long been waiting for, or is nil.
func (s *Syncer) Stalled() error {
	if why := s.stalled.Load(); why != nil {
		return *why
	}
	return nil
}

// Run catches up and repairs until ctx ends or the disk fails.
func (s *Syncer) Run(ctx context.Context) error {
	group, inner := errgroup.WithContext(ctx)
	group.Go(func() error { return s.traceWanted(inner) })
	group.Go(func() error { return s.follow(inner) })
	group.Go(func() error { return s.repair(inner) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// A diskError stops the node. Any other error is a reason to try again.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

// fromChain sorts an error of a call that writes to the chain.
func fromChain(err error) error {
	if err == nil || errors.Is(err, chain.ErrStale) || errors.Is(err, chain.ErrInvalid) || errors.Is(err, chain.ErrDamaged) {
		return err
	}
	return diskError{err}
}

func isFatal(err error) bool { return errors.As(err, new(diskError)) }

// A streak is a run of failures at one height.
type streak struct {
	height       uint64
	since        time.Time
	lackingSince time.Time // no peer has had the next body since
	retry        time.Duration
}

// follow keeps the chain up with the peers' claims and the valid anchors.
func (s *Syncer) follow(ctx context.Context) error {
	var failures streak
	for ctx.Err() == nil {
		judged, committed := s.judge.Changed(), s.chain.Changed()
		tip, view := s.chain.Tip(), s.judge.View()
		target := s.target(view)
		if tip.Height != failures.height || target <= tip.Height && !s.chain.NeedsSnapshot() {
			failures = streak{height: tip.Height}
			s.stalled.Store(nil)
		}
		switch {
		case s.chain.NeedsSnapshot():
		case target <= tip.Height:
			s.idle(ctx, judged, committed)
			continue
		case target == tip.Height+1 && !sleep(ctx, headStart, committed):
			continue
		}
		err := s.advance(ctx, &failures)
		if isFatal(err) {
			return err
		}
		if err != nil && s.chain.Tip().Height == tip.Height && ctx.Err() == nil {
			s.noteFailure(&failures, err)
			sleep(ctx, failures.retry, judged)
		}
	}
	return nil
}

// target is the height worth fetching to. Until every anchor is judged, that is only as far as the valid ones.
func (s *Syncer) target(view *finality.View) uint64 {
	if !view.Settled || view.Halted {
		return view.Goal
	}
	return max(view.Goal, s.peers.highestClaim())
}

// idle waits for news. If none comes, it may have been lost, so some peer is taken to have a block more.
func (s *Syncer) idle(ctx context.Context, judged, committed <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-judged:
	case <-committed:
	case <-s.heard:
	case <-time.After(time.Second + s.genesis.BlockInterval()):
		if connected := s.network.Connected(); len(connected) > 0 {
			s.Heard(connected[rand.IntN(len(connected))], s.chain.Tip().Height+1)
		}
	}
}

func (s *Syncer) noteFailure(failures *streak, err error) {
	if failures.since.IsZero() {
		failures.since = time.Now()
	}
	failures.retry = min(max(2*failures.retry, firstRetry), lastRetry)
	// A peer's bare claim is no reason to worry anyone.
	proven := s.judge.View().Goal > failures.height || s.chain.NeedsSnapshot() || errors.Is(err, chain.ErrInvalid)
	if proven && time.Since(failures.since) >= stallPatience {
		why := fmt.Errorf("waiting for what follows block %d: %w", failures.height, err)
		if s.stalled.Swap(&why) == nil {
			s.log.Warn("cannot catch up, and will keep trying", "error", why)
		}
	}
}

// advance moves the tip by a batch of blocks or by a snapshot.
func (s *Syncer) advance(ctx context.Context, failures *streak) error {
	if s.chain.NeedsSnapshot() {
		return s.jump(ctx, func(offer) bool { return true })
	}
	tips, err := s.nextHeads(ctx)
	if err != nil {
		return err
	}
	if saves := s.savings(tips); saves != nil && !s.keepBodies {
		if err := s.jump(ctx, saves); err == nil || isFatal(err) {
			return err
		}
	}
	if err = s.replay(ctx, tips); !errors.Is(err, errLacking) || s.chain.Tip().Height != failures.height {
		failures.lackingSince = time.Time{}
		return err
	}
	if failures.lackingSince.IsZero() {
		failures.lackingSince = time.Now()
	}
	if s.keepBodies && time.Since(failures.lackingSince) < stallPatience {
		return err
	}
	if jumpErr := s.jump(ctx, func(offer) bool { return true }); jumpErr != nil {
		return errors.Join(err, jumpErr)
	}
	return nil
}

// sleep reports whether the whole time passed before ctx ended or interrupt was closed.
func sleep(ctx context.Context, length time.Duration, interrupt <-chan struct{}) bool {
	select {
	case <-time.After(length):
		return true
	case <-interrupt:
	case <-ctx.Done():
	}
	return false
}
