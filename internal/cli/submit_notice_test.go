package cli

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A spy sees each request's path before it is sent.
type spy struct {
	http.RoundTripper
	see func(path string)
}

func (s spy) RoundTrip(request *http.Request) (*http.Response, error) {
	s.see(request.URL.Path)
	return s.RoundTripper.RoundTrip(request)
}

func TestAChangeThatLetsAKeeperGoIsNotOfferedUntilItIsCheckedAfterItsNotice(t *testing.T) {
	member := func(name string) ledger.Members {
		return ledger.Members{{Name: name, Key: ledger.KeyOf(ledgertest.Key(name))}}
	}
	for _, how := range []string{"plain", "forced", "on an earlier proposal's notice"} {
		force := how == "forced"
		network := clienttest.New(nil)
		network.SetSettings(func(s *ledger.Settings) {
			s.RuleVersion, s.Gateways = ledger.Notices.Since(), member("old")
			s.SetKeepers(nil)
		})
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		var offered atomic.Bool
		var statuses atomic.Int32
		watched := &http.Client{Transport: spy{network, func(path string) {
			if path == "/v1/signers/switch" {
				offered.Store(true)
			} else if path == "/v1/status" && statuses.Add(1) > 1 { // the first shows that the notice is final
				cancel() // so the roll call hears from nobody
			}
		}}}
		gateway := network.Gateway(clienttest.Editing("/status", func(s *api.Status) { s.FinalHeight = s.Height }))
		c, err := client.New(client.Config{Genesis: network.Genesis, HTTP: watched, Gateways: []string{gateway.URL}})
		require.NoError(t, err)
		_, switches, err := c.Signers(ctx)
		require.NoError(t, err)
		replaced := succession.MemberEdits{Remove: []string{"old"}, Add: member("new")}
		proposal, err := succession.Propose(network.Genesis, switches, succession.Edits{Settings: succession.SettingsEdits{Gateways: replaced}})
		require.NoError(t, err)
		network.SetSettings(func(s *ledger.Settings) { *s = *proposal.Notice.Settings })

		changes := []*ledger.Switch{proposal.Notice, {Epoch: proposal.Epoch, Settings: proposal.Settings}}
		if how == "on an earlier proposal's notice" {
			_, switches, err = c.Signers(ctx)
			require.NoError(t, err)
			proposal, err = succession.Propose(network.Genesis, switches, succession.Edits{Settings: succession.SettingsEdits{Gateways: replaced}})
			require.NoError(t, err)
			require.Nil(t, proposal.Notice)
			changes = changes[1:]
		}
		if err = prepareChange(ctx, new(cobra.Command), c, proposal, changes, force); force {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "the notice is final, but")
		}
		require.Equal(t, force, offered.Load())
	}
}
