package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/standing"
)

// Some signers have no later block, but they have signed one, which another gateway has confirmed.
func TestAPaymentIsPendingOnlyOnceAQuorumHasVouchedSinceItCame(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, paid := w.openOn(vfs.NewMem(), func(g *Gateway) { g.longestSilence = 0 }), w.pay(0, 1, 0)
	got := s.send(paid, "")
	require.Equal(t, api.Pending, as[api.Result](got).Status)
	require.Empty(t, got.header.Get(api.StaleHeader))

	s.cutOff()
	w.seal(paid)
	s.vouchedAt.Store(new(time.Now()))
	require.NotEmpty(t, s.send(paid, "").header.Get(api.StaleHeader))
	require.Empty(t, s.send(paid, "", got.seen).header.Get(api.StaleHeader), "a token would have named the block")
}

func TestATokenBuysNoOldStatusOfAResentTransferFromAGatewayThatHasLostItsBaseNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ownReadings)
	s, paid := w.open(), w.pay(0, 1, 0)
	w.seal(paid)
	seen := s.settle().send(paid, "").seen
	s.final.Store(1)
	require.Equal(t, api.Confirmed, as[api.Result](s.send(paid, "", seen)).Status, "a base block may be a moment late")
	s.baseLate.Store(true)
	for _, query := range []string{"", "?wait=final&timeout=10ms"} {
		require.Equal(t, api.CodeBehind, s.send(paid, query, seen).Code, query)
	}
	require.Equal(t, api.Pending, as[api.Result](s.send(w.pay(0, 1, 1), "", seen)).Status)
}

func TestAGatewayWhosePaymentsAreCutOffGivesAStatusOnceSignersVouchForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, paid := w.open(), w.pay(0, 1, 0)
	w.seal(paid)
	s.stranded.Store(true)
	s.settle().isolate(true)
	require.Equal(t, api.Confirmed, as[api.Result](s.about(paid, "")).Status)
	require.Equal(t, api.Confirmed, as[api.Result](s.send(paid, "")).Status)
	recent := &standing.View{VouchedAt: time.Now().Add(time.Hour), CutOff: true}
	require.Positive(t, (&request{Gateway: s.Gateway}).patienceFor(standing.Unheard, standing.Need{Statuses: allHeights}, recent, s.now()), "it waits for their next answers")
}

func TestARefusedStreamsTokenIsAsNewAsItsLastEventID(t *testing.T) {
	t.Parallel()
	s := newLapsed(t, true)
	next, hangUp := s.open().settle().listen("", "")
	id := next(api.EventBlock).id
	hangUp()
	for query, header := range map[string]string{"": id, "?last_event_id=" + id: "", "?nonsense=1": id} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+"/v1/events"+query, nil)
		require.NoError(t, err)
		request.Header.Set("Last-Event-ID", header)
		response, err := s.client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NotEqual(t, http.StatusOK, response.StatusCode)
		require.Equal(t, api.TokenOf(id), response.Header.Get(api.SeenHeader), query)
	}
}
