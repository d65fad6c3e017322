package tenure_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// An opening is a producer and a signer that enter the same turn after different pasts.
type opening struct {
	producer, signer *subject
	attempt          uint32
}

// failedRungs are how many turns a node has seen fail: none, and enough to make its slack about 2, 5 and 8 times as long.
var failedRungs = []uint32{0, 6, 14, 20}

func newOpening(t *testing.T, pace ledger.Pace, producerSaw, signerSaw uint32) *opening {
	withPace := func(s *subject) {
		genesis := s.signers.Genesis()
		genesis.Settings.SetPace(pace)
		s.found(genesis)
	}
	o := &opening{producer: newSubject(t, tenure.Producer, withPace), signer: activeSigner(t, withPace), attempt: 30}
	o.producer.comeBack()
	for s, saw := range map[*subject]uint32{o.producer: producerSaw, o.signer: signerSaw} {
		for attempt := o.attempt + 1 - saw; attempt <= o.attempt; attempt++ {
			s.hear(s.signer(1), &tenure.Status{Mandate: s.mandate(attempt)})
			s.wait(2 * time.Minute)
		}
	}
	return o
}

// next opens a turn, in which the fourth signer is connected and reports nothing. It returns whether the producer had proposed,
// with a tenth of the slack to spare, before the signer asked for a hand-off.
func (o *opening) next(lock *tenure.Proof) (inTime bool) {
	p, s := o.producer, o.signer
	o.attempt++
	p.effects, s.effects = nil, nil
	mandate, failed := p.mandate(o.attempt), p.proposal(1, p.block(1), nil) // so no signer is at rest
	s.hear(s.signer(1), &tenure.Status{Mandate: mandate})
	for i := range 3 {
		p.hear(p.signer(i), &tenure.Status{Mandate: mandate, Offer: &tenure.Offer{Statement: failed.Statement(), Signature: failed.Signature}})
	}
	p.hear(p.signer(2), &tenure.Status{Mandate: mandate, Pledged: lock})
	require.True(p.t, p.State().Leading)
	step := p.config.Tip.Slack() / 20
	for told := 0; ; {
		proposes := len(asked[tenure.Seal](p))+len(sent[*tenure.Proposal](p)) > 0
		for proofs := sent[*tenure.Proof](p); told < len(proofs); told++ {
			s.hear(producer, proofs[told])
		}
		if proposes {
			step *= 2
		}
		s.now = s.now.Add(step)
		s.hear(producer, &tenure.Heartbeat{Turn: mandate.Turn})
		if gaveUp := slices.ContainsFunc(sent[*tenure.Ready](s), func(r *tenure.Ready) bool { return r.Turn.After(mandate.Turn) }); gaveUp || proposes {
			return !gaveUp
		}
		p.wait(step)
	}
}

// missLocks has signers refuse the producer's proposals for a lock that it had not heard of.
func (o *opening) missLocks(count int) {
	p := o.producer
	for range count {
		o.attempt += 2
		p.hear(p.signer(1), &tenure.Status{Mandate: p.mandate(o.attempt)})
		p.wait(2 * time.Minute)
		p.step(tenure.Sealed{Head: p.block(o.attempt)})
		p.hear(p.signer(1), &tenure.Status{Mandate: p.mandate(o.attempt), Refusing: true, Pledged: p.proof(ledger.KindPledge, o.attempt-1, p.block(o.attempt-1))})
		p.hold(p.block(o.attempt - 1))
	}
}

// lock is a pledge certificate of the last turn.
func (o *opening) lock() *tenure.Proof {
	return o.producer.proof(ledger.KindPledge, o.attempt, o.producer.block(o.attempt))
}

// lostLocks each leave a certificate whose block the producer cannot get, and return it.
var lostLocks = map[string]func(*opening, *tenure.Proof) *tenure.Proof{
	"no lock": func(*opening, *tenure.Proof) *tenure.Proof { return nil },
	"a lock that only the producer has heard of": func(o *opening, lock *tenure.Proof) *tenure.Proof {
		o.producer.hear(o.producer.signer(2), &tenure.Status{Pledged: lock})
		return lock
	},
	"a lock that both know": func(o *opening, lock *tenure.Proof) *tenure.Proof {
		o.signer.hear(o.signer.signer(2), lock)
		return lock
	},
	"a lock on a block that the signer knows to be invalid": func(o *opening, lock *tenure.Proof) *tenure.Proof {
		o.signer.hear(o.signer.signer(2), lock)
		o.signer.step(tenure.Checked{Head: o.signer.block(o.attempt)})
		return lock
	},
}

func TestAnHonestProducerProposesBeforeSignersGiveUpOnIt(t *testing.T) {
	for _, pace := range []ledger.Pace{
		{IntervalMillis: 50, SlackMillis: 1000}, {IntervalMillis: 50, SlackMillis: 400}, {IntervalMillis: 1000, SlackMillis: 10_000},
		{IntervalMillis: 500, SlackMillis: 400}, {IntervalMillis: 2000, SlackMillis: 2000}, {IntervalMillis: 5000, SlackMillis: 10_000},
	} {
		for name, lose := range lostLocks {
			t.Run(fmt.Sprintf("%d ms, slack %d ms, %s", pace.IntervalMillis, pace.SlackMillis, name), func(t *testing.T) {
				t.Parallel()
				for _, producerSaw := range failedRungs {
					for _, signerSaw := range failedRungs {
						t.Logf("the producer saw %d turns fail, and the signer %d", producerSaw, signerSaw)
						o := newOpening(t, pace, producerSaw, signerSaw)
						require.True(t, o.next(lose(o, o.lock())))

						o.missLocks(3)
						lock := lose(o, o.lock())
						if !o.next(lock) {
							require.True(t, o.next(lock), "having missed locks, it may count on too much patience, but only once")
						}
					}
				}
			})
		}
	}
}
