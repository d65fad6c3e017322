package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

func TestPaymentsThatAreFinalAlreadyAreReadOnce(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.payEach(marketStall, 1, 500, 3)
		var bundles atomic.Int32
		counting := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.URL.Path, "/receipts") {
				bundles.Add(1)
			}
			return r.anchors(0)(w, request, honest)
		})
		amounts, _, err := r.creditAll(r.withBase(holdsAll, counting), marketStall, client.Cursor{}, client.Final)
		require.NoError(r, err)
		require.Equal(r, []uint64{1, 500, 3}, amounts)
		require.EqualValues(r, 1, bundles.Load())
	})
}
