// Package marks brings the signers' reading of the base chain into the signed chain, where it gives every block its status.
//
// Each signer votes for the ledger.Mark of every base block that it has judged. A producer adds the votes up, and puts the
// newest certified mark into its next block. No block waits for any of this: while under 70% of the weight reads the base
// chain, heads repeat the last mark, and statuses stand still.
//
// A producer could leave marks out, and so keep everything from becoming final. So a signer whose vote has had no effect
// sends it to the other signers too. Whoever then has a quorum's votes passes their sum to the producers, and blames one
// that goes on without it.
//
// Like package tenure this is a pure machine, with no clock, disk, socket or goroutine. It saves nothing, since a vote for a
// mark is true for ever and binds its signer to nothing.
package marks

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	// MaxOwn is for how many of its fork's newest base blocks a signer votes. Signers whose forks differ at the top, or
	// whose base nodes lag, then still agree on the newest block that a quorum of them shares.
	MaxOwn = ledger.FinalDepth
	// Tick is the longest that the caller may leave between two steps.
	Tick = 250 * time.Millisecond

	// patienceBlocks is how many blocks a producer may make without a mark that it was given, however slow they are.
	// Those that may have been in flight by then come on top.
	patienceBlocks = 3
	// Votes and proofs are repeated after repeatAfter. The pause between votes then doubles, since all signers send to all
	// for as long as 30% of the weight has lost its base node.
	repeatAfter, longestPause = time.Second, 8 * time.Second
)

// Config describes a signer or a producer.
type Config struct {
	Self   ledger.Key
	Crypto tenure.Crypto
}

// Facts are what the node knows without this machine.
type Facts struct {
	Tip *ledger.Tip
	// Own has the marks that this node would vote for, newest first: up to MaxOwn, which the tip takes. It is empty unless
	// the node may vote.
	Own       []ledger.Mark
	Producers []ledger.Key // that may have a turn soon
	Acting    ledger.Key   // the one whose turn it is, or zero
}

// A Send is a message for some peers.
type Send struct {
	To      []ledger.Key
	Message Message
}

// Output is what a Step asks of its caller.
type Output struct {
	Sends []Send
	// LeftOut says that the acting producer has made blocks for too long without a mark that this signer gave it.
	LeftOut bool
}

// A Machine is one node's part in certifying marks. It is not safe for concurrent use.
type Machine struct {
	config Config
	tip    *ledger.Tip
	tally  tally

	own      []*Vote // for the marks of Facts.Own
	repeatAt time.Time
	pause    time.Duration

	given    gift
	passedAt time.Time // when a proof was last sent to the producers
}

// A gift is the first certified mark that a producer was given, and has yet to include.
type gift struct {
	to         ledger.Key
	baseHeight uint64
	height     uint64 // of the tip then
	at         time.Time
}

// New returns a machine that has heard no vote.
func New(config Config, tip *ledger.Tip) *Machine {
	return &Machine{config: config, tip: tip, tally: newTally(config.Crypto, tip.Signers)}
}

// Newest returns the newest certified mark that the chain lacks, or nil.
func (m *Machine) Newest() *ledger.CertifiedMark { return m.tally.newest }

// Receive takes a peer's message. Its effects come with the next Step.
func (m *Machine) Receive(now time.Time, from ledger.Key, message Message) {
	signer, member := m.tip.Signers.Index(from)
	if !member {
		return
	}
	switch message := message.(type) {
	case *Vote:
		if message.Signers == m.tip.Signers.Hash() && message.Supersedes(m.tip.Mark) {
			m.tally.addVote(now, signer, message)
		}
	case *Proof:
		if message.Signers == m.tip.Signers.Hash() && message.Supersedes(m.tip.Mark) {
			m.tally.addProof(now, signer, &message.CertifiedMark)
		}
	}
}

// Step takes in the present facts, and does what is due.
func (m *Machine) Step(now time.Time, f Facts) (out Output) {
	if f.Tip.Signers.Hash() != m.tip.Signers.Hash() {
		m.tally, m.own = newTally(m.config.Crypto, f.Tip.Signers), nil
	}
	if f.Tip.Mark != m.tip.Mark {
		m.tally.forgetBelow(f.Tip.Mark)
	}
	m.tip = f.Tip
	self, votes := f.Tip.Signers.Index(m.config.Self)
	if votes {
		out.Sends = m.vote(now, f, self)
	}
	m.tally.count(now)
	if !votes || m.Newest() == nil || !f.Tip.TakesMark(m.Newest().Mark) {
		m.given = gift{}
		return out
	}
	out.Sends = append(out.Sends, m.passOn(now, f)...)
	g := m.given
	out.LeftOut = f.Tip.Producer == g.to && f.Tip.Height >= g.height+patienceBlocks+f.Tip.Window()-1 && now.Sub(g.at) > repeatAfter+tenure.WaitLimit(f.Tip)
	return out
}

// vote sends a new vote to the producers. Those that the chain has not taken in time go to the other signers as well.
func (m *Machine) vote(now time.Time, f Facts, self int) (sends []Send) {
	cast := m.own
	m.own = nil
	for _, mark := range f.Own {
		if i := slices.IndexFunc(cast, func(v *Vote) bool { return v.Mark == mark }); i >= 0 {
			m.own = append(m.own, cast[i])
			continue
		}
		vote := &Vote{Mark: mark, Signers: f.Tip.Signers.Hash(), Signature: m.config.Crypto.Vote(mark.Statement())}
		m.own, sends = append(m.own, vote), append(sends, Send{f.Producers, vote})
		m.tally.addVote(now, self, vote)
	}
	if len(sends) > 0 {
		// A calm chain takes a mark within two blocks. Base blocks that come faster do not put off a repeat that is due.
		first := now.Add(repeatAfter + 2*f.Tip.BlockInterval())
		if m.pause = repeatAfter; len(sends) == len(m.own) || first.Before(m.repeatAt) {
			m.repeatAt = first
		}
	}
	if len(m.own) == 0 || now.Before(m.repeatAt) {
		return sends
	}
	m.repeatAt, m.pause = now.Add(m.pause), min(2*m.pause, longestPause)
	everyone := slices.Clone(f.Producers)
	for _, signer := range f.Tip.Signers.Signers {
		if signer.Key != m.config.Self {
			everyone = append(everyone, signer.Key)
		}
	}
	for _, vote := range m.own {
		sends = append(sends, Send{everyone, vote})
	}
	return sends
}

// passOn gives the producers the newest certified mark, since liars may have voted to the signers alone. A producer's time
// runs on through its new turns, and through newer marks, until it has included one that is as new as the first.
func (m *Machine) passOn(now time.Time, f Facts) []Send {
	if m.given.to != f.Acting || m.given.baseHeight <= f.Tip.Mark.BaseHeight {
		m.given = gift{to: f.Acting, baseHeight: m.Newest().BaseHeight, height: f.Tip.Height, at: now}
	} else if now.Sub(m.passedAt) < repeatAfter {
		return nil
	}
	m.passedAt = now
	return []Send{{f.Producers, &Proof{*m.Newest()}}}
}
