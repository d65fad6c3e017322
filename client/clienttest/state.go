package clienttest

import (
	"crypto/sha256"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// obstacle returns the code of what keeps a transfer from being the next to execute on a state, if anything does.
func (n *Network) obstacle(s state, t ledger.Transfer) string {
	sender, currency, seizes := s.get(t.From()), n.tip.Settings.Currencies().Of(t.Currency()), t.Kind() == ledger.Seize
	ofPocket, ofPlace := n.pocketObstacle(s, t, currency), n.placeObstacle(sender, t)
	ofKeys, ofOpening := n.keysObstacle(s, t), n.openingObstacle(s, t, currency)
	switch {
	case ofKeys != "" && (ofPlace == "" || t.Kind() != ledger.Rekey):
		return ofKeys
	case ofPlace != "":
		return ofPlace
	case t.ExpiredAt(n.tip.Height+1) || t.ExpiredOn(n.date()):
		return api.CodeExpired
	case t.CheckRules(n.tip.Settings.RuleVersion) != nil || !n.allows(t, currency):
		return api.CodeNotAllowed
	case sender.Frozen && !seizes:
		return api.CodeFrozen
	case seizes && !sender.Frozen:
		return api.CodeNotFrozen
	case ofPocket != "":
		return ofPocket
	case t.FeeEach() < currency.MinFee && t.Kind() != ledger.Return, t.Kind() == ledger.Rekey && t.Fee() < currency.RekeyFee(t.Approval().Change()):
		return api.CodeFeeTooLow
	case t.IsClose() && t.Fee() > currency.MinFee:
		return api.CodeFeeTooHigh
	case t.Cost() > sender.Balance:
		return api.CodeInsufficientFunds
	case sender.Balance-t.Cost() < currency.Reserve && !t.From().IsPocket() && !t.IsClose():
		return api.CodeBelowReserve
	case ofOpening != "":
		return ofOpening
	case t.SignedNonce() > sender.Nonce || t.Since() > n.tip.Height || t.Follows() && t.SignedNonce() == sender.Nonce:
		return api.CodeNonceTooFar
	}
	return ""
}

// A state is the accounts, in the order in which they were first paid. The least fee vanishes from it, and so does the
// rest if the producer has no account.
type state []account

type account struct {
	key ledger.Key
	ledger.Account
}

func (s state) find(key ledger.Key) int {
	return slices.IndexFunc(s, func(a account) bool { return a.key == key })
}

func (s state) get(key ledger.Key) account {
	if i := s.find(key); i >= 0 {
		return s[i]
	}
	return account{}
}

func (s state) apply(t ledger.Transfer, currencies ledger.Currencies) state {
	sender := &s[s.find(t.From())]
	sender.Balance, sender.Nonce, sender.Unadmitted = sender.Balance-t.Cost(), sender.Nonce+1, false
	sender.Fenced = sender.Fenced || t.HasRef()
	if s = s.credit(t.To(), t.Amount(), currencies); t.Kind() == ledger.Rekey {
		return s.rekey(t.Approval().Change())
	}
	return s
}

func (s state) credit(key ledger.Key, amount uint64, currencies ledger.Currencies) state {
	if s.find(key) < 0 {
		s = append(s, account{key: key})
	}
	a := &s[s.find(key)]
	if a.Account == (ledger.Account{}) {
		a.Frozen = currencies.Of(key.Currency()).BornFrozen(key)
		a.Unadmitted, a.Opened = a.Frozen, true
	}
	a.Balance, a.Opened = a.Balance+amount, a.Opened && amount == 0
	return s
}

// finish does what the end of a block does: it pays the producer, sets the freezes, and follows any switch.
func (n *Network) finish(s state, transfers []ledger.Transfer, producer ledger.Key, change *ledger.Switch) state {
	settings, earner := n.tip.Settings, s.find(producer)
	var share uint64
	for _, t := range transfers {
		if t.Currency() == 0 && !t.IsBulk() && !t.Kind().BurnsFee() {
			share += t.Fee() - settings.MinFee
		}
		if t.Kind().ByFreezer() {
			s[s.find(t.To())].SetFlags(t.Kind())
		}
	}
	if earner >= 0 && (share >= settings.Reserve || !s[earner].Empty()) {
		s[earner].Balance += share
	}
	if change == nil {
		return s
	}
	for i := range s {
		if s[i].key.IsSwept() && !settings.Has(ledger.Money) && change.Settings.Has(ledger.Money) {
			s[i].Balance = 0 // it was currency 0, and goes to the network
		}
	}
	currencies := change.Settings.Currencies()
	for _, rise := range settings.Rises(change.Settings) {
		s = s.credit(rise.Issuer, rise.Amount, currencies)
	}
	for _, currency := range currencies {
		if i := s.find(currency.Freezer); i >= 0 {
			s[i].SetFlags(ledger.Unfreeze)
		}
	}
	return s
}

// prove returns the proof of the account at a position, and the state's root.
func (s state) prove(position int) (ledger.AccountProof, ledger.Hash) {
	proof, index := ledger.AccountProof{Accounts: uint64(len(s)), Position: uint64(position)}, position/ledger.AccountsPerLeaf
	var level []ledger.Hash
	for accounts := range slices.Chunk(s, ledger.AccountsPerLeaf) {
		var leaf [ledger.LeafBytes]byte
		for i, a := range accounts {
			copy(leaf[i*ledger.AccountBytes:], a.key[:])
			a.Put(leaf[i*ledger.AccountBytes:])
		}
		if len(level) == index {
			proof.Leaf = leaf
		}
		level = append(level, sha256.Sum256(leaf[:]))
	}
	for depth := range proof.Path {
		level = append(level, make([]ledger.Hash, len(level)%2)...)
		proof.Path[depth], index = level[index^1], index/2
		for i := range len(level) / 2 {
			level[i] = ledger.ClimbState(level[2*i], 0, level[2*i+1:2*i+2])
		}
		level = level[:len(level)/2]
	}
	return proof, ledger.StateRoot(proof.Accounts, level[0])
}
