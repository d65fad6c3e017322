package gateway

import (
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A proven is a reply and its proof. They are kept apart so that the proof, which is most of the bytes, never passes
// through the JSON encoder, and can be sent either in hex or as it is (api.AttachedType).
type proven struct {
	reply    any         // has at least one member, and lacks the proof's
	member   string      // the proof's name in JSON
	proof    codec.Value // may be nil
	optional bool        // the proof is left out if the client has no room for it
	short    bool        // the proof is a receipt, whose short form is the whole reply
}

func (req *request) replyProven(p proven) front.Result {
	if p.proof == nil {
		return req.reply(p.reply, nil)
	}
	buffer, contentType := front.NewBuffer(), jsonType
	body := buffer.Body[:0]
	if !p.short {
		body = appendJSON(body, p.reply)
		body = body[:len(body)-len("}")]
	}
	switch {
	case p.short:
		body, contentType = p.proof.(*ledger.Receipt).AppendShort(body), api.ShortReceiptType
	case req.wantsBytes:
		body = append(append(append(body, `,"attached":"`...), p.member...), "\"}\n"...)
		body, contentType = codec.Append(body, p.proof), api.AttachedType
	default:
		const usualBytes = 2 << 10
		body = append(append(append(body, `,"`...), p.member...), `":"`...)
		body = append(hex.AppendEncode(body, codec.Append(make([]byte, 0, usualBytes), p.proof)), "\"}\n"...)
	}
	if p.optional && req.hold(2*len(body)) != nil { // here, and on its way out
		return req.reply(p.reply, nil)
	}
	return req.replyFrom(buffer, contentType, body)
}

// replyFrom sends a body that was written in a buffer.
func (req *request) replyFrom(buffer *front.Buffer, contentType string, body []byte) front.Result {
	header := append(buffer.Header[:0], front.Field{Name: "content-type", Value: contentType})
	return front.Result{Response: req.complete(front.Response{Status: http.StatusOK, Header: header, Body: slices.Clip(body), Buffer: buffer})}
}

// wantsBytes reports whether an Accept header puts api.AttachedType first, and does not mark it down.
func wantsBytes(accept string) bool {
	first, _, _ := strings.Cut(accept, ",")
	return first == api.AttachedType
}

// takesShortProof reports whether an Accept header has api.ShortProofType first, or straight after api.AttachedType.
func takesShortProof(accept string) (ledger.Offer, bool) { return api.ParseOffer(shortForm(accept)) }

// shortForm returns the member of an Accept header that may name one.
func shortForm(accept string) string {
	if wantsBytes(accept) {
		_, accept, _ = strings.Cut(accept, ",")
	}
	first, _, _ := strings.Cut(accept, ",")
	return strings.TrimSpace(first)
}

// attaches describes the second form of an operation's reply.
func attaches(op *huma.Operation, member string) {
	op.Responses["200"].Content[api.AttachedType] = &huma.MediaType{Schema: &huma.Schema{
		Type: huma.TypeString, Format: "binary",
		Description: `If Accept begins with this type, and there is a proof: the JSON on one line, with "attached":"` + member + `" in place of that member; a newline; and the proof's bytes.`,
	}}
	if member == "proof" {
		op.Responses["200"].Content[api.ShortProofType] = &huma.MediaType{Schema: &huma.Schema{
			Type: huma.TypeString, Format: "binary",
			Description: "If Accept has this type first, or straight after the attached one, and there is a proof and no settings: the proof alone, in its short form. The type's parameters tenure and keys say what the client holds already.",
		}}
	} else {
		op.Responses["200"].Content[api.ShortReceiptType] = &huma.MediaType{Schema: &huma.Schema{
			Type: huma.TypeString, Format: "binary",
			Description: "If Accept has this type first, or straight after the attached one, and one transfer was sent, whose status is confirmed: its receipt alone, in its short form.",
		}}
	}
}
