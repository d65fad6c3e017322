// Package decision says what a client does next, and whom it believes. It sees only what kind of reply each gateway gave:
// it has no clock, network or proofs.
//
// sdk/typescript/src/decision.ts is the same decision. Both must pass the scripted cases of testdata/cases.txt.
package decision

import "slices"

// A Goal is what a call wants. Any goal is met by one good reply. They differ in what ends a call that gets none.
type Goal uint8

const (
	// Read wants something that may not exist. A refusal is only one gateway's opinion, so it counts once every other
	// has had its chance.
	Read Goal = iota
	// Fetch wants something that must exist. A refusal counts only if every gateway gives one, and so does a hole.
	Fetch
	// Search is Read in history. A gateway with a hole says so for ever, so that ends the call too, and the caller
	// can look for another proof.
	Search
	// ProveAbsent wants an account, or else the best evidence that there is none. No proof shows that, so it is the
	// word of every gateway that can answer.
	ProveAbsent
	// Try wants something that the caller can do without. Each gateway is asked once.
	Try
	// Pay wants transfers taken. No refusal ends it, since only a proof may say that a payment has failed.
	Pay
)

// A Kind is what one reply amounts to.
type Kind uint8

const (
	// Good has passed the caller's check.
	Good Kind = iota
	// Old is true, but another gateway may well have a newer one.
	Old
	// Outdated is true, but too old to give to the caller.
	Outdated
	// Absent says that there is no such account.
	Absent
	// Refused says that the request can never succeed.
	Refused
	// Hole says that the gateway lacks the blocks that the answer depends on.
	Hole
	// Busy says that the gateway may answer soon: it is overloaded, behind or catching up.
	Busy
	// Slow ran out of time, and the next request will get more.
	Slow
	// Failed is no answer, or a false one.
	Failed
	// Early failed for a reason that has passed, or soon will, and is no cause to leave the gateway.
	Early
	// Fatal has proven something that no other gateway, and no waiting, could mend.
	Fatal
)

// A Reply is one gateway's part in a round.
type Reply struct {
	Kind Kind
	// Height is the block that an Old reply is from, or the first block of a Hole. It is 0 if that is not known.
	Height uint64
}

// A Round is one pass over the gateways, in which each is asked in turn.
type Round struct {
	Gateways int
	Replies  []Reply // so far
	// Overdue says that the call has lasted as long as one gateway gets to answer, and that busy ones have had their last chance.
	Overdue bool
}

// An Action is what to do next.
type Action uint8

const (
	// AskNext goes on to the next gateway.
	AskNext Action = iota
	// AskAgain drops the last reply, and asks its gateway once more.
	AskAgain
	// Pause backs off, and begins a new round.
	Pause
	// Accept ends the call with a reply's answer.
	Accept
	// Fail ends the call with a reply's error.
	Fail
)

// Next returns the next action, and for Accept and Fail the place of the reply to believe. The round has at least one reply.
func Next(goal Goal, round Round) (_ Action, reply int) {
	last := len(round.Replies) - 1
	switch kind := round.Replies[last].Kind; {
	case kind == Good:
		return Accept, last
	case kind == Fatal:
		return Fail, last
	case kind == Early:
		return AskAgain, 0
	case len(round.Replies) < round.Gateways:
		return AskNext, 0
	case round.has(Old):
		return Accept, round.highest(Old)
	}
	return withoutAnswer(goal, round)
}

// withoutAnswer judges a whole round in which no reply can be accepted.
func withoutAnswer(goal Goal, round Round) (_ Action, reply int) {
	// A gateway that is up may be the honest one, so it gets some time. One that is down may stay so for hours.
	mayYetAnswer := round.has(Slow) || round.has(Busy) && !round.Overdue
	switch {
	case goal == Pay:
	case goal == Try, round.isAll(Refused):
		return Fail, len(round.Replies) - 1
	case (goal == Read || goal == Search) && round.has(Refused):
		return Fail, round.highest(Refused)
	case goal == Search && round.has(Hole) && !round.has(Slow):
		return Fail, round.highest(Hole) // which leaves the most blocks to search below it
	case goal == Fetch && round.Overdue && round.namesOnlyHoles():
		return Fail, round.highest(Hole)
	case goal == ProveAbsent && round.has(Absent) && !round.has(Outdated) && !mayYetAnswer:
		return Fail, round.highest(Absent)
	}
	return Pause, 0
}

func (r Round) has(kind Kind) bool {
	return slices.ContainsFunc(r.Replies, func(reply Reply) bool { return reply.Kind == kind })
}

func (r Round) isAll(kind Kind) bool {
	return !slices.ContainsFunc(r.Replies, func(reply Reply) bool { return reply.Kind != kind })
}

// namesOnlyHoles is false if any gateway is unavailable without naming blocks, as when its bucket is down for a while.
func (r Round) namesOnlyHoles() bool {
	return !slices.ContainsFunc(r.Replies, func(reply Reply) bool { return reply.Kind != Hole || reply.Height == 0 })
}

// highest returns the place of the reply of a kind that has the greatest height, and of the last if several have.
func (r Round) highest(kind Kind) (place int) {
	var height uint64
	for i, reply := range r.Replies {
		if reply.Kind == kind && reply.Height >= height {
			place, height = i, reply.Height
		}
	}
	return place
}
