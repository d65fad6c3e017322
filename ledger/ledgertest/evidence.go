package ledgertest

import "github.com/tallyport/quillway/ledger"

// Equivocation returns a proof that the producer proposed two blocks at height 1.
func Equivocation(chainID ledger.Hash) ledger.Evidence {
	key := Key("producer")
	e := ledger.Evidence{Author: ledger.KeyOf(key), Statement: ledger.Statement{Kind: ledger.KindPropose, Height: 1}, OtherHash: ledger.Hash{1}}
	first, second := ledger.Sign(key, e.Statement.Message(chainID)), ledger.Sign(key, e.Other().Message(chainID))
	e.Signature, e.OtherSignature = first[:], second[:]
	return e
}
