package secret

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func write(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func requireOpens(t *testing.T, path string) {
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(stored), "the seed")
	contents, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, "the seed", string(contents))
}

func TestAServiceOpensItsKeyWithACredential(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, Create(path, []byte("the seed"), identity.Recipient()))
	_, err = Read(path)
	require.ErrorContains(t, err, "QUILLWAY_IDENTITY_FILE")

	t.Setenv("CREDENTIALS_DIRECTORY", filepath.Dir(write(t, "quillway.identity", identity.String()+"\n")))
	requireOpens(t, path)

	t.Setenv("QUILLWAY_IDENTITY_FILE", path+".missing")
	_, err = Read(path)
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist, "a gateway would make itself a new key")
}

func TestOnlyTheRightPassphraseOpensAKey(t *testing.T) {
	recipient, err := age.NewScryptRecipient("open sesame")
	require.NoError(t, err)
	recipient.SetWorkFactor(10)
	path, link := write(t, "ann.key", "the seed"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	require.NoError(t, Replace(link, []byte("the seed"), recipient))

	t.Setenv("QUILLWAY_PASSPHRASE_FILE", write(t, "wrong", "open barley\n"))
	_, err = Read(path)
	require.ErrorContains(t, err, "wrong")
	t.Setenv("QUILLWAY_PASSPHRASE_FILE", write(t, "right", "open sesame\n"))
	requireOpens(t, path)
}
