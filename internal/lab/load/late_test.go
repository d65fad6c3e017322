package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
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
