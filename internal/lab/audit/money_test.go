package audit

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	nodeaccounts "github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const rise, euros = 700, 900

var (
	issuer, oldFreezer, treasury = ledger.DevIssuer(ledger.DevMXN), ledger.DevFreezer(ledger.DevMXN), ledger.DevShared(1)
	thief, newFreezer, citizen   = ledger.DevPesos(1), ledger.DevPesos(2), ledger.DevPesos(3)
	unused, court                = ledger.DevPesos(50), ledger.DevPesos(51)
	seizer, newcomer             = ledger.DevSeizer(ledger.DevMXN), ledger.DevPesos(52)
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

func (w *bank) sign(s script) ledger.Transfer {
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

// moneyIn is what the bank adds to each block.
func (w *bank) moneyIn(height uint64) (transfers []ledger.Transfer) {
	for _, s := range map[uint64][]script{
		1: {by(issuer, ledger.Pay, court, 100, 0), by(treasury, ledger.Pay, ledger.DevShared(2), 100, 0)},
		2: {
			by(oldFreezer, ledger.Freeze, thief, 0, 0),
			by(thief, ledger.Pay, citizen, 100, 0), // the freeze begins only with the next block
			by(oldFreezer, ledger.Freeze, unused, 10, 1),
			by(oldFreezer, ledger.Freeze, newFreezer, 0, 2),
			by(oldFreezer, ledger.Freeze, citizen, 0, 3), by(oldFreezer, ledger.Unfreeze, citizen, 0, 4),
		},
		switchHeight: {seize(seizer, thief, 500, 1), by(citizen, ledger.Pay, thief, 1, 0)},
		4:            {by(newFreezer, ledger.Unfreeze, unused, 0, 0), by(euroIssuer, ledger.Pay, ledger.DevFreezer(2), 300, 0), by(citizen, ledger.Pay, newcomer, 50, 1)},
	}[height] {
		transfers = append(transfers, w.sign(s))
	}
	return transfers
}

// A bank is a chain of five blocks with pesos, whose third has a switch. The nodes' own code makes its state roots.
type bank struct {
	chainID ledger.Hash
	*auditor
}

// A heist doctors the bank. Its parts may be nil.
type heist struct {
	lawful []script // the end of block 4
	last   []script // block 5
	change func(*ledger.Currencies)
}

// play replays blocks, which come with their switches, and returns the report.
func (w *bank) play(t *testing.T, settings *ledger.Settings, dev ledger.DevOpening, blockAt func(height uint64) ([]ledger.Transfer, *ledger.Settings)) *Report {
	nodes, err := nodeaccounts.Derive(dev.Owned(), dev)
	require.NoError(t, err)
	defer nodes.Close()
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Settings, genesis.Opening = *settings, ledger.Opening{Accounts: dev.Owned(), Supply: dev.Supply(dev.Owned(), 0), Root: nodes.Root(), Dev: &dev}
	w.auditor = &auditor{Config: Config{Genesis: genesis}, findings: newFindings(), said: newTestimony()}
	w.openChain()
	require.NoError(t, w.openAccounts(t.Context()))
	for height := uint64(1); height <= 5; height++ {
		transfers, next := blockAt(height)
		head, draft := ledger.Head{Header: ledger.Header{Height: height, Producer: ledger.DevShared(3).Address()}}, nodes.Draft(genesis, w.chain.settings)
		var texts []string
		for _, transfer := range transfers {
			if texts = append(texts, hex.EncodeToString(transfer)); height < 5 {
				require.NoError(t, draft.Apply(transfer))
			}
		}
		if next != nil {
			head.Switch = &ledger.Switch{Settings: next}
		}
		head.StateRoot, err = draft.FinishAs(&head)
		require.NoError(t, errors.Join(err, nodes.Commit(draft, nil)))
		read, err := w.readBody(texts)
		require.NoError(t, err)
		w.require(CheckReplay, !read.forged, "its sender did not sign")
		w.chain.blocks = append(w.chain.blocks, block{Head: head})
		w.replay(&head.Header, read)
		w.chain.settings = cmp.Or(next, w.chain.settings)
	}
	w.checkSupply()
	return w.report()
}

func listing(list ledger.Currencies) *ledger.Settings {
	settings := ledgertest.Settings()
	settings.RuleVersion = ledger.NewestRuleVersion
	settings.SetCurrencies(list)
	return settings
}

func pricedCurrencies(dev ledger.DevOpening) ledger.Currencies {
	list := ledger.DevCurrencies()
	for number := range list {
		list[number].MinFee, list[number].Reserve, list[number].Supply = leastFee, reserve+uint64(number), dev.Supply(dev.Owned(), uint8(number))
	}
	return list
}

// rob's switch raises a supply, closes the pesos, names a freezer that its predecessor froze, and adds a currency.
func (w *bank) rob(t *testing.T, h heist) *Report {
	dev := ledger.DevOpening{Keyed: 17, Balance: balance, Money: true}
	next := append(pricedCurrencies(dev), ledger.Currency{Code: "EUR", Supply: euros, Issuer: euroIssuer.Address()})
	next[1].Supply, next[1].Freezer, next[1].Closed = next[1].Supply+rise, newFreezer.Address(), true
	if h.change != nil {
		h.change(&next)
	}
	return w.play(t, listing(pricedCurrencies(dev)), dev, func(height uint64) (transfers []ledger.Transfer, _ *ledger.Settings) {
		switch {
		case height == switchHeight:
			return w.moneyIn(height), listing(next)
		case height > switchHeight && h.change != nil:
		case height == 5:
			for _, s := range h.last {
				transfers = append(transfers, w.sign(s))
			}
		default:
			transfers = w.moneyIn(height)
			if height == 4 {
				for _, s := range h.lawful {
					transfers = append(transfers, w.sign(s))
				}
			}
		}
		return transfers, nil
	})
}

func TestTheReplayAdmitsANewcomerAndNoThief(t *testing.T) {
	report := new(bank).rob(t, heist{lawful: []script{by(newFreezer, ledger.Admit, newcomer, 0, 1), by(newFreezer, ledger.Admit, thief, 0, 2)}})
	require.Empty(t, report.Violations)
	require.EqualValues(t, 1, report.Totals[1].Frozen)
}

func TestEachCurrencyIsAddedUpThroughFreezesSeizuresAndASwitch(t *testing.T) {
	w := new(bank)
	report := w.rob(t, heist{})
	require.Empty(t, report.Violations)
	require.Equal(t, map[ledger.TransferKind]uint64{ledger.Pay: 6, ledger.Freeze: 4, ledger.Unfreeze: 2, ledger.Seize: 1}, report.Kinds)
	const pesos, unissued, fees = 19*balance + rise, balance - 100 - fee + rise, 11 * fee
	listed := w.chain.settings.Currencies()
	require.Equal(t, []Total{
		{Currency: listed[1], Accounts: 23, Frozen: 2, Circulating: pesos - unissued - fees, Unissued: unissued, Fees: fees},
		{Currency: listed[2], Accounts: 3, Circulating: 300, Unissued: euros - 300 - fee, Fees: fee},
	}, report.Totals[1:])

	var file bytes.Buffer
	report.isSound = true
	require.NoError(t, report.WriteBalances(&file))
	require.Contains(t, file.String(), "\n"+court.Address().Address()+",6.00 MXN\n")
	require.Contains(t, file.String(), "\n"+newcomer.Address().Address()+",0.50 MXN,unadmitted\n")

	w.checkBalance(source{}, thief.Address(), history.Answer{Height: 1, Balance: balance, Frozen: true})
	w.checkCirculation(source{}, api.Currencies{Height: 1})
	require.Equal(t, map[Check]int64{CheckBalance: 1, CheckSupply: 1}, w.report().Failed, "a freeze shown a block early, and no circulation")
}

func TestEachSupplyHoldsAcrossTheSwitchFromTheFirstRules(t *testing.T) {
	w, dev := new(bank), ledger.DevOpening{Keyed: 3, Balance: balance}
	next := pricedCurrencies(dev)
	next[1].Supply = rise
	report := w.play(t, ledgertest.SettingsUnder(ledger.FirstRuleVersion), dev, func(height uint64) ([]ledger.Transfer, *ledger.Settings) {
		pay := func(to ledger.Key) []ledger.Transfer {
			return []ledger.Transfer{ledger.Payment{To: to, Amount: 30, Fee: fee, Nonce: height - 1}.Sign(w.chainID, ledger.DevKey(0))}
		}
		switch height {
		case 1:
			return pay(issuer.Address()), nil
		case 2:
			return pay(issuer.Policy.Address(65)), listing(next)
		}
		return nil, nil
	})
	require.Empty(t, report.Violations)
	require.Equal(t, []uint64{60, rise, 0}, []uint64{report.Totals[0].Fees, report.Totals[1].Unissued, report.Totals[1].Circulating})
}

func alsoIn5(scripts ...script) heist { return heist{last: scripts} }

func fromTreasury(doctor func([]byte, []ed25519.PrivateKey) ([]byte, byte, []ed25519.PrivateKey)) heist {
	s := by(treasury, ledger.Pay, ledger.DevShared(2), 1, 1)
	s.doctor = doctor
	return alsoIn5(s)
}

func switching(change func(pesos *ledger.Currency)) heist {
	return heist{change: func(l *ledger.Currencies) { change(l.Of(ledger.DevMXN)) }}
}

func TestEachFraudWithMoneyIsFound(t *testing.T) {
	for _, f := range moneyFrauds {
		report := new(bank).rob(t, f.heist)
		require.True(t, slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Check == f.check && strings.Contains(v.Detail, f.detail) }),
			"%s: %v", f.name, report.Violations)
	}
}

var moneyFrauds = []struct {
	name   string
	check  Check
	detail string
	heist  heist
}{
	{"an account that was never admitted pays", CheckControl, "born so", alsoIn5(by(newcomer, ledger.Pay, citizen, 1, 0))},
	{"the issuer seizes, though there is a seizer", CheckControl, "the seizer did not sign", alsoIn5(seize(issuer, thief, 1, 2))},
	{"the issuer is seized", CheckControl, "not issued", alsoIn5(seize(seizer, issuer, 1, 1))},
	{"a frozen owner pays", CheckControl, "left frozen", alsoIn5(by(thief, ledger.Pay, citizen, 1, 2))},
	{"an owner pays in the block that unfreezes it", CheckControl, "left frozen",
		alsoIn5(by(newFreezer, ledger.Unfreeze, thief, 0, 1), by(thief, ledger.Pay, citizen, 1, 2))},
	{"a free account is seized", CheckControl, "did not leave frozen", alsoIn5(seize(seizer, citizen, 1, 2))},
	{"an account is seized in the block that freezes it", CheckControl, "did not leave frozen",
		alsoIn5(by(newFreezer, ledger.Freeze, citizen, 0, 1), seize(seizer, citizen, 1, 2))},
	{"a stranger seizes", CheckControl, "the seizer did not sign", alsoIn5(seize(citizen, thief, 1, 2))},
	{"another currency's issuer seizes", CheckControl, "the seizer did not sign", alsoIn5(seize(euroIssuer, thief, 1, 2))},
	{"the issuer seizes its own account", CheckControl, "its own policy", alsoIn5(seize(issuer, issuer, 1, 1))},
	{"a seizure takes the reserve", CheckReplay, "leaves its sender", alsoIn5(seize(seizer, thief, balance-600-3*fee+1-reserve, 2))},
	{"the old freezer freezes", CheckControl, "not the freezer's", alsoIn5(by(oldFreezer, ledger.Freeze, citizen, 0, 5))},
	{"a stranger admits", CheckControl, "not the freezer's", alsoIn5(by(citizen, ledger.Admit, newcomer, 0, 2))},
	{"a stranger unfreezes", CheckControl, "not the freezer's", alsoIn5(by(citizen, ledger.Unfreeze, thief, 0, 2))},
	{"the freezer freezes itself", CheckControl, "freezes the freezer", alsoIn5(by(newFreezer, ledger.Freeze, newFreezer, 0, 1))},
	{"the network's account is frozen", CheckControl, "the network's account",
		alsoIn5(script{kind: ledger.Freeze, from: newFreezer.Address(), to: ledger.NetworkAccountOf(ledger.DevMXN), nonce: 1, by: newFreezer})},
	{"a freeze opens an account with nothing", CheckReplay, "opens an account", alsoIn5(by(newFreezer, ledger.Freeze, ledger.DevPesos(99), 0, 1))},
	{"a payment of nothing", CheckReplay, "moves nothing", alsoIn5(by(citizen, ledger.Pay, court, 0, 1))},
	{"an account in pesos is opened with the dollars' reserve", CheckReplay, "opens an account", alsoIn5(by(citizen, ledger.Pay, ledger.DevPesos(99), reserve, 2))},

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
	{"a currency is removed", CheckSupply, "removes a currency", heist{change: func(l *ledger.Currencies) { *l = (*l)[:1] }}},
	{"accounts in a currency that is not listed", CheckSupply, "not listed", heist{change: func(l *ledger.Currencies) { *l = (*l)[:1] }}},
	{"a supply falls", CheckSupply, "lowers the supply", switching(func(c *ledger.Currency) { c.Supply -= rise + 1 })},
	{"a supply outgrows 63 bits", CheckSupply, "past 63 bits", switching(func(c *ledger.Currency) { c.Supply = 1 << 63 })},
	{"the decimals change", CheckSupply, "code or decimals", switching(func(c *ledger.Currency) { c.Decimals++ })},
	{"a rise with no issuer", CheckSupply, "has no issuer", switching(func(c *ledger.Currency) { c.Issuer = ledger.Key{} })},
	{"an issuer in another currency", CheckControl, "an issuer that is not", switching(func(c *ledger.Currency) { c.Issuer = treasury.Address() })},
	{"the issuer is the freezer", CheckControl, "a freezer that is not", switching(func(c *ledger.Currency) { c.Freezer = c.Issuer })},
}

// The two readers share no code, so they check each other.
func FuzzTheAuditReadsTransfersAsTheNodesDo(f *testing.F) {
	w := new(bank)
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
			_, flaw := ours.flaw(ledger.NewestRuleVersion)
			wellFormed = flaw == ""
			allSigned(w.chainID, []transfer{ours}) // which is given flawed ones too
		}
		theirs, err := ledger.ParseTransfer(raw)
		if err == nil {
			err = theirs.CheckRules(ledger.NewestRuleVersion)
		}
		require.Equal(t, err == nil, wellFormed, err)
		if wellFormed {
			require.Equal(t, theirs.ID(w.chainID), ours.id)
			require.Equal(t, theirs.Verify(w.chainID), allSigned(w.chainID, []transfer{ours}))
		}
	})
}

// With no least fee and no reserve, an account that has never been paid can send. That puts it in the list.
func TestTheReplayOpensASenderThatHasNeverBeenPaid(t *testing.T) {
	w, opening, freezer := new(bank), ledger.DevOpening{Keyed: 3, Balance: balance}, ledger.DevKey(9000)
	free := ledger.Currencies{{Code: "USD", Supply: 3 * balance, Freezer: ledger.KeyOf(freezer)}}
	report := w.play(t, listing(free), opening, func(height uint64) ([]ledger.Transfer, *ledger.Settings) {
		if height != 2 {
			return nil, nil
		}
		return []ledger.Transfer{
			ledger.Payment{Kind: ledger.Freeze, To: dev(1)}.Sign(w.chainID, freezer),
			ledger.Payment{To: dev(77), Amount: 1}.Sign(w.chainID, ledger.DevKey(0)),
			ledger.Payment{Kind: ledger.Freeze, To: dev(2), Nonce: 1}.Sign(w.chainID, freezer),
		}, nil
	})
	require.Empty(t, report.Violations)
	require.Equal(t, []uint64{5, 2}, []uint64{report.Totals[0].Accounts, report.Totals[0].Frozen})
}
