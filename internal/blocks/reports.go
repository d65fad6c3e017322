package blocks

import (
	"maps"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The first bytes of the frames that nodes send to the acting producer.
const (
	FrameProgress = frames.Progress
	FrameHoldings = frames.Holdings
)

// A Report is for the producer of one turn.
type Report interface {
	// Frame encodes it, or returns nil if it is not for this turn, or is not this node's to make.
	Frame(turn ledger.Turn, tip *ledger.Tip, self ledger.Key) []byte
}

// Progress is a signer's word for how many of a stream's transfers it has checked, each counted by its weight. Carried ones do not count.
type Progress struct {
	Stream  relay.Stream
	Checked uint32
}

// Code implements codec.Value.
func (p *Progress) Code(c *codec.Codec) {
	p.Stream.Code(c)
	c.U32(&p.Checked)
}

// Frame implements Report.
func (p Progress) Frame(turn ledger.Turn, tip *ledger.Tip, self ledger.Key) []byte {
	if _, signer := tip.Signers.Index(self); !signer || turn != p.Stream.Turn {
		return nil
	}
	return codec.Append([]byte{FrameProgress}, &p)
}

// Holdings is a node's word for what it has of earlier turns' streams. It says so as it enters a turn, and after each large block.
type Holdings struct {
	Turn    ledger.Turn
	Tip     uint64
	speed   uint32 // of its checks, or 0 if it cannot tell
	streams []holding
}

type holding struct {
	id           edition
	held, signed uint32
}

// Code implements codec.Value.
func (h *Holdings) Code(c *codec.Codec) {
	h.Turn.Code(c)
	c.U64(&h.Tip)
	c.U32(&h.speed)
	codec.List(c, &h.streams, mostVoided)
}

func (h *holding) Code(c *codec.Codec) {
	h.id.Code(c)
	c.U32(&h.held)
	c.U32(&h.signed)
}

// Frame implements Report.
func (h Holdings) Frame(turn ledger.Turn, tip *ledger.Tip, self ledger.Key) []byte {
	if !carriesOver(tip) || !isAwaited(tip, self) || turn != h.Turn {
		return nil
	}
	return codec.Append([]byte{FrameHoldings}, &h)
}

// isAwaited reports whether a node must have each block at once.
func isAwaited(tip *ledger.Tip, key ledger.Key) bool {
	_, signer := tip.Signers.Index(key)
	return signer || tip.Settings.Gateways.Has(key) || tip.Settings.Standing.Has(key)
}

// Receive takes a report's frame. The builder may be nil. An error means that no honest node sent the frame.
func (b *Builder) Receive(from ledger.Key, frame []byte) error {
	if frame[0] == FrameProgress {
		var p Progress
		err := codec.Decode(frame[1:], &p)
		if err == nil && b != nil {
			b.Hear(from, p)
		}
		return err
	}
	var h Holdings
	err := codec.Decode(frame[1:], &h)
	if err == nil && b != nil && isAwaited(b.chain.Tip(), from) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.holdings[from] = h // it may come before this node has heard of the turn
	}
	return err
}

// forgetFormerMembers bounds the holdings. The caller holds b.mu.
func (b *Builder) forgetFormerMembers(tip *ledger.Tip) {
	maps.DeleteFunc(b.holdings, func(key ledger.Key, _ Holdings) bool { return !isAwaited(tip, key) })
}
