package node

import (
	"context"

	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/ledger"
)

type polledAnswer struct {
	from   ledger.Key
	answer *standing.Answer
}

// Attest asks the signers a question, and returns the tip once a quorum's signed answers vouch for it, with those answers.
func (n *Node) Attest(ctx context.Context, question standing.Nonce) (*ledger.Tip, []ledger.Attestation, error) {
	answers := make(chan polledAnswer, 2*len(n.chain.Tip().Signers.Signers))
	n.surveyor.polls.Store(question, answers)
	defer n.surveyor.polls.Delete(question)
	poll, sends := standing.NewPoll(n.standing, n.chain.Tip(), n.network.Connected(), question)
	n.sendStanding(sends)
	for {
		committed, tip := n.chain.Changed(), n.chain.Tip()
		if quorum := poll.Quorum(tip); quorum != nil && n.tracker.InOffice(tip) {
			return tip, quorum, nil
		}
		select {
		case a := <-answers:
			poll.Hear(a.from, a.answer)
			for range len(answers) {
				a = <-answers
				poll.Hear(a.from, a.answer)
			}
		case <-committed:
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

// givePoll reports whether an answer is to a question of Attest's.
func (s *surveyor) givePoll(from ledger.Key, answer *standing.Answer) bool {
	answers, found := s.polls.Load(answer.Nonce)
	if found {
		select {
		case answers.(chan polledAnswer) <- polledAnswer{from, answer}:
		default:
		}
	}
	return found
}
