package catchup

import (
	"context"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A SwitchBlock is what a node tells an operator's tool of the block that began an epoch. The tool checks the head itself.
type SwitchBlock struct {
	ledger.Signed
	// Depth is that of its anchor by the node's own reading, which needs no mark and so no later block. Nothing proves it.
	Depth uint64
}

// Code implements codec.Value.
func (b *SwitchBlock) Code(c *codec.Codec) {
	b.Signed.Code(c)
	c.U64(&b.Depth)
}

// A Caller is the part of a network that asks a question.
type Caller interface {
	Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error)
}

// AskSwitch returns the block that began an epoch, or nil if the node says that it has not begun.
func AskSwitch(ctx context.Context, network Caller, key ledger.Key, epoch uint64) (*SwitchBlock, error) {
	reply, err := network.Call(ctx, key, codec.Encode(&request{kind: kindSwitch, number: epoch}), maxHeadBytes)
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	block := new(SwitchBlock)
	return block, codec.Decode(reply, block)
}

func (s *server) switchBlock(epoch uint64) []byte {
	heights := s.chain.Switches()
	if epoch == 0 || epoch > uint64(len(heights)) {
		return nil
	}
	signed, err := s.chain.Signed(heights[epoch-1])
	if err != nil {
		return nil
	}
	return codec.Encode(&SwitchBlock{*signed, s.tracker.View().Depth(signed.Height)})
}

// IsPublic reports whether a call asks for no more than a private network's gateways tell anyone. A node that has lost its data
// needs these heads to judge the anchors, before it can learn who the members are.
func IsPublic(call byte) bool {
	return call == frames.CallCustody || call == kindTrace || call == kindLinks || call == kindLink || call == kindSwitch
}
