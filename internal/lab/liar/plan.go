package liar

import (
	"encoding/binary"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A channel is one sort of thing that a Meddler can mistreat, and a tactic one way to do so.
type (
	channel string
	tactic  string
)

const (
	frames      channel = "frames"
	heard       channel = "heard"
	calls       channel = "calls"
	replies     channel = "replies"
	connections channel = "connections"

	drop      tactic = "dropped"
	refuse    tactic = "refused"
	delay     tactic = "delayed"
	trickle   tactic = "trickled"
	repeat    tactic = "repeated"
	misdirect tactic = "misdirected" // sent to every peer, on either lane
	oversize  tactic = "oversized"
	garble    tactic = "garbled"
)

var tacticsOf = map[channel][]tactic{
	frames:      {drop, drop, delay, trickle, repeat, misdirect, oversize, garble},
	heard:       {drop},
	calls:       {repeat, oversize, garble},
	replies:     {drop, refuse, delay, delay, trickle, repeat, oversize, garble},
	connections: {trickle},
}

const shortestLag, longestLag = 20 * time.Millisecond, 15 * time.Second

// A route is the messages of one kind between a meddler and one peer, or one half of a connection.
type route struct {
	channel channel
	kind    uint64
	peer    ledger.Key
	votes   bool // the frames are on the lane for votes
}

// A move is a tactic, and how hard it is pressed. The zero move does nothing.
type move struct {
	tactic tactic
	chance float64 // for each message
	lag    time.Duration
	copies int
}

// A plan gives a move for every route at every time. Meddlers with one seed have one plan, so they all
// pick on the same peers in the same way.
//
// An attacker that did everything at once would only be found out and replaced at once. So a plan changes
// from one phase to the next, and in each phase leaves much alone.
type plan struct {
	id    int
	seed  uint64
	began time.Time
}

func (p *plan) move(r route, now time.Time) move {
	length := oneOf(p.draws("", 0, 0), 3*time.Second, 10*time.Second, time.Hour)
	phase := uint64(now.Sub(p.began) / length)
	ofChannel, ofKind := p.draws(r.channel, phase, math.MaxUint64), p.draws(r.channel, phase, r.kind)

	shareOfKinds := oneOf(ofChannel, 0, 0.2, 0.5, 1)
	switch r.channel {
	case heard, connections: // which in large doses are no more than being dead
		shareOfKinds /= 4
	case calls, replies: // which are rare
		shareOfKinds += 0.5
	case frames:
		if oneOf(ofChannel, true, false) { // look well to the rules of turns, and do harm beneath them
			shareOfKinds += 0.5
			if r.votes {
				return move{}
			}
		}
	}
	shareOfPeers := oneOf(ofKind, 0.3, 0.6, 1, 1)
	if ofKind.Float64() >= shareOfKinds || p.draws("peers", phase, binary.BigEndian.Uint64(r.peer[:])).Float64() >= shareOfPeers {
		return move{}
	}
	return move{
		tactic: oneOf(ofKind, tacticsOf[r.channel]...),
		chance: oneOf(ofKind, 0.1, 0.5, 1, 1),
		lag:    time.Duration(float64(shortestLag) * math.Pow(float64(longestLag/shortestLag), ofKind.Float64())),
		copies: 1 << ofKind.IntN(7),
	}
}

// draws returns random numbers that depend only on the seed and the arguments.
func (p *plan) draws(about channel, phase, which uint64) *rand.Rand {
	hash := fnv.New64a()
	_, _ = hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(about), phase), which))
	return rand.New(rand.NewPCG(p.seed, hash.Sum64()))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
