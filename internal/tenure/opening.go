package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// An Opening answers for a signer that has read its votes and its heads, and is still loading its accounts. A cold start needs
// every signer's answer but only a quorum's votes, so it need not wait for the slowest to load.
//
// Invariant: to its peers this is a signer that started, answered and crashed. The answers are a new Machine's own. An Opening
// can save nothing, so wherever that machine would have found its votes lost, it falls silent, and the signer is missing until it
// has opened.
//
// A listed gateway answers in the same way, but only while it can speak for its bucket too. Peers wait for an unread bucket for a
// limited time, and that must not begin before the gateway could catch up to what the bucket shows.
type Opening struct {
	machine *Machine
	doubts  bool
}

// NewOpening takes what New would, and any Recalled that would come first.
func NewOpening(now time.Time, config Config, recalled ...Recalled) *Opening {
	m := New(now, config)
	for _, e := range recalled {
		e.apply(m)
	}
	return &Opening{machine: m, doubts: m.record.Lost}
}

// Receive returns the answer to a message, in each of its forms, or none. A peer sends its status before its first query, and that may expose an old disk.
// No certificate is checked, since a forgery only makes the peers wait, as its sender could by not answering.
func (o *Opening) Receive(from ledger.Key, message Message) (answers []Message) {
	m := o.machine
	switch message := message.(type) {
	case *Status:
		for _, proof := range []*Proof{new(signatureProof(message.Tip)), message.Decided, message.Pledged} {
			o.doubts = o.doubts || proof != nil && m.showsLostVote(m.signers(), proof.Statement, proof.Certificate)
		}
	case *Query:
		if m.out = (Output{}); !o.doubts {
			m.onQuery(from, message)
		}
		for _, effect := range m.out.Effects {
			send, _ := effect.(Send)
			if answer, _ := send.Message.(*Answer); answer.Bucket != Unread {
				answers = append(answers, answer)
			}
		}
	}
	return answers
}

// Askers lists the members that an Opening answers.
func (o *Opening) Askers() []ledger.Key { return o.machine.witnesses() }
