package keyring

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
		key, _, err := ring.Resolve(text, 0)
		require.NoError(t, err)
		require.Equal(t, want, key)
	}
	_, _, err = ring.Resolve(want.Address()+"q", 0)
	require.ErrorContains(t, err, "typo")

	require.NoError(t, os.Chmod(ring.Path("ann"), 0o640))
	_, err = ring.Load("ann")
	require.ErrorContains(t, err, "chmod 600")
}

func anyName(string) error { return nil }

func TestARunThatWasNotAcceptedDoesNotMakeAPaidFileANewPayout(t *testing.T) {
	for _, slip := range [][2]string{{"", "copy.csv"}, {"slip", "pay.csv"}} {
		account, longer := Keyring(t.TempDir()).Account(ledger.Hash{1}, ledger.Key{1}), []byte("a row, and another")
		_, err := account.Payout("", "pay.csv", []byte("a row"), anyName)
		require.NoError(t, err)
		_, err = account.Payout(slip[0], slip[1], longer, func(string) error { return fs.ErrInvalid })
		require.ErrorIs(t, err, fs.ErrInvalid)

		name, err := account.Payout("", "pay.csv", longer, anyName)
		require.NoError(t, err)
		require.Equal(t, "pay.csv", name)
	}
}

func TestAPayoutThatAnEarlierBuildNotedMustBeNamed(t *testing.T) {
	account, february := Keyring(t.TempDir()).Account(ledger.Hash{1}, ledger.Key{1}), []byte("February's rows")
	_, err := account.Ref("2027-01", february) // as that build did, even if the run had --ref 2027-02
	require.NoError(t, err)
	_, err = account.Payout("", "payroll.csv", february, anyName)
	require.ErrorContains(t, err, "--ref")
	name, err := account.Payout("2027-02", "payroll.csv", february, anyName)
	require.NoError(t, err)
	require.Equal(t, "2027-02", name)
}

func TestADamagedRefIsNotTakenForANewOne(t *testing.T) {
	account, order := Account(filepath.Join(t.TempDir(), "account")), []byte("order")
	ref, err := account.InventRef(order, nil)
	require.NoError(t, err)
	damages := []string{"", strings.Repeat("\x00", len(ref))}
	for at := range ref {
		damages = append(damages, ref[:at]+string(ref[at]^1)+ref[at+1:])
	}
	for _, damaged := range damages {
		require.NoError(t, os.WriteFile(account.refPath(order), []byte(damaged), 0o600))
		_, err := account.InventRef(order, nil)
		require.ErrorContains(t, err, "is damaged", "%q", damaged)
	}
	for _, whole := range []string{ref, "ANEARLIERBUILDINVENTEDTHIS"} {
		require.NoError(t, os.WriteFile(account.refPath(order), []byte(whole), 0o600))
		again, err := account.InventRef(order, nil)
		require.NoError(t, err)
		require.Equal(t, whole, again)
	}
}

// The payment goes out under the ref, so a power loss that took the ref would have the same command pay again.
func TestARefIsNotUsedUntilItsFolderIsSynced(t *testing.T) {
	account, disk := Account(filepath.Join(t.TempDir(), "account")), vfs.Default
	t.Cleanup(func() { vfs.Default = disk })
	uses := []func() (string, error){
		func() (string, error) { return account.Ref("ref", []byte("order")) },
		func() (string, error) { return account.Payout("", "wages.csv", []byte("rows"), anyName) },
	}
	vfs.Default = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == string(account)+".refs" {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for _, use := range uses {
		for range 3 { // each leaves one more file that can be read
			_, err := use()
			require.ErrorIs(t, err, errorfs.ErrInjected)
		}
	}
	vfs.Default = disk
	for _, use := range uses {
		_, err := use()
		require.NoError(t, err)
	}
}
