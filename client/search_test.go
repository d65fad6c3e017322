package client_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
)

// historyWithHole ends a history's first page, which is empty, at a hole.
func historyWithHole(first, last uint64) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		switch query := request.URL.Query(); {
		case !strings.HasSuffix(request.URL.Path, "/transfers"):
			return false
		case query.Has("to_height") && first == last:
			return false
		case query.Has("to_height"):
			clienttest.Reply(w, api.History{Transfers: []api.Transfer{}})
		case query.Has("cursor"):
			problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
			problem.Hole = &api.Hole{FirstHeight: first, LastHeight: last, Lost: true}
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(problem)
		default:
			clienttest.Reply(w, api.History{Transfers: []api.Transfer{}, Next: "hole"})
		}
		return true
	}
}

func TestAHoleDeniesNoPocket(t *testing.T) {
	withPesos(t, func(r *rig) {
		held := r.pays(r.walletOf(ana), holdIn(forBo, 500, time.Hour)).Height
		later := r.Seal()
		require.Equal(r, forBo, must(r.connect(r.Gateway(historyWithHole(later, later))).PocketTerms(r.minute(), forBo.Address())))

		_, err := r.connect(r.Gateway(historyWithHole(held, later))).PocketTerms(r.minute(), forBo.Address())
		var problem *api.Problem
		require.ErrorAs(r, err, &problem)
		require.Equal(r, api.CodeUnavailable, problem.Code, "the hold is inside the hole")
	})
}

func TestHistoryRoundsTheEdgesOfAPeriodUp(t *testing.T) {
	onPaper(t, func(r *rig) {
		period := client.Period{Since: time.UnixMilli(1000).Add(time.Nanosecond), Until: time.UnixMilli(2000)}
		must(r.connect(r.honest).History(r.minute(), shop, client.HistoryQuery{Period: period}))
		query := unsurveyed(r.honest)[0].URL.Query()
		require.Equal(r, []string{"1001", "2000"}, []string{query.Get("since"), query.Get("until")})
	})
}
