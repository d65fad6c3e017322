package audit

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/ledger"
)

func TestNoLastBalancesAreWrittenIfALaterBlockMayHaveBeenConfirmed(t *testing.T) {
	away := httptest.NewServer(http.NotFoundHandler())
	defer away.Close()
	for why, doctor := range map[string]func(*world, *Config){
		"":                func(*world, *Config) {},
		"does not answer": func(_ *world, c *Config) { c.Gateways = append(c.Gateways, away.URL) },
		`gateway "west"`:  func(_ *world, c *Config) { c.Gateways[1] = c.Gateways[0] + "/" },
		`gateway "east"`:  func(w *world, c *Config) { c.Gateways[0] = w.gateway(w.served[0]) }, // which is not listed
		"is halted":       func(w *world, _ *Config) { w.halted = true },
		"heads_missing":   func(w *world, _ *Config) { w.alarms = []api.Alarm{{Kind: "heads_missing"}} },
		"blocks_missing":  func(w *world, _ *Config) { w.alarms = []api.Alarm{{Kind: "blocks_missing"}} },
		"an anchor of block 9": func(w *world, _ *Config) {
			w.mine((&ledger.Anchor{Height: 9, Hash: ledger.Hash{1}, Certificate: w.certify(9, ledger.Hash{1})}).Op())
		},
	} {
		w := newWorld(t, plot{genesis: func(g *ledger.Genesis) {
			g.Settings.Gateways = ledger.Members{{Name: "east", Key: gatewayKey(0)}, {Name: "west", Key: gatewayKey(1)}}
		}})
		config := w.config()
		doctor(w, &config)
		report, err := Run(t.Context(), config)
		require.NoError(t, errors.Join(err, report.Err()), why)
		var file strings.Builder
		if err := report.WriteBalances(&file); why == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, why)
			require.Empty(t, file.String())
		}
	}
}

// WriteBalances writes the file that the command makes of the last books.
func (r *Report) WriteBalances(out io.Writer) error {
	b, err := r.LastBooks()
	if err != nil {
		return err
	}
	return closing.Books{Genesis: b.Genesis, Signers: b.Signers, Settings: b.Settings, Height: b.Height, Accounts: b.Accounts}.Write(out)
}
