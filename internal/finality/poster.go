package finality

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// refreshes is how many anchors the acting producer posts in a usual base interval, each of which
	// may cost a fee. The next base block then finds one that is a quarter of an interval old at most.
	refreshes = 4
	// maxPosts bounds the anchors posted on one base tip, however long it lasts.
	maxPosts = 3 * refreshes
	// standbyBaseBlocks is how many base blocks a block may go without an anchor before a standby posts one.
	standbyBaseBlocks = 2

	postLimit  = 10 * time.Second
	retryDelay = 500 * time.Millisecond
)

// A Poster keeps an anchor of the newest block waiting for the next base block. The producer of
// that block does the work; the others step in if anchors stop landing, or fall behind.
type Poster struct {
	Tracker *Tracker
	Key     ed25519.PrivateKey // of this producer
	Source  interface {
		Post(ctx context.Context, op []byte, burn uint64) error
	}
	Log *slog.Logger // may be nil
}

// Run posts anchors until ctx ends.
func (p Poster) Run(ctx context.Context) error {
	chain := p.Tracker.config.Chain
	plan := schedule{key: ledger.KeyOf(p.Key), spacing: p.Tracker.config.Genesis.BaseInterval() / refreshes}
	ticker := time.NewTicker(max(plan.spacing/refreshes, time.Millisecond))
	defer ticker.Stop()
	for failing := false; ctx.Err() == nil; {
		judged, committed := p.Tracker.Changed(), chain.Changed()
		view, now := p.Tracker.View(), time.Now()
		if height, due := plan.due(now, view, chain.Tip(), chain.Switches()); due {
			err := p.post(ctx, height, view.Fork.Tip().Height)
			plan.note(now, view, height, err == nil)
			if err != nil && !failing && ctx.Err() == nil && p.Log != nil {
				p.Log.Warn("cannot post an anchor, and will keep trying; check the base source", "error", err)
			}
			failing = err != nil
		}
		select {
		case <-judged:
		case <-committed:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

func (p Poster) post(ctx context.Context, height, baseHeight uint64) error {
	signed, err := p.Tracker.config.Chain.Signed(height)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, postLimit)
	defer cancel()
	posting := ledger.NewPosting(p.Tracker.config.Genesis.ChainID(), p.Key, signed.Anchor(), baseHeight)
	return p.Source.Post(ctx, posting.Op(), 0)
}

// A schedule decides when to post which anchor. It touches no clock or socket.
type schedule struct {
	key     ledger.Key
	spacing time.Duration

	base   ledger.Hash // the base tip at the last post
	posts  int         // on that tip
	height uint64      // of the last post
	at     time.Time   // of the last post
	retry  time.Time   // after one that failed

	seenBase ledger.Hash
	seen     [standbyBaseBlocks + 1]uint64 // the chain's height as each of the last base tips came, oldest first
}

// due returns the height to anchor now, if any.
func (s *schedule) due(now time.Time, view *View, tip *ledger.Tip, switches []uint64) (uint64, bool) {
	if base := view.Fork.Tip().Hash; base != s.seenBase && view.Settled {
		copy(s.seen[:], s.seen[1:])
		s.seenBase, s.seen[standbyBaseBlocks] = base, tip.Height
	}
	if !view.Settled || tip.Height <= view.Goal || now.Before(s.retry) {
		return 0, false
	}
	// The first switch block without an anchor goes first. An anchor above it would be invalid, since the set
	// that certified it is not in force until the switch is anchored.
	height, switching := tip.Height, false
	for i := len(switches) - 1; i >= 0 && switches[i] > view.Goal; i-- {
		height, switching = switches[i], true
	}
	// A new base tip means that the last post landed, was dropped, or is late. Each calls for another.
	newTip := view.Fork.Tip().Hash != s.base
	if tip.Producer != s.key {
		// A standby watches the anchored height, not whether anchors land: the producer may be posting stale ones.
		return height, newTip && view.Goal < s.seen[0]
	}
	return height, newTip || height != s.height && (switching || s.posts < maxPosts && now.Sub(s.at) >= s.spacing)
}

func (s *schedule) note(now time.Time, view *View, height uint64, posted bool) {
	if !posted {
		s.retry = now.Add(retryDelay)
		return
	}
	if tip := view.Fork.Tip().Hash; tip != s.base {
		s.base, s.posts = tip, 0
	}
	s.posts, s.height, s.at = s.posts+1, height, now
}
