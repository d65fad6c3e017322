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

// Receive returns the answer to a message, or nil. A peer sends its status before its first query, and that may expose an old disk.
// No certificate is checked, since a forgery only makes the peers wait, as its sender could by not answering.
func (o *Opening) Receive(from ledger.Key, message Message) Message {
	m := o.machine
	switch message := message.(type) {
	case *Status:
		for _, proof := range []*Proof{new(signatureProof(message.Tip)), message.Decided, message.Pledged} {
			o.doubts = o.doubts || proof != nil && m.showsLostVote(m.signers(), proof.Statement, proof.Certificate)
		}
	case *Query:
		if !o.doubts {
			m.out = Output{}
			m.onQuery(from, message)
			send, _ := m.out.Effects[0].(Send)
			return send.Message
		}
	}
	return nil
}

// Askers lists the members that an Opening answers.
func (o *Opening) Askers() []ledger.Key { return o.machine.witnesses() }
