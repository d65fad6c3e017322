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
	"github.com/tallyport/quillway/ledger"
)

// The chain's dates are right, an hour behind this machine's clock, or an hour ahead of it.
var skews = []time.Duration{0, -time.Hour, time.Hour}

func TestAnAddressChangesHandsAtTheNextBlockWhateverTheClockSays(t *testing.T) {
	for _, skew := range skews {
		t.Run(skew.String(), func(t *testing.T) {
			f := newFirm(t)
			in := inbox{f.disk, f.Dir}
			require.NoError(t, in.noteNetwork(client.Config{Genesis: f.Genesis, Gateways: []string{f.gateway.URL}}))
			date := time.Now().Add(skew)
			for amount := range uint64(4) { // a millisecond apart
				if amount == 2 {
					require.NoError(t, in.putDated(t.Context(), f.HTTP(), nil, listOf("%s,cy", dev(1)).additions()))
				}
				f.Dated = date.Add(time.Duration(amount) * time.Millisecond)
				f.pay(both, amount+1)
			}
			f.start()
			f.gets("ana", 1, 2)
			f.gets("cy", 3, 4)
		})
	}
}

func TestAnAddressChangesHandsOnlyIfTheSignersProveTheNewestBlock(t *testing.T) {
	for gateways, want := range map[string]error{
		"honest": nil, "hung replaying honest": nil, "hung": errNoPresent, "replaying": errNoPresent, "stalled": errNoPresent,
	} {
		synctest.Test(t, func(t *testing.T) {
			chain, in := clienttest.New(nil), inbox{vfs.NewMem(), "/state"}
			chain.Seal()
			var old api.Present // of a block that agrees with this machine's clock, which is five minutes slow
			recording := chain.Gateway(clienttest.Editing("/v1/present", func(reply *api.Present) { old = *reply }))
			must(network{[]string{recording.URL}, chain.Genesis}.askPresent(t.Context(), chain.HTTP()))
			chain.Skew, chain.Stalled = 5*time.Minute, gateways == "stalled"
			chain.Seal()
			newest := time.Now().Add(chain.Skew)
			tricks := map[string]clienttest.Trick{
				"replaying": clienttest.Saying(map[string]any{"/v1/present": old}),
				"hung": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
					<-request.Context().Done()
					return true
				},
			}
			config := client.Config{Genesis: chain.Genesis}
			for name := range strings.FieldsSeq(gateways) {
				config.Gateways = append(config.Gateways, chain.Gateway(tricks[name]).URL)
			}
			require.NoError(t, in.noteNetwork(config))
			put := func(change *pebble.Batch) error { return in.putDated(t.Context(), chain.HTTP(), nil, change) }
			require.NoError(t, put(listOf("%s,ana", dev(1)).additions()), "a new account needs no date: %s", gateways)
			require.ErrorIs(t, put(listOf("%s,bo", dev(1)).additions()), want, gateways)
			require.ErrorIs(t, put(listOf("%s", dev(1)).removals()), want, gateways)
			waiting := must(in.waiting())
			require.Len(t, waiting, map[bool]int{false: 1, true: 3}[want == nil])
			for _, name := range waiting[1:] {
				_, date, err := in.parse(name)
				require.NoError(t, err)
				require.True(t, date.After(newest), "a deposit that was made already would go to the new holder")
			}
		})
	}
}

func TestAFirstRunMissesNoDepositThoughTheClockIsFast(t *testing.T) {
	f := newFirm(t)
	f.From, f.Skew = 0, -time.Hour
	f.pay(both, 1)
	f.Seal()
	f.Seal()
	f.start()
	f.gets("ana", 1)
}

// putUnasked is add or remove once no gateway has proven the present.
func (f *firm) putUnasked(change *pebble.Batch) error {
	ctx, cancel := context.WithCancel(f.Context())
	cancel()
	return inbox{f.disk, f.Dir}.putDated(ctx, f.HTTP(), nil, change)
}

func TestOnlyAChangeThatNeedsADateWaitsForTheTime(t *testing.T) {
	f := newFirm(t)
	f.pay(both, 1)
	stop := f.start()
	f.gets("ana", 1)
	for _, account := range []uint64{3, 4} { // while the notifier runs, and once it has stopped
		require.ErrorContains(t, f.putUnasked(listOf("%s,cy", dev(1)).additions()), "once signers answer")
		require.ErrorContains(t, f.putUnasked(listOf("%s", dev(1)).removals()), "once signers answer")
		require.NoError(t, f.putUnasked(listOf("%s,ana,%s/moved\n%s,di", dev(1), f.URL, dev(account)).additions()))
		require.NoError(t, f.putUnasked(listOf("%s,earlier,%s", dev(2), f.URL).ForSameHolders().additions()))
		require.ErrorContains(t, f.putUnasked(listOf("%s,cy", dev(account)).additions()), "once signers answer")
		stop()
	}
	f.payAt(-time.Second, 2)
	f.pay([]uint64{3, 4}, 5)
	require.NoError(t, inbox{f.disk, f.Dir}.putDated(t.Context(), f.HTTP(), nil, listOf("%s,cy", dev(1)).additions()))
	f.payAt(time.Second, 3)
	f.start()
	f.gets("ana", 1, 2)
	f.gets("di", 5, 5)
	f.gets("cy", 3)
}

func TestNoHolderIsOverlookedWhileTheNotifierMovesItsFiles(t *testing.T) {
	in, listed := inbox{vfs.NewMem(), "/state"}, newAccounts("")
	q := must(openQueue(in.dir, ledger.Hash{}, in.disk))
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

func TestBeforeTheFirstRunAHolderChangesOnlyIfANetworkIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, in := clienttest.New(nil), inbox{vfs.NewMem(), "/state"}
		chain.Seal()
		put := func(fallback *network, change *pebble.Batch) error {
			return in.putDated(t.Context(), chain.HTTP(), fallback, change)
		}
		require.NoError(t, put(nil, listOf("%s,ana", dev(1)).additions()))
		require.NoError(t, put(nil, listOf("%s,ana,https://shop.example/moved\n%s,bo", dev(1), dev(2)).additions()))
		for _, change := range []*pebble.Batch{listOf("%s,cy", dev(1)).additions(), listOf("%s", dev(2)).removals()} {
			require.ErrorIs(t, put(nil, change), ErrNoNetwork)
			require.NoError(t, put(&network{[]string{chain.Gateway(nil).URL}, chain.Genesis}, change))
		}
		require.Len(t, must(in.waiting()), 4)
	})
}

func TestANewFolderAsksWhereToBeginIfTheClockWasSetBackSinceItsAccountsWereAdded(t *testing.T) {
	f := newFirm(t)
	f.From = 0
	f.redate(5 * time.Minute)
	f.pay(both, 1)
	require.ErrorContains(t, f.begin(), "give --from")
	f.From = 1
	f.start()
	f.gets("ana", 1)
}

// The accounts were added 45 s ago, by a clock that was that fast and has since been set right.
func TestAFirstRunGoesByTheUptimeAndAsksWhereToBeginAfterARestart(t *testing.T) {
	if readUptime().boot == "" {
		t.Skip("the system gives no uptime")
	}
	for name, hasRestarted := range map[string]bool{"set back": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			f.From = 0
			in := inbox{f.disk, f.Dir}
			change := must(in.waiting())[0]
			noted := uptimeOf(change)
			then := uptime{noted.boot, noted.since - 45*time.Second}
			if hasRestarted {
				then.boot = "another"
			}
			require.NoError(t, f.disk.Rename(in.path(change), in.path(strings.Replace(change, noted.inName(), then.inName(), 1))))
			f.payAt(-time.Hour, 1)
			f.payAt(-clockSlack-20*time.Second, 2)
			f.pay(both, 3)
			if hasRestarted {
				require.ErrorContains(t, f.begin(), "give --from")
				return
			}
			f.start()
			f.gets("ana", 2, 3)
		})
	}
}

// A name with no uptime is all that an earlier release writes, or this one off Linux.
func TestAFirstRunAsksWhereToBeginIfOnlyTheClockHasDatedItsAccounts(t *testing.T) {
	f := newFirm(t)
	f.From = 0
	in := inbox{f.disk, f.Dir}
	change := must(in.waiting())[0]
	require.NoError(t, f.disk.Rename(in.path(change), in.path(uptimeInName.ReplaceAllString(change, "-"))))
	f.payAt(-time.Hour, 1)
	f.pay(both, 2)
	require.ErrorContains(t, f.begin(), "give --from")
}
