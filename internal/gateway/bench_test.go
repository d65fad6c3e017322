package gateway

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

// BenchmarkHandler times requests over one HTTP/1.1 connection, client and all. Its submissions are already pending, which
// leaves out the check of their signatures.
func BenchmarkHandler(b *testing.B) {
	s := newWorld(b).open()
	var transfers []ledger.Transfer
	for nonce := range uint64(10_000) {
		transfers = append(transfers, s.pay(0, nonce%100, nonce))
	}
	s.seal(transfers...)
	for range history.RecentBlocks + 2 {
		s.settle().seal()
	}
	var batch api.BatchRequest
	for nonce := range uint64(1000) {
		batch.Transfers = append(batch.Transfers, hex.EncodeToString(s.pay(1, 2, nonce)))
	}
	for _, c := range []struct {
		name, method, path string
		body               any
	}{
		{"account", http.MethodGet, "/v1/accounts/" + key(0).String(), nil},
		{"account by bech32m", http.MethodGet, "/v1/accounts/" + key(0).Address(), nil},
		{"submit", http.MethodPost, "/v1/transfers", api.SubmitRequest{Transfer: batch.Transfers[0]}},
		{"batch of 1000", http.MethodPost, "/v1/transfers/batch", batch},
		{"old transfer", http.MethodGet, "/v1/transfers/" + s.id(transfers[5000]), nil},
		{"old receipt", http.MethodGet, "/v1/transfers/" + s.id(transfers[5000]) + "/receipt", nil},
		{"history of 100", http.MethodGet, "/v1/accounts/" + key(7).String() + "/transfers", nil},
	} {
		b.Run(c.name, func(b *testing.B) {
			body, err := json.Marshal(c.body)
			require.NoError(b, err)
			if c.body == nil {
				body = nil
			}
			b.ReportAllocs()
			for b.Loop() {
				require.Empty(b, s.request(c.method, c.path, body, s.now().tokenText).Code)
			}
		})
	}
}
