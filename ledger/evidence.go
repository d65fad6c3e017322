package ledger

import (
	"errors"

	"github.com/tallyport/quillway/ledger/codec"
)

// Evidence convicts its author: two signatures of statements that differ only in their hash.
type Evidence struct {
	Author         Key
	Statement      Statement // a proposal, pledge, lock or signature
	Signature      []byte    // ed25519 for a proposal, and BLS for a vote
	OtherHash      Hash
	OtherSignature []byte
}

// Other returns the second statement.
func (e *Evidence) Other() Statement {
	other := e.Statement
	other.Hash = e.OtherHash
	return other
}

// Verify checks the evidence. A signer's vote key is looked up in signers.
func (e *Evidence) Verify(chainID Hash, signers *SignerSet) error {
	if e.Statement.Hash == e.OtherHash {
		return errors.New("the two statements agree")
	}
	if !e.signed(chainID, signers, e.Statement, e.Signature) || !e.signed(chainID, signers, e.Other(), e.OtherSignature) {
		return errors.New("the accused did not sign both statements")
	}
	return nil
}

func (e *Evidence) signed(chainID Hash, signers *SignerSet, statement Statement, signature []byte) bool {
	switch statement.Kind {
	case KindPropose:
		return len(signature) == len(Signature{}) && e.Author.Verify(statement.Message(chainID), Signature(signature))
	case KindPledge, KindLock, KindSign:
		i, ok := signers.Index(e.Author)
		return ok && len(signature) == len(VoteSignature{}) &&
			signers.VerifyVotes(chainID, statement, []int{i}, VoteSignature(signature)) == nil
	default:
		return false
	}
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Codec) {
	e.Author.Code(c)
	e.Statement.Code(c)
	c.Bytes(&e.Signature, len(Signature{}))
	e.OtherHash.Code(c)
	c.Bytes(&e.OtherSignature, len(Signature{}))
}
