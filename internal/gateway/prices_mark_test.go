package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func TestAPostThatNamesOtherPricesIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open().settle()
	status := func(settings ledger.Hash) int {
		body := fmt.Sprintf(`{"transfers":["%x"]}`, []byte(w.pay(0, 1, 0)))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.url+"/v1/transfers/batch", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Accept", api.AcceptShortReceipt+api.PricesMark(settings))
		response, err := s.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, api.ErrOtherPrices.Status, status(ledger.Hash{1}))
	require.Less(t, status(w.genesis.Settings.Hash()), http.StatusBadRequest)
}
