package wallets_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
)

// That base node answers, and the signers read it too. So the gateway does not know that it lags, and marks no token.
// No status would be taken back here, only the base tip and the depths.
func TestAClientKeepsItsTokenAtAGatewayWhoseBaseNodeHasLostItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.New(nil)
		ahead := network.Gateway(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
			w.Header().Set(api.SeenHeader, "0000000000000001-9")
			return false
		})
		behind := func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			w.Header().Set(api.SeenHeader, "0000000000000001-5")
			refuses := strings.HasSuffix(request.Header.Get(api.SeenHeader), "-9")
			if refuses {
				clienttest.Reply(w, api.NewProblem(api.CodeBehind, "it has not seen that much"))
			}
			return refuses
		}
		c := must(client.New(client.Config{Gateways: []string{ahead.URL, network.Gateway(behind).URL}, Genesis: network.Genesis, HTTP: network.HTTP()}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(c.Status(ctx))
		ahead.Play(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			<-request.Context().Done()
			return true
		})
		_, err := c.Status(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded, "it was shown less of the base chain")
	})
}
