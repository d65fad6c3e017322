package notify

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segmentio/encoding/json"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func upTo(last uint64) (amounts []uint64) {
	for amount := range last {
		amounts = append(amounts, amount+1)
	}
	return amounts
}

const hangsUp = 0

// answering has the endpoint give a status to the webhooks that match.
func answering(status int, match func(*http.Request, payload) bool) func(http.ResponseWriter, *http.Request, payload) bool {
	return func(w http.ResponseWriter, request *http.Request, p payload) bool {
		refused := match(request, p)
		if refused && status == hangsUp {
			panic(http.ErrAbortHandler)
		} else if refused {
			w.WriteHeader(status)
		}
		return refused
	}
}

func TestTheLargestWebhookIsUnder20kB(t *testing.T) {
	var p payload
	address := dev(1).Address()
	p.Type, p.Timestamp, p.Data.Account, p.Data.Currency, p.Data.Status = "account.unfrozen", "2027-01-31T09:00:02.000Z", address, "LONGESTCODES", "confirmed"
	p.Data.Ref, p.Data.Height = strings.Repeat("\x01", maxRefBytes), math.MaxUint64
	longest := entry{
		ID: dev(1).String(), Index: math.MaxUint32, From: address, To: address, Amount: math.MaxInt64, Fee: math.MaxInt64,
		Memo: strings.Repeat("f", 128), Generation: ledger.MaxGeneration,
	}
	p.Data.Entries = slices.Repeat([]entry{longest}, maxEntries)
	require.Less(t, len(must(json.Marshal(p))), 20_000)

	longest.Pocket = ledger.Pocket{Takers: must(ledger.NewPolicy(2, dev(1), dev(2), dev(3)))}.String()
	longest.Kind, longest.Home, longest.Payee, longest.HoldSeconds = "exchange", address, address, ledger.MaxHoldSeconds
	p.Data.Entries = slices.Repeat([]entry{longest}, maxPocketEntries)
	require.Less(t, len(must(json.Marshal(p))), 20_000)
}

func TestEveryEntryGetsThroughALimitOnSizeInOrderAndThroughAPowerCut(t *testing.T) {
	for _, status := range []int{http.StatusRequestEntityTooLarge, http.StatusForbidden} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			f := newFirm(t)
			var whole atomic.Int64 // tries of the first webhook as it was made
			f.play(answering(status, func(request *http.Request, p payload) bool {
				if len(p.Data.Entries) == maxEntries && p.Data.Entries[0].Amount == 1 {
					whole.Add(1)
				}
				return request.ContentLength > 2000
			}))
			f.pay([]uint64{1}, upTo(150)...)
			stop := f.start()
			f.await(func() bool { return len(f.taken["ana"]) > 10 || whole.Load() > patience })
			require.LessOrEqual(t, whole.Load(), int64(patience))
			f.cutPower(stop)
			f.pay([]uint64{1}, 151)
			f.start()
			f.gets("ana", upTo(151)...)
		})
	}
}

func TestRefusedEntriesHoldUpNoOtherAndAreNotLost(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusGone,
		http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, hangsUp} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			f := newFirm(t)
			f.blameAfter = time.Millisecond
			f.play(answering(status, func(_ *http.Request, p payload) bool {
				return slices.ContainsFunc(p.Data.Entries, func(e entry) bool { return e.Amount == 666 })
			}))
			want := []uint64{1, 2, 3, 4, 5}
			if status == http.StatusGone { // which is of the whole webhook
				f.pay([]uint64{1}, 1, 2, 3)
				f.pay([]uint64{1}, 666)
			} else {
				f.pay([]uint64{1}, 1, 2, 666, 3)
			}
			f.pay([]uint64{1}, 4)
			f.pay([]uint64{1}, 666)
			f.pay([]uint64{1}, 666)
			f.pay([]uint64{1}, 5)
			stop := f.start()
			f.gets("ana", want...)
			f.pay([]uint64{1}, 6)
			f.gets("ana", append(want, 6)...)
			f.cutPower(stop)
			f.play(nil)
			f.start()
			f.gets("ana", append(want, 6, 666, 666, 666)...)
		})
	}
}

func TestAnEndpointThatRefusesEverythingLaterGetsItAllInOrder(t *testing.T) {
	f := newFirm(t)
	var requests atomic.Int64
	f.play(answering(http.StatusBadRequest, func(*http.Request, payload) bool { return requests.Add(1) > 0 }))
	f.pay([]uint64{1}, 1, 2, 3)
	f.pay([]uint64{1}, 4)
	stop := f.start()
	f.await(func() bool { return requests.Load() > 12 })
	stop()
	require.NotContains(t, f.logged.String(), "refuses one webhook", "entries in lines of their own would come in order only by chance")
	f.play(nil)
	f.start()
	f.gets("ana", 1, 2, 3, 4)
}

func TestAnEndpointThatIsDownOrShakyKeepsItsOrder(t *testing.T) {
	c, stuck := &courier{blameAfter: time.Minute}, make([]visit, 100)
	crash := func(v *visit, url string, times int) (isBlamed bool) {
		for range times {
			v.isSearching = false
			isBlamed = c.blamesCrash(v, url, http.StatusInternalServerError, true)
			v.crashes.since = time.Now().Add(-time.Minute)
		}
		return isBlamed
	}
	searched := 0
	for i := range stuck {
		if crash(&stuck[i], "down", crashPatience) {
			searched++
		}
	}
	require.Equal(t, 1, searched)
	c.noteTaken(new(visit), place{}, "down")
	require.True(t, crash(&stuck[1], "down", 1), "it is up, and still crashes on this one")

	var v visit
	require.False(t, crash(&v, "shaky", crashPatience-1))
	c.noteTaken(&v, place{}, "shaky")
	require.False(t, crash(&v, "shaky", shakyPatience-1))
	require.True(t, crash(&v, "shaky", 1))
}

func TestAnEndpointThatIsGoneIsLeftAloneUntilThereIsNewsOrAnotherURL(t *testing.T) {
	f := newFirm(t)
	q := must(openQueue(f.Dir, f.Genesis.ChainID(), "", f.disk))
	defer func() { require.NoError(t, q.close()) }()
	f.play(answering(http.StatusGone, func(*http.Request, payload) bool { return true }))
	listed := listOf("%s,ana,%s", dev(1), f.URL).accounts
	c := newCourier(q, listed, f.Config)
	c.slowAfter, c.start = math.MaxInt64, func(laneID) {}
	owe := func() {
		owed := []webhook{{holder: holder{account: dev(1)}, message: []byte(`msg_0123456789abcdef0123456789abcdef{"a":1,"ref":"ana"}`)}}
		c.number(owed)
		require.NoError(t, q.add(owed, q.state))
		c.release(owed)
	}
	visitsIn := func(ticks int) (visits int) {
		for range ticks {
			c.wake()
			for id := range c.lanes {
				require.NoError(t, c.work(t.Context(), id))
				visits++
			}
		}
		return visits
	}
	owe()
	require.Equal(t, patience, visitsIn(goneRest))
	require.Equal(t, 1, visitsIn(100), "after an hour")
	owe()
	require.Equal(t, 1, visitsIn(100), "for a new webhook")
	f.play(nil)
	listed.set(dev(1), listing{"ana", f.URL + "/mended"})
	visitsIn(100)
	require.Zero(t, c.waiting.Load())
}
