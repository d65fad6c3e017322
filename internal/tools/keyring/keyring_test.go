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

func TestANameHasAnAccountInEachCurrencyAndAnAddressIsOnlyItself(t *testing.T) {
	ring, issuer, plain := Keyring(t.TempDir()), ledger.DevIssuer(1), ledger.KeyOf(ledger.DevKey(1))
	require.NoError(t, ring.Create("ann", ledger.DevKey(1)))
	require.NoError(t, ring.CreatePolicy("issuer", issuer.Policy))
	for text, want := range map[string]ledger.Key{
		"ann": ledger.DevPesos(1).Address(), plain.Address(): plain,
		"issuer": issuer.Address(), ring.PolicyPath("issuer"): issuer.Address(), issuer.Policy.String(): issuer.Address(),
	} {
		account, _, err := ring.Resolve(text, 1)
		require.NoError(t, err)
		require.Equal(t, want, account, text)
	}
	for _, err := range []error{ring.CreatePolicy("ann", issuer.Policy), ring.CreatePolicy("issuer", issuer.Policy), ring.Create("issuer", ledger.DevKey(2))} {
		require.ErrorIs(t, err, fs.ErrExist, "a name would come to mean another account")
	}
}
