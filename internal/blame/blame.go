// Package blame keeps the record by which operators find whom to remove: whose turns failed, and whose complaints ended
// them. It is for people, and no rule reads it.
//
// A signer records what it saw itself. Any other node cannot see all of that, since a lying gateway complains only to
// signers. So each signer reports every hand-off to those nodes, which believe what more weight reports than may lie.
//
// The frame is `0x5b | next:turn | producer:32 | cause:u8 | list of gateway:32`. It counts only from signers, and a node
// keeps one from each.
package blame

import (
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// Frame is the first byte of a Report's frame.
	Frame = frames.Blame
	// ShownFor is how long a failure stays in the record.
	ShownFor = time.Hour
	// MaxFailures bounds the record.
	MaxFailures = 256
	// openFailures is how many of the newest still take reports.
	openFailures = 8
	// absence is how long a producer's silent turns count as one failure. While it is down it goes on winning the elections
	// that it has bid for, and being passed over.
	absence = 30 * time.Second
)

// A Report is why a hand-off came.
type Report struct {
	Next     ledger.Turn  `json:"next"`     // the hand-off
	Producer ledger.Key   `json:"producer"` // that failed
	Cause    ledger.Cause `json:"cause"`    // CauseNone if none was seen
	Gateways []ledger.Key `json:"gateways"` // whose complaints counted
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Codec) {
	r.Next.Code(c)
	r.Producer.Code(c)
	c.U8((*uint8)(&r.Cause))
	codec.List(c, &r.Gateways, ledger.MaxListedGateways)
}

// A Failure is a turn that ended in a hand-off.
type Failure struct {
	At time.Time `json:"at"`
	Report
	// Unconfirmed says that too few signers have named the producer. A gateway that was away may have missed the turn that failed.
	Unconfirmed bool `json:"-"`
	// Missing names the signers without whom this node had just lacked a quorum. The producer may then be blameless.
	Missing []string `json:"missing,omitempty"`
	// Again says that the producer was silent or passed over, as it had been for a turn just before.
	Again bool `json:"again,omitempty"`
}

// Record is safe for concurrent use, and its zero value is empty.
type Record struct {
	mu            sync.Mutex
	failures      []*tally              // oldest first
	early         map[ledger.Key]Report // each signer's last, if this node has yet to see that hand-off
	outage        outage                // the last
	interruptions []Interruption        // before it, oldest first
	awakeAt       time.Time
}

// tally is a failure, and the weight of the signers that have reported each thing about it.
type tally struct {
	Failure
	reported map[ledger.Key]bool
	accused  map[ledger.Key]uint64
	causes   map[finding]uint64
	gateways map[ledger.Key]uint64
}

type finding struct {
	producer ledger.Key
	cause    ledger.Cause
}

// Saw records a hand-off that this node has entered.
func (r *Record) Saw(now time.Time, tip *ledger.Tip, own Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own.Gateways = slices.Clone(own.Gateways)
	t := &tally{Failure{At: now, Report: own, Unconfirmed: true, Missing: r.outage.explaining(now)}, map[ledger.Key]bool{}, map[ledger.Key]uint64{}, map[finding]uint64{}, map[ledger.Key]uint64{}}
	if closing := len(r.failures) - openFailures; closing >= 0 {
		r.failures[closing] = &tally{Failure: r.failures[closing].Failure}
	}
	r.failures = append(r.failures[max(0, len(r.failures)+1-MaxFailures):], t)
	for signer, report := range r.early {
		if !report.Next.After(own.Next) {
			delete(r.early, signer)
			t.count(tip, signer, report)
		}
	}
}

// Hear takes a report from a peer.
func (r *Record) Hear(tip *ledger.Tip, from ledger.Key, report Report) {
	if _, isSigner := tip.Signers.Index(from); !isSigner {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.failures[max(0, len(r.failures)-openFailures):] {
		if t.Next == report.Next {
			t.count(tip, from, report)
			return
		}
	}
	if r.early == nil || len(r.early) > ledger.MaxSigners { // former signers' would otherwise stay
		r.early = map[ledger.Key]Report{}
	}
	r.early[from] = report
}

// count lets a report overrule what this node saw, once its weight is more than may lie.
func (t *tally) count(tip *ledger.Tip, from ledger.Key, report Report) {
	i, isSigner := tip.Signers.Index(from)
	if !isSigner || report.Next != t.Next || t.reported[from] {
		return
	}
	t.reported[from] = true
	weight := tip.Signers.Signers[i].Weight
	believed := func(sum uint64) bool { return !tip.Signers.IsQuorum(tip.Signers.Total() - sum) }
	if t.accused[report.Producer] += weight; t.Unconfirmed && believed(t.accused[report.Producer]) {
		if t.Unconfirmed = false; t.Producer != report.Producer {
			t.Producer, t.Cause = report.Producer, ledger.CauseNone
		}
	}
	if found := (finding{report.Producer, report.Cause}); found.cause != ledger.CauseNone {
		if t.causes[found] += weight; believed(t.causes[found]) {
			t.Producer, t.Cause = found.producer, found.cause
		}
	}
	for _, gateway := range tip.Settings.Gateways {
		if !slices.Contains(report.Gateways, gateway.Key) {
			continue
		}
		if t.gateways[gateway.Key] += weight; believed(t.gateways[gateway.Key]) && !slices.Contains(t.Gateways, gateway.Key) {
			t.Gateways = append(slices.Clip(t.Gateways), gateway.Key)
		}
	}
}

// Failures returns those of the last ShownFor, oldest first.
func (r *Record) Failures(now time.Time) (failures []Failure) {
	r.mu.Lock()
	defer r.mu.Unlock()
	silentSince := map[ledger.Key]time.Time{}
	for _, t := range r.failures {
		if now.Sub(t.At) > ShownFor {
			continue
		}
		f := t.Failure
		if (f.Cause == ledger.CauseSilent || f.Cause == ledger.CausePassedOver) && len(f.Missing) == 0 {
			if f.Again = f.At.Sub(silentSince[f.Producer]) < absence; !f.Again {
				silentSince[f.Producer] = f.At
			}
		}
		failures = append(failures, f)
	}
	return failures
}
