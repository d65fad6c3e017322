package load

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"math/rand/v2"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

// DefaultCheckEvery makes checking cost the load under a microsecond for each request. A receipt takes about 60.
const DefaultCheckEvery = 100

// Proofs says whether bare requests ask for proofs, as real wallets do.
type Proofs struct {
	// On gives a gateway a real wallet's work: it about doubles what a read costs it. It is off because the chain's own
	// ceiling is measured without that work. Turn it on to measure gateways. See journal/cheap-load.md.
	On bool
	// CheckEvery is how many replies there are for each whose proof is checked, drawn at random. The others must have
	// a proof, and the audit checks what they say. 0 means DefaultCheckEvery.
	CheckEvery int
	// Hex asks for proofs inside the JSON, which doubles their size. It is off because the shipped clients take them as bytes.
	// Turn it on to size gateways for wallets that do not. See journal/serving.md.
	Hex bool
	// RepeatShare of the reads are by wallets that hold an earlier proof of their account, and so get a shorter one.
	RepeatShare float64
}

// A proof is that field of a reply. Its bytes are kept only if it has been drawn to be checked.
type proof struct {
	drawn, present bool
	data           []byte
}

func (r *run) drawProof() proof {
	return proof{drawn: r.Proofs.On && rand.IntN(r.Proofs.CheckEvery) == 0}
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *proof) UnmarshalJSON(text []byte) error {
	if p.present = len(text) > len(`""`) && text[0] == '"'; p.present && p.drawn {
		p.data, _ = hex.AppendDecode(nil, text[1:len(text)-1]) // what is cut short fails its check
	}
	return nil
}

// attach is UnmarshalJSON for a proof that came as bytes.
func (p *proof) attach(data []byte) {
	if p.present = len(data) > 0; p.drawn {
		p.data = bytes.Clone(data)
	}
}

var errOtherClaim = errors.New("the proof does not show what the reply says")

// judge returns one of the history's words for a proof.
func (p *proof) judge(check func(data []byte) error) string {
	if !p.present {
		return history.ProofMissing
	}
	if !p.drawn {
		return history.ProofUnchecked
	}
	switch err := check(p.data); {
	case err == nil:
		return history.ProofChecked
	case errors.Is(err, ledger.ErrRetired): // it may be true, and a newer one will show that
		return history.ProofMissing
	}
	return history.ProofFalse
}

func (r *run) judgeReceipt(p *proof, id string, told history.Answer) string {
	return p.judge(func(data []byte) error {
		receipt, err := ledger.ParseReceipt(data)
		if err != nil {
			return err
		}
		proven, err := r.verifier.Receipt(receipt)
		if err == nil && (proven.ID.String() != id || !agrees(proven, told)) {
			return errOtherClaim
		}
		return err
	})
}

func agrees(proven *ledger.Proven, told history.Answer) bool {
	return proven.Height == told.Height && proven.BlockHash.String() == told.Hash
}

// judgeBundle fills in the Proof of each of a batch's answers that says confirmed.
func (r *run) judgeBundle(p *proof, transfers []*history.Record, answers []history.Answer) {
	proven := map[string]*ledger.Proven{}
	verdict := p.judge(func(data []byte) error {
		bundle, err := ledger.ParseBundle(data)
		if err != nil {
			return err
		}
		blocks, err := r.verifier.Bundle(bundle)
		for _, block := range blocks {
			for _, v := range block {
				proven[v.Proven.ID.String()] = v.Proven
			}
		}
		return err
	})
	for i := range answers {
		switch a, shown := &answers[i], proven[transfers[i].ID]; {
		case !a.Saved():
		case verdict == history.ProofChecked && shown == nil:
			a.Proof = history.ProofMissing
		case verdict == history.ProofChecked && !agrees(shown, *a):
			a.Proof = history.ProofFalse
		default:
			a.Proof = verdict
		}
	}
}

func (r *run) judgeBalance(p *proof, account uint64, told history.Answer) string {
	if !p.present && told.Balance == 0 && told.Nonce == 0 {
		return "" // an account that does not exist has no proof
	}
	return p.judge(func(data []byte) error {
		shown, err := ledger.ParseBalanceProof(data)
		if err != nil {
			return err
		}
		balance, nonce, err := r.verifier.Balance(shown, r.signer.key(account))
		if err == nil && (balance != told.Balance || nonce != told.Nonce || shown.Header.Height != told.Height) {
			return errOtherClaim
		}
		return err
	})
}

// A receiptFetch is the errand of a transfer that was called confirmed without a good proof. Its wait goes on.
type receiptFetch struct {
	*run
	transfer *history.Record
	told     history.Answer
	reply    singleReply
}

func (f *receiptFetch) next(p proof) (request, any) {
	p.drawn = p.drawn || f.told.Proof == history.ProofFalse // an unchecked one must not take the place of a false one
	f.reply = singleReply{Receipt: p}
	return request{lane: laneRead, client: f.caller(f.transfer.Client), path: "/v1/transfers/" + f.transfer.ID + "/receipt"}, &f.reply
}

func (f *receiptFetch) hear(_ context.Context, try *history.Try) bool {
	if try.Code == "" {
		f.told.Proof = f.judgeReceipt(&f.reply.Receipt, f.transfer.ID, f.told)
		try.Answer = f.told
	}
	try.Retry = try.Code != "" // no refusal of a receipt rules the transfer out
	addTry(f.transfer, *try)
	if try.Paid() {
		f.finish(f.transfer, try.AtUs)
	}
	return try.Paid()
}

func (f *receiptFetch) giveUp() { f.finish(f.transfer, f.nowUs()) }

// These are the API's replies, with a proof in place of the string that would be copied for each.
type (
	singleReply struct {
		api.Result
		Receipt proof `json:"receipt"`

		sent *history.Record // nil unless it answers a submission
	}
	batchReply struct {
		api.BatchReply
		Bundle proof `json:"bundle"`
	}
	accountReply struct {
		api.Account
		Proof proof `json:"proof"`

		offer ledger.Offer
		held  *ledger.Held // that made the offer
		fresh *ledger.Held // of this reply's proof, if that is to be checked
	}
)

// readShort takes a reply of api.ShortProofType, and reports whether it is well formed.
func (r *accountReply) readShort(short []byte) bool {
	shown, err := ledger.ParseShortBalanceProof(short, r.held)
	if err != nil {
		return false
	}
	claim := shown.Account.Claim()
	r.Balance, r.Nonce, r.Height, r.Proof.present = claim.Balance, claim.Nonce, shown.Header.Height, true
	if r.Proof.drawn {
		r.Proof.data, r.fresh = shown.Bytes(), shown.Held()
	}
	return true
}

// readShort takes a reply of api.ShortReceiptType, and reports whether it is well formed.
func (r *singleReply) readShort(short []byte) bool {
	transfer, _ := hex.DecodeString(r.sent.Transfer) // the load wrote it
	result, receipt, err := api.ReadShortReceipt(short, transfer)
	if err != nil {
		return false
	}
	r.Result = result
	if r.ID, r.Receipt.present = r.sent.ID, true; r.Receipt.drawn {
		r.Receipt.data = receipt.Bytes()
	}
	return true
}

// A provenReply is one whose proof may come as bytes.
type provenReply interface{ proofField() *proof }

func (r *singleReply) proofField() *proof  { return &r.Receipt }
func (r *batchReply) proofField() *proof   { return &r.Bundle }
func (r *accountReply) proofField() *proof { return &r.Proof }
