package load

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/internal/lab/history"
)

func TestLateSecondsAddUpEachSecondsShareOfLateTransfers(t *testing.T) {
	tally, limitUs := newTally(secondUs, forever), LateAfter.Microseconds()
	add := func(second, waitUs int64, status string) {
		dueUs := second * secondUs
		tally.add(&history.Record{Op: history.OpTransfer, DueUs: dueUs, DoneUs: dueUs + waitUs, Tries: []history.Try{{Answer: history.Answer{Status: status}}}})
	}
	add(0, 9*limitUs, api.Confirmed) // in the warm-up
	add(1, limitUs, api.Confirmed)
	add(1, limitUs+1, api.Confirmed)
	add(1, 9*limitUs, api.Rejected)
	add(3, 1, api.Pending)
	result := tally.result()
	require.EqualValues(t, 2, result.Late)
	require.InDelta(t, 1.5, result.LateSeconds, 1e-9)
	require.InDelta(t, 1, result.LateSecondsIn(time.Unix(2, 0), time.Minute), 1e-9)
}

func TestANearWalletPaysForDistanceOnlyOnceItMovesToTheNextNearest(t *testing.T) {
	all := gateways{{index: 0}, {index: 1}, {index: 2}, {index: 3}, {index: 4}}
	r := &run{Config: Config{Near: true}, routes: newRoutes(all, true, 0)}
	var oneWayMs []float64
	for way := r.routeFrom(4); len(oneWayMs) < 6; way = way.after(&history.Try{Via: way.pick().index}) {
		oneWayMs = append(oneWayMs, float64(r.distance(nil, way.home(), way.pick()))/1e6)
	}
	require.Equal(t, []float64{0, 30, 77.5, 85, 107.5, 0}, oneWayMs)
}

func TestAWalletTriesAllItsHomesBeforeAnyOtherGateway(t *testing.T) {
	r := &run{routes: newRoutes(gateways{{index: 0}, {index: 1}, {index: 2}, {index: 3}, {index: 4}}, false, 3)}
	var tried []int
	for way := r.routeFrom(4); len(tried) < 6; way = way.after(&history.Try{Via: way.pick().index}) {
		tried = append(tried, way.pick().index)
	}
	require.Equal(t, []int{1, 2, 0, 3, 4, 1}, tried)
}

func TestWithShippedRetriesAStallIsSatOut(t *testing.T) {
	n := newFakeNetwork(10)
	url := n.gateway(t, func(*http.Request) *api.Problem { return nil }).URL
	r, err := newRun(Config{Genesis: n.genesis, Gateways: []string{url, url, url, url}, ShippedRetries: true}, nil)
	require.NoError(t, err)
	defer r.gateways.close()
	r.survey(t.Context())
	after := func(e errand, way route, try history.Try) (next route, atUs int64) {
		planned := make(chan struct{})
		try.Via = way.pick().index
		r.planNext(t.Context(), e, way, try, func(way route, us int64) {
			next, atUs = way, us
			close(planned)
		})
		<-planned
		return next, atUs
	}

	refused := history.Try{Answer: history.Answer{Code: api.CodeBehind, Retry: true}}
	way, atUs := after(&reading{}, r.routeOf(owner{}), refused)
	require.Zero(t, atUs)
	way, atUs = after(&reading{}, way, refused)
	require.GreaterOrEqual(t, atUs, secondUs)
	way.noteEnd(&history.Try{Via: 2})

	pending := history.Try{Answer: history.Answer{Status: api.Pending}, IsStale: true}
	way = r.routeOf(owner{})
	way.wallet.stall.Store(&choice.Stall{AskedAt: time.Now().Add(time.Hour)})
	way, _ = after(&submission{}, way, pending)
	require.Zero(t, way.pick().index, "neither the read nor the payment has moved the wallet")
	way.wallet.stall.Store(nil)
	way, _ = after(&submission{}, way, pending)
	require.NotZero(t, way.pick().index, "the others are not stalled")
}
