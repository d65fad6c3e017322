// Package rollcall asks nodes what they say of themselves: their software, and their standing.Condition. The doctor shows
// the replies, and signers put off a switch by them. Nothing proves a reply, so no block's validity depends on one.
//
// Anyone may make these calls. None does any work on disk, and a reply has at most 1 KiB. In the notation of
// docs/reference/formats.md, the replies to the single bytes 0x5d, 0x5f and 0x67 are:
//
//	release = newest_rule_version:u32 | height:u64 | version:string
//	condition = phase:u8 | height:u64 | base_height:u64 | time_ms:u64 | base_read:u8 | needs_accounts:u8 | lost_votes:u8 | halted:u8 | disk_full:u8 | vote_key:96 | fetching:u64 | list of awaited:32
//		| disk_wait_ms:u64 | slowest_disk_ms:u64 | step_ms:u64
//	reach = no_gateway:u8 | linked:u8 for each key that was asked about
//
// A list of up to 512 keys may follow the byte 0x67. Earlier releases ignore it.
//
// The phases, from 0, are asking, catching up, sitting out, wary and active. `fetching` is the highest block whose transfers
// a signer is still fetching, or 0. `awaited` has up to 24 of the members for which its cold start waits.
//
// The reply to 0x7b and a proposal's hash is the file of this signer's approval of it, or nothing.
package rollcall

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	callCondition  = frames.CallCondition
	maxReportBytes = 1 << 10
)

// Patience is how long a roll call waits for a member that is connected and silent.
const Patience = 3 * time.Second

// AskCondition asks a peer for its Condition.
func AskCondition(ctx context.Context, network Caller, key ledger.Key) (*standing.Condition, error) {
	reply, err := network.Call(ctx, key, []byte{callCondition}, maxReportBytes)
	if err != nil {
		return nil, err
	}
	condition := new(standing.Condition)
	return condition, codec.Decode(reply, condition)
}

// Member is what a roll call found of one signer or producer.
type Member struct {
	Name      string              `json:"name,omitempty"`
	Key       ledger.Key          `json:"key"`
	Address   string              `json:"address"`
	Weight    uint64              `json:"weight,omitempty"`
	Connected bool                `json:"connected"`
	Condition *standing.Condition `json:"condition,omitempty"`      // nil if it did not answer
	Release   *Release            `json:"release,omitempty"`        // likewise
	Ahead     time.Duration       `json:"clock_ahead_ns,omitempty"` // of this node's clock, at least; negative if behind
	Took      time.Duration       `json:"took_ns,omitempty"`        // to answer

	VoteKey ledger.VoteKey `json:"vote_key,omitzero"` // a signer's, in the set

	NoProducer bool `json:"no_producer,omitempty"` // see FindUnlinked

	DialError    string `json:"dial_error,omitempty"`    // why it is not connected, if that is known
	OtherVersion bool   `json:"other_version,omitempty"` // it answers, but shares no version of the protocol with this node
}

// A Roll is one node's end of roll calls: it asks others, and answers for itself.
type Roll struct {
	Self      ledger.Key
	Network   peer.Network
	Condition func() standing.Condition
	Release   func() Release

	approval atomic.Pointer[heldApproval]
}

// Serve answers a peer's call, if that is one of this package's.
func (r *Roll) Serve(request []byte) (reply []byte, ok bool) {
	switch {
	case len(request) == 0:
	case request[0] == CallRelease:
		return codec.Encode(new(r.Release())), true
	case request[0] == callCondition:
		return codec.Encode(new(r.Condition())), true
	case request[0] == frames.CallApproval:
		return r.approvalOf(request[1:]), true
	case request[0] == frames.CallReach:
		return r.serveReach(request[1:]), true
	}
	return nil, false
}

// Call asks all the connected members of some lists at once, and fills in what they say within Patience.
func (r *Roll) Call(ctx context.Context, lists ...[]Member) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	connected := append(r.Network.Connected(), r.Self)
	var calls sync.WaitGroup
	for _, members := range lists {
		for i := range members {
			members[i].Connected = slices.Contains(connected, members[i].Key)
			if members[i].Connected {
				calls.Go(func() { r.Ask(ctx, &members[i]) })
			}
		}
	}
	calls.Wait()
}

// Ask fills in what one member says of itself. That may be this node.
func (r *Roll) Ask(ctx context.Context, m *Member) {
	if m.Key == r.Self {
		m.Condition, m.Release = new(r.Condition()), new(r.Release())
		return
	}
	release, err := AskRelease(ctx, r.Network, m.Key)
	if err != nil {
		return
	}
	m.Release = &release
	asked := time.Now()
	condition, err := AskCondition(ctx, r.Network, m.Key)
	if err != nil {
		return
	}
	m.Took = time.Since(asked)
	// Its clock was read at some moment of the call, so only what lies outside the call is skew.
	theirs := time.UnixMilli(int64(condition.TimeMillis))
	m.Condition, m.Ahead = condition, max(time.Until(theirs), 0)+min(theirs.Sub(asked), 0)
}
