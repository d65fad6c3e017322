package upgrade_test

import (
	"encoding/json"
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const (
	strayAmount = 7000
	pesoSupply  = 5_000_000
	strayPayer  = "dev:3"
)

// The first rules pay any 32 bytes, and these are about to mean pesos, or another kind of account.
var (
	pesoIssuer = ledger.NewDevOwner(1, 1, ledger.DevKey(4))
	pesoHolder = ledger.DevPesos(5)
	marked     = []ledger.Key{pesoIssuer.Address(), pesoHolder.Address(), pesoHolder.Policy.Address(ledger.MaxCurrencies + 1)}
)

// currencyFlags name the old money, without decimals so that scripts go on as they were, and add pesos.
var currencyFlags = []string{"--currency", "COIN,decimals=0", "--currency", "MXN,decimals=2,min-fee=0,reserve=0,supply=50000.00,issuer=dev:4"}

// payMarkedAddresses returns the id of a payment to pesoHolder.
func (u *upgrade) payMarkedAddresses() (id string) {
	for _, to := range marked {
		var outcome struct{ ID string }
		require.NoError(u, json.Unmarshal(u.run(u.old.quillway, "send", to.Address(), fmt.Sprint(strayAmount), "--from", strayPayer, "--json"), &outcome))
		if to == pesoHolder.Address() {
			id = outcome.ID
		}
	}
	return id
}

// requireSupplies checks that what the old release paid to marked addresses is still in the first currency, and that pesos work.
func (u *upgrade) requireSupplies(strayID string) {
	for _, gateway := range u.Gateways {
		var books api.Currencies
		u.get(gateway+"/v1/currencies", &books)
		coins, pesos := books.Currencies[0], books.Currencies[1]
		require.Equal(u, []uint64{u.genesis.Opening.Supply, uint64(len(marked)) * strayAmount}, []uint64{coins.Supply, coins.Fees})
		require.Equal(u, []uint64{pesoSupply, pesoSupply, 0}, []uint64{pesos.Supply, pesos.Unissued, pesos.Circulating})
		for _, key := range marked[1:] {
			var account api.Account
			u.get(gateway+"/v1/accounts/"+key.String(), &account)
			require.Zero(u, account.Balance)
		}
	}
	u.run(u.next.quillway, "send", "dev:5@MXN", "12.00", "--from", "dev:4")
	require.Contains(u, string(u.run(u.next.quillway, "statement", "dev:5@MXN")), "Opening 0.00 + in 12.00 - out 0.00 - fees 0.00 = closing 12.00 MXN")
	require.Contains(u, string(u.run(u.next.quillway, "statement", "dev:4@MXN")), "Opening 0.00 + in 50000.00 - out 12.00")
	u.run(u.next.quillway, "receipt", strayID, "-o", u.path("stray.receipt"))
	require.Contains(u, string(u.run(u.next.quillway, "verify", u.path("stray.receipt"))), "paid 7000 COIN")
}
