package peer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// No operator tells a node its bandwidth, so it finds that out while it sends replies. In each round it sends probes behind
// its frames, to signers drawn by weight. If most are echoed in time, the estimate rises. If not, replies stop until
// a round is timely, and the estimate falls to what really left meanwhile. Liars are a minority of most
// draws, so they can neither hide a queue for long nor feign one.
const (
	probesPerRound = 9
	// lateAfter is how much longer than its link's round trip a probe may take.
	lateAfter  = 40 * time.Millisecond
	leastRound = 50 * time.Millisecond
	// maxHold bounds the stop, since the signers may have been cut off.
	maxHold = time.Second
	// restAfter is how long after the last round no reply can still be in a queue. One that waits gets a slice far sooner.
	restAfter = 2 * maxHold
	// Signers that are short of processor time echo late too, and callers must not starve for that. So a stop that did not
	// help is followed by one part in creditParts of what was sent meanwhile.
	creditParts = 8

	firstBytesPerSecond = 512 << 10
	leastBytesPerSecond = 256 << 10
	// The estimate is at least frameMargin times what frames have lately taken. Operators provide 1.5 times that.
	frameMargin = 1.25
	frameMemory = 4 // beats
	// fallMemory after its last fall, the estimate is fresh again, since the cause may have been a pause.
	fallMemory = 15 * time.Second

	// A rise that was wrong shows only two rounds later, and its queue drains only in what frames leave of the uplink. So
	// a fresh estimate rises in a round by startStep of that spare part, or by lastStep of itself if that is more.
	// After a fall it rises by firstStep of itself, and by twice as much in each further round, up to lastStep.
	startStep = 1.0 / 2
	firstStep = 1.0 / 32
	lastStep  = 1.0 / 8
)

// A capacity is the estimate of the uplink's rate. The uplink's lock guards it.
type capacity struct {
	found, step float64
	fellAt      time.Time
	usedUntil   time.Time // the end of the last round, if that used at least half of the estimate
	frames      float64   // bytes in a beat, of late
	framesSeen  int64
}

func newCapacity() capacity { return capacity{found: firstBytesPerSecond, step: startStep} }

// bytesPerSecond never falls to what frames alone are taking. Busy signers echo late on any link, and would otherwise talk
// the estimate down until replies got nothing. On a link that is really full, late probes still stop the replies.
func (c *capacity) bytesPerSecond() float64 { return max(c.found, leastBytesPerSecond, c.forFrames()) }

func (c *capacity) forFrames() float64 { return frameMargin * c.frames / beatInterval.Seconds() }

func (c *capacity) beat(frameBytes int64) {
	c.frames += (float64(frameBytes-c.framesSeen) - c.frames) / frameMemory
	c.framesSeen = frameBytes
	if time.Since(c.fellAt) >= fallMemory {
		c.found, c.step = max(c.found, c.forFrames()), startStep
	}
}

// presume raises the estimate to what the operator should have provided, unless the link has ever shown its own limit.
func (c *capacity) presume(bytesPerSecond float64) {
	if c.fellAt.IsZero() {
		c.found = max(c.found, bytesPerSecond)
	}
}

// rise follows a round in which no queue showed. Its probes left at its start, so that says something only if the
// estimate was being used just before.
func (c *capacity) rise(usedBytes int64, began time.Time) {
	now, round := c.bytesPerSecond(), time.Since(began)
	if began.Sub(c.usedUntil) <= maxYield+lookEvery {
		spare := 1 - c.frames/beatInterval.Seconds()/now
		step := min(c.step, max(c.step*spare, lastStep))
		c.found, c.step = now*(1+step), max(c.step, min(2*c.step, lastStep))
	}
	if c.usedUntil = (time.Time{}); float64(usedBytes) >= now*round.Seconds()/2 {
		c.usedUntil = time.Now()
	}
}

// fall follows a round that lasted until its queue had gone. A pause of the node looks the same, so one fall is bounded.
func (c *capacity) fall(usedBytes int64, round time.Duration) {
	now := c.bytesPerSecond()
	c.found, c.step = min(max(float64(usedBytes)/round.Seconds(), now/4), now*0.85), firstStep
	c.usedUntil, c.fellAt = time.Time{}, time.Now()
}

// A probe stands for the draws that fell on one signer.
type probe struct {
	link     *link
	draws    int
	dueAt    time.Time
	echoedAt time.Time
}

// An echo is a peer's answer to the probe of one round.
type echo struct {
	link  *link
	round uint32
}

// keepProbing runs rounds for as long as replies are being sent.
func (m *Mesh) keepProbing() {
	u := m.uplink
	var round uint32
	isClear := func() bool {
		round++
		least := time.Now().Add(leastRound)
		probes := m.sendProbes(round)
		timely := len(probes) == 0 || m.awaitEchoes(round, probes)
		wait.For(m.ctx, time.Until(least))
		return timely
	}
	for endedAt := (time.Time{}); ; endedAt = time.Now() {
		// A round begins with a slice, when the uplink is thought to be empty. So a queue shows that the estimate is too high.
		select {
		case <-m.ctx.Done():
			return
		case <-u.busy:
		}
		began, before := time.Now(), u.usedBytes()
		if isClear() {
			used := u.usedBytes() - before
			u.change(func() { u.capacity.rise(used, began) })
			continue
		}
		u.change(func() { u.held = true })
		var used int64
		var took time.Duration
		var cleared bool
		firstLate := round
		for until := time.Now().Add(maxHold); !cleared && time.Now().Before(until); cleared = isClear() {
			used, took = u.usedBytes()-before, time.Since(began)
		}
		u.change(func() {
			if u.held = false; !cleared {
				u.credit, used = used/creditParts, 0 // it is not known to have left
			}
			// The first probes after a rest had no reply in front of them, so their queue was not the estimate's doing.
			// Nor was one that the very next probes missed: they left as the replies stopped, when such a queue is longest.
			if !cleared || began.Sub(endedAt) < restAfter && round > firstLate+1 {
				u.capacity.fall(used, took)
			}
		})
	}
}

// sendProbes draws connected signers at even steps through their weight, so a heavy one has just its share of the draws.
func (m *Mesh) sendProbes(round uint32) (probes []*probe) {
	signers, links, total := *m.uplink.signers.Load(), m.liveLinks(), 0.0
	links = slices.DeleteFunc(links, func(l *link) bool { return signers[l.key] == 0 })
	rand.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	for _, l := range links {
		total += signers[l.key]
	}
	reached := rand.Float64()
	for _, l := range links {
		before := int(reached)
		reached += probesPerRound * signers[l.key] / total
		if draws := int(reached) - before; draws > 0 {
			l.probed.Store(round)
			l.send(Bulk, message{kind: kindProbe, call: round})
			probes = append(probes, &probe{link: l, draws: draws, dueAt: time.Now().Add(l.keepalives[Votes].roundTrip() + lateAfter)})
		}
	}
	return probes
}

// awaitEchoes reports whether most draws were echoed when they were due, as soon as that is known.
func (m *Mesh) awaitEchoes(round uint32, probes []*probe) bool {
	for {
		timely, late, open, next := 0, 0, 0, maxHold
		for _, p := range probes {
			switch left := time.Until(p.dueAt); {
			case !p.echoedAt.IsZero() && !p.echoedAt.After(p.dueAt):
				timely += p.draws
			case left <= 0:
				late += p.draws
			default:
				open, next = open+p.draws, min(next, left)
			}
		}
		if timely > late+open || late >= timely+open {
			return timely > late
		}
		select {
		case <-m.ctx.Done():
			return true
		case <-time.After(next):
		case e := <-m.echoes:
			if i := slices.IndexFunc(probes, func(p *probe) bool { return p.link == e.link }); i >= 0 && e.round == round {
				probes[i].echoedAt = time.Now()
			}
		}
	}
}

// hearEcho passes on only the first echo of the probe that the link was last sent, so liars cannot crowd others' out.
func (l *link) hearEcho(round uint32) {
	if round != 0 && l.probed.CompareAndSwap(round, 0) {
		select {
		case l.mesh.echoes <- echo{l, round}:
		default:
		}
	}
}
