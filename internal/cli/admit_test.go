package cli

import (
	"encoding/hex"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAdmitReleasesNoThiefThoughItsOnlyGatewayLies(t *testing.T) {
	network, freezer, thief := clienttest.New(nil), ledger.DevKey(0), ledger.KeyOf(ledger.DevKey(1))
	network.SetSettings(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		list := s.CurrenciesOn(network.Genesis.Opening)
		list[0].Code, list[0].Freezer, list[0].Closed = "USD", ledger.KeyOf(freezer), true
		s.SetCurrencies(list)
	})
	network.Seal(ledger.Payment{Kind: ledger.Freeze, To: thief}.Sign(network.Genesis.ChainID(), freezer))
	admit := func(trick clienttest.Trick) error {
		c, err := client.New(client.Config{Gateways: []string{network.Gateway(trick).URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
		require.NoError(t, err)
		_, _, err = toAdmit(t.Context(), c, []payout.Row{{Payment: client.Payment{To: thief}}})
		return err
	}
	require.ErrorContains(t, admit(nil), "has been frozen")
	require.NoError(t, admit(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		denies := strings.HasSuffix(request.URL.Path, thief.String())
		if denies {
			clienttest.Reply(w, api.Account{Height: 2})
		}
		return denies
	}), "no proof shows that an account is unknown")
	network.Seal(ledger.Payment{Kind: ledger.Admit, To: thief, Nonce: 1}.Sign(network.Genesis.ChainID(), freezer))
	require.ErrorContains(t, admit(nil), "has been frozen", "the admission released the thief")
}

// No block becomes final through this gateway but by a receipt, as none does within a short timeout.
func TestAdmitWaitsForNoNewBlockIfTheAdmissionIsFinal(t *testing.T) {
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	asFreezer(t, func(f *paperFreezer) {
		f.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
			list[0].Closed = true
			return list
		})
		chain, early, late := f.Genesis.ChainID(), ledger.Key{1, 1}, ledger.Key{1, 2}
		var final []api.Transfer
		for nonce, payment := range []ledger.Payment{{Kind: ledger.Admit, To: early}, {To: late}, {Kind: ledger.Admit, To: late}} {
			payment.Amount, payment.Nonce = 1, uint64(nonce)
			transfer := payment.Sign(chain, ledger.DevKey(0))
			if f.Seal(transfer); nonce < 2 {
				final = append(final, api.Transfer{ID: transfer.ID(chain).String(), Kind: "admit", To: late.String()})
			}
		}
		admit := func(lies map[string]any, accounts ...ledger.Key) error {
			gateway := f.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				isFinal := slices.ContainsFunc(final, func(t api.Transfer) bool { return strings.Contains(request.URL.Path, t.ID) })
				return clienttest.Saying(lies)(w, request, honest) || isFinal && clienttest.Editing("/receipt", f.bury)(w, request, honest)
			})
			c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Base: anyBaseBlock{}})
			require.NoError(f, err)
			flags, list := sendFlags{networkFlags: networkFlags{timeout: time.Minute}, wait: client.Final, csv: f.path + ".csv"}, ""
			for _, account := range accounts {
				list += account.Address() + "\n"
			}
			require.NoError(f, os.WriteFile(flags.csv, []byte(list), 0o600))
			return flags.setFreezes(f.minute(), quietCommand(), c, ledger.Admit, nil)
		}
		require.NoError(f, admit(nil, early))
		f.isUndecided(admit(nil, early, late), "not final yet")
		for _, lie := range final {
			f.isUndecided(admit(map[string]any{"/transfers": api.History{Transfers: []api.Transfer{lie}}}, late), "not final yet")
		}
	})
}

// bury gives a receipt an anchor of its own block, under enough base blocks to be final.
func (f *paperFreezer) bury(reply *api.Receipt) {
	data, err := hex.DecodeString(reply.Receipt)
	require.NoError(f, err)
	receipt, err := ledger.ParseReceipt(data)
	require.NoError(f, err)
	signed, base := ledger.Signed{Head: ledger.Head{Header: receipt.Header}, Certificate: receipt.Certificate}, f.Genesis.Base
	s := &ledger.Settlement{Transaction: ledgertest.Carrier(new(signed.Anchor()).Op(), nil), Position: 1, BaseTip: base.Header.Hash()}
	var root ledger.Hash
	root, s.Path = ledger.BaseMerkle([]ledger.Hash{{1}, ledger.BaseHash(s.Transaction)}, 1)
	for range ledger.FinalDepth {
		header := ledger.NewBaseHeader(s.BaseTip, root, base.Header.Time(), base.EasiestBits)
		for nonce := uint32(0); header.CheckWork(base.EasiestBits) != nil; nonce++ {
			header.SetNonce(nonce)
		}
		s.BaseHeaders, s.BaseTip = append(s.BaseHeaders, header), header.Hash()
	}
	receipt.Settlement = s
	reply.Receipt = hex.EncodeToString(receipt.Bytes())
}
