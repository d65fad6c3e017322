package accounts

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func newPrivateState(t testing.TB, accounts uint64) *State {
	s, err := Derive(accounts, ledger.DevOpening{Balance: rich, Private: true})
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func TestTheDocumentedPrivateRoot(t *testing.T) {
	opening, err := DevOpening(10, ledger.DevOpening{Balance: 1000, Private: true}, nil)
	require.NoError(t, err)
	require.Equal(t, "316a37ec35357a41e3af298622d6d3dd78bc1eb25cc06a6655e30d6aa4fe4b77", opening.Root.String())
}

func TestAPrivateProofShowsNoNeighbourAndLetsNoGuessBeTested(t *testing.T) {
	s := newPrivateState(t, pageAccounts+21)
	file, salts := bytes.NewReader(snapshotOf(t, s)), map[string]bool{}
	for _, position := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, pageAccounts, pageAccounts + 20} {
		proof, _, err := s.Prove(account(position))
		require.NoError(t, err)
		balance, _, err := proof.Check(s.Root(), account(position))
		require.NoError(t, err)
		require.EqualValues(t, rich, balance)
		saved, err := ProveSaved(file, position, s.Root())
		require.NoError(t, err)
		require.Equal(t, proof, saved)

		salt := proof.Leaf[(position^1)%8*ledger.AccountBytes+32:][:ledger.SaltBytes]
		require.False(t, salts[string(salt)], "two records share a salt")
		salts[string(salt)] = true
		for neighbour := position &^ 7; neighbour <= position|7; neighbour++ {
			var record accountRecord
			*record.key() = account(neighbour)
			record.setAccount(Account{Balance: rich})
			require.Equal(t, neighbour == position, bytes.Contains(proof.Leaf[:], record[:32]))
			guess := sha256.Sum256(append(record[:], salt...))
			require.False(t, bytes.Contains(proof.Leaf[:], guess[:]))
		}
		for i := range proof.Leaf {
			changed := *proof
			changed.Leaf[i] ^= 1
			_, _, err := changed.Check(s.Root(), account(position))
			require.Error(t, err, "byte %d of the leaf is not checked", i)
		}
	}
}

// The secret is in no file but the snapshots, so a node that starts from one must go on to the same roots.
func TestAPrivateStateGoesOnFromItsSnapshot(t *testing.T) {
	s, random := newPrivateState(t, pageAccounts-3), rand.New(rand.NewPCG(1, 2))
	for block := range uint64(3) {
		loaded := reloaded(t, s)
		d, other := s.Draft(genesis, withRefs), loaded.Draft(genesis, withRefs)
		transfers := []ledger.Transfer{payRef(account(block), 0, 1, 0)}
		for i := range uint64(300) {
			transfers = append(transfers, pay(account(1000*block+10+i), account(pageAccounts-50+random.Uint64N(100)), 5, 1, 0, 0))
		}
		for _, transfer := range transfers {
			require.NoError(t, d.Apply(transfer))
			require.NoError(t, other.Apply(transfer))
		}
		require.Equal(t, commit(t, s, d), commit(t, loaded, other))
	}
	require.Equal(t, s.Root(), reloaded(t, s).Root())

	piece := piecesOf(t, s.Freeze())[1]
	_, err := CheckPiece(piece, s.Root())
	require.NoError(t, err)
	piece[pieceHeaderBytes-2*len(ledger.Hash{})] ^= 1
	_, err = CheckPiece(piece, s.Root())
	require.ErrorIs(t, err, ErrBadPiece, "another secret")
}

func TestAGenesisCannotCallUnsaltedAccountsPrivate(t *testing.T) {
	private := &ledger.Genesis{Settings: ledger.Settings{RuleVersion: ledger.PrivateReads.Since()}, Opening: ledger.Opening{Supply: rich}}
	open := &ledger.Genesis{Settings: private.Settings, Opening: private.Opening}
	private.Settings.SetPrivacy(ledger.Privacy{Private: true})
	require.NoError(t, newPrivateState(t, 1).CheckOpening(private))
	require.Error(t, newState(t, 1).CheckOpening(private))
	require.Error(t, newPrivateState(t, 1).CheckOpening(open))
}
