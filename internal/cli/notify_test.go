package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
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
	require.Contains(t, s.quillway(0, "notify secret https://partner.example/hooks --secret secret"), "whsec_5zSCkTjHBpq6OAL9klemIDPZFEpUoBN1swTo79GqgI0=")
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

func TestNotifyMendsTheURLOfAnAccountWithNoRefOnlyForTheSameHolder(t *testing.T) {
	t.Parallel()
	s := newShell(t, devnettest.Start(t, devnet.Options{Signers: 1, Gateways: 1}))
	var tried, told atomic.Bool
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/mended" {
			told.Store(true)
			return
		}
		tried.Store(true)
		w.WriteHeader(http.StatusNotFound)
	}))
	defer endpoint.Close()
	shop := ledger.KeyOf(ledger.DevKey(9)).Address()
	s.write("secret", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n")
	s.write("accounts.csv", shop+",,"+endpoint.URL+"/moved\n")
	require.Contains(t, s.quillway(1, "notify add accounts.csv --state state --create --same-holder"), "no record of "+shop)
	s.write("bare.csv", shop+"\n")
	s.quillway(0, "notify add bare.csv --state state --create")
	s.quillway(0, "notify add accounts.csv --state state --same-holder")
	command := s.command(t.Context(), devnettest.Program(t), strings.Fields("notify --secret secret --state state --url "+endpoint.URL)...)
	command.Stderr = t.Output()
	require.NoError(t, child.Start(command))
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	s.quillway(0, "send "+shop+" 5 --from dev:1")
	require.Eventually(t, tried.Load, devnettest.Timeout, 10*time.Millisecond)

	s.write("accounts.csv", shop+",,"+endpoint.URL+"/mended\n")
	require.Contains(t, s.quillway(1, "notify add accounts.csv --state state"), "give --same-holder")
	s.quillway(0, "notify add accounts.csv --state state --same-holder")
	require.Eventually(t, told.Load, devnettest.Timeout, 10*time.Millisecond)
}

func TestNotifyTellsOfARiseOfSupplyOnlyOnceItIsFinal(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{Money: true, Accounts: 300, Signers: 1, Gateways: 1, BaseInterval: time.Second})
	s := newShell(t, network)
	c, err := client.New(client.Config{Gateways: network.Manifest().Gateways, Genesis: network.Genesis})
	require.NoError(t, err)
	heights := make(chan uint64, 1000)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var body struct{ Data struct{ Height uint64 } }
		if json.NewDecoder(request.Body).Decode(&body) == nil {
			heights <- body.Data.Height
		}
	}))
	defer endpoint.Close()
	s.write("accounts.csv", network.Genesis.Settings.Currencies().Of(1).Issuer.Address())
	s.write("secret", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n")
	s.quillway(0, "notify add accounts.csv --state state --create")
	command := s.command(t.Context(), devnettest.Program(t), strings.Fields("notify --secret secret --state state --wait final --url "+endpoint.URL)...)
	command.Stderr = t.Output()
	require.NoError(t, child.Start(command))
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()

	var proposal struct{ Hash string }
	s.json(0, "settings propose --currency MXN,supply=400000000000.00", &proposal)
	s.quillway(0, "settings approve proposal.json --config devnet/signer-0/config.toml --out approval --hash "+proposal.Hash)
	s.quillway(0, "settings submit proposal.json approval")
	select {
	case height := <-heights:
		status, err := c.Status(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, status.FinalHeight, height)
	case <-time.After(3 * time.Minute):
		t.Fatal("the rise was not told")
	}
}

func TestNotifyChangesAHolderBeforeItsFirstRunOnlyIfANetworkChecksTheClock(t *testing.T) {
	t.Parallel()
	network, dir := devnettest.Start(t, devnet.Options{Signers: 1, Gateways: 1}), t.TempDir()
	lost := &shell{t, network, dir, []string{"HOME=" + dir, "QUILLWAY_DIR=" + dir}}
	known := &shell{t, network, dir, []string{"HOME=" + dir, "QUILLWAY_DIR=" + network.Dir}}
	shop := ledger.KeyOf(ledger.DevKey(9)).Address()
	lost.write("ana.csv", shop+",ana\n")
	lost.write("bo.csv", shop+",bo\n")
	lost.quillway(0, "notify add ana.csv --state state --create")
	for _, change := range []string{"notify add bo.csv --state state", "notify remove bo.csv --state state"} {
		require.Contains(t, lost.quillway(1, change), "Start the notifier first")
		require.Eventually(t, func() bool { // a busy gateway may take longer than the command waits
			return known.command(t.Context(), devnettest.Program(t), strings.Fields(change)...).Run() == nil
		}, devnettest.Timeout, 10*time.Millisecond)
	}
}
