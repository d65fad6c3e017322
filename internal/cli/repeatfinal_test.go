package cli

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestBelowVersionFourARepeatedPaymentThatWasFinalIsNeverCalledConfirmed(t *testing.T) {
	repeatsAFinalPayment(t, 0)
}

func TestBelowVersionFourASlowClockLowersNoStatus(t *testing.T) {
	if knownbug.Expect(t, "it lowered the status") {
		return
	}
	repeatsAFinalPayment(t, 24*time.Hour)
}

// The client restarts with no cache, and its gateway is then slow to give the receipt.
func repeatsAFinalPayment(t *testing.T, clockBehind time.Duration) {
	asFreezer(t, func(f *paperFreezer) {
		f.Skew = clockBehind
		transfer := ledger.Payment{To: ledger.Key{1}, Amount: 5}.Sign(f.Genesis.ChainID(), ledger.DevKey(0))
		f.Seal(transfer)
		time.Sleep(ledger.FinalDepth * f.Genesis.BaseInterval())
		submit := func(transfer ledger.Transfer, trick clienttest.Trick) client.Status {
			c, err := client.New(client.Config{Gateways: []string{f.Gateway(trick).URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Base: anyBaseBlock{}})
			require.NoError(f, err)
			outcomes, err := c.Submit(f.minute(), []ledger.Transfer{transfer}, client.Options{})
			require.NoError(f, err)
			return outcomes[0].Status
		}
		require.Equal(f, client.Final, submit(transfer, clienttest.Editing("/receipt", f.bury)))
		hanging := func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			hangs := strings.HasSuffix(request.URL.Path, "/receipt")
			if hangs {
				<-request.Context().Done()
			}
			return hangs
		}
		require.Equal(f, client.Pending, submit(transfer, hanging), "it lowered the status")
		fresh := ledger.Payment{To: ledger.Key{1}, Amount: 5, Nonce: 1}.Sign(f.Genesis.ChainID(), ledger.DevKey(0))
		require.Equal(f, client.Confirmed, submit(fresh, hanging), "a new payment waits for no status")
		require.Equal(f, client.Confirmed, submit(transfer, nil), "a gateway that shows no anchor is believed")
	})
}
