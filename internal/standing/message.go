package standing

import (
	"fmt"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The first bytes of this package's frames.
const (
	frameQuestion     = frames.StandingQuestion
	frameAnswer       = frames.StandingAnswer
	frameRelayRequest = frames.StandingRelayRequest
)

// A Message passes between two nodes. It may be lost, late or repeated.
type Message interface {
	codec.Value
	frameKind() byte
}

// A Nonce names one round of questions. Nobody can guess it, so an answer that repeats it was given after the round began.
type Nonce [16]byte

// A Question asks a node how far it has got.
type Question struct {
	Nonce   Nonce
	Relayed bool // the sender asks for another gateway or for clients, so the answer must be signed
}

// An Answer replies to a Question.
type Answer struct {
	Nonce Nonce
	Report
	Signed *Attestation // nil unless the question was relayed
}

// An Attestation lets a gateway believe an answer that another has passed on. The other can leave an answer out, but can
// neither change one nor pass an old one off as new.
type Attestation struct {
	Signer    ledger.Key
	Signature ledger.Signature
}

// A RelayRequest asks another gateway to put a Question to every signer, and to pass their answers on.
type RelayRequest struct{ Nonce Nonce }

// Progress is how much a node has of both chains.
type Progress struct {
	Height, Anchored, Final uint64
	Base                    uint64 // the height to which it has read the base chain
}

// A Report is what a node says of itself in an Answer.
type Report struct {
	Progress
	LastSigned uint64 // the highest block that it has signed, which may be confirmed without its knowledge
	CatchingUp bool
	InTouch    bool
	Forwards   bool // it is a gateway that will pass the asker's transfers on
	Unfit      bool // it answers, but cannot vote: see Condition.Unfit. That is only shown to people.
}

func (*Question) frameKind() byte     { return frameQuestion }
func (*Answer) frameKind() byte       { return frameAnswer }
func (*RelayRequest) frameKind() byte { return frameRelayRequest }

// IsFrame reports whether a frame that begins with this byte is a Message.
func IsFrame(kind byte) bool { return frameQuestion <= kind && kind <= frameRelayRequest }

// Encode makes a frame.
func Encode(message Message) []byte { return codec.Append([]byte{message.frameKind()}, message) }

// Decode reads a frame.
func Decode(frame []byte) (Message, error) {
	if len(frame) == 0 || !IsFrame(frame[0]) {
		return nil, fmt.Errorf("%w: the frame is no question or answer", codec.ErrMalformed)
	}
	var message Message
	switch frame[0] {
	case frameQuestion:
		message = new(Question)
	case frameAnswer:
		message = new(Answer)
	default:
		message = new(RelayRequest)
	}
	return message, codec.Decode(frame[1:], message)
}

// Code implements codec.Value.
func (q *Question) Code(c *codec.Codec) {
	c.Fixed(q.Nonce[:])
	c.Bool(&q.Relayed)
}

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Codec) {
	c.Fixed(a.Nonce[:])
	a.Report.Code(c)
	codec.Optional(c, &a.Signed)
}

// Code implements codec.Value.
func (a *Attestation) Code(c *codec.Codec) {
	c.Fixed(a.Signer[:])
	c.Fixed(a.Signature[:])
}

// Code implements codec.Value.
func (r *RelayRequest) Code(c *codec.Codec) { c.Fixed(r.Nonce[:]) }

// Code implements codec.Value.
func (r *Report) Code(c *codec.Codec) {
	w := r.wire()
	if w.Code(c); c.Decoding() {
		*r = Report{Progress{w.Height, w.Anchored, w.Final, w.Base}, w.LastSigned, w.CatchingUp, w.InTouch, w.Forwards, w.Unfit}
	}
}

// wire returns the report in the form that is signed, which clients read too.
func (r *Report) wire() *ledger.Report {
	return &ledger.Report{
		Height: r.Height, Anchored: r.Anchored, Final: r.Final, Base: r.Base, LastSigned: r.LastSigned,
		CatchingUp: r.CatchingUp, InTouch: r.InTouch, Forwards: r.Forwards, Unfit: r.Unfit,
	}
}

// signedText is what an Attestation signs.
func (a *Answer) signedText(chainID ledger.Hash) []byte { return a.wire().Message(chainID, a.Nonce) }
