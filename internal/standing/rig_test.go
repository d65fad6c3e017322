package standing

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	self     = ledger.Key{7}
	helper   = ledger.Key{8} // another gateway, which the operator has named
	stranger = ledger.Key{9}
	dawn     = time.Unix(1_800_000_000, 0)
	forEver  = dawn.Add(1000 * time.Hour)
)

// A rig is one listed gateway among scripted peers, on a clock of its own. The gateway has only the genesis, and hears its
// producer, so nothing but the signers' answers can tell it that it is late.
type rig struct {
	*Machine
	t       testing.TB
	now     time.Time
	facts   GatewayFacts
	keys    *ledgertest.Signers
	signers []ledger.Key

	reports   map[ledger.Key]Report // by peer; the others do not answer
	relayed   func(Nonce) []*Answer // what a helper says that the signers said; may be nil
	roundTrip time.Duration

	arriving                []arrival // in order of time
	asked, askedThrough     map[ledger.Key]int
	passedOn                map[ledger.Key][]*Answer
	verified, baseRereading int
}

type arrival struct {
	at      time.Time
	from    ledger.Key
	message Message
}

func newRig(t testing.TB, weights ...uint64) *rig {
	return newRigUnder(t, ledger.NewestRuleVersion, weights...)
}

// newReadingRig plays the last rules under which each gateway reads statuses from its own base node.
func newReadingRig(t testing.TB, weights ...uint64) *rig {
	return newRigUnder(t, ledger.SignedStatus.Since()-1, weights...)
}

func newRigUnder(t testing.TB, ruleVersion uint32, weights ...uint64) *rig {
	r := &rig{
		t: t, now: dawn, keys: ledgertest.NewSigners(0, weights...), reports: map[ledger.Key]Report{},
		asked: map[ledger.Key]int{}, askedThrough: map[ledger.Key]int{}, passedOn: map[ledger.Key][]*Answer{},
	}
	genesis := r.keys.Founding(ruleVersion)
	genesis.Settings.Gateways = ledger.Members{{Key: self}}
	for _, signer := range r.keys.Set.Signers {
		r.signers = append(r.signers, signer.Key)
	}
	r.facts = GatewayFacts{
		Facts: Facts{Tip: genesis.Tip(), CaughtUp: true, Contact: Contact{forEver, forEver}}, InOffice: true, Connected: append([]ledger.Key{helper}, r.signers...),
	}
	var rounds uint64
	r.Machine = New(r.now, Config{
		Self: self, ChainID: genesis.ChainID(), Gateway: true, Peers: []ledger.Key{helper},
		Verify: func(signer ledger.Key, text []byte, signature ledger.Signature) bool {
			r.verified++
			return signer.Verify(text, signature)
		},
		NewNonce: func() (nonce Nonce) {
			rounds++
			binary.BigEndian.PutUint64(nonce[:], rounds)
			return nonce
		},
	}, r.facts)
	return r
}

func vouching(height uint64) Report {
	return Report{Progress: Progress{Height: height}, LastSigned: height}
}

// say has some signers give a report from now on.
func (r *rig) say(report Report, signers ...int) {
	for _, i := range signers {
		r.reports[r.signers[i]] = report
	}
}

func (r *rig) sayAll(report Report) {
	for i := range r.signers {
		r.say(report, i)
	}
}

// signedBy returns some signers' answers to a question that was relayed.
func (r *rig) signedBy(nonce Nonce, report Report, signers ...int) (answers []*Answer) {
	for _, i := range signers {
		a := &Answer{Nonce: nonce, Report: report}
		a.Signed = &Attestation{r.signers[i], ledger.Sign(r.keys.Keys[i], a.signedText(r.config.ChainID))}
		answers = append(answers, a)
	}
	return answers
}

func (r *rig) commit(height uint64) {
	tip := *r.facts.Tip
	tip.Height = height
	r.facts.Tip = &tip
	r.step()
}

func (r *rig) step() {
	out := r.Step(r.now, r.facts)
	r.send(out.Sends)
	if out.RereadBase {
		r.baseRereading++
	}
}

func (r *rig) send(sends []Send) {
	for _, send := range sends {
		message, err := Decode(Encode(send.Message))
		require.NoError(r.t, err)
		for _, to := range send.To {
			for _, a := range r.answersTo(to, message) {
				r.arriving = append(r.arriving, arrival{r.now.Add(r.roundTrip), to, a})
			}
		}
	}
}

func (r *rig) answersTo(peer ledger.Key, message Message) []*Answer {
	switch message := message.(type) {
	case *Question:
		r.asked[peer]++
		if report, answers := r.reports[peer]; answers && message.Relayed {
			return r.signedBy(message.Nonce, report, slices.Index(r.signers, peer))
		} else if answers {
			return []*Answer{{Nonce: message.Nonce, Report: report}}
		}
	case *RelayRequest:
		if r.askedThrough[peer]++; r.relayed != nil && peer == helper {
			return r.relayed(message.Nonce)
		}
	case *Answer:
		r.passedOn[peer] = append(r.passedOn[peer], message)
	}
	return nil
}

func (r *rig) run(span time.Duration) {
	for end := r.now.Add(span); ; {
		wake := later(r.Wake(), r.now)
		switch {
		case len(r.arriving) > 0 && !r.arriving[0].at.After(earlier(wake, end)):
			next := r.arriving[0]
			r.arriving, r.now = r.arriving[1:], later(r.now, next.at)
			r.send(r.Receive(r.now, next.from, next.message))
		case !wake.After(end):
			r.now = wake
			r.step()
		default:
			r.now = end
			return
		}
	}
}

// timeTo runs until a condition holds, and returns how long that took.
func (r *rig) timeTo(holds func() bool) time.Duration {
	r.t.Helper()
	began := r.now
	for !holds() {
		require.Less(r.t, r.now.Sub(began), time.Minute, "it never came to hold")
		r.run(time.Millisecond)
	}
	return r.now.Sub(began)
}

// stays checks that a condition holds at every moment of half a minute.
func (r *rig) stays(what string, holds func() bool) {
	r.t.Helper()
	for range 3000 {
		r.run(10 * time.Millisecond)
		require.True(r.t, holds(), "%s, after %v", what, r.now.Sub(dawn))
	}
}

func (r *rig) current() bool { return r.view.Current(r.now) }

func (r *rig) notCurrent() bool { return !r.current() }

// read begins a read with no token, and returns the test of whether it may be answered.
func (r *rig) read() (vouched func() bool) {
	r.run(time.Microsecond)
	came := r.now
	r.Hurry(came)
	return func() bool { return !r.view.VouchedAt.Before(came) }
}

func sum(counts map[ledger.Key]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}
