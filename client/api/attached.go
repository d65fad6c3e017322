package api

import (
	"encoding/hex"
	"errors"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// AttachedType is the media type of a reply whose proof comes as bytes, which takes half the room of hex. Such a reply is
// the usual JSON on one line, with the member "attached" in place of the proof's, then a newline, and then the proof.
// "attached" has the name of the member that it stands for.
//
// A client asks for it by naming it first in Accept. A reply that has no proof is plain JSON all the same.
const AttachedType = "application/vnd.quillway.attached"

// ShortProofType is the media type of a reply that is nothing but a balance proof in its short form, which says all that the
// JSON would. A client offers to take it by naming it in Accept, first or straight after AttachedType.
const ShortProofType = "application/vnd.quillway.short-proof"

// AcceptAttached is the Accept header of a client that takes proofs as bytes.
const AcceptAttached = AttachedType + ", " + ShortProofType + ", application/json"

// ShortReceiptType is the media type of a reply that is nothing but a receipt in its short form. It says that the one transfer
// which was submitted, alone or as a batch, is confirmed.
const ShortReceiptType = "application/vnd.quillway.short-receipt"

// AcceptShortReceipt is the Accept header of a client that takes such a reply.
const AcceptShortReceipt = AttachedType + ", " + ShortReceiptType + ", application/json"

// ReadShortReceipt returns what a reply of ShortReceiptType says, but for the transfer's id, and its receipt. It checks nothing.
func ReadShortReceipt(short []byte, sent ledger.Transfer) (Result, *ledger.Receipt, error) {
	receipt, err := ledger.ParseShortReceipt(short, sent)
	if err != nil {
		return Result{}, nil, err
	}
	header := &receipt.Header
	return Result{Status: Confirmed, Height: header.Height, BlockHash: header.Hash().String(), TimeMs: header.TimeMillis}, receipt, nil
}

// AcceptOffering is AcceptAttached for a client that holds parts of a balance proof. The offer goes in Accept since a
// browser sends up to 128 bytes of that without asking permission, and a gateway that does not know of offers ignores it.
func AcceptOffering(offer ledger.Offer) string {
	if offer == (ledger.Offer{}) {
		return AcceptAttached
	}
	var keys string
	if offer.Keys {
		keys = keysParam
	}
	return AttachedType + ", " + ShortProofType + tenureParam + hex.EncodeToString(offer.Tenure[:]) + keys + ", application/json"
}

const tenureParam, keysParam = ";tenure=", ";keys=1"

// ParseOffer reads one member of an Accept header, and reports whether it is ShortProofType with no other parameter.
func ParseOffer(member string) (offer ledger.Offer, ok bool) {
	member, offer.Keys = strings.CutSuffix(strings.TrimSpace(member), keysParam)
	member, name, named := strings.Cut(member, tenureParam)
	tenure, err := hex.AppendDecode(offer.Tenure[:0], []byte(name))
	return offer, member == ShortProofType && err == nil && (!named || len(tenure) == len(offer.Tenure))
}

// ReadShortProof fills in an *Account from a reply of ShortProofType. It checks nothing, and leaves out the currency.
func ReadShortProof(reply any, short []byte, held *ledger.Held) error {
	account, ok := reply.(*Account)
	if !ok {
		return errors.New("a balance proof stands in place of another reply")
	}
	proof, err := ledger.ParseShortBalanceProof(short, held)
	if err != nil {
		return err
	}
	claim := proof.Account.Claim()
	*account = Account{Balance: claim.Balance, Nonce: claim.Nonce, Frozen: claim.Frozen, Fenced: claim.Fenced, Rekeyed: claim.Rekeyed, Opened: claim.Opened, Height: proof.Header.Height}
	return Attach(account, proof.Bytes())
}

// Attach puts a proof that came as bytes where the JSON form of its reply has it.
func Attach(reply any, proof []byte) error {
	switch reply := reply.(type) {
	case *Account:
		reply.Proof = hex.EncodeToString(proof)
	case *Result:
		reply.Receipt = hex.EncodeToString(proof)
	case *BatchReply:
		reply.Bundle = hex.EncodeToString(proof)
	default:
		return errors.New("a proof is attached to a reply that takes none")
	}
	return nil
}
