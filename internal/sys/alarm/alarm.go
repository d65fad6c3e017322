// Package alarm keeps the conditions that need an operator and that end with their cause. It shows
// them in the log and the metrics, and decides nothing.
package alarm

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A Kind names a condition.
type Kind string

// The kinds. None halts a node.
const (
	FutureTip      Kind = "future_tip"      // the newest block is dated well after this node's clock
	BlockWithheld  Kind = "block_withheld"  // the next block has a certificate, and no peer shows the block
	WrongVoteKey   Kind = "wrong_vote_key"  // the signer set gives this signer a vote key that it does not hold
	StartBlocked   Kind = "start_blocked"   // a node that has started waits for others who may never come
	BaseWentBack   Kind = "base_went_back"  // the base role has lost blocks, so nothing is anchored
	HistoryGap     Kind = "history_gap"     // a node lacks some blocks' transfers that it should keep
	DiskFull       Kind = "disk_full"       // a signer has room only for a change of signers or settings
	VotesFilling   Kind = "votes_filling"   // a signer will soon have no room beside its votes for blocks that are in no bucket
	NoProgress     Kind = "no_progress"     // a call to the disk, or a step of the rules, does not return
	ArchiveFailing Kind = "archive_failing" // the bucket cannot be read or written
	ArchiveDamaged Kind = "archive_damaged" // the bucket has lost or changed something

	CertificateInvalid Kind = "certificate_invalid" // a gateway's TLS certificate has expired, or is not valid yet
)

// An Alarm says what is wrong, and what to do about it.
type Alarm struct {
	Kind   Kind
	Detail string
}

// A Board is safe for concurrent use.
type Board struct {
	log *slog.Logger

	mu     sync.Mutex
	raised map[Kind]condition
}

type condition struct {
	detail string
	lasts  func() bool
	urgent bool // it has been logged as an error
}

// NewBoard returns an empty Board. Either argument may be nil.
func NewBoard(log *slog.Logger, metrics prometheus.Registerer) *Board {
	b := &Board{log: cmp.Or(log, slog.New(slog.DiscardHandler)), raised: map[Kind]condition{}}
	for _, kind := range []Kind{FutureTip, BlockWithheld, WrongVoteKey, StartBlocked, BaseWentBack, HistoryGap, DiskFull, VotesFilling, NoProgress, ArchiveFailing, ArchiveDamaged, CertificateInvalid} {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "quillway_alarm", Help: "1 while an alarm of this kind is raised.", ConstLabels: prometheus.Labels{"kind": string(kind)},
		}, func() float64 {
			if b.Raised(kind) {
				return 1
			}
			return 0
		})
	}
	return b
}

// Raise raises an alarm, or brings its detail up to date. Only the first is logged.
func (b *Board) Raise(kind Kind, detail string) {
	b.RaiseWhile(kind, detail, func() bool { return true })
}

// RaiseWhile is Raise for a cause that may end before the caller looks again. The alarm is shown only while it lasts.
func (b *Board) RaiseWhile(kind Kind, detail string, lasts func() bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.raised[kind].urgent {
		b.log.Error("alarm: "+detail, "kind", kind)
	}
	b.raised[kind] = condition{detail, lasts, true}
}

// WarnWhile is RaiseWhile for a cause that should end by itself. It is logged as a warning, until it is raised in earnest.
func (b *Board) WarnWhile(kind Kind, detail string, lasts func() bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	old, raised := b.raised[kind]
	if !raised {
		b.log.Warn("alarm: "+detail, "kind", kind)
	}
	b.raised[kind] = condition{detail, lasts, old.urgent}
}

// Clear ends an alarm, if it is raised.
func (b *Board) Clear(kind Kind) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, raised := b.raised[kind]; raised {
		b.log.Info("the alarm is over", "kind", kind)
	}
	delete(b.raised, kind)
}

// Raised reports whether an alarm is raised.
func (b *Board) Raised(kind Kind) bool {
	return slices.ContainsFunc(b.List(), func(a Alarm) bool { return a.Kind == kind })
}

// List returns the raised alarms, in the order of their kinds' names.
func (b *Board) List() (alarms []Alarm) {
	b.mu.Lock()
	raised := maps.Clone(b.raised)
	b.mu.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(raised)) {
		if raised[kind].lasts() {
			alarms = append(alarms, Alarm{kind, raised[kind].detail})
		}
	}
	return alarms
}
