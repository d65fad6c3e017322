package ledgertest

import (
	"math/rand/v2"

	"github.com/tallyport/quillway/ledger"
)

// A Purse is a pocket of a devnet with money, with all the keys that can fill it or take from it.
type Purse struct {
	ledger.Pocket
	home, takers ledger.DevOwner
}

// NewPurse returns a pocket whose home is devnet key 0's, and whose payee is key 1's. Those two keys together are its takers.
func NewPurse(currency, number uint8) Purse {
	p := Purse{home: ledger.DevPesos(0), takers: ledger.NewDevOwner(currency, 2, ledger.DevKey(0), ledger.DevKey(1))}
	p.Pocket = ledger.Pocket{Home: p.home.Address(), Payee: ledger.DevPesos(1).Address(), Number: number, Takers: p.takers.Policy}
	if currency == ledger.DevUSD {
		p.Home, p.Payee, p.home.Policy = ledger.KeyOf(ledger.DevKey(0)), ledger.KeyOf(ledger.DevKey(1)), ledger.Policy{}
	}
	return p
}

// A Market signs the transfers of purses, at the nonces and least fees that some accounts call for.
type Market struct {
	ChainID    ledger.Hash
	Currencies ledger.Currencies
	// Read returns an account, and the height of the next block.
	Read func(ledger.Key) (ledger.Account, uint64)
}

// An Edit changes a payment before it is signed.
type Edit func(*ledger.Payment)

func (m Market) payment(kind ledger.TransferKind, from, to ledger.Key, amount uint64) ledger.Payment {
	sender, height := m.Read(from)
	return ledger.Payment{Kind: kind, To: to, Amount: amount, Fee: m.Currencies.Of(from.Currency()).MinFee, Nonce: sender.Nonce, ValidUntil: height + 15}
}

func edited(p ledger.Payment, pocket *ledger.Pocket, edits []Edit) ledger.Payment {
	p.Pocket = pocket
	for _, edit := range edits {
		edit(&p)
	}
	return p
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Hold fills a purse for some seconds.
func (m Market) Hold(p Purse, amount uint64, seconds uint32, edits ...Edit) ledger.Transfer {
	pocket, _ := m.Read(p.Address())
	hold := m.payment(ledger.Hold, p.Home, p.Address(), amount)
	hold.HoldSeconds, hold.Fee = seconds, m.Currencies.Of(p.Home.Currency()).HoldFee(pocket.Deadline == 0)
	return must(edited(hold, &p.Pocket, edits).SignAs(m.ChainID, p.Home, p.home.Policy, p.home.Signers...))
}

// Take pays a purse's payee.
func (m Market) Take(p Purse, amount uint64, edits ...Edit) ledger.Transfer {
	return must(m.Leg(p, amount, edits...).SignAs(m.ChainID, p.Address(), p.Takers, p.takers.Signers...))
}

// Leg is the payment of a Take.
func (m Market) Leg(p Purse, amount uint64, edits ...Edit) ledger.Payment {
	return edited(m.payment(ledger.Take, p.Address(), p.Payee, amount), &p.Pocket, edits)
}

// Exchange signs two legs.
func (m Market) Exchange(first, second ledger.Payment) []ledger.Transfer {
	trade := must(ledger.NewTrade(m.ChainID, first, second))
	for dev := range uint64(2) {
		must(trade, trade.Sign(ledger.DevKey(dev)))
	}
	legs := must(trade.Finish())
	return legs[:]
}

// Return is the one that a purse would need if it were due. The purse must not be empty.
func (m Market) Return(p Purse) ledger.Transfer {
	held, _ := m.Read(p.Address())
	return ledger.NewReturn(p.Address(), p.Home, held)
}

// Govern freezes or unfreezes a purse, or seizes an amount from it for its payee.
func (m Market) Govern(kind ledger.TransferKind, p Purse, amount uint64) ledger.Transfer {
	if seizer := ledger.DevSeizer(p.Home.Currency()); kind == ledger.Seize {
		return must(m.payment(kind, p.Address(), p.Payee, amount).SignAs(m.ChainID, p.Address(), seizer.Policy, seizer.Signers...))
	}
	freezer := ledger.DevFreezer(p.Home.Currency())
	return must(freezer.Sign(m.ChainID, m.payment(kind, freezer.Address(), p.Address(), 0)))
}

// Draw returns a well-formed transfer that concerns one of the purses, or the two legs of an exchange. Many are
// valid, and the rest miss one rule narrowly.
func (m Market) Draw(dice *rand.Rand, purses []Purse) []ledger.Transfer {
	order := dice.Perm(len(purses))
	p, other := purses[order[0]], purses[order[1]]
	slip := func() uint64 { return []uint64{0, 0, 0, 0, 0, 0, 0, 1}[dice.IntN(8)] }
	part := func(p Purse) uint64 {
		held, _ := m.Read(p.Address())
		all := held.Balance - min(held.Balance, m.Currencies.Of(p.Home.Currency()).MinFee)
		return max([]uint64{1, 1 + dice.Uint64N(99), all / 2, all + slip()}[dice.IntN(4)], 1)
	}
	sooner := dice.Uint64N(2) * dice.Uint64N(16)
	vary := func(payment *ledger.Payment) {
		payment.Nonce, payment.Fee, payment.ValidUntil = payment.Nonce+slip(), payment.Fee+slip()*(dice.Uint64N(3)-1), payment.ValidUntil-sooner
		if payment.Kind != ledger.Hold && slip() == 1 {
			payment.To = payment.Pocket.Home
		}
	}
	var t ledger.Transfer
	roll := dice.IntN(24)
	held, height := m.Read(p.Address())
	if dice.IntN(2) == 0 { // whatever opens it again, so that exchanges are not rare
		roll = map[ledger.PocketState]int{ledger.PocketIdle: 0, ledger.PocketOpen: roll, ledger.PocketDue: 16, ledger.PocketFrozen: 21 + dice.IntN(3)}[held.PocketAt(height)]
	}
	switch {
	case roll < 5 && (held.Deadline < height || slip() == 1): // with its margin, a hold that was often renewed would never fall due
		t = m.Hold(p, 1+dice.Uint64N(900), 1+dice.Uint32N(3), vary)
	case roll < 9:
		t = m.Take(p, part(p), vary)
	case roll < 16:
		return m.Exchange(m.Leg(p, part(p), vary), m.Leg(other, part(other), vary))
	case roll < 20:
		held.Balance, held.Nonce = max(held.Balance, 2)-slip(), held.Nonce+slip()
		t = ledger.NewReturn(p.Address(), []ledger.Key{p.Home, p.Payee}[slip()], held)
	default:
		t = m.Govern([]ledger.TransferKind{ledger.Freeze, ledger.Unfreeze, ledger.Unfreeze, ledger.Seize}[roll-20], p, part(p))
	}
	return []ledger.Transfer{t}
}
