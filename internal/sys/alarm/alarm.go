// Package alarm names the conditions that need an operator.
//
// Nothing raises or clears an alarm. Each part of a node works its own out from its state when it is asked, so an
// alarm cannot outlast its cause. Node.Alarms gathers them for the log, the metrics, the doctor and /v1/status.
package alarm

import (
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

const maxTextBytes = 1024

// A Kind names a condition.
type Kind string

// The first three are saved, and stay until an operator acknowledges them. A node that is merely cut off from its
// peers can show HeadsMissing and BlocksMissing.
const (
	RivalChain     Kind = "rival_chain"     // a certified chain forks from ours above the final height
	RivalWithheld  Kind = "rival_withheld"  // a rival is anchored, and its heads cannot be had
	FinalDropped   Kind = "final_dropped"   // a base reorg took away a final anchor
	HeadsWithheld  Kind = "heads_withheld"  // a quorum of signers lacks the heads behind a well-certified anchor
	HeadsMissing   Kind = "heads_missing"   // no peer within reach has them
	BlocksMissing  Kind = "blocks_missing"  // the blocks behind a valid anchor cannot be had
	FinalityLags   Kind = "finality_lags"   // base blocks come, and a signed block gets no anchor
	FutureTip      Kind = "future_tip"      // the newest block is dated well after this node's clock
	HistoryGap     Kind = "history_gap"     // a node that keeps all history lacks some blocks' transfers
	ArchiveFailing Kind = "archive_failing" // the bucket cannot be read or written
	ArchiveDamaged Kind = "archive_damaged" // the bucket has lost or changed something
)

// Kinds lists them all.
var Kinds = []Kind{
	RivalChain, RivalWithheld, FinalDropped, HeadsWithheld, HeadsMissing, BlocksMissing, FinalityLags,
	FutureTip, HistoryGap, ArchiveFailing, ArchiveDamaged,
}

// An Alarm says what is wrong, and what an operator should do.
type Alarm struct {
	Kind   Kind
	Detail string
}

// New formats an alarm's detail.
func New(kind Kind, format string, args ...any) Alarm {
	return Alarm{kind, fmt.Sprintf(format, args...)}
}

// Code implements codec.Value.
func (a *Alarm) Code(c *codec.Codec) {
	c.String((*string)(&a.Kind), maxTextBytes)
	c.String(&a.Detail, maxTextBytes)
}

// A List is some alarms. It may have several of one kind.
type List []Alarm

// Of returns the alarms of these kinds.
func (l List) Of(kinds ...Kind) List {
	return slices.DeleteFunc(slices.Clone(l), func(a Alarm) bool { return !slices.Contains(kinds, a.Kind) })
}

// Has reports whether there is an alarm of any of these kinds.
func (l List) Has(kinds ...Kind) bool { return len(l.Of(kinds...)) > 0 }

// Halts reports whether one of the alarms keeps a node from confirming.
func (l List) Halts() bool { return l.Has(RivalChain, RivalWithheld, HeadsWithheld) }
