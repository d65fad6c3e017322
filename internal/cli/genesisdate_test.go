package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
)

func TestGenesisCheckShowsTheDateAndRefusesOneAhead(t *testing.T) {
	for ahead, passes := range map[time.Duration]bool{-24 * time.Hour: true, 0: true, time.Hour: false, 365 * 24 * time.Hour: false} {
		genesis, date, path := clienttest.New(nil).Genesis, time.Now().Add(ahead), filepath.Join(t.TempDir(), "genesis.json")
		genesis.TimeMillis = uint64(date.UnixMilli())
		text, err := json.Marshal(genesis)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, text, 0o600))
		var out bytes.Buffer
		command := newGenesisCheckCommand()
		command.SetArgs([]string{path})
		command.SetOut(&out)
		command.SetErr(&out)
		require.Equal(t, passes, command.ExecuteContext(t.Context()) == nil, out.String())
		require.Contains(t, out.String(), date.UTC().Format(time.RFC3339))
	}
}
