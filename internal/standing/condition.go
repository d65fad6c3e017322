package standing

import (
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Condition is a node's own account of itself. Nothing proves it, so it serves
// only to tell people where to look, and to put off a switch to signers that say they are not ready.
type Condition struct {
	Phase         tenure.Phase `json:"phase"`
	Height        uint64       `json:"height"`
	BaseHeight    uint64       `json:"base_height"`
	TimeMillis    uint64       `json:"time_ms"`   // by its clock
	BaseRead      bool         `json:"base_read"` // it has read the base chain, and checked its anchors
	NeedsAccounts bool         `json:"needs_accounts"`
	LostVotes     bool         `json:"lost_votes"`
	Halted        bool         `json:"halted"`
	DiskFull      bool         `json:"disk_full"` // it votes only for the sake of an approved change

	VoteKey ledger.VoteKey `json:"vote_key,omitzero"` // that a signer holds
	// Fetching is the highest block whose transfers a signer should have, lacks, and has room for. It is 0 if there is none.
	Fetching uint64 `json:"fetching,omitzero"`
	// Awaited has the first MaxAwaited of the members without which the node will not finish its cold start.
	Awaited []ledger.Key `json:"awaited,omitempty"`

	DiskWaitMillis    uint64 `json:"disk_wait_ms,omitzero"`    // the age of the oldest call to its disk that has not returned
	SlowestDiskMillis uint64 `json:"slowest_disk_ms,omitzero"` // the time of the slowest that lately has
	StepMillis        uint64 `json:"step_ms,omitzero"`         // how long its rules have been busy with one event

	// NoGateway says that a signer has a link to none of the listed gateways. Code leaves it out, since a node of 792f9efc takes no further field.
	NoGateway bool `json:"no_gateway,omitzero"`
}

// hungMillis is several times what a busy disk takes to sync the largest block.
const hungMillis = 10_000

// Stalled says why a node that answers questions is getting nothing done, or is Ready. Its phase and height are then only the last that it had.
func (s *Condition) Stalled() Reason {
	switch {
	case s.DiskWaitMillis >= hungMillis:
		return DiskHung
	case s.StepMillis >= hungMillis+syncsPerStep*max(s.DiskWaitMillis, s.SlowestDiskMillis):
		return Stuck
	}
	return Ready
}

// syncsPerStep is the most that one event needs: two for a locked block's copy, two for the journal and one for the guard.
const syncsPerStep = 5

// DiskDelay is the longest that the node's disk has lately kept it waiting.
func (s *Condition) DiskDelay() time.Duration {
	return time.Duration(max(s.DiskWaitMillis, s.SlowestDiskMillis)) * time.Millisecond
}

// MaxAwaited keeps a Condition within the 1 KiB that a caller accepts.
const MaxAwaited = 24

// Code implements codec.Value.
func (s *Condition) Code(c *codec.Codec) {
	c.U8((*uint8)(&s.Phase))
	c.U64(&s.Height)
	c.U64(&s.BaseHeight)
	c.U64(&s.TimeMillis)
	c.Bool(&s.BaseRead)
	c.Bool(&s.NeedsAccounts)
	c.Bool(&s.LostVotes)
	c.Bool(&s.Halted)
	c.Bool(&s.DiskFull)
	c.Fixed(s.VoteKey[:])
	c.U64(&s.Fetching)
	codec.List(c, &s.Awaited, MaxAwaited)
	c.U64(&s.DiskWaitMillis)
	c.U64(&s.SlowestDiskMillis)
	c.U64(&s.StepMillis)
	if s.Phase > tenure.Active {
		c.Fail("there is no phase %d", uint8(s.Phase))
	}
}
