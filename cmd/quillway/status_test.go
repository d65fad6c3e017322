package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func runInProcess(t *testing.T, args ...string) (string, error) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	var out strings.Builder
	root := newRootCommand()
	root.SetOut(&out)
	root.SetArgs(args)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func TestStatusReportsAnOutageInWordsAndInItsExitStatus(t *testing.T) {
	genesis, file := ledgertest.NewSigners(0, 10).Genesis(), filepath.Join(t.TempDir(), "genesis.json")
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, data, 0o600))
	now, old := uint64(time.Now().Add(time.Hour).UnixMilli()), uint64(time.Now().Add(-time.Minute).UnixMilli())
	for want, status := range map[string]api.Status{
		"":                       {TimeMs: now},
		"has had no block for":   {TimeMs: old},
		"cannot reach the chain": {TimeMs: now, CutOff: true},
		"halted":                 {TimeMs: now, Halted: true},
	} {
		status.ChainID = genesis.ChainID().String()
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
		t.Cleanup(gateway.Close)
		out, err := runInProcess(t, "status", "--genesis", file, "--gateways", gateway.URL)
		require.Contains(t, out, status.ChainID)
		if want == "" {
			require.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, want)
		exit, _ := errors.AsType[exitError](err)
		require.Equal(t, exitUndecided, exit.status)
	}
}

func TestKeysShowTurnsAnAddressIntoHexAndBack(t *testing.T) {
	key := ledger.KeyOf(ledger.DevKey(1))
	out, err := runInProcess(t, "keys", "show", key.Address(), "--hex")
	require.NoError(t, err)
	require.Equal(t, key.String()+"\n", out)
	out, err = runInProcess(t, "keys", "show", key.String())
	require.NoError(t, err)
	require.Equal(t, key.Address()+"\n", out)
}
