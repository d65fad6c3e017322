package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// The client restarts with no cache, and its gateway is then slow to give the receipt.
func TestBelowVersionFourARepeatedPaymentThatWasFinalIsNeverCalledConfirmed(t *testing.T) {
	if knownbug.Expect(t, "it lowered the status") {
		return
	}
	asFreezer(t, func(f *paperFreezer) {
		transfer := ledger.Payment{To: ledger.Key{1}, Amount: 5}.Sign(f.Genesis.ChainID(), ledger.DevKey(0))
		f.Seal(transfer)
		repeat := func(trick clienttest.Trick) client.Status {
			c, err := client.New(client.Config{Gateways: []string{f.Gateway(trick).URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Base: anyBaseBlock{}})
			require.NoError(f, err)
			outcomes, err := c.Submit(f.minute(), []ledger.Transfer{transfer}, client.Options{})
			require.NoError(f, err)
			return outcomes[0].Status
		}
		require.Equal(f, client.Final, repeat(clienttest.Editing("/receipt", f.bury)))
		require.NotEqual(f, client.Confirmed, repeat(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			hangs := strings.HasSuffix(request.URL.Path, "/receipt")
			if hangs {
				<-request.Context().Done()
			}
			return hangs
		}), "it lowered the status")
	})
}
