package chain_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A model is the rules of payment, written out once more in numbers that cannot overflow.
type model map[ledger.Key]accounts.Account

func (m model) credit(key ledger.Key, amount uint64) {
	m[key] = accounts.Account{Balance: m[key].Balance + amount, Nonce: m[key].Nonce}
}

func (m model) pay(from ledger.Key, p ledger.Payment, height uint64, s *ledger.Settings) bool {
	have, left := m[from], new(big.Int).SetUint64(m[from].Balance)
	for _, needed := range []uint64{p.Amount, p.Fee, s.Reserve} {
		left.Sub(left, new(big.Int).SetUint64(needed))
	}
	expired, opensTooSmall := p.ValidUntil != 0 && p.ValidUntil < height, p.Amount < s.Reserve && m[p.To] == accounts.Account{}
	if p.Nonce != have.Nonce || expired || p.Fee < s.MinFee || left.Sign() < 0 || opensTooSmall {
		return false
	}
	m[from] = accounts.Account{Balance: have.Balance - p.Amount - p.Fee, Nonce: have.Nonce + 1}
	m.credit(p.To, p.Amount)
	return true
}

func (m model) shareFees(producer ledger.Key, transfers []ledger.Transfer, s *ledger.Settings) {
	var fees uint64
	for _, t := range transfers {
		fees += t.Payment().Fee
	}
	tips := fees - s.MinFee*uint64(len(transfers))
	if tips < s.Reserve && m[producer] == (accounts.Account{}) {
		tips = 0
	}
	m.credit(producer, tips)
	m.credit(ledger.NetworkAccount, fees-tips)
}

const openingBalance = math.MaxInt64 / 3

// edges draws the numbers at which arithmetic goes wrong.
type edges struct{ *rand.Rand }

func (e edges) oneOf(numbers ...uint64) uint64 { return numbers[e.IntN(len(numbers))] }

func (e edges) amount(more ...uint64) uint64 {
	return e.oneOf(append(more, 0, 0, 1, 1, 2, 5, 99, 100, 101, openingBalance/4, openingBalance, math.MaxInt64)...)
}

func (e edges) payment(have accounts.Account, to ledger.Key, height uint64, s *ledger.Settings) ledger.Payment {
	fee := e.amount(s.MinFee, s.MinFee, s.MinFee, s.MinFee+1, s.MinFee-1, math.MaxUint64)
	all := have.Balance - fee - s.Reserve
	return ledger.Payment{
		To: to, Fee: fee, Amount: max(1, e.amount(s.Reserve, s.Reserve-1, all, all+1, -fee, -fee+1)),
		Nonce: have.Nonce + e.oneOf(0, 0, 0, 0, 0, 1, math.MaxUint64), ValidUntil: e.oneOf(0, 0, 0, height, height-1),
	}
}

// The producer drafts each block on its uncommitted parent. A signer executes it afresh, and now and then replays
// it from disk.
func FuzzPricesAndPaymentsAgreeWithAModel(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const funded, senders = 3, 7
		draw, signers := edges{rand.New(rand.NewPCG(seed, 0))}, ledgertest.NewSigners(0, 1)
		genesis := signers.Founding(ledger.NewestRuleVersion)
		genesis.Opening, _ = accounts.DevOpening(funded, ledger.DevOpening{Keyed: funded, Balance: openingBalance}, nil)
		open := func(disk vfs.FS) *chain.Chain {
			c, err := chain.Open(chain.Config{FS: disk, Dir: "chain", Genesis: genesis})
			require.NoError(t, err)
			return c
		}
		disk, want := vfs.NewMem(), model{}
		producer, signer := open(vfs.NewMem()), open(disk)
		var keys []ledger.Key
		for i := range uint64(senders) {
			keys = append(keys, ledger.KeyOf(ledger.DevKey(i)))
		}
		for _, key := range keys[:funded] {
			want.credit(key, openingBalance)
		}
		keys = append(keys, genesis.Ranking[0].Key, ledger.NetworkAccount)

		settings, draft := &genesis.Settings, producer.Draft()
		for height := uint64(1); height <= 25; height++ {
			var list []ledger.Transfer
			for range 30 {
				i := draw.Uint64N(senders)
				p := draw.payment(want[keys[i]], keys[draw.IntN(len(keys))], height, settings)
				transfer, valid := p.Sign(genesis.ChainID(), ledger.DevKey(i)), want.pay(keys[i], p, height, settings)
				require.Equal(t, valid, draft.Apply(transfer) == nil, "%+v under %+v", p, settings)
				if valid {
					list = append(list, transfer)
				}
			}
			want.shareFees(genesis.Ranking[0].Key, list, settings)

			if height > 1 {
				require.NoError(t, producer.Commit(signer.Tip().Hash, ledger.Certificate{}))
			}
			b := signers.Next(producer.Tip(), list...)
			b.History = producer.History()
			b.StateRoot, _ = draft.Finish(b.Producer)
			if draw.IntN(3) == 0 {
				settings = new(*settings)
				settings.MinFee, settings.Reserve = draw.amount(), draw.amount()
				b.SetSwitch(signers.Approve(genesis.ChainID(), b.Epoch.Number+1, nil, settings))
			}
			require.NoError(t, producer.Hold(b, draft))
			require.NoError(t, signer.Hold(b, nil))
			require.NoError(t, signer.Commit(b.Hash(), ledger.Certificate{}))
			draft = draft.Next(settings)
			if draw.IntN(8) == 0 {
				require.NoError(t, signer.Close())
				signer = open(disk)
			}

			supply := new(big.Int)
			for _, key := range keys {
				got, _ := signer.Account(key)
				require.Equal(t, want[key], got)
				supply.Add(supply, new(big.Int).SetUint64(got.Balance))
			}
			require.Zero(t, supply.Cmp(new(big.Int).SetUint64(genesis.Opening.Supply)))
		}
	})
}
