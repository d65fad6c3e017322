package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/secret"
	"github.com/tallyport/quillway/internal/tools/founding"
)

func TestRootLeavesNoFileThatTheNodesUserCannotOpen(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write another user's files")
	}
	const nobody = 65534
	dir := t.TempDir()
	_, err := founding.Init(founding.Node{
		Role: service.Signer, Dir: dir, Name: "s", Weight: 1, Address: "127.0.0.1:7100", Admin: "127.0.0.1:7101",
		Base: service.BaseConfig{URL: "http://127.0.0.1:7102"},
	})
	require.NoError(t, err)
	path := filepath.Join(dir, founding.ConfigFile)
	config, err := service.LoadConfig(path)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(config.Votes))
	require.NoError(t, os.Chown(config.Key, nobody, nobody))

	for _, name := range []string{"accept-lost-votes", "acknowledge-alarms", "stop-waiting"} {
		command := newSignerCommand()
		command.SetArgs([]string{name, "--config", path})
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		require.ErrorContains(t, command.ExecuteContext(t.Context()), "run this as that user", name)
		require.NoDirExists(t, config.Votes)
		require.NoDirExists(t, config.Data)
	}

	require.NoError(t, secret.Replace(config.Key, []byte("encrypted")))
	user, group, _ := secret.Owner(config.Key)
	require.Equal(t, []int{nobody, nobody}, []int{user, group})
}
