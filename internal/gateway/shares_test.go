package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

func TestAnOutagesBacklogGetsRoomToWait(t *testing.T) {
	s := newWorld(t).open()
	require.Equal(t, api.Pending, as[api.Result](s.send(s.pay(0, 1, 0), "")).Status)
	s.eventually(func() bool { return s.front.MaxHeldBytes() == front.DefaultMaxHeldBytes+loneWaitBytes })
}

func TestAWalletIsCountedOnlyIfItsRequestCameBeforeItsBlockWasSealed(t *testing.T) {
	for counted, date := range []func(*ledger.Genesis){func(g *ledger.Genesis) { g.TimeMillis = 1 }, datedAhead} {
		s := newWorld(t, date).open()
		transfer := s.pay(0, 1, 0)
		reply := later(func() answer { return s.send(transfer, "?wait=confirmed") })
		s.awaitWaiters(1)
		s.seal(transfer, s.pay(1, 2, 0))
		require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
		require.Equal(t, api.Confirmed, as[api.Result](s.send(s.pay(1, 2, 0), "?wait=confirmed&proof=true")).Status)
		require.Equal(t, counted, s.front.Wallets())
	}
}
