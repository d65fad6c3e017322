package service

import (
	"context"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func isOpenToOthers(t *testing.T, path string) bool {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Mode()&0o007 != 0
}

func TestAPrivateNetworksNodeClosesItsFoldersAndAllThatItWritesToOtherUsers(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	config, err := parseConfig([]byte(signerConfig), t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(config.Data, 0o755))
	require.NoError(t, os.Mkdir(config.Votes, 0o755))
	_, err = CreateKeys(Signer, config.Key, config.Votes)
	require.NoError(t, err)
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Settings.SetPrivacy(ledger.Privacy{Private: true})
	genesis.Opening, err = accounts.DevOpening(1, ledger.DevOpening{Keyed: 1, Balance: 1, Private: true}, nil)
	require.NoError(t, err)
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.Genesis, data, 0o644))

	ctx, stop := context.WithCancel(t.Context())
	require.NoError(t, Run(ctx, config, Env{OnNode: func(*node.Node) { stop() }}))
	require.False(t, isOpenToOthers(t, config.Votes))
	require.NoError(t, filepath.WalkDir(config.Data, func(path string, _ fs.DirEntry, err error) error {
		require.False(t, isOpenToOthers(t, path), path)
		return err
	}))
}

func TestWhatAPrivateNetworksBucketHasAlreadyIsClosedToOtherUsers(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	folder, staysOpen := t.TempDir(), map[string]bool{"balances.bin": false, "balances.bin.00001": false, "segments": false, "tail": false, "somebody else's": true}
	for name := range staysOpen {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), nil, 0o644))
	}
	new(service).closeBucketToOthers(folder)
	for name, stays := range staysOpen {
		require.Equal(t, stays, isOpenToOthers(t, filepath.Join(folder, name)), name)
	}
}
