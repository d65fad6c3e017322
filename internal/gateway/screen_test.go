package gateway

import (
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

func beginningOf(first ledger.Transfer) string {
	return `{"transfers":["` + hex.EncodeToString(first) + `","`
}

func TestABatchIsOrderedByHowFarItIsAheadOfItsAccount(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal(w.pay(0, 1, 0), w.pay(0, 1, 1))
	for nonce, want := range map[uint64]uint64{0: 0, 2: 0, 9: 7, 1 << 63: pool.MaxNonceAhead} {
		order, refused := s.screen(new(front.Request), []byte(beginningOf(w.pay(0, 1, nonce))))
		require.Equal(t, want, order)
		require.False(t, refused)
	}
}

func TestABatchThatIsOutOfReachIsRefusedBeforeItHasArrived(t *testing.T) {
	w := newWorld(t)
	s := w.openWith(vfs.NewMem(), func(p *parts) {
		p.outbox = pool.NewOutbox(pool.Config{Genesis: w.genesis, Ledger: p.blocks, Network: noPeers{}, MaxTransfers: 100})
	}).over(true)
	far := w.pay(0, 1, 5000)
	for nonce := uint64(1); !s.outbox.Shedding(); nonce++ {
		require.Less(t, nonce, uint64(200))
		s.send(w.pay(0, 1, 2000+nonce), "")
	}

	rest, never := io.Pipe()
	defer never.Close()
	response, err := s.client.Post(s.url+"/v1/transfers/batch", jsonType, struct {
		io.Reader
		io.Closer
	}{io.MultiReader(strings.NewReader(beginningOf(far)), rest), rest})
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
}

func TestWaitsHaveRoomForAllThatTheOutboxHolds(t *testing.T) {
	s := newWorld(t, func(g *ledger.Genesis) { g.Settings.PromisedRate, g.Settings.MaxBlockBytes = 130_000, 125_000_000 }).open()
	require.Greater(t, s.outbox.Capacity()*lookupBytes, 2*front.DefaultMaxHeldBytes)
	s.eventually(func() bool { return s.front.MaxHeldBytes() >= s.outbox.Capacity()*lookupBytes })
}
