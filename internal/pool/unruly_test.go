package pool

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// The accounts of a mob. The first three do as they please, and the last of those changes its keys.
const (
	unruly, rekeyed  = 3, 2
	bystander, payee = 3, 4
)

// A mob signs transfers of every kind, for the present state. Many lie on the edge of a rule, or just miss it.
type mob struct {
	testLedger
	t    require.TestingT
	dice *rand.Rand
	seen []ledger.Transfer // all that it has sent, and all that blocks have had, rows too
}

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func (c *mob) draw() (transfers []ledger.Transfer) {
	from := c.dice.IntN(unruly)
	switch roll := c.dice.IntN(20); {
	case roll < 5:
		transfers = append(transfers, c.signed(from, c.payment(from)))
	case roll < 7:
		transfers = append(transfers, c.signed(from, closing(from, c.payment(from), c.prices().MinFee)))
	case roll < 9:
		transfers = c.run(from)
	case roll < 13:
		transfers = append(transfers, c.bulk(from))
	case roll < 14:
		transfers = c.parts()
	case roll < 15:
		transfers = append(transfers, c.rekey(from))
	case roll < 18 || len(c.seen) == 0:
		transfers = c.market().Draw(c.dice, purses)
	default:
		return []ledger.Transfer{oneOf(c.dice, c.seen...)}
	}
	c.seen = append(c.seen, transfers...)
	return transfers
}

func (c *mob) prices() *ledger.Currency { return c.settings.Load().Currencies().Of(ledger.DevUSD) }

func (c *mob) market() ledgertest.Market {
	return ledgertest.Market{ChainID: genesis.ChainID(), Currencies: c.settings.Load().Currencies(), Read: func(key ledger.Key) (ledger.Account, uint64) {
		account, height := c.Account(key)
		return account, height + 1
	}}
}

func (c *mob) payment(from int) ledger.Payment {
	account, height := c.Account(key(from))
	prices := c.prices()
	all := less(account.Balance, prices.MinFee+prices.Reserve)
	p := ledger.Payment{
		To:     oneOf(c.dice, key(0), key(1), key(2), key(0), key(1), key(2), key(funded)),
		Amount: max(oneOf(c.dice, 1, prices.Reserve, all/2, less(all, 1), all, all+1), 1),
		Fee:    prices.MinFee + oneOf[uint64](c.dice, 0, 0, 0, 3),
		Nonce:  account.Nonce + oneOf[uint64](c.dice, 0, 0, 0, 0, 1, 2, 50),
		Ref:    ledger.Ref{1, byte(c.dice.IntN(6)), byte(height / 2)},
		Since:  oneOf(c.dice, 0, 0, height, height, less(height, 3), height+1),
		Memo:   make([]byte, oneOf(c.dice, 0, 36, 37, ledger.MaxMemoBytes)),
	}
	switch c.dice.IntN(8) {
	case 0:
		p.Ref, p.Since, p.Tag = ledger.Ref{}, 0, make([]byte, oneOf(c.dice, 0, ledger.TagBytes))
	case 1:
		p.DeadlineMillis = c.dated.Load() + oneOf[uint64](c.dice, 1000, 5000, 20_000)
	case 2, 3, 4:
		p.ValidUntil = height + 1 + c.dice.Uint64N(6)
	}
	return p
}

func closing(from int, p ledger.Payment, fee uint64) ledger.Payment {
	p.To, p.Amount, p.Fee, p.Tag, p.Ref[0] = key(from), 0, fee, nil, 1
	return p
}

// run has payments and closes at the next nonces. The payments together leave just the reserve.
func (c *mob) run(from int) (transfers []ledger.Transfer) {
	account, height := c.Account(key(from))
	prices := c.prices()
	for i, left := uint64(0), less(account.Balance, prices.Reserve); i < 4; i++ {
		p := ledger.Payment{To: key((from + 1) % unruly), Fee: prices.MinFee, Nonce: account.Nonce + i, Ref: ledger.Ref{1, byte(10 + i), byte(height)}}
		if p.Amount = less(left, p.Fee) / oneOf[uint64](c.dice, 1, 1, 2); p.Amount == 0 || c.dice.IntN(3) == 0 {
			p = closing(from, p, p.Fee)
		}
		transfers, left = append(transfers, c.signed(from, p)), less(left, p.Amount+p.Fee)
	}
	return transfers
}

func (c *mob) rows(count int) []ledger.Row {
	rows, memo := make([]ledger.Row, count), make([]byte, oneOf(c.dice, 0, 0, ledger.MaxMemoBytes))
	for i := range rows {
		rows[i] = ledger.Row{To: key(c.dice.IntN(unruly)), Amount: oneOf[uint64](c.dice, 0, 1, 1, balance/4), Memo: memo}
		if c.dice.IntN(2) == 0 {
			rows[i].Ref = ledger.Ref{2, byte(c.dice.Uint32()), byte(c.dice.Uint32())}
		}
	}
	return rows
}

// bulk may come with an outcome, which anybody can fill in.
func (c *mob) bulk(from int) ledger.Transfer {
	p := c.payment(from)
	p.Memo, p.Tag, p.Ref[0] = nil, nil, 1
	p, err := p.InBulk(genesis.ChainID(), key(from), c.rows(oneOf(c.dice, 1, 2, 3, 40, 100)))
	require.NoError(c.t, err)
	t := c.signed(from, p)
	if c.dice.IntN(4) == 0 {
		t.SetOutcome(&ledger.Outcome{Number: 1 + c.dice.Uint64N(9)})
	}
	return t
}

func (c *mob) parts() []ledger.Transfer {
	account, height := c.Account(key(1))
	terms := ledger.Payment{Fee: c.prices().MinFee, Nonce: account.Nonce, Since: height}
	rows := c.rows(33)
	for i := range rows {
		rows[i].Amount, rows[i].Ref = 1, ledger.NamedRef(key(1), fmt.Sprint(height, i))
	}
	payout, err := ledger.NewPayout(genesis.ChainID(), key(1), ledger.Policy{}, terms, [][]ledger.Row{rows[:2], rows[2:32], rows[32:]})
	require.NoError(c.t, err)
	require.NoError(c.t, payout.Sign(devKeys[1]))
	parts, err := payout.Finish()
	require.NoError(c.t, err)
	return parts[c.dice.IntN(2):]
}

func (c *mob) generation() uint32 { return stateOf(c).KeysOf(key(rekeyed)).Generation }

func (c *mob) rekey(sponsor int) ledger.Transfer {
	change := ledger.KeyChange{Account: key(rekeyed), Generation: c.generation() + 1, Spender: ledger.SoleKey(key(phone))}
	order, err := change.Order(genesis.ChainID(), ledger.SoleKey(key(rekeyed)))
	require.NoError(c.t, err)
	require.NoError(c.t, order.Sign(devKeys[rekeyed]))
	p := c.payment(sponsor)
	p.Kind, p.To, p.Amount, p.Fee = ledger.Rekey, key(rekeyed), 0, c.prices().RekeyFee(change)
	p.Approval, err = order.Finish()
	require.NoError(c.t, err)
	return c.signed(sponsor, p)
}

func (c *mob) signed(from int, p ledger.Payment) ledger.Transfer {
	if from != rekeyed || c.generation() == 0 {
		return p.Sign(genesis.ChainID(), devKeys[from])
	}
	p.Generation = c.generation()
	t, err := p.SignAs(genesis.ChainID(), key(from), ledger.SoleKey(key(phone)), devKeys[phone])
	require.NoError(c.t, err)
	return t
}

// requireAsSigned fails unless these are the whole bytes of a transfer, with nothing that a signature does not cover.
func requireAsSigned(t require.TestingT, kept ledger.Transfer) {
	_, err := ledger.ParseTransfer(kept)
	require.NoError(t, err)
	if blank := slices.Clone(kept); kept.IsBulk() {
		blank.SetOutcome(new(ledger.Outcome))
		require.True(t, bytes.Equal(blank, kept), "an outcome was kept")
	}
}
