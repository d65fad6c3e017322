package succession

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// An Approval is one signer's vote for a proposal.
type Approval struct {
	Signer    ledger.Key           `json:"signer"`
	Proposal  ledger.Hash          `json:"proposal"`
	Signature ledger.VoteSignature `json:"signature"`
	Notice    ledger.VoteSignature `json:"notice,omitzero"` // its vote for the proposal's notice, if there is one
}

// Bytes returns the approval's file.
func (a Approval) Bytes() []byte { return encode(a) }

// ParseApproval reads an approval's file. Tally.Add checks it.
func ParseApproval(data []byte) (a Approval, err error) {
	if err := decode(data, &a); err != nil {
		return a, fmt.Errorf("not an approval: %w", err)
	}
	return a, nil
}

// Approver returns the signer with this key, if its approval would count.
func (p *Proposal) Approver(key ledger.Key) (ledger.Signer, error) {
	i, member := p.Current.Index(key)
	if !member {
		return ledger.Signer{}, fmt.Errorf("the key %s is not in signer set %d, and only that set's approvals count", key.Short(), p.Current.Generation)
	}
	return p.Current.Signers[i], nil
}

// Approve votes for the proposal. The vote binds nobody to anything else, so it
// needs no journal; but it cannot be withdrawn while the current epoch lasts.
func (p *Proposal) Approve(key ledger.Key, secret *ledger.VoteSecret) (Approval, error) {
	a := Approval{Signer: key, Proposal: p.Hash(), Signature: secret.Vote(p.chainID, p.terms().Statement())}
	if p.Notice != nil {
		a.Notice = secret.Vote(p.chainID, p.Notice.Statement())
	}
	return a, p.NewTally().Add(a)
}

// A Tally gathers the approvals of one proposal.
type Tally struct {
	proposal *Proposal
	signers  ledger.Bitmap
	votes    []ledger.VoteSignature
	notices  []ledger.VoteSignature
}

// NewTally returns an empty tally.
func (p *Proposal) NewTally() *Tally {
	return &Tally{proposal: p, signers: ledger.NewBitmap(len(p.Current.Signers))}
}

// Add checks an approval, and counts its signer once.
func (t *Tally) Add(a Approval) error {
	p := t.proposal
	if a.Proposal != p.Hash() {
		return fmt.Errorf("it approves the proposal %s, and this is %s", a.Proposal.Short(), p.Hash().Short())
	}
	if _, err := p.Approver(a.Signer); err != nil {
		return err
	}
	i, _ := p.Current.Index(a.Signer)
	if p.Current.VerifyVotes(p.chainID, p.terms().Statement(), []int{i}, a.Signature) != nil {
		return errors.New("its signature is not that signer's, for this proposal and chain")
	}
	if p.Notice != nil && p.Current.VerifyVotes(p.chainID, p.Notice.Statement(), []int{i}, a.Notice) != nil {
		return errors.New("it lacks that signer's signature for the notice of the new members")
	}
	if !t.signers.Has(i) {
		t.signers.Set(i)
		t.votes = append(t.votes, a.Signature)
		t.notices = append(t.notices, a.Notice)
	}
	return nil
}

func (t *Tally) isQuorum() bool {
	return t.proposal.Current.IsQuorum(t.proposal.Current.Weight(t.signers))
}

// Share says how much of the current weight has approved.
func (t *Tally) Share() string {
	return percent(t.proposal.Current.Weight(t.signers), t.proposal.Current)
}

// Switch adds the approvals up, or says whose are missing.
func (t *Tally) Switch() (*ledger.Switch, error) { return t.approved(*t.proposal.terms(), t.votes) }

// Switches is Switch, after the proposal's notice if it has one. Each can be offered once the one before is in a block.
func (t *Tally) Switches() ([]*ledger.Switch, error) {
	change, err := t.Switch()
	if err != nil || t.proposal.Notice == nil {
		return []*ledger.Switch{change}, err
	}
	notice, err := t.approved(*t.proposal.Notice, t.notices)
	return []*ledger.Switch{notice, change}, err
}

func (t *Tally) approved(change ledger.Switch, votes []ledger.VoteSignature) (*ledger.Switch, error) {
	current := t.proposal.Current
	if !t.isQuorum() {
		return nil, fmt.Errorf("%s of the weight has approved, and 70%% must; still missing are %s", t.Share(), absent(current, t.signers))
	}
	sum, err := ledger.SumVotes(votes)
	change.Approval = ledger.Certificate{Signers: t.signers, Signature: sum}
	return &change, err
}
