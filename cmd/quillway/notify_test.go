package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestNotifyTellsOfEachFinalPaymentThroughAKill(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{BaseInterval: time.Second})
	dir := t.TempDir()
	s := &shell{t, network, dir, []string{"HOME=" + dir, "QUILLWAY_DIR=" + network.Dir}}
	heard := make(chan string, 1000)
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var body struct {
			Type string
			Data struct {
				Status  string
				Entries []struct{ Amount string }
			}
		}
		if json.NewDecoder(request.Body).Decode(&body) == nil {
			heard <- fmt.Sprint(request.URL.Path, " ", body.Type, " ", body.Data.Status, " ", body.Data.Entries)
		}
		if request.URL.Path == "/broken" {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer endpoint.Close()
	next := func() string {
		select {
		case text := <-heard:
			return text
		case <-time.After(3 * time.Minute):
			return "nothing"
		}
	}
	shop := ledger.KeyOf(ledger.DevKey(9)).Address()
	s.write("accounts.csv", shop)
	s.write("secret", "hunter2")
	const line = "notify --secret secret --state state --from 1 --wait final --url "
	require.Contains(t, s.quillway(1, line+endpoint.URL), "openssl rand")
	s.write("secret", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n")
	require.Contains(t, s.quillway(1, line+endpoint.URL), "first run: quillway notify add")
	require.Contains(t, s.quillway(1, "notify add accounts.csv --state stat"), "no notifier's folder")
	require.Contains(t, s.quillway(0, "notify add accounts.csv --state state --create"), "Added accounts: 1")
	start := func(path string) (kill func()) {
		command := s.command(t.Context(), devnettest.Program(t), strings.Fields(line+endpoint.URL+path)...)
		command.Stderr = t.Output()
		require.NoError(t, child.Start(command))
		return func() { _, _ = command.Process.Kill(), command.Wait() }
	}

	kill := start("/broken")
	s.quillway(0, "send "+shop+" 5 --from dev:1")
	require.Equal(t, "/broken payment.received final [{5}]", next())
	kill()
	s.quillway(0, "send "+shop+" 6 --from dev:1")
	defer start("/mended")()
	first := next()
	for strings.HasPrefix(first, "/broken") {
		first = next()
	}
	require.Equal(t, []string{"/mended payment.received final [{5}]", "/mended payment.received final [{6}]"}, []string{first, next()})
}
