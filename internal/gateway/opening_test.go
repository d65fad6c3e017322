package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

func TestAnOpeningBalanceIsNotFoundOnlyIfTheGenesisLacksTheAccount(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal(w.pay(0, 500, 0))
	for _, account := range []uint64{500, 501} {
		reply := s.get("/v1/accounts/" + key(account).String() + "/opening")
		require.Equal(t, api.CodeNotFound, reply.Code)
		require.Contains(t, reply.Detail, "not in the genesis")
	}
	reply := s.get("/v1/accounts/" + key(0).String() + "/opening")
	require.Equal(t, api.CodeUnavailable, reply.Code)
	require.Contains(t, reply.Detail, "balances.bin")
	require.Equal(t, new(api.Hole), reply.Hole, "without it a client would ask again for ever")
}
