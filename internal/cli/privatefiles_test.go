package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestOnAPrivateNetworkOtherUsersReadOnlyThePaperworkThatCommandsWrite(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private = true })
	var paid struct{ ID string }
	s.json(0, "send dev:21 1.00 --from dev:20", &paid)
	for _, c := range []struct {
		file, line string
		mode       os.FileMode
	}{
		{"receipt", "receipt " + paid.ID + " --as dev:20 --output receipt", 0o640},
		{"order", "send dev:21 2.00 --from dev:20 --order order", 0o640},
		{"signed", "order sign order --key dev:20 --out signed", 0o640},
		{"proposal", "settings propose --promised-rate 7 --out proposal", 0o644},
	} {
		s.expect(0, s.command(s.Context(), "sh", "-c", `umask 022; echo yes | "$0" `+c.line, devnettest.Program(s)))
		info, err := os.Stat(filepath.Join(s.dir, c.file))
		require.NoError(s, err)
		require.Equal(s, c.mode, info.Mode(), c.line)
	}
}

func TestAPrivateDevnetWithOutsidersBecomesReadyAndPays(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private, o.Outsiders = true, 1 })
	s.quillway(0, "send dev:21 1.00 --from dev:20")
}

func TestAPrivateDevnetCanBeAuditedAfterItsFollowersKeysHaveChanged(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	t.Parallel()
	if knownbug.Expect(t, "or its keys have changed") {
		return
	}
	s := withMoney(t, func(o *devnet.Options) { o.Private = true })
	follower := fmt.Sprint("dev:", ledger.DevFollower)
	s.quillway(0, "send "+follower+" 50USD --from dev:20")
	s.quillway(0, "rekey "+follower+" --spender dev:31 --new-master dev:31 --leave-exposed")
	s.quillway(0, "audit --dir devnet")
}
