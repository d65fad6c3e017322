package standing

import (
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A Reason says in one word why a node does not do its share. /readyz on the admin address prints it.
type Reason string

// The reasons. A node that is still coming back has the name of its tenure.Phase as its reason.
const (
	Ready              Reason = ""
	Halted             Reason = "halted"
	CutOff             Reason = "cut_off"
	NotCurrent         Reason = "not_current"
	BaseLags           Reason = "base_lags"
	WrongVoteKey       Reason = "wrong_vote_key"
	DiskFull           Reason = "disk_full"
	DiskHung           Reason = "disk_hung"
	Stuck              Reason = "stuck"
	CertificateInvalid Reason = "certificate_invalid"
	HistoryGap         Reason = "history_gap"
	LostVotes          Reason = "lost_votes"
	BaseUnread         Reason = "base_unread"
	NeedsAccounts      Reason = "needs_accounts"
	Settling           Reason = "settling"
	NoProducer         Reason = "no_producer"
	NoBlocks           Reason = "no_blocks"
)

// Unready says why a gateway's wallets would do better at another.
func (v *View) Unready(now time.Time) Reason {
	switch {
	case v.CutOff:
		return CutOff
	case v.Unvouched(now):
		return NotCurrent
	case v.BaseLags:
		return BaseLags
	}
	return Ready
}

// Own is what a node knows of its own readiness: the Condition that it tells others, and some more.
type Own struct {
	Condition
	View           *View // nil unless it is a gateway
	LacksVoteKey   bool
	LacksHistory   bool
	Settling       bool // it has caught up, and has yet to follow a window of blocks
	LacksBase      bool // a gateway has yet to read the base block that the signers had when it started
	NoProducer     bool // blocks flow, and this signer has a link to no producer
	NoBlocks       bool // it has long had no new block
	BadCertificate bool // wallets refuse a gateway's TLS certificate for its dates
}

// Unready is the answer of /readyz, the doctor and the metrics. An operator who restarts nodes in turn waits for Ready.
func (o Own) Unready(now time.Time) Reason {
	switch {
	case o.Halted:
		return Halted
	case o.Stalled() != Ready:
		return o.Stalled()
	case o.View != nil && o.View.CutOff:
		return CutOff
	case o.Phase != tenure.Active:
		return Reason(o.Phase.String())
	case o.BadCertificate:
		return CertificateInvalid
	case o.LacksVoteKey:
		return WrongVoteKey
	case o.DiskFull:
		return DiskFull
	case o.NoProducer:
		return NoProducer
	case o.NoBlocks && o.View == nil: // in a stall, no other gateway would do better
		return NoBlocks
	case o.LacksHistory:
		return HistoryGap
	case o.Settling:
		return Settling
	case o.LacksBase:
		return BaseLags
	case o.View != nil:
		return o.View.Unready(now)
	}
	return Ready
}

// Unfit says why another node cannot do its work, by its own word. voteKey is the one that its signer set gives it, and is zero
// in other roles. The caller judges the node's height, since only the caller knows how old its own is.
func (s *Condition) Unfit(voteKey ledger.VoteKey) Reason {
	switch {
	case s.VoteKey != voteKey:
		return WrongVoteKey
	case s.Halted:
		return Halted
	case s.Stalled() != Ready:
		return s.Stalled()
	case s.LostVotes:
		return LostVotes
	case s.DiskFull:
		return DiskFull
	case !s.BaseRead:
		return BaseUnread
	case s.NeedsAccounts:
		return NeedsAccounts
	}
	return Ready
}

// UnfitForSwitch is Unfit for a node that must carry on after a switch. Signers put a switch off by it, and the operators'
// commands show it.
func (s *Condition) UnfitForSwitch(voteKey ledger.VoteKey, changesSigners bool) Reason {
	after := *s
	// A signer that has its answers before the switch block is spared sitting out the block after it.
	after.LostVotes = after.LostVotes && after.Phase == tenure.Asking
	// A full signer would sign no payment. A change of settings is no worse for that, and may be what frees its disk.
	after.DiskFull = after.DiskFull && changesSigners
	reason := after.Unfit(voteKey)
	if reason == Ready && changesSigners && s.Phase != tenure.Active && s.Phase != tenure.SittingOut {
		return Reason(s.Phase.String()) // it may have no witnesses yet, and a new set must not begin with a cold start
	}
	return reason
}
