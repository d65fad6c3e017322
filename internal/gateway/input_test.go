package gateway

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
)

func TestAnEmptyParameterIsNotTakenForAnAbsentOne(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.seal(s.pay(0, 1, 0, memo("order-1")))
	account := "/v1/accounts/" + key(1).String()
	for _, rest := range []string{"/transfers?memo=", "/transfers?memo", "/transfers?since=", "/transfers?to_height=", "/receipts?incoming=", "/receipts?status=", "?proof="} {
		require.Equal(t, api.CodeMalformed, s.settle().get(account+rest).Code, rest)
	}
	require.Equal(t, api.CodeMalformed, s.get(account+"/transfers?memo=&order=newest&cursor=&limit=100").Code)
	require.Equal(t, api.CodeMalformed, s.send(s.pay(0, 1, 1), "?wait=").Code)
	require.Len(t, as[api.History](s.get(account+"/transfers?cursor=")).Transfers, 1, "the first page has no cursor")

	c, err := client.New(client.Config{Genesis: s.genesis, Gateways: []string{s.url}})
	require.NoError(t, err)
	_, err = c.History(t.Context(), key(1), client.HistoryQuery{Memo: []byte("")})
	require.ErrorContains(t, err, "is empty")
}

func TestAnItemThatIsNoTransferCostsABatchNoOtherResult(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	for _, bad := range []any{7, nil, true, []int{1, 2}, map[string]string{"transfer": "00"}, `\"` + strings.Repeat(",", 3*api.MaxBatch)} {
		batch := []any{hex.EncodeToString(s.pay(0, 1, 0)), bad, hex.EncodeToString(s.pay(2, 1, 0))}
		results := as[api.BatchReply](s.post("/v1/transfers/batch", map[string]any{"transfers": batch})).Results
		require.Len(t, results, 3)
		require.Equal(t, []string{api.Pending, "", api.Pending}, []string{results[0].Status, results[1].Status, results[2].Status})
		require.False(t, *results[1].Retry)
	}
}
