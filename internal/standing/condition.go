package standing

import (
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
	if s.Phase > tenure.Active {
		c.Fail("there is no phase %d", uint8(s.Phase))
	}
}
