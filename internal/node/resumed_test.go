package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/durable"
)

func TestASignerWarnsIfItsHypervisorKeepsNoGenerationCounter(t *testing.T) {
	logOf := func(page []byte) string {
		disk, log := vfs.NewMem(), new(strings.Builder)
		require.NoError(t, durable.WriteFile(disk, "vmclock", page))
		l := loop{Node: &Node{config: Config{Role: Signer, FS: disk, VMClock: "vmclock"}, log: slog.New(slog.NewTextHandler(log, nil))}}
		l.watchForResumption()()
		return log.String()
	}
	page := make([]byte, 112)
	require.Contains(t, logOf(page), "keeps no generation counter")
	page[25] = 1 // the flag that says that it keeps one
	require.Empty(t, logOf(page))
	require.Contains(t, logOf(page[:104]), "keeps no generation counter", "the first layout ends before it")
}
