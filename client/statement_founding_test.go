package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
)

func TestNoStatementOfARefoundedNetworkCoversTheTimeBeforeIt(t *testing.T) {
	onPaper(t, func(r *rig) {
		before := time.Now()
		r.payEach(shop, 1, 2)
		time.Sleep(time.Hour)
		r.Network = r.Refound(2)
		founded := time.UnixMilli(int64(r.Genesis.TimeMillis))
		r.Seal()
		c := r.connect(r.Gateway(nil))
		for _, period := range []client.Period{{Since: before}, {Since: before, Until: founded}, {Until: founded}} {
			_, err := c.Statement(r.minute(), shop, period)
			require.ErrorContains(r, err, "has no movement from before")
		}
		for _, period := range []client.Period{{}, {Since: founded}} {
			s := must(c.Statement(r.minute(), shop, period))
			require.Equal(r, []any{true, founded, uint64(clienttest.Opening + 3)}, []any{s.Complete, s.Since, s.Opening})
		}
	})
}
