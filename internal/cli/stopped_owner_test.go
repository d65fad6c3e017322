package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/node/service"
)

func TestRootNeitherOpensAnotherUsersStoppedNodeNorGivesItAKey(t *testing.T) {
	dir := t.TempDir()
	config, data := filepath.Join(dir, "config.toml"), filepath.Join(dir, "data")
	require.NoError(t, os.WriteFile(config, []byte("role = 'base'\ngenesis = 'genesis.json'\ndata = 'data'\napi = ':1'\n"), 0o600))
	require.NoError(t, os.Mkdir(data, 0o700))
	if os.Chown(data, os.Geteuid()+1, -1) != nil {
		t.Skip("only root can give a folder away")
	}
	tip := new(cobra.Command)
	tip.Flags().String("config", config, "")
	require.ErrorContains(t, withStoppedNode(tip, nil), "run this as that user")
	initBase := newInitRoleCommand(service.Base, "")
	require.NoError(t, initBase.Flags().Set("dir", dir))
	require.ErrorContains(t, initBase.RunE(initBase, nil), "run this as that user")
}
