package audit

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

const rise, euros = 700, 900

var (
	issuer, oldFreezer, treasury = ledger.DevIssuer(ledger.DevMXN), ledger.DevFreezer(ledger.DevMXN), ledger.DevShared(1)
	thief, newFreezer, citizen   = ledger.DevPesos(1), ledger.DevPesos(2), ledger.DevPesos(3)
	unused, court                = ledger.DevPesos(50), ledger.DevPesos(51)
	euroIssuer                   = ledger.DevIssuer(2)
)

// A script is a transfer that is put together by hand, so that it can be one that no wallet would make.
type script struct {
	kind          ledger.TransferKind
	from, to      ledger.Key
	amount, nonce uint64
	by            ledger.DevOwner
	doctor        func(policy []byte, keys []ed25519.PrivateKey) (_ []byte, who byte, signers []ed25519.PrivateKey)
}

func by(o ledger.DevOwner, kind ledger.TransferKind, to ledger.DevOwner, amount, nonce uint64) script {
	return script{kind: kind, from: o.Address(), to: to.Address(), amount: amount, nonce: nonce, by: o}
}

func seize(by, from ledger.DevOwner, amount, nonce uint64) script {
	return script{kind: ledger.Seize, from: from.Address(), to: court.Address(), amount: amount, nonce: nonce, by: by}
}

func (w *world) sign(s script) ledger.Transfer {
	t := slices.Concat([]byte{byte(s.kind)}, s.from[:], s.to[:])
	for _, field := range []uint64{s.amount, fee, s.nonce, 0} {
		t = binary.BigEndian.AppendUint64(t, field)
	}
	var keys []ed25519.PrivateKey
	for _, signer := range s.by.Signers {
		keys = append(keys, signer.(ed25519.PrivateKey))
	}
	slices.SortFunc(keys, func(a, b ed25519.PrivateKey) int { return bytes.Compare(a[32:], b[32:]) })
	needed := s.by.Policy.Needed
	policy, who, signers := s.by.Policy.Bytes(), byte(1<<needed-1)<<(len(keys)-needed), keys[len(keys)-needed:]
	if s.doctor != nil {
		policy, who, signers = s.doctor(policy, keys)
	}
	t = slices.Concat(t, []byte{0}, policy)
	message := slices.Concat([]byte("quillway/transfer/v1"), w.chainID[:], t)
	t = append(t, who)
	for _, key := range signers {
		t = append(t, ed25519.Sign(key, message)...)
	}
	return t
}

// moneyIn is what a world with money adds to each block.
func (w *world) moneyIn(height uint64) (transfers []ledger.Transfer) {
	for _, s := range map[uint64][]script{
		1: {by(issuer, ledger.Pay, court, 100, 0), by(treasury, ledger.Pay, ledger.DevShared(2), 100, 0)},
		2: {
			by(oldFreezer, ledger.Freeze, thief, 0, 0),
			by(thief, ledger.Pay, citizen, 100, 0), // the freeze begins only with the next block
			by(oldFreezer, ledger.Freeze, unused, 10, 1),
			by(oldFreezer, ledger.Freeze, newFreezer, 0, 2),
			by(oldFreezer, ledger.Freeze, citizen, 0, 3), by(oldFreezer, ledger.Unfreeze, citizen, 0, 4),
		},
		switchHeight: {seize(issuer, thief, 500, 1), by(citizen, ledger.Pay, thief, 1, 0)},
		4:            {by(newFreezer, ledger.Unfreeze, unused, 0, 0), by(euroIssuer, ledger.Pay, ledger.DevFreezer(2), 300, 0)},
	}[height] {
		transfers = append(transfers, w.sign(s))
	}
	return transfers
}

// changeMoney raises a supply, names a freezer that its predecessor froze, and adds a currency.
func changeMoney(s *ledger.Settings) {
	pesos := s.Currency(ledger.DevMXN)
	pesos.Supply, pesos.Freezer = pesos.Supply+rise, newFreezer.Address()
	s.Currencies = append(s.Currencies, ledger.Currency{Code: "EUR", Supply: euros, Issuer: euroIssuer.Address()})
}

func TestEachCurrencyIsAddedUpThroughFreezesSeizuresAndASwitch(t *testing.T) {
	w := newWorld(t, plot{money: true})
	report, err := Run(t.Context(), w.config())
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, map[ledger.TransferKind]uint64{ledger.Pay: 17, ledger.Freeze: 4, ledger.Unfreeze: 2, ledger.Seize: 1}, report.Kinds)
	const pesos, unissued, fees = 19*balance + rise, balance - 100 - fee + rise, 10 * fee
	require.Equal(t, []Total{
		{Currency: w.settings.Currencies[1], Accounts: 22, Frozen: 1, Circulating: pesos - unissued - fees, Unissued: unissued, Fees: fees},
		{Currency: w.settings.Currencies[2], Accounts: 3, Circulating: 300, Unissued: euros - 300 - fee, Fees: fee},
	}, report.Totals[1:])
}

// alsoIn5 puts transfers into block 5 of a world with money.
func alsoIn5(scripts ...script) plot {
	return plot{money: true, block: func(w *world, b *ledger.Block) {
		for _, s := range scripts {
			b.Transfers = append(b.Transfers, w.sign(s))
		}
	}}
}

func fromTreasury(doctor func([]byte, []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey)) plot {
	s := by(treasury, ledger.Pay, ledger.DevShared(2), 1, 1)
	s.doctor = doctor
	return alsoIn5(s)
}

func switching(change func(pesos *ledger.Currency)) plot {
	return plot{money: true, change: func(s *ledger.Settings) { change(s.Currency(ledger.DevMXN)) }}
}

func withMoney(doctor func(*world)) plot { return plot{money: true, after: doctor} }

var moneyFrauds = []fraud{
	{"a frozen owner pays", CheckControl, "left frozen", alsoIn5(by(thief, ledger.Pay, citizen, 1, 2))},
	{"an owner pays in the block that unfreezes it", CheckControl, "left frozen",
		alsoIn5(by(newFreezer, ledger.Unfreeze, thief, 0, 1), by(thief, ledger.Pay, citizen, 1, 2))},
	{"a free account is seized", CheckControl, "did not leave frozen", alsoIn5(seize(issuer, citizen, 1, 1))},
	{"an account is seized in the block that freezes it", CheckControl, "did not leave frozen",
		alsoIn5(by(newFreezer, ledger.Freeze, citizen, 0, 1), seize(issuer, citizen, 1, 1))},
	{"a stranger seizes", CheckControl, "the issuer did not sign", alsoIn5(seize(citizen, thief, 1, 2))},
	{"another currency's issuer seizes", CheckControl, "the issuer did not sign", alsoIn5(seize(euroIssuer, thief, 1, 2))},
	{"the issuer seizes its own account", CheckControl, "its own policy", alsoIn5(seize(issuer, issuer, 1, 1))},
	{"a seizure takes the reserve", CheckReplay, "leaves its sender", alsoIn5(seize(issuer, thief, balance-600-3*fee+1-reserve, 2))},
	{"the old freezer freezes", CheckControl, "not the freezer's", alsoIn5(by(oldFreezer, ledger.Freeze, citizen, 0, 5))},
	{"a stranger unfreezes", CheckControl, "not the freezer's", alsoIn5(by(citizen, ledger.Unfreeze, thief, 0, 1))},
	{"the freezer freezes itself", CheckControl, "freezes the freezer", alsoIn5(by(newFreezer, ledger.Freeze, newFreezer, 0, 1))},
	{"the network's account is frozen", CheckControl, "the network's account",
		alsoIn5(script{kind: ledger.Freeze, from: newFreezer.Address(), to: ledger.NetworkAccountOf(ledger.DevMXN), nonce: 1, by: newFreezer})},
	{"a freeze opens an account with nothing", CheckReplay, "opens an account", alsoIn5(by(newFreezer, ledger.Freeze, ledger.DevPesos(99), 0, 1))},
	{"a payment of nothing", CheckReplay, "moves nothing", alsoIn5(by(citizen, ledger.Pay, court, 0, 1))},
	{"an account in pesos is opened with the dollars' reserve", CheckReplay, "opens an account", alsoIn5(by(citizen, ledger.Pay, ledger.DevPesos(99), reserve, 1))},

	{"another's policy", CheckControl, "not its sender's", alsoIn5(script{kind: ledger.Pay, from: court.Address(), to: citizen.Address(), amount: 1, by: citizen})},
	{"a policy that asks for less than the address's", CheckControl, "not its sender's", fromTreasury(func(p []byte, k []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		p[0] = 1
		return p, 1, k[:1]
	})},
	{"one key signs three times", CheckReplay, "did not sign", fromTreasury(func(p []byte, k []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		return p, 0b111, slices.Repeat(k[:1], 3)
	})},
	{"the last signature is a stranger's", CheckReplay, "did not sign", fromTreasury(func(p []byte, k []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		return p, 0b111, append(k[:2], ledger.DevKey(77))
	})},
	{"two signers are named for three", CheckControl, "as many of its policy's keys", fromTreasury(func(p []byte, k []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		return p, 0b11, k[:3]
	})},
	{"a signer is named past the policy's keys", CheckControl, "as many of its policy's keys", fromTreasury(func(p []byte, k []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		return p, 0b100011, k[:3]
	})},
	{"a policy with one key twice", CheckControl, "rising order", fromTreasury(func(p []byte, k []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		copy(p[2+32:], p[2:2+32])
		return p, 0b111, k[:3]
	})},
	{"a policy that needs nobody", CheckControl, "1 to 3", fromTreasury(func(p []byte, _ []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey) {
		p[0] = 0
		return p, 0, nil
	})},

	{"pesos become dollars", CheckSupply, "within one currency", alsoIn5(by(citizen, ledger.Pay, treasury, 1, 1))},
	{"more pesos than their supply", CheckSupply, "balances of MXN", plot{money: true, genesis: func(g *ledger.Genesis) {
		g.Settings.Currency(ledger.DevMXN).Supply--
		g.Settings.Currency(ledger.DevUSD).Supply++
	}}},
	{"accounts in a currency that is not listed", CheckSupply, "not listed", plot{money: true, change: func(s *ledger.Settings) { s.Currencies = s.Currencies[:1] }}},
	{"a currency is removed", CheckSupply, "removes a currency", plot{money: true, change: func(s *ledger.Settings) { s.Currencies = s.Currencies[:1] }}},
	{"a supply falls", CheckSupply, "lowers the supply", switching(func(c *ledger.Currency) { c.Supply -= rise + 1 })},
	{"a supply outgrows 63 bits", CheckSupply, "past 63 bits", switching(func(c *ledger.Currency) { c.Supply = 1 << 63 })},
	{"the decimals change", CheckSupply, "code or decimals", switching(func(c *ledger.Currency) { c.Decimals++ })},
	{"a rise with no issuer", CheckSupply, "has no issuer", switching(func(c *ledger.Currency) { c.Issuer = ledger.Key{} })},
	{"an issuer in another currency", CheckControl, "an issuer that is not", switching(func(c *ledger.Currency) { c.Issuer = treasury.Address() })},
	{"the issuer is the freezer", CheckControl, "a freezer that is not", switching(func(c *ledger.Currency) { c.Freezer = c.Issuer })},
	{"a wrong circulation", CheckSupply, "circulation", withMoney(func(w *world) { w.circulation = func(c *api.Circulation) { c.Circulating++ } })},

	{"a gateway hides a freeze", CheckBalance, "frozen false", withMoney(func(w *world) { w.balances = func(a *api.Account) { a.Frozen = false } })},
	{"a freeze is shown a block early", CheckBalance, "frozen true at height 1", withMoney(func(w *world) {
		w.told(history.Record{Op: history.OpRead, Account: thief.Address().String()}, history.Answer{Height: 1, Balance: balance, Frozen: true})
	})},
	{"a frozen owner's payment is refused for good", CheckRejected, "can still be confirmed", withMoney(func(w *world) {
		w.toldOf(history.OpTransfer, w.sign(by(thief, ledger.Pay, citizen, 1, 2)), history.Answer{Code: api.CodeFrozen})
	})},
	{"not frozen, after the seizure was confirmed", CheckFresh, "height of at most 2", withMoney(func(w *world) {
		w.toldOf(history.OpResend, w.blocks[switchHeight].Transfers[2], history.Answer{Code: api.CodeNotFrozen, Retry: true})
	})},
}

func TestAProducerWhoseKeyLooksLikeAPolicyEarnsNothing(t *testing.T) {
	w := newWorld(t, plot{money: true, genesis: func(g *ledger.Genesis) {
		g.Ranking[0].Key, g.Settings.Standing[0].Key = citizen.Address(), citizen.Address()
	}})
	report, err := Run(t.Context(), w.config())
	require.NoError(t, err)
	require.Empty(t, report.Violations)
}

// The two readers share no code, so they check each other.
func FuzzTheAuditReadsTransfersAsTheNodesDo(f *testing.F) {
	w := new(world)
	f.Add([]byte(ledger.Payment{To: dev(1), Amount: 1, Memo: []byte("rent"), Tag: ledger.NewTag()}.Sign(w.chainID, ledger.DevKey(0))))
	for height := range uint64(worldHeight) {
		for _, t := range w.moneyIn(height) {
			f.Add([]byte(t))
		}
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		ours, err := readTransfer(w.chainID, raw)
		wellFormed := err == nil
		if wellFormed {
			_, flaw := ours.flaw()
			wellFormed = flaw == ""
			allSigned(w.chainID, []transfer{ours}) // which is given flawed ones too
		}
		theirs, err := ledger.ParseTransfer(raw)
		require.Equal(t, err == nil, wellFormed, err)
		if wellFormed {
			require.Equal(t, theirs.ID(w.chainID), ours.id)
			require.Equal(t, theirs.Verify(w.chainID), allSigned(w.chainID, []transfer{ours}))
		}
	})
}
