package notify

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/segmentio/encoding/json"
	"github.com/stretchr/testify/assert"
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
	f.play(answering(http.StatusBadRequest, func(request *http.Request, _ payload) bool {
		requests.Add(1)
		return !request.URL.Query().Has("mended")
	}))
	f.pay([]uint64{1}, 1, 2, 3)
	f.pay([]uint64{1}, 4)
	stop := f.start()
	f.await(func() bool { return requests.Load() > 12 })
	stop()
	require.NotContains(t, f.logged.String(), "refuses one webhook", "entries in lines of their own would come in order only by chance")
	f.URL += "?mended" // so that a try of a later webhook that is still on its way is refused too
	f.start()
	f.gets("ana", 1, 2, 3, 4)
}

// inProcess lets an endpoint run in simulated time.
type inProcess func(*http.Request) int

func (answer inProcess) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: answer(request), Body: http.NoBody}, request.Context().Err()
}

// hangingOn gives an endpoint some webhooks of one account for 15 minutes. It returns the entries that were taken, without repeats.
func hangingOn(t *testing.T, hangs func(amounts []uint64) bool, webhooks ...[]uint64) (taken []uint64) {
	synctest.Test(t, func(t *testing.T) {
		q := must(openQueue("/state", ledger.Hash{1}, vfs.NewMem()))
		defer func() { require.NoError(t, q.close()) }()
		c := newCourier(q, listOf("%s,ana,http://127.0.0.1", dev(1)).accounts, Config{Log: slog.New(slog.DiscardHandler)})
		var mu sync.Mutex
		c.sender.http.Transport = inProcess(func(request *http.Request) int {
			var p payload
			var amounts []uint64
			if request.Method == http.MethodPost {
				assert.NoError(t, json.NewDecoder(request.Body).Decode(&p))
			}
			for _, e := range p.Data.Entries {
				amounts = append(amounts, e.Amount)
			}
			if hangs(amounts) {
				<-request.Context().Done()
				return 0
			}
			mu.Lock()
			defer mu.Unlock()
			taken = append(taken, slices.DeleteFunc(amounts, func(a uint64) bool { return slices.Contains(taken, a) })...)
			return http.StatusOK
		})
		for i, amounts := range webhooks {
			var p payload
			for _, amount := range amounts {
				p.Data.Ref, p.Data.Entries = "ana", append(p.Data.Entries, entry{Amount: amount})
			}
			owed := []webhook{{holder: holder{account: dev(1)}, message: fmt.Appendf(nil, "msg_%032d%s", i, must(json.Marshal(p)))}}
			c.number(owed)
			require.NoError(t, q.add(owed, q.state))
			c.release(owed)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		require.ErrorIs(t, c.run(ctx, func() error { return nil }), context.DeadlineExceeded)
	})
	return taken
}

// simulatedStart is when the clock of every simulation begins.
var simulatedStart = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func TestAnEntryOnWhichTheEndpointHangsHoldsUpNoOther(t *testing.T) {
	hangs := func(amounts []uint64) bool {
		return time.Since(simulatedStart) < 10*time.Minute && slices.Contains(amounts, 666)
	}
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 666}, hangingOn(t, hangs, []uint64{1, 2, 666, 3}, []uint64{4}, []uint64{666}, []uint64{5}))
}

func TestAnEndpointThatIsFrozenKeepsItsOrderWheneverItWakes(t *testing.T) {
	for frozenFor := 2 * time.Minute; frozenFor < 5*time.Minute; frozenFor += 11 * time.Second {
		hangs := func([]uint64) bool { return time.Since(simulatedStart) < frozenFor }
		require.Equal(t, upTo(3), hangingOn(t, hangs, []uint64{1}, []uint64{2}, []uint64{3}), frozenFor)
	}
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
	q := must(openQueue(f.Dir, f.Genesis.ChainID(), f.disk))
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
