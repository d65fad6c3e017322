package keyring

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAKeyIsItsOwnersAloneAndIsNeverReplaced(t *testing.T) {
	ring := Keyring(t.TempDir())
	require.NoError(t, ring.Create("ann", ledger.DevKey(1)))
	require.ErrorIs(t, ring.Create("ann", ledger.DevKey(2)), fs.ErrExist)
	info, err := os.Stat(ring.Path("ann"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())

	want := ledger.KeyOf(ledger.DevKey(1))
	for _, text := range []string{"ann", ring.Path("ann"), "dev:1", want.Address()} {
		key, err := ring.Resolve(text)
		require.NoError(t, err)
		require.Equal(t, want, key)
	}
	_, err = ring.Resolve(want.Address() + "q")
	require.ErrorContains(t, err, "typo")

	require.NoError(t, os.Chmod(ring.Path("ann"), 0o640))
	_, err = ring.Load("ann")
	require.ErrorContains(t, err, "chmod 600")
}

func TestAPayoutThatAnEarlierBuildNotedMustBeNamed(t *testing.T) {
	account, february := Keyring(t.TempDir()).Account(ledger.Hash{1}, ledger.Key{1}), []byte("February's rows")
	_, err := account.Ref("2027-01", february) // as that build did, even if the run had --ref 2027-02
	require.NoError(t, err)
	_, err = account.Payout("", "payroll.csv", february)
	require.ErrorContains(t, err, "--ref")
	name, err := account.Payout("2027-02", "payroll.csv", february)
	require.NoError(t, err)
	require.Equal(t, "2027-02", name)
}
