package accounts

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
)

// pay makes an unsigned transfer; this package never looks at signatures.
func pay(from, to ledger.Key, amount, fee, nonce, validUntil uint64) ledger.Transfer {
	t := append(append(append(make([]byte, 0, ledger.MinTransferBytes), 1), from[:]...), to[:]...)
	for _, field := range []uint64{amount, fee, nonce, validUntil} {
		t = binary.BigEndian.AppendUint64(t, field)
	}
	return t[:cap(t)]
}

// A model is the ledger as docs/reference/formats.md tells it, with a plain map and no shared code.
type model struct {
	order    []ledger.Key
	accounts map[ledger.Key]Account
	settings *ledger.Settings
	least    uint64
	tips     uint64
}

func newModel(accounts int, balance uint64) *model {
	m := &model{accounts: map[ledger.Key]Account{}, settings: free}
	for i := range accounts {
		m.credit(ledger.IdleAccount(uint64(i)), balance)
	}
	return m
}

func (m *model) clone() *model {
	return &model{order: slices.Clone(m.order), accounts: maps.Clone(m.accounts), settings: m.settings}
}

func (m *model) credit(key ledger.Key, amount uint64) {
	a, known := m.accounts[key]
	if !known {
		m.order = append(m.order, key)
	}
	m.accounts[key] = Account{Balance: a.Balance + amount, Nonce: a.Nonce}
}

func (m *model) apply(t ledger.Transfer, height uint64) bool {
	from := m.accounts[t.From()]
	if t.SignedNonce() != from.Nonce || t.Fee() < m.settings.MinFee || t.ValidUntil() != 0 && height > t.ValidUntil() ||
		t.Amount() > from.Balance || t.Fee() > from.Balance-t.Amount() {
		return false
	}
	_, known := m.accounts[t.To()]
	if from.Balance-t.Amount()-t.Fee() < m.settings.Reserve || !known && t.Amount() < m.settings.Reserve {
		return false
	}
	m.accounts[t.From()] = Account{Balance: from.Balance - t.Amount() - t.Fee(), Nonce: from.Nonce + 1}
	m.credit(t.To(), t.Amount())
	m.least, m.tips = m.least+m.settings.MinFee, m.tips+t.Fee()-m.settings.MinFee
	return true
}

func (m *model) finish(producer ledger.Key) ledger.Hash {
	_, known := m.accounts[producer]
	if m.tips > 0 && !known && m.tips < m.settings.Reserve {
		m.least, m.tips = m.least+m.tips, 0
	}
	if m.least > 0 {
		m.credit(ledger.NetworkAccount, m.least)
	}
	if m.tips > 0 {
		m.credit(producer, m.tips)
	}
	m.least, m.tips = 0, 0
	var level [][32]byte
	for keys := range slices.Chunk(m.order, 8) {
		leaf := make([]byte, 0, 384)
		for _, key := range keys {
			leaf = binary.BigEndian.AppendUint64(append(leaf, key[:]...), m.accounts[key].Balance)
			leaf = binary.BigEndian.AppendUint64(leaf, m.accounts[key].Nonce)
		}
		level = append(level, sha256.Sum256(leaf[:384]))
	}
	for range 28 {
		var above [][32]byte
		for pair := range slices.Chunk(level, 2) {
			pair = append(pair, [32]byte{})
			above = append(above, sha256.Sum256(slices.Concat(pair[0][:], pair[1][:])))
		}
		level = above
	}
	return sha256.Sum256(slices.Concat([]byte("quillway/state/v1"), binary.BigEndian.AppendUint64(nil, uint64(len(m.order))), level[0][:]))
}

func TestStateAgreesWithAPlainMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		opening := rapid.IntRange(1, 20).Draw(t, "accounts")
		settings := rapid.Custom(func(t *rapid.T) *ledger.Settings {
			return &ledger.Settings{MinFee: rapid.Uint64Range(0, 1).Draw(t, "fee"), Reserve: rapid.SampledFrom([]uint64{0, 2, 7, 69}).Draw(t, "reserve")}
		})
		s, err := Derive(uint64(opening), ledger.DevOpening{Balance: 100})
		require.NoError(t, err)
		defer s.Close()
		key := rapid.Map(rapid.Uint64Range(0, 40), ledger.IdleAccount)
		committed := newModel(opening, 100)
		committed.settings = settings.Draw(t, "settings")
		d := s.Draft(genesis, committed.settings)
		require.Equal(t, committed.finish(ledger.Key{}), s.Root())
		drafted := committed.clone()
		var uncommitted []*Draft // the ancestors of d that are finished but not yet committed
		commitAllBut := func(left int) {
			for ; len(uncommitted) > left; uncommitted = uncommitted[1:] {
				require.NoError(t, s.Commit(uncommitted[0], nil))
			}
		}
		commit := func() { commitAllBut(0) }
		finish := func(t *rapid.T, how func(ledger.Key) (ledger.Hash, error)) {
			producer := key.Draw(t, "producer")
			root, err := how(producer)
			require.NoError(t, err)
			require.Equal(t, drafted.finish(producer), root)
			drafted.settings = settings.Draw(t, "settings")
			committed, uncommitted, d = drafted.clone(), append(uncommitted, d), d.Next(drafted.settings)
		}
		t.Repeat(map[string]func(*rapid.T){
			"transfer": func(t *rapid.T) {
				from := key.Draw(t, "from")
				amount := rapid.SampledFrom([]uint64{1, 2, 7, 30, 100, 1<<64 - 1}).Draw(t, "amount")
				nonce := drafted.accounts[from].Nonce + uint64(rapid.SampledFrom([]int{0, 0, 0, 0, 1, -1}).Draw(t, "skew"))
				until := rapid.SampledFrom([]uint64{0, 0, d.Height() - 1, d.Height()}).Draw(t, "until")
				transfer := pay(from, key.Draw(t, "to"), amount, rapid.Uint64Range(0, 2).Draw(t, "fee"), nonce, until)
				require.Equal(t, drafted.apply(transfer, d.Height()), d.Apply(transfer) == nil)
			},
			"finish": func(t *rapid.T) {
				commitAllBut(rapid.IntRange(0, 9).Draw(t, "left"))
				finish(t, d.Finish)
			},
			"finish on top": func(t *rapid.T) {
				commitAllBut(MaxDepth - 1)
				finish(t, d.Finish)
			},
			"commit": func(t *rapid.T) {
				commit()
				k := key.Draw(t, "read")
				account, _ := s.Account(k)
				require.Equal(t, committed.accounts[k], account)
			},
			"abandon": func(*rapid.T) {
				commit()
				drafted, d = committed.clone(), s.Draft(genesis, committed.settings)
			},
			"": func(t *rapid.T) {
				k := key.Draw(t, "peek")
				require.Equal(t, drafted.accounts[k], d.Account(k))
			},
		})
	})
}
