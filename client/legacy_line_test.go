package client_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

// batchesInAnOutage orders a batch each second while nobody vouches for the gateway, and returns each batch's first nonce and when
// it was paid. The first batch must ask about its receiver, and gets no answer until some time after the outage.
func batchesInAnOutage(r *rig, answerTakes time.Duration) (nonces [5]uint64, paidAfter [5]time.Duration) {
	r.SetPrices(1, 100)
	ends, stalled := time.Now().Add(20*time.Second), unvouched(r.Network)
	answersAt := ends.Add(answerTakes)
	r.honest.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		if strings.HasSuffix(request.URL.Path, dev(1).String()) && time.Now().Before(answersAt) {
			refusing("behind", "")(w, request)
			return true
		}
		return time.Now().Before(ends) && stalled(w, request, honest)
	})
	wallet := r.device().start(r.honest)
	var calls sync.WaitGroup
	for i := range nonces {
		batch := []client.Payment{{To: dev(2), Amount: 100}, {To: dev(2), Amount: 100}}
		if i == 0 {
			batch[0] = client.Payment{To: dev(1), Amount: 1}
		}
		calls.Go(func() {
			outcomes := must(wallet.SendAll(r.within(5*time.Minute), batch, client.Options{}))
			nonces[i], paidAfter[i] = outcomes[1].Transfer.SignedNonce(), time.Since(ends)
		})
		time.Sleep(time.Second)
	}
	calls.Wait()
	return nonces, paidAfter
}

func TestCallsThatWaitedOutAnOutageSignInTheOrderInWhichTheyWereMade(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		nonces, _ := batchesInAnOutage(r, 2500*time.Millisecond)
		require.IsIncreasing(r, nonces[:])
	})
}

func TestACallThatIsStillStuckAfterAnOutageHoldsTheLaterOnesUpOnlyBriefly(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		_, paidAfter := batchesInAnOutage(r, time.Minute)
		require.GreaterOrEqual(r, paidAfter[0], time.Minute)
		for _, wait := range paidAfter[1:] {
			require.Less(r, wait, 15*time.Second)
		}
	})
}
