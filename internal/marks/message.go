package marks

import (
	"fmt"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A Message passes from a signer to a producer or another signer. It may be lost, late or repeated.
type Message interface {
	codec.Value
	frameKind() byte
}

// A Vote is one signer's word for a mark.
type Vote struct {
	ledger.Mark
	Signers   ledger.Hash // of the set in which it votes, so that a change of its key is not taken for a forgery
	Signature ledger.VoteSignature
}

// A Proof is a mark that a quorum has voted for.
type Proof struct{ ledger.CertifiedMark }

func (*Vote) frameKind() byte  { return frames.MarkVote }
func (*Proof) frameKind() byte { return frames.MarkProof }

// Code implements codec.Value.
func (v *Vote) Code(c *codec.Codec) {
	v.Mark.Code(c)
	v.Signers.Code(c)
	c.Fixed(v.Signature[:])
}

// Encode makes a frame.
func Encode(message Message) []byte { return codec.Append([]byte{message.frameKind()}, message) }

// Decode reads a frame.
func Decode(frame []byte) (Message, error) {
	var message Message
	switch {
	case len(frame) > 0 && frame[0] == frames.MarkVote:
		message = new(Vote)
	case len(frame) > 0 && frame[0] == frames.MarkProof:
		message = new(Proof)
	default:
		return nil, fmt.Errorf("%w: the frame is not about a mark", codec.ErrMalformed)
	}
	return message, codec.Decode(frame[1:], message)
}
