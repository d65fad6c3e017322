package client_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// namingHole plays a gateway that needs the blocks of a hole for each request that has some text.
func namingHole(hole api.Hole, text string) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		needed := strings.Contains(request.URL.String(), text)
		if needed {
			problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
			problem.Hole = &hole
			clienttest.Reply(w, problem)
		}
		return needed
	}
}

func TestAStatementOfAPeriodThatHasNotBegunIsNotComplete(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.trade()
		c, period := r.connect(r.honest), client.Period{Since: time.Now().Add(time.Hour)}
		early := must(c.Statement(r.minute(), shop, period))
		require.Equal(r, []bool{false, false}, []bool{early.Complete, early.Next.Known})
		require.Contains(r, early.Unproven(), "more may come before it")
		time.Sleep(time.Hour)
		r.Seal()
		require.True(r, must(c.Statement(r.minute(), shop, period)).Complete)
	})
}

// A gateway that has lost the heads too cannot say at which block a time falls, nor prove a block's date.
func TestAStatementThatNeedsABlockInAHoleNamesTheHole(t *testing.T) {
	onPaper(t, func(r *rig) {
		producer := r.Genesis.Settings.Standing[0].Key
		r.payEach(producer, 1, 2)
		known := must(r.connect(r.honest).Account(r.minute(), producer)).Next()
		time.Sleep(time.Hour)
		period := client.Period{Since: time.Now()}
		r.Seal(r.sign(5, ledger.Payment{To: shop, Amount: 1, Fee: 9}))
		hole := api.Hole{FirstHeight: 2, LastHeight: 3, Lost: true}
		for text, from := range map[string]client.Cursor{"since=": {}, "/blocks/2?": known, "/blocks/3?proof": known, "/blocks/3?transfers": known, "/tenures": known} {
			trick := func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				// A client asks where the period begins only if it cannot read from the account's opening.
				return namingHole(hole, text)(w, request, honest) || !from.Known && lacking(hole)(w, request, honest)
			}
			holed := r.Gateway(trick)
			_, err := r.connect(holed, r.Gateway(trick)).StatementFrom(r.minute(), producer, period, from)
			var named *api.Problem
			require.ErrorAs(r, err, &named, text)
			require.Equal(r, &hole, named.Hole, text)
			s, err := r.connect(holed, r.honest).StatementFrom(r.minute(), producer, period, from)
			require.NoError(r, err, text)
			require.Len(r, s.Movements, 1, text)
		}
	})
}
