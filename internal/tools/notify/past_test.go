package notify

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
)

// redate makes the last change one that was put so long from now.
func (f *firm) redate(fromNow time.Duration) {
	in := inbox{f.disk, f.Dir}
	names := must(in.waiting())
	last := names[len(names)-1]
	require.NoError(f, f.disk.Rename(in.path(last), in.path(fmt.Sprintf("%.20s-%d-a%s", last, time.Now().Add(fromNow).UnixMilli(), changeSuffix))))
}

func (f *firm) payAt(fromNow time.Duration, amount uint64) {
	f.Skew = fromNow
	f.pay(both, amount)
	f.Skew = 0
}

func TestADepositBeforeARemovalIsToldHoweverLateItsBlockIsRead(t *testing.T) {
	f := newFirm(t)
	f.payAt(-2*time.Hour, 1)
	f.unlist(dev(1))
	f.redate(-time.Hour)
	f.payAt(-time.Hour+clockSlack/2, 2) // the chain's clock may be so far ahead
	f.payAt(-time.Hour+2*clockSlack, 3)
	stop := f.start()
	f.gets("bo", 1, 2, 3)
	stop()
	f.gets("ana")
	f.list("%s,ana", dev(1))
	f.pay(both, 4)
	f.start()
	f.gets("ana", 1, 2, 4)
}

func TestAnAddressThatChangesHandsGivesEachHolderItsOwnDepositsEvenInAReplay(t *testing.T) {
	f := newFirm(t)
	holders := map[string]string{`ana "é"`: "/first", "bo": "/", "cy": "/second", "": "/third"}
	f.play(func(_ http.ResponseWriter, request *http.Request, p payload) bool {
		if request.URL.Path != holders[p.Data.Ref] {
			f.Errorf("a webhook for %q went to %s", p.Data.Ref, request.URL.Path)
		}
		return false
	})
	f.list(`%s,"ana ""é""",%s/first`, dev(1), f.URL)
	f.redate(-6 * time.Hour)
	f.payAt(-4*time.Hour-time.Minute/2, 1)
	f.list("%s,cy,%s/second", dev(1), f.URL)
	f.redate(-4 * time.Hour)
	f.payAt(-4*time.Hour+time.Second, 2)
	f.unlist(dev(1))
	f.redate(-3 * time.Hour)
	f.payAt(-2*time.Hour, 3) // while it is nobody's
	f.list("%s,,%s/third", dev(1), f.URL)
	f.redate(-time.Hour)
	f.payAt(-time.Hour-clockSlack/2, 4) // the chain's clock may be so far behind
	for _, f.From = range []uint64{1, 2} {
		stop := f.start()
		f.gets(`ana "é"`, 1)
		f.gets("cy", 2)
		f.gets("", 4)
		stop()
		f.await(func() bool { clear(f.taken); clear(f.ids); return true })
	}
}

func TestAnEarlierHoldersEndpointHoldsUpNoLaterOneAndLosesNothing(t *testing.T) {
	f := newFirm(t)
	f.play(refusing("ana", "cy"))
	f.payAt(-4*time.Hour, 1)
	for i, ref := range []string{"cy", "ana", "di"} {
		changed := time.Duration(i-3) * time.Hour
		f.list("%s,%s,%s/%[2]s", dev(1), ref, f.URL)
		f.redate(changed)
		f.payAt(changed+time.Minute, uint64(2+i))
	}
	stop := f.start()
	f.gets("di", 4)
	stop()
	f.pay(both, 5)
	f.start()
	f.gets("di", 4, 5)
	f.play(refusing("ana"))
	f.gets("cy", 2)
	f.play(nil)
	f.gets("ana", 1, 3)
}

func TestOneEndpointGetsAnAccountsWebhooksInOrderWhateverTheirRefs(t *testing.T) {
	f := newFirm(t)
	var tries atomic.Int64
	var order []uint64
	f.play(func(w http.ResponseWriter, _ *http.Request, p payload) bool {
		amount := p.Data.Entries[0].Amount
		if p.Data.Ref == "bo" {
			return false
		} else if amount <= 2 && tries.Add(1)%5 != 0 {
			w.WriteHeader(http.StatusInternalServerError)
			return true
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		order = append(order, amount)
		return false
	})
	f.payAt(-4*time.Hour, 1)
	for i, ref := range []string{"cy", "ana", "di"} {
		changed := time.Duration(i-3) * time.Hour
		f.list("%s,%s", dev(1), ref)
		f.redate(changed)
		f.payAt(changed+time.Minute, uint64(2+i))
	}
	f.start()
	f.await(func() bool { return len(order) == 4 })
	require.Equal(t, []uint64{1, 2, 3, 4}, order)
}

func TestARowWithAURLAndNoRefCanBeRemovedButNotAdded(t *testing.T) {
	list, dir := listOf("%s\n%s,,https://shop.example/hooks", dev(1), dev(2)), t.TempDir()
	require.ErrorContains(t, list.AddTo(dir), "line 2: a row with a url needs a ref")
	require.False(t, HasFolder(dir))
	chain := clienttest.New(nil)
	chain.Seal()
	gateway := httptest.NewServer(chain)
	defer gateway.Close()
	list = must(list.Asking(dir, client.Config{Gateways: []string{gateway.URL}, Genesis: chain.Genesis}, true))
	require.Eventually(t, func() bool { return list.RemoveFrom(dir) == nil }, time.Minute, time.Millisecond) // a busy machine may miss the 5 s
	require.NoError(t, listOf("%s\n%s,bo,https://shop.example/hooks", dev(1), dev(2)).AddTo(dir))
}

func TestAMendedURLGetsWhatWaitsThoughNoBlockComes(t *testing.T) {
	f := newFirm(t)
	f.Stalled = true
	f.play(func(w http.ResponseWriter, request *http.Request, p payload) bool {
		return request.URL.Path != "/mended" && refusing("ana")(w, request, p)
	})
	f.pay(both, 1)
	f.start()
	f.awaitLog("answered 500")
	f.list("%s,ana,%s/mended", dev(1), f.URL)
	f.gets("ana", 1)
}

func TestAMendedURLGetsWhatWaits(t *testing.T) {
	f := newFirm(t)
	f.play(func(w http.ResponseWriter, request *http.Request, _ payload) bool {
		if request.URL.Path == "/typo" {
			w.WriteHeader(http.StatusNotFound)
		}
		return request.URL.Path == "/typo"
	})
	f.list("%s,ana,%s/typo", dev(1), f.URL)
	f.pay(both, 1)
	f.start()
	f.awaitLog("answered 404")
	f.list("%s,ana,%s/mended", dev(1), f.URL)
	f.pay(both, 2)
	f.gets("ana", 1, 2)
}

func TestAReplayMakesUpForARemovalByMistake(t *testing.T) {
	f := newFirm(t)
	f.unlist(dev(1))
	f.redate(-2 * time.Hour)
	f.payAt(-time.Hour, 1)
	stop := f.start()
	f.gets("bo", 1)
	stop()
	f.list("%s,ana", dev(1))
	f.From = 2
	f.start()
	f.gets("ana", 1)
}

func TestAChangeFromAClockThatWasAheadCountsFromWhenItIsRead(t *testing.T) {
	f := newFirm(t)
	f.list("%s,cy", dev(1))
	f.redate(time.Hour)
	f.start()
	f.awaitLog("watching")
	f.pay(both, 1)
	f.await(func() bool { return len(f.taken) == 2 })
	f.gets("ana")
	f.gets("cy", 1)
}

func TestAFromBeyondTheNewestBlockIsRefusedAndMovesNothing(t *testing.T) {
	f := newFirm(t)
	f.pay(both, 1)
	stop := f.start()
	f.gets("ana", 1)
	stop()
	f.From = 4
	require.ErrorContains(t, f.begin(), "--from 4 is beyond the newest block, 2")
	f.From = 0
	f.pay(both, 2)
	stop = f.start()
	f.gets("ana", 1, 2)
	stop()

	f.pay(both, 3)
	f.From = 5 // the next to be made
	f.start()
	f.awaitLog("was=4 now=5")
	f.pay(both, 4)
	f.gets("ana", 1, 2, 4)
}

// begin runs a start as far as the choice of its first block.
func (f *firm) begin() error {
	n := &notifier{Config: f.Config, queue: must(openQueue(f.Dir, f.Genesis.ChainID(), f.disk))}
	defer func() { require.NoError(f, n.queue.close()) }()
	n.Client = f.newClient()
	return n.begin(f.Context())
}

// The keys are spelt out, as the release that kept no past wrote them. It also saved any --from.
func TestAFolderWithNoPastOpensWholeAndItsCursorIsChecked(t *testing.T) {
	f := newFirm(t)
	db, cy := must(pebble.Open(f.Dir, &pebble.Options{FS: f.disk, Logger: quiet{pebble.DefaultLogger}})), dev(3)
	for key, value := range map[string]string{
		"state":             fmt.Sprintf(`{"chain_id":%q,"next":{"height":1000000},"from":1000000}`, f.Genesis.ChainID()),
		"a" + string(cy[:]): "\ncy",
		"w" + string(cy[:]) + "\x00\x00\x00\x00\x00\x00\x00\x07": fmt.Sprintf(`msg_%032d{"data":{"account":"","ref":"earlier","entries":[{"amount":"9"}]}}`, 0),
	} {
		require.NoError(t, db.Set([]byte(key), []byte(value), pebble.Sync))
	}
	require.NoError(t, db.Close())
	f.pay([]uint64{1, 3}, 1)
	f.From = 0
	require.ErrorContains(t, f.begin(), "--from 1000000 is beyond")
	f.From = 2
	f.start()
	f.gets("earlier", 9)
	f.gets("cy", 1)
	f.gets("ana", 1)
}

func (f *firm) newClient() *client.Client {
	return must(client.New(client.Config{Gateways: []string{f.gateway.URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Patience: 2 * time.Second}))
}

func TestMendingAnEarlierHoldersURLLeavesTheAccountWithItsPresentHolder(t *testing.T) {
	f := newFirm(t)
	f.play(func(w http.ResponseWriter, request *http.Request, p payload) bool {
		return request.URL.Path != "/mended" && refusing("ana")(w, request, p)
	})
	f.payAt(-3*time.Hour, 1)
	f.list("%s,cy,%s/cy", dev(1), f.URL)
	f.redate(-2 * time.Hour)
	require.NoError(t, inbox{f.disk, f.Dir}.put(listOf("%s,ana,%s/mended", dev(1), f.URL).ForSameHolders().additions()))
	f.redate(-time.Hour)
	f.pay(both, 2)
	f.start()
	f.await(func() bool { return len(f.taken["ana"])+len(f.taken["cy"]) == 2 })
	f.gets("ana", 1)
	f.gets("cy", 2)
}

func TestAListThatEndsAfterItsFirstAddressErasesNoRef(t *testing.T) {
	f := newFirm(t)
	for _, text := range []string{dev(1).String(), dev(3).String()} {
		require.NoError(t, inbox{f.disk, f.Dir}.put(must(ReadList(strings.NewReader(text))).additions()))
		f.redate(-time.Hour)
	}
	f.pay([]uint64{1}, 1)
	f.pay([]uint64{3}, 2)
	f.start()
	f.await(func() bool { return len(f.taken["ana"])+len(f.taken[""]) == 2 })
	f.gets("", 2)
	f.gets("ana", 1)
}
