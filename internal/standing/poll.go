package standing

import (
	"cmp"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A Poll gathers the signers' signed answers to one question, for a ledger.PresentProof. It is not safe for concurrent use.
type Poll struct {
	config  Config
	nonce   Nonce
	answers map[ledger.Key]*Answer
	// allowed has the peers that were asked, and how many more of each one's signatures will be checked.
	allowed map[ledger.Key]int
}

// NewPoll returns a poll, and the messages that begin it. A gateway that reaches no quorum also asks through other
// gateways, and through signers.
func NewPoll(config Config, tip *ledger.Tip, connected []ledger.Key, nonce Nonce) (*Poll, []Send) {
	p := &Poll{config: config, nonce: nonce, answers: map[ledger.Key]*Answer{}, allowed: map[ledger.Key]int{}}
	var signers, gateways []ledger.Key
	var reached uint64
	for _, peer := range connected {
		if i, signs := tip.Signers.Index(peer); signs {
			signers, reached, p.allowed[peer] = append(signers, peer), reached+tip.Signers.Signers[i].Weight, 1
		} else if config.Knows(tip, peer) && len(gateways) < leastHelpers {
			gateways = append(gateways, peer)
		}
	}
	sends := []Send{{signers, &Question{Nonce: nonce, Relayed: true}}}
	if tip.Signers.IsQuorum(reached) {
		return p, sends
	}
	helpers := gateways
	if tip.Settings.Gateways.Has(config.Self) {
		helpers = append(helpers, someFrom(signers, int(nonce[0]))...)
	}
	for _, helper := range helpers {
		p.allowed[helper] = len(tip.Signers.Signers)
	}
	return p, append(sends, Send{helpers, &RelayRequest{nonce}})
}

// Hear takes a signed answer from whoever gave it or passed it on. It checks the signature, or one liar could spoil the proof.
func (p *Poll) Hear(from ledger.Key, a *Answer) {
	if a.Nonce != p.nonce || a.Signed == nil || p.allowed[from] == 0 {
		return
	}
	p.allowed[from]--
	if p.answers[a.Signed.Signer] == nil && p.config.Verify(a.Signed.Signer, a.signedText(p.config.ChainID), a.Signed.Signature) {
		p.answers[a.Signed.Signer] = a
	}
}

// Quorum returns the fewest answers that vouch for a tip, in the order of its signers, or nil if they are no quorum yet.
func (p *Poll) Quorum(tip *ledger.Tip) []ledger.Attestation {
	set := tip.Signers
	var vouching []ledger.Attestation
	for i, signer := range set.Signers {
		if a := p.answers[signer.Key]; a != nil && a.wire().VouchesFor(tip.Height) {
			vouching = append(vouching, ledger.Attestation{Signer: uint32(i), Report: *a.wire(), Signature: a.Signed.Signature})
		}
	}
	slices.SortStableFunc(vouching, func(a, b ledger.Attestation) int {
		return cmp.Compare(set.Signers[b.Signer].Weight, set.Signers[a.Signer].Weight)
	})
	var weight uint64
	for i, a := range vouching {
		if weight += set.Signers[a.Signer].Weight; set.IsQuorum(weight) {
			return slices.SortedFunc(slices.Values(vouching[:i+1]), func(a, b ledger.Attestation) int { return cmp.Compare(a.Signer, b.Signer) })
		}
	}
	return nil
}
