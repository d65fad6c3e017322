package notify

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// misdating has a gateway's status give a date so far from the clock.
func misdating(fromNow time.Duration) clienttest.Trick {
	return clienttest.Editing("/status", func(s *api.Status) { s.TimeMs = uint64(time.Now().Add(fromNow).UnixMilli()) })
}

func TestAnAddressChangesHandsOnlyIfTheNewestProvenBlockAgreesWithTheClock(t *testing.T) {
	const right, fast, slow = 0, -5 * time.Minute, 5 * time.Minute
	tricks := map[string]clienttest.Trick{
		"early": misdating(fast), "late": misdating(slow), "matching": misdating(right),
		"hung": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			<-request.Context().Done()
			return true
		},
		"far": func(http.ResponseWriter, *http.Request, http.Handler) bool {
			time.Sleep(100 * time.Millisecond)
			return false
		},
	}
	for _, c := range []struct {
		clock    time.Duration // what blocks' dates are ahead of it
		gateways string
		want     error
	}{
		{right, "honest", nil},
		{right, "early hung far", nil},
		{right, "late far", nil},
		{right, "hung", errNoTime},
		{fast, "honest", errNoTime},
		{fast, "hung honest", errNoTime},
		{fast, "matching", errNoTime},
		{slow, "honest hung", errSlowClock},
		{slow, "matching far", errSlowClock},
	} {
		for _, stalled := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				chain, in := clienttest.New(nil), inbox{vfs.NewMem(), "/state"}
				time.Sleep(time.Hour)
				chain.Stalled, chain.Skew = stalled, c.clock
				chain.Seal()
				config := client.Config{Genesis: chain.Genesis}
				for name := range strings.FieldsSeq(c.gateways) {
					config.Gateways = append(config.Gateways, chain.Gateway(tricks[name]).URL)
				}
				require.NoError(t, in.noteNetwork(config))
				put := func(change *pebble.Batch) error {
					ctx, cancel := context.WithTimeout(t.Context(), askClockFor)
					defer cancel()
					return in.putIfClockIsRight(ctx, chain.HTTP(), nil, change)
				}
				require.NoError(t, put(listOf("%s,ana", dev(1)).additions()), "a new account needs no date: %v", c)
				require.ErrorIs(t, put(listOf("%s,bo", dev(1)).additions()), c.want, c)
				require.ErrorIs(t, put(listOf("%s", dev(1)).removals()), c.want, c)
				require.Len(t, must(in.waiting()), map[bool]int{false: 1, true: 3}[c.want == nil])
			})
		}
	}
}

// putUnasked is add or remove once no gateway has told the time.
func (f *firm) putUnasked(change *pebble.Batch) error {
	ctx, cancel := context.WithCancel(f.Context())
	cancel()
	return inbox{f.disk, f.Dir}.putIfClockIsRight(ctx, f.HTTP(), nil, change)
}

func TestOnlyAChangeThatNeedsADateWaitsForTheTime(t *testing.T) {
	f := newFirm(t)
	f.pay(both, 1)
	stop := f.start()
	f.gets("ana", 1)
	for _, account := range []uint64{3, 4} { // while the notifier runs, and once it has stopped
		require.ErrorContains(t, f.putUnasked(listOf("%s,cy", dev(1)).additions()), "set the clock")
		require.ErrorContains(t, f.putUnasked(listOf("%s", dev(1)).removals()), "set the clock")
		require.NoError(t, f.putUnasked(listOf("%s,ana,%s/moved\n%s,di", dev(1), f.URL, dev(account)).additions()))
		require.NoError(t, f.putUnasked(listOf("%s,earlier,%s", dev(2), f.URL).ForSameHolders().additions()))
		require.ErrorContains(t, f.putUnasked(listOf("%s,cy", dev(account)).additions()), "set the clock")
		stop()
	}
	f.payAt(-time.Second, 2)
	f.pay([]uint64{3, 4}, 5)
	require.NoError(t, inbox{f.disk, f.Dir}.putIfClockIsRight(t.Context(), f.HTTP(), nil, listOf("%s,cy", dev(1)).additions()))
	f.payAt(time.Second, 3)
	f.start()
	f.gets("ana", 1, 2)
	f.gets("di", 5, 5)
	f.gets("cy", 3)
}

func TestNoHolderIsOverlookedWhileTheNotifierMovesItsFiles(t *testing.T) {
	in, listed := inbox{vfs.NewMem(), "/state"}, newAccounts("")
	q := must(openQueue(in.dir, ledger.Hash{}, "", in.disk))
	defer func() { require.NoError(t, q.close()) }()
	for i := range uint64(6) {
		list := listOf("%s,ana", dev(i))
		require.NoError(t, q.apply(list.additions().Repr(), atHour(1), listed))
		if i%2 == 1 {
			require.NoError(t, q.apply(list.removals().Repr(), atHour(2), listed))
		}
		var flushing sync.WaitGroup
		flushing.Go(func() { assert.NoError(t, q.db.Flush()) })
		err := in.checkNeedsNoDate(listOf("%s,bo", dev(i)).additions())
		flushing.Wait()
		require.Error(t, err, "account %d", i)
	}
}

func TestAWrongClockBeforeTheFirstRunGivesNoDepositTheWrongRef(t *testing.T) {
	for skew, want := range map[time.Duration]error{0: nil, -5 * time.Minute: errNoTime, 5 * time.Minute: errSlowClock} {
		synctest.Test(t, func(t *testing.T) {
			chain, in := clienttest.New(nil), inbox{vfs.NewMem(), "/state"}
			time.Sleep(time.Hour)
			chain.Skew = skew
			chain.Seal()
			put := func(fallback *network, change *pebble.Batch) error {
				ctx, cancel := context.WithTimeout(t.Context(), askClockFor)
				defer cancel()
				return in.putIfClockIsRight(ctx, chain.HTTP(), fallback, change)
			}
			require.NoError(t, put(nil, listOf("%s,ana", dev(1)).additions()))
			require.NoError(t, put(nil, listOf("%s,ana,https://shop.example/moved\n%s,bo", dev(1), dev(2)).additions()))
			for _, change := range []*pebble.Batch{listOf("%s,cy", dev(1)).additions(), listOf("%s", dev(2)).removals()} {
				require.ErrorIs(t, put(nil, change), ErrNoNetwork)
				require.ErrorIs(t, put(&network{[]string{chain.Gateway(nil).URL}, chain.Genesis}, change), want, skew)
			}
			require.Len(t, must(in.waiting()), map[bool]int{false: 2, true: 4}[want == nil])
		})
	}
}

func TestALiarThatMatchesASlowClockHasNoAddressChangeHands(t *testing.T) {
	if knownbug.Expect(t, "the slow clock was believed") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		// The liar shows no block after this one, whose date is that of the slow clock.
		chain, in := clienttest.New(nil), inbox{vfs.NewMem(), "/state"}
		chain.Stalled = true
		chain.Seal()
		ahead := clienttest.New(nil)
		ahead.Skew = 5 * time.Minute
		ahead.Seal()
		liar, honest := chain.Gateway(nil), chain.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if wait.For(request.Context(), objectWithin) {
				ahead.ServeHTTP(w, request)
			}
			return true
		})
		remove := func(gateways ...string) error {
			return in.putIfClockIsRight(t.Context(), chain.HTTP(), &network{gateways, chain.Genesis}, listOf("%s", dev(1)).removals())
		}
		require.ErrorIs(t, remove(honest.URL), errSlowClock)
		require.Error(t, remove(liar.URL, honest.URL), "the slow clock was believed")
	})
}
