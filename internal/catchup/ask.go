package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// No wait in this file depends on how peers have behaved, since a peer could then choose it.
const (
	// hedgeDelay, and the time that the answer takes at usualBytesPerSecond, is how long one peer has before
	// another is asked too.
	hedgeDelay          = 150 * time.Millisecond
	usualBytesPerSecond = 8 << 20
	// A round ends when nothing has come for callLimit, and the time that its window takes at slowestBytesPerSecond.
	callLimit             = 3 * time.Second
	slowestBytesPerSecond = 128 << 10
	// A second copy of an answer of largeBytes or more uses enough bandwidth to be rationed.
	largeBytes = 64 << 10
	// A few copies of an answer of hugeBytes or more fill a narrow link for longer than a round would last.
	hugeBytes = 4 * largeBytes
	// maxCopies bounds the calls that are open for one part.
	maxCopies = 16
)

// A pace says how hard a question presses.
type pace struct {
	wait    time.Duration // before another peer is asked for a part
	window  int           // the parts that are on their way at once
	perPeer int           // of which one peer is asked for so many
	hedges  float64       // the second copies that each good answer pays for
	credit  float64       // and those that a round begins with, for each part in its window
}

var (
	// urgent is for what a vote or a wallet may be waiting for.
	urgent = pace{wait: hedgeDelay, window: 32, perPeer: 8, hedges: 0.5, credit: 1}
	// patient is for blocks that are fetched many at a time, and so wait for each other on this node's link. A
	// peer must read a whole block to serve any of it, so one peer is asked for all of a usual block.
	// It has no credit: at 100 Mbit/s all the runs of every block are overdue, and each would come twice.
	patient = pace{wait: time.Second, window: 32, perPeer: 16, hedges: 0.5}
	// piecemeal is for snapshots. It has 48 MiB in flight, which fills 2 Gbit/s across the world. Below about
	// 200 Mbit/s every piece is overdue, so it is sparing with second copies.
	piecemeal = pace{wait: 1500 * time.Millisecond, window: 16, perPeer: 2, hedges: 0.05, credit: 1}
)

var (
	errLie        = errors.New("a peer's answer is false")
	errOvertaken  = errors.New("the call was no longer needed")
	errLacking    = errors.New("no peer that answered has it")
	errUnanswered = errors.New("no peer has answered; check this node's connections")
)

func lie(why error) error { return fmt.Errorf("%w: %w", errLie, why) }

// A question is a request, and how to get it answered.
type question struct {
	request
	// parts, if it is set, has the request made once with each of these numbers.
	parts []uint64
	bytes int  // about how large one answer is
	pace  pace // urgent, unless it is set

	hint          ledger.Key // is asked first
	claimantsOnly bool       // only peers that claim the request's height are asked
	old           bool       // few signers keep the answer, so listed gateways are asked before them
	spreads       bool       // many like it are asked at once, more than one peer's link takes

	// hashFor, if it is set, gives the request's hash for each part.
	hashFor func(number uint64) ledger.Hash
	// enough, if it is set, can end the round early. The parts that are already on their way are still taken.
	enough func() bool
	// take checks an answer and uses it. After errLie or errLacking other peers are tried. Answers for
	// different parts are taken concurrently.
	take func(a answer) error
	// denied, if it is set, hears of each peer that says it lacks the answer.
	denied func(by ledger.Key)
}

// An answer is what one peer sent for one part.
type answer struct {
	from   ledger.Key
	number uint64
	reply  []byte
}

// A round is a hedged request. It asks for each part, and asks another peer too whenever a fixed wait has
// passed. That peer is drawn by weight, so it is honest seven times in ten, whatever the others have done.
type round struct {
	*Syncer
	*question
	window  []*part  // on their way
	later   []uint64 // not yet asked for
	sources map[ledger.Key]*source
	ended   chan *call
	calls   sync.WaitGroup
	open    int // calls that have yet to be sent to ended
	denials int
	// spare is how many more second copies of large parts may be asked for. When this node's own link is what
	// is slow every part is overdue, and unlimited copies would slow it further.
	spare float64
	// progressAt is when the round began, or last had a good answer.
	progressAt time.Time
}

type part struct {
	number uint64
	calls  []*call   // oldest first
	owed   int       // calls to make as soon as there is a peer for them
	dueAt  time.Time // when to ask another peer too; zero until the first is asked

	mu    sync.Mutex // lets one answer at a time be taken
	taken bool
}

// isTaken waits for the answers that are being checked. The limit of a round is for peers, and a node that
// held its own slowness against them would throw every long answer away, and never catch up.
func (p *part) isTaken() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.taken
}

type call struct {
	part   *part
	to     ledger.Key
	began  time.Time
	hedges bool
	cancel context.CancelFunc
	// Set when it ends.
	bytes   int
	verdict error
}

// A source is what one round has seen of a peer.
type source struct {
	open     int
	favoured bool      // it is given more parts without a draw
	activeAt time.Time // when it last gave a part, or was asked while it owed none
	failedAt time.Time // when it last lacked a part, lied or broke off
}

// ask returns nil once every part is taken. Otherwise it returns errLacking, errUnanswered, or an error of take or ctx.
func (s *Syncer) ask(ctx context.Context, q question) error {
	if q.parts == nil {
		q.parts = []uint64{q.number}
	}
	if q.pace == (pace{}) {
		q.pace = urgent
	}
	q.pace.wait += time.Duration(q.bytes) * time.Second / usualBytesPerSecond
	width := min(len(q.parts), q.pace.window)
	limit := q.limitFor(width)
	r := round{Syncer: s, question: &q, later: q.parts, sources: map[ledger.Key]*source{}, ended: make(chan *call), spare: 2 + q.pace.credit*float64(width)}
	r.progressAt = time.Now()

	defer r.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	const ticksPerWait = 10
	ticker, stalled := time.NewTicker(q.pace.wait/ticksPerWait), time.NewTimer(limit)
	defer ticker.Stop()
	for r.dispatch(ctx); len(r.window) > 0; r.dispatch(ctx) {
		if r.open == 0 {
			return r.failure()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-stalled.C:
			more := r.timeForCopies()
			if slices.ContainsFunc(r.window, (*part).isTaken) {
				more = limit
			}
			if more <= 0 {
				return r.failure()
			}
			stalled.Reset(more)
		case <-ticker.C:
			r.spare += float64(q.pace.wait) / float64(ticksPerWait*r.sparePeriod())
		case c := <-r.ended:
			if err := r.weigh(c); err != nil {
				return err
			} else if c.verdict == nil {
				r.progressAt = time.Now()
				stalled.Reset(limit)
			}
		}
	}
	return nil
}

// limitFor is how long so many answers may take, if they share the slowest link.
func (q *question) limitFor(answers int) time.Duration {
	return callLimit + time.Duration(answers*q.bytes)*time.Second/slowestBytesPerSecond
}

// timeForCopies is how much longer a round waits for huge answers, because its own second copies have shared the link with
// the first. To begin again would throw all of them away, and end the same way. If most peers deny having some heads, the
// silent ones are more likely withholding them. Few may honestly have a snapshot, and its fetch has a limit of its own.
func (r *round) timeForCopies() time.Duration {
	if r.bytes < hugeBytes || r.kind != kindPiece && r.denials >= r.open {
		return 0
	}
	return r.limitFor(min(r.open, len(r.window)+maxCopies)) - time.Since(r.progressAt)
}

// sparePeriod is the time that earns one more second copy. For huge answers it grows while none comes, until even the slowest
// link carries copies faster than they are asked for.
func (r *round) sparePeriod() time.Duration {
	const waitsPerSpare = 4
	period := waitsPerSpare * r.pace.wait
	if r.bytes < hugeBytes {
		return period
	}
	return max(period, min(time.Since(r.progressAt), 2*r.limitFor(1)))
}

func (r *round) failure() error {
	if r.denials > 0 {
		return errLacking
	}
	return errUnanswered
}

// dispatch makes the calls that are owed or due.
func (r *round) dispatch(ctx context.Context) {
	if r.enough != nil && r.enough() {
		r.later, r.window = nil, slices.DeleteFunc(r.window, func(p *part) bool { return len(p.calls) == 0 })
	}
	for len(r.window) < r.pace.window && len(r.later) > 0 {
		r.window, r.later = append(r.window, &part{number: r.later[0], owed: 1}), r.later[1:]
	}
	peers := sync.OnceValue(func() []candidate { return r.peers.candidates(r.question, r.chain.Tip()) })
	for _, p := range r.window {
		for p.owed > 0 && r.launch(ctx, p, peers(), false) {
			p.owed--
		}
		// Only a hedge moves dueAt. If a replacement did too, liars could each fail just in time, one after another.
		due := !p.dueAt.IsZero() && !time.Now().Before(p.dueAt) && r.open > 0
		if due && (r.bytes < largeBytes || r.spare >= 1) && r.launch(ctx, p, peers(), true) {
			r.spare--
		}
	}
}

// choose returns the peer to ask for a part. A hedge is always drawn by weight, and may fall on a peer that
// lacked the answer a while ago. Any other call goes to a peer that is serving well, if there is one.
func (r *round) choose(p *part, peers []candidate, hedges bool) (ledger.Key, bool) {
	var free []candidate
	for _, c := range peers {
		s := r.sources[c.key]
		if s == nil {
			s = &source{favoured: c.key == r.hint && !c.lied}
			r.sources[c.key] = s
		}
		switch {
		case s.open >= r.pace.perPeer, s.open > 0 && time.Since(s.activeAt) >= r.pace.wait:
		case !s.failedAt.IsZero() && (!hedges || time.Since(s.failedAt) < r.pace.wait):
		case slices.ContainsFunc(p.calls, func(open *call) bool { return open.to == c.key }):
		default:
			free = append(free, c)
		}
	}
	if i := slices.IndexFunc(free, func(c candidate) bool { return c.key == r.hint }); i >= 0 && !hedges && r.sources[r.hint].favoured {
		return r.hint, true
	}
	if i := slices.IndexFunc(free, func(c candidate) bool { return r.sources[c.key].favoured }); i >= 0 && !hedges {
		return free[i].key, true
	}
	if p.dueAt.IsZero() && r.isSpread() {
		return draw(free, candidate.promiseWhileBusy)
	} else if p.dueAt.IsZero() {
		return draw(free, candidate.promise)
	}
	return draw(free, candidate.weight)
}

// isSpread leaves out questions of several parts. Those are bound by bytes, and more of them at once would only crowd a thin link.
func (q *question) isSpread() bool { return q.spreads && len(q.parts) == 1 }

// launch calls a peer for a part, and reports whether there was one to call.
func (r *round) launch(ctx context.Context, p *part, peers []candidate, hedges bool) bool {
	to, ok := r.choose(p, peers, hedges)
	if !ok {
		return false
	}
	if len(p.calls) == maxCopies {
		r.abandon(p.calls[1]) // never the first, which may be the only peer that has the answer
	}
	wanted, cancel := context.WithCancel(ctx)
	c, s := &call{part: p, to: to, began: time.Now(), hedges: hedges, cancel: cancel}, r.sources[to]
	if s.open == 0 {
		s.activeAt = c.began
	}
	s.favoured = s.favoured || p.dueAt.IsZero()
	if hedges || p.dueAt.IsZero() {
		p.dueAt = c.began.Add(r.pace.wait)
	}
	p.calls = append(p.calls, c)
	s.open++
	r.open++
	end := func() {}
	if r.isSpread() {
		end = r.peers.noteCall(to)
	}
	r.calls.Go(func() {
		c.verdict = r.put(wanted, c)
		end()
		if errors.Is(c.verdict, errLie) {
			// A lie can cost a pairing to refute, and new keys cost nothing. So the next peer is not asked at once.
			r.count("false", c.bytes)
			r.log.Debug("a peer gave a false answer", "peer", c.to, "error", c.verdict)
			r.peers.rest(c.to, restAfterLying)
			wait.For(wanted, time.Until(c.began.Add(hedgeDelay)))
		}
		select {
		case r.ended <- c:
		case <-ctx.Done():
		}
	})
	return true
}

// put makes a call and has its answer taken. It runs on the call's own goroutine.
func (r *round) put(ctx context.Context, c *call) error {
	asked := r.request
	asked.number = c.part.number
	if r.hashFor != nil {
		asked.hash = r.hashFor(asked.number)
	}
	reply, err := r.call(ctx, c.to, asked)
	c.bytes = len(reply)
	c.part.mu.Lock()
	defer c.part.mu.Unlock()
	switch {
	case c.part.taken || ctx.Err() != nil:
		return errOvertaken
	case err != nil:
		return errUnanswered
	case len(reply) > 0:
		err = r.take(answer{c.to, asked.number, reply})
		c.part.taken = !errors.Is(err, errLie) && !errors.Is(err, errLacking)
		return err
	case r.denied != nil:
		r.denied(c.to)
	}
	return errLacking
}

// weigh notes how a call ended. An error ends the round.
func (r *round) weigh(c *call) error {
	r.open--
	p, s := c.part, r.sources[c.to]
	r.release(c)
	switch err := c.verdict; {
	case errors.Is(err, errOvertaken):
		return nil
	case errors.Is(err, errUnanswered):
		r.count("failed", 0)
		r.peers.rest(c.to, restAfterFailing)
	case errors.Is(err, errLie): // launch has dealt with it
	case errors.Is(err, errLacking):
		r.count("lacking", c.bytes)
		r.peers.rest(c.to, restAfterLacking)
		r.widen(c)
	default:
		r.count("good", c.bytes)
		s.favoured, s.activeAt, s.failedAt = true, time.Now(), time.Time{}
		r.spare += r.pace.hedges
		if c.hedges { // it overtook an earlier call, so the link was not what was slow
			r.spare++
		}
		r.spare = min(r.spare, float64(r.pace.window))
		r.window = slices.DeleteFunc(r.window, func(other *part) bool { return other == p })
		for len(p.calls) > 0 {
			r.abandon(p.calls[0])
		}
		return err
	}
	s.favoured, s.failedAt, p.owed = false, time.Now(), min(p.owed+1, maxCopies)
	if r.kind == kindHeads {
		r.peers.update(c.to, func(s *peerScore) { s.claim = min(s.claim, r.height-1) })
	}
	return nil
}

// widen follows a denial. When few peers have the answer it searches faster, with the first part only.
func (r *round) widen(denied *call) {
	r.denials++
	if denied.hedges && denied.bytes == 0 {
		r.spare++
	}
	p, most := denied.part, maxCopies
	if r.bytes >= hugeBytes {
		most /= 4
	}
	for _, c := range p.calls {
		if time.Since(c.began) < r.pace.wait {
			most--
		}
	}
	if r.denials > 1 && p.number == r.parts[0] && p.owed+1 < most {
		p.owed++
	}
}

// abandon gives up a call that is no longer needed. A peer that was overdue is not relied on for a while.
func (r *round) abandon(c *call) {
	r.release(c)
	if time.Since(c.began) >= r.pace.wait {
		r.sources[c.to].favoured = false
		r.peers.rest(c.to, restAfterFailing)
	}
}

func (r *round) release(c *call) {
	c.cancel()
	if i := slices.Index(c.part.calls, c); i >= 0 {
		c.part.calls = slices.Delete(c.part.calls, i, i+1)
		r.sources[c.to].open--
	}
}
