package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

// Any other code would have a client ask again for ever.
func TestAnOpeningBalanceThatCannotBeProvenIsNotFound(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal(w.pay(0, 500, 0))
	for account, why := range map[uint64]string{0: "balances.bin", 500: "not in the genesis", 501: "not in the genesis"} {
		reply := s.get("/v1/accounts/" + key(account).String() + "/opening")
		require.Equal(t, api.CodeNotFound, reply.Code)
		require.Contains(t, reply.Detail, why)
	}
}
