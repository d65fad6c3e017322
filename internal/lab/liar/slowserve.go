package liar

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A producer with the tactic SlowServe proposes blocks that it has not streamed, so that every node must fetch them,
// and asks it first. It serves each at once to just enough signers, and leaves every other node waiting. Its helpers
// pledge, but neither lock nor sign, so that the signers who were left waiting are needed. They leave callers waiting too.
//
// Its first block is special, since it may lose its turn before a second. If the lie has padding, that block carries it.
// If not, that block is a lesson: it is served slowly to all, in case that teaches them to be patient.

const (
	lessonDelay = 1200 * time.Millisecond
	// sitFor is longer than any node waits for a call.
	sitFor = 10 * time.Minute
)

// slowServing is how far one lie has got.
type slowServing struct {
	lie     int
	begun   bool
	padding []ledger.Transfer // until it has been used
}

func (l *Lie) servesSlowly() bool { return l != nil && l.Tactic == SlowServe }

// readyToServeSlowly reports whether the lie's padding has been signed, and begins that if need be. The caller holds l.mu.
func (l *Liar) readyToServeSlowly(lie *Lie) bool {
	s := &l.producer.slow
	if s.lie != lie.ID {
		*s = slowServing{lie: lie.ID}
		go func() {
			padding := l.ownTransfers(lie.Padding)
			l.mu.Lock()
			defer l.mu.Unlock()
			if s.lie == lie.ID {
				s.padding = padding
			}
		}()
	}
	return s.begun || len(s.padding) == lie.Padding
}

// unstreamed returns a version of the host's block that its stream does not add up to.
func (l *Liar) unstreamed(plot *plot, p *tenure.Proposal, honest *ledger.Block) ([]version, error) {
	l.mu.Lock()
	s := &l.producer.slow
	lesson, padding := !s.begun && plot.lie.Padding == 0, s.padding
	l.mu.Unlock()

	block, draft, err := l.rebuild(p, slices.Concat(honest.Transfers[:len(honest.Transfers)-1], padding))
	if err != nil {
		return nil, err
	}
	if block.StateRoot, err = draft.Finish(l.self); err != nil {
		return nil, err
	}
	block.TimeMillis++
	bare := *p
	bare.Chunks = 0
	v := l.propose(&bare, block, nil)

	l.mu.Lock()
	defer l.mu.Unlock()
	s.begun, s.padding = true, nil
	plot.releaseAt = time.Now().Add(lessonDelay)
	if !lesson {
		plot.releaseAt, plot.served = time.Now().Add(sitFor), bareQuorum(l.chain().Tip().Signers, plot.lie.Accomplices)
		l.did(plot.lie, "blocks_sat_on")
	}
	if len(padding) > 0 {
		l.did(plot.lie, "padded_blocks")
	}
	return []version{v}, nil
}

// bareQuorum returns the accomplices, and as few other signers as make a quorum with them.
func bareQuorum(set *ledger.SignerSet, accomplices []ledger.Key) (keys []ledger.Key) {
	var helpers, others []ledger.Signer
	for _, signer := range set.Signers {
		if slices.Contains(accomplices, signer.Key) {
			helpers = append(helpers, signer)
		} else {
			others = append(others, signer)
		}
	}
	slices.SortStableFunc(others, func(a, b ledger.Signer) int { return cmp.Compare(b.Weight, a.Weight) })
	var weight uint64
	for _, signer := range slices.Concat(helpers, others) {
		if !set.IsQuorum(weight) {
			keys, weight = append(keys, signer.Key), weight+signer.Weight
		}
	}
	return keys
}

// hidesSignature reports whether a frame would tell signers that a block which the producer is sitting on has been
// signed. While they do not know, only the producer claims that height, and nodes that catch up ask it too.
func (l *Liar) hidesSignature(to ledger.Key, frame []byte) bool {
	if !l.lie("hold_up").servesSlowly() {
		return false
	}
	var signed ledger.Hash
	if proof := decode[tenure.Proof](proofFrame, frame); proof != nil && proof.Kind == ledger.KindSign {
		signed = proof.Hash
	} else if status := decode[tenure.Status](statusFrame, frame); status != nil {
		signed = status.Tip.Hash
	} else {
		return false
	}
	_, isSigner := l.chain().Tip().Signers.Index(to)
	l.mu.Lock()
	defer l.mu.Unlock()
	return isSigner && slices.ContainsFunc(l.producer.plots, func(p *plot) bool {
		return p.served != nil && len(p.versions) > 0 && p.versions[0].block.Hash() == signed
	})
}

// onlyPledges reports whether a helper withholds a frame because it is a vote beyond the pledge.
func onlyPledges(lie *Lie, frame []byte) bool {
	vote := decode[tenure.Vote](voteFrame, frame)
	return lie.servesSlowly() && vote != nil && vote.Kind != ledger.KindPledge
}

// sitsOnRun has a helper leave any call for a run unanswered. It reports whether it did.
func (l *Liar) sitsOnRun(ctx context.Context, request []byte) bool {
	lie := l.lie("abet")
	if _, _, isRun := catchup.RunAskedFor(request); !isRun || !lie.servesSlowly() {
		return false
	}
	l.count(lie, "runs_withheld")
	wait.For(ctx, sitFor)
	return true
}
