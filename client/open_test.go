package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestBelowVersionFourARepeatedPaymentThatWasFinalIsNeverCalledConfirmed(t *testing.T) {
	if knownbug.Expect(t, "it lowered the status") {
		return
	}
	onOldPaper(t, func(r *rig) {
		transfer := r.paying(0, 0)
		r.Seal(transfer)
		require.Equal(r, client.Final, r.submit(r.afterRestart(r.finalReceipts()), transfer).Status)
		noReceipts := func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			return strings.HasSuffix(request.URL.Path, "/receipt") && always(hanging)(w, request, nil)
		}
		require.NotEqual(r, client.Confirmed, r.submit(r.afterRestart(noReceipts), transfer).Status, "it lowered the status")
	})
}

func TestAStreamOfAThousandAccountsPassesAProxyThatTakesBodiesOf64kB(t *testing.T) {
	if knownbug.Expect(t, "the stream did not open") {
		return
	}
	onPaper(t, func(r *rig) {
		g := r.Gateway(limiting(64_000, http.StatusRequestEntityTooLarge, always(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprint(w, "id: 1.1.1\nevent: block\ndata: {}\n\n")
		})))
		for _, err := range r.connect(g).Events(r.minute(), client.Subscription{Accounts: make([]ledger.Key, 1000)}) {
			require.NoError(r, err, "the stream did not open")
			return
		}
		r.Fatal("the stream did not open")
	})
}
