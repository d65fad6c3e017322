package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestTheDoctorDoesNotPassAnotherNodeForTheOneInItsConfig(t *testing.T) {
	dir, genesis := t.TempDir(), ledgertest.NewSigners(0, 1).Genesis()
	keyPath, configPath := filepath.Join(dir, "node.key"), filepath.Join(dir, "config.toml")
	keys, err := service.CreateKeys(service.Gateway, keyPath, "")
	require.NoError(t, err)
	encoded, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "genesis.json"), encoded, 0o600))

	ask := func(edit func(*service.Checkup)) (string, error) {
		checkup := service.Checkup{Role: service.Gateway, Key: keys.Key(), ChainID: genesis.ChainID(), Flowing: true}
		checkup.Phase = tenure.Active
		edit(&checkup)
		admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { assert.NoError(t, json.NewEncoder(w).Encode(checkup)) }))
		defer admin.Close()
		config := fmt.Sprintf(`role = "gateway"
genesis = "genesis.json"
data = "data"
key = "node.key"
listen = "127.0.0.1:0"
api = "127.0.0.1:0"
admin = %q
base.url = %q`, admin.Listener.Addr(), admin.URL)
		require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
		var out strings.Builder
		command := newDoctorCommand()
		command.SetArgs([]string{"--config", configPath})
		command.SetOut(&out)
		command.SetErr(&out)
		err := command.ExecuteContext(t.Context())
		return out.String(), err
	}
	out, err := ask(func(*service.Checkup) {})
	require.NoError(t, err)
	require.NotContains(t, out, "cannot tell")
	for words, edit := range map[string]func(*service.Checkup){
		"it is a signer": func(c *service.Checkup) { c.Role = service.Signer },
		"it is on chain": func(c *service.Checkup) { c.ChainID[0]++ },
		"its key is":     func(c *service.Checkup) { c.Key[0]++ },
	} {
		_, err := ask(edit)
		require.ErrorContains(t, err, words)
	}

	require.NoError(t, os.Remove(keyPath))
	out, err = ask(func(*service.Checkup) {})
	require.NoError(t, err)
	require.Contains(t, out, "cannot tell whether that is the config's node")
	_, err = ask(func(c *service.Checkup) { c.Data = t.TempDir() })
	require.ErrorContains(t, err, "its data is in")
}
