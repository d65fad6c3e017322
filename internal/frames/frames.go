// Package frames is the table of the first bytes of all that nodes send each other, so that no byte gets two owners.
// The layout of the rest is in the package that owns the byte.
//
// A frame is sent with no reply. A call is a request that gets one. Both take their bytes from this one table.
// A byte is never used again for something else, since nodes of two releases share a network during an upgrade.
package frames

// The voting rules, in package tenure, have every byte up to LastVoting. A node shuns a peer that sends one which it does
// not know, so a new message of theirs takes a byte at the end of the table, as Clock does.
const (
	Heartbeat  = 0x01
	Ready      = 0x02
	Proposal   = 0x03
	Vote       = 0x04
	Status     = 0x05
	Query      = 0x06
	Answer     = 0x07
	Accusation = 0x08
	Proof      = 0x09
	Complaint  = 0x0a
	Abstention = 0x0b
	LastVoting = 0x1f
)

// Package relay has every byte from there to LastRelay.
const (
	RelayAsk       = 0x22
	RelayParcel    = 0x24
	RelayWhole     = 0x25
	RelaySubscribe = 0x26
	RelayHush      = 0x27
	RelayPadding   = 0x28
	LastRelay      = 0x2f
)

// Package pool has every byte from there to LastPool.
const (
	PoolBatch = 0x30
	PoolAck   = 0x31
	LastPool  = 0x3f
)

// The calls of package catchup.
const (
	CallHeads   = 0x40
	CallTrace   = 0x41
	CallRun     = 0x42
	CallOffers  = 0x43
	CallPiece   = 0x44
	CallLinks   = 0x45
	CallLink    = 0x46
	CallHashes  = 0x47
	CallMandate = 0x48
	CallSwitch  = 0x49
	CallCustody = 0x4e
)

// The rest are given out one at a time. A node ignores a frame here that it does not know, and refuses such a call.
const (
	Switch               = 0x50 // offers
	Progress             = 0x51 // blocks
	Vouch                = 0x52 // offers
	FarBehind            = 0x53 // node
	StandingQuestion     = 0x54 // standing
	StandingAnswer       = 0x55 // standing
	StandingRelayRequest = 0x56 // standing
	Holdings             = 0x57 // blocks
	Blame                = 0x5b // blame
	Clock                = 0x5c // tenure
	CallRelease          = 0x5d // rollcall
	CallCondition        = 0x5f // rollcall
	CallBorrow           = 0x60 // history
	CallReach            = 0x67 // rollcall
	MarkVote             = 0x68 // marks
	MarkProof            = 0x69 // marks
	AnswerWithBucket     = 0x70 // tenure
	CallAudit            = 0x71 // catchup
	AnswerWithName       = 0x77 // tenure
	Approval             = 0x7a // offers
	Hush                 = 0x7c // tenure
	Probe                = 0x6f // tenure
	CallAddresses        = 0x7e // peer
	CallApproval         = 0x7b // rollcall
)
