package gateway

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front/h2"
	"github.com/tallyport/quillway/ledger"
)

func TestAFullBatchOfTheLargestTransfersHasAResultForEach(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfers := slices.Repeat([]string{strings.Repeat("ff", ledger.MaxTransferBytes)}, api.MaxBatch)
	transfers[api.MaxBatch-1] = hex.EncodeToString(s.pay(0, 1, 0))
	body, err := json.MarshalIndent(api.BatchRequest{Transfers: transfers}, "", "    ")
	require.NoError(t, err)
	results := as[api.BatchReply](s.request(http.MethodPost, "/v1/transfers/batch", body)).Results
	require.Len(t, results, api.MaxBatch)
	require.Equal(t, api.Pending, results[api.MaxBatch-1].Status)
}

func TestTooManyHeadersGetAProblemDocumentOverEitherProtocol(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	seen := s.get("/v1/status").seen
	for _, client := range []*site{s.over(false), s.over(true)} {
		require.Equal(t, api.CodeTooLarge, client.get("/v1/status", slices.Repeat([]string{seen}, h2.MaxFields+1)...).Code)
		require.Empty(t, client.get("/v1/status", seen).Code)
	}
}

func TestATargetWithNoPathGetsAProblemDocument(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	for _, line := range []string{"GET *", "OPTIONS *", "CONNECT gateway:443"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
		require.NoError(t, err)
		_, err = io.WriteString(conn, line+" HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		reply, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		require.Contains(t, string(reply), `"code":"malformed"`, line)
	}
}
