package notify

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
)

// datingGateways have a new block every second, and behave as their names say.
type datingGateways struct{ chainID string }

func (g datingGateways) RoundTrip(request *http.Request) (*http.Response, error) {
	date := time.Now()
	switch request.URL.Host {
	case "hung":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case "early":
		date = date.Add(-5 * time.Minute)
	}
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(w).Encode(api.Status{ChainID: g.chainID, Height: uint64(time.Now().Unix()), TimeMs: uint64(date.UnixMilli())})
	return w.Result(), err
}

func TestTheClockIsWrongOnlyIfNoGatewayAgreesWithIt(t *testing.T) {
	genesis := clienttest.New(nil).Genesis
	for gateways, want := range map[string]error{
		"http://early http://right":             nil,
		"http://early http://hung http://right": nil,
		"http://early http://hung":              errWrongClock,
		"http://hung http://early":              errWrongClock,
		"http://hung":                           nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			in := inbox{vfs.NewMem(), "/state"}
			require.NoError(t, in.noteNetwork(client.Config{Gateways: strings.Fields(gateways), Genesis: genesis}))
			for range 10 {
				ctx, cancel := context.WithTimeout(t.Context(), askClockFor)
				err := in.putIfClockIsRight(ctx, &http.Client{Transport: datingGateways{genesis.ChainID().String()}}, listOf("%s", dev(1)).additions())
				cancel()
				require.ErrorIs(t, err, want, gateways)
			}
		})
	}
}
