package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGenesisOnBitcoinDoesNotTakeTheSimulatorsInterval(t *testing.T) {
	var asked atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Store(true)
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer node.Close()
	args := []string{"genesis", "--name", "n", "--balances", "none.csv", "--min-fee", "1", "--reserve", "1", "--bitcoin-url", node.URL, "none.json"}
	_, err := newDesk(t).run(args...)
	require.ErrorContains(t, err, "--base-interval 10m")
	_, err = newDesk(t).run(append(args, "--base-interval", "10m")...)
	require.True(t, asked.Load(), err)
}
