package liar

import (
	"math"
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// The devnet accounts in pesos that the flaws of money use. Whoever injects the lie must first freeze FrozenPesos.
var (
	FrozenPesos = ledger.DevPesos(7)
	freePesos   = ledger.DevPesos(6)
	stranger    = ledger.DevPesos(5)
)

// breakMoney returns transfers that break one rule of money, or nil for any other flaw.
//
// A block with a wrong state root would be refused whether or not that rule was checked. So, where it can, it applies
// a lawful transfer with the same effect, and the draft ends as it would at a node that lacked the rule.
func (l *Liar) breakMoney(flaw string, draft *accounts.Draft) []ledger.Transfer {
	issuer, freezer, shared := ledger.DevIssuer(ledger.DevMXN), ledger.DevFreezer(ledger.DevMXN), ledger.DevShared(7)
	sign := func(by ledger.DevOwner, kind ledger.TransferKind, from, to ledger.Key) ledger.Transfer {
		p := ledger.Payment{Kind: kind, To: to, Amount: 1, Fee: draft.Settings().Currency(by.Currency).MinFee, Nonce: draft.Account(from).Nonce}
		t, _ := p.SignAs(l.chainID(), from, by.Policy, by.Signers[:by.Policy.Needed]...) // each of these is well formed
		return t
	}
	passOff := func(bad, lawful ledger.Transfer) []ledger.Transfer {
		_ = draft.Apply(lawful) // which checks neither form nor signatures
		return []ledger.Transfer{bad}
	}
	frozen, free, thief := FrozenPesos.Address(), freePesos.Address(), stranger.Address()
	const signatureBytes = len(ledger.Signature{})
	switch flaw {
	case "frozen_sends":
		return passOff(sign(FrozenPesos, ledger.Pay, frozen, thief), sign(issuer, ledger.Seize, frozen, thief))
	case "stranger_seizes":
		return passOff(sign(stranger, ledger.Seize, frozen, thief), sign(issuer, ledger.Seize, frozen, thief))
	case "stranger_freezes":
		t := sign(stranger, ledger.Freeze, thief, free)
		return passOff(t, t)
	case "early_seizure":
		freeze := sign(freezer, ledger.Freeze, freezer.Address(), free)
		return append(passOff(freeze, freeze), passOff(sign(issuer, ledger.Seize, free, thief), sign(freePesos, ledger.Pay, free, thief))...)
	case "mixed_currencies":
		t := ledger.Payment{To: thief, Amount: 1, Fee: draft.Settings().Currency(0).MinFee, Nonce: draft.Account(ledger.KeyOf(purse)).Nonce}.Sign(l.chainID(), purse)
		return passOff(t, t)
	case "wrapped_sum":
		t, _ := stranger.Sign(l.chainID(), ledger.Payment{To: free, Amount: math.MaxUint64, Fee: draft.Settings().Currency(ledger.DevMXN).MinFee, Nonce: draft.Account(thief).Nonce})
		return passOff(t, t)
	case "few_signatures":
		t := sign(shared, ledger.Pay, shared.Address(), l.self)
		short := slices.Clone(t[:len(t)-signatureBytes])
		who := &short[len(t.Unsigned())]
		*who &= *who - 1
		copy(short[len(t.Unsigned())+1:], t[len(t.Unsigned())+1+signatureBytes:])
		return passOff(short, t)
	case "repeated_signature":
		t := sign(shared, ledger.Pay, shared.Address(), l.self)
		copy(t[len(t)-signatureBytes:], t[len(t)-2*signatureBytes:])
		return passOff(t, t)
	}
	return nil
}

// forgeCopy claims other co-signers for one of a block's transfers. That keeps its id, which the gateway that
// brought it has already checked. It reports false if no transfer has a co-signer to spare.
func forgeCopy(block *ledger.Block) bool {
	i := slices.IndexFunc(block.Transfers, func(t ledger.Transfer) bool { return t.Policy().Needed < len(t.Policy().Keys) })
	if i < 0 {
		return false
	}
	t := slices.Clone(block.Transfers[i])
	who, keys := &t[len(t.Unsigned())], len(t.Policy().Keys)
	*who = (*who<<1 | *who>>(keys-1)) & (1<<keys - 1)
	block.Transfers = slices.Clone(block.Transfers)
	block.Transfers[i] = t
	return true
}
