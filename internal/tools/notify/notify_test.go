package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dev(i uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(i)) }

// A firm has a network on paper, a disk in memory, and an endpoint on loopback.
type firm struct {
	*testing.T
	*clienttest.Network
	Config
	gateway *clienttest.Gateway
	nonce   uint64

	mu     sync.Mutex
	answer func(http.ResponseWriter, *http.Request, payload) bool // false lets the endpoint take it
	bodies map[string]string                                      // by id
	taken  map[string][]uint64                                    // the amounts, by ref, without repeats
	ids    map[string]bool                                        // that were taken
	logged strings.Builder
}

func newFirm(t *testing.T) *firm {
	t.Parallel()
	f := &firm{T: t, Network: clienttest.New(nil), bodies: map[string]string{}, taken: map[string][]uint64{}, ids: map[string]bool{}}
	f.SetSettings(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		s.SetPace(ledger.Pace{IntervalMillis: 100})
	})
	endpoint := httptest.NewServer(f)
	t.Cleanup(endpoint.Close)
	f.gateway = f.Gateway(nil)
	f.Config = Config{
		URL: endpoint.URL, Secrets: []Secret{Secret("one"), Secret("two")}, From: 1,
		Wait: client.Confirmed, Concurrency: 4, Log: slog.New(slog.NewTextHandler(f, nil)), tuning: tuning{firstRetry: time.Millisecond, disk: vfs.NewCrashableMem()},
	}
	f.moveTo("/state")
	return f
}

func listOf(format string, args ...any) List {
	return must(ReadList(strings.NewReader(fmt.Sprintf(format, args...) + "\n")))
}

func (f *firm) list(format string, args ...any) {
	require.NoError(f, inbox{f.disk, f.Dir}.put(listOf(format, args...).additions()))
}

func (f *firm) unlist(account ledger.Key) {
	require.NoError(f, inbox{f.disk, f.Dir}.put(listOf("%s", account).removals()))
}

// moveTo lists the first accounts in a new folder.
func (f *firm) moveTo(dir string) {
	f.Dir = dir
	f.list("%s,ana\n%s,bo\n", dev(1).Address(), dev(2))
}

func (f *firm) cutPower(stop func()) {
	f.disk = f.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	stop()
}

func (f *firm) Write(line []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.logged.Write(line)
}

func (f *firm) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	var p payload
	if err != nil || json.Unmarshal(body, &p) != nil {
		return
	}
	id := request.Header.Get("Webhook-Id")
	secrets := f.Secrets
	if request.URL.Path != "/" {
		url := f.URL + request.URL.Path
		secrets = []Secret{secrets[0].For(url), secrets[1].For(url)}
	}
	assert.Equal(f, signature(secrets, id, request.Header.Get("Webhook-Timestamp"), body), request.Header.Get("Webhook-Signature"))
	assert.Less(f, len(body), 20_000)
	f.mu.Lock()
	if earlier, ok := f.bodies[id]; ok {
		assert.Equal(f, earlier, string(body), "an id names one body")
	}
	answer := f.answer
	f.bodies[id] = string(body)
	f.mu.Unlock()
	if answer != nil && answer(w, request, p) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range p.Data.Entries {
		if !f.ids[id] {
			f.taken[p.Data.Ref] = append(f.taken[p.Data.Ref], e.Amount)
		}
	}
	f.ids[id] = true
}

func (f *firm) play(answer func(http.ResponseWriter, *http.Request, payload) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answer = answer
}

func refusing(refs ...string) func(http.ResponseWriter, *http.Request, payload) bool {
	return func(w http.ResponseWriter, _ *http.Request, p payload) bool {
		if slices.Contains(refs, p.Data.Ref) {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return slices.Contains(refs, p.Data.Ref)
	}
}

func (f *firm) start() (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	f.Client = f.newClient()
	config := f.Config
	var running sync.WaitGroup
	running.Go(func() { assert.ErrorIs(f, Run(ctx, config), context.Canceled) })
	stop = func() { cancel(); running.Wait() }
	f.Cleanup(stop)
	return stop
}

// pay seals a block that pays each amount to each account.
func (f *firm) pay(to []uint64, amounts ...uint64) {
	var transfers []ledger.Transfer
	for _, amount := range amounts {
		for _, i := range to {
			p := ledger.Payment{To: dev(i), Amount: amount, Nonce: f.nonce, Memo: make([]byte, ledger.MaxMemoBytes)}
			transfers, f.nonce = append(transfers, p.Sign(f.Genesis.ChainID(), ledger.DevKey(0))), f.nonce+1
		}
	}
	f.Seal(transfers...)
}

var both = []uint64{1, 2}

func (f *firm) await(condition func() bool) {
	f.Helper()
	require.Eventually(f, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return condition()
	}, time.Minute, 2*time.Millisecond)
}

func (f *firm) awaitLog(text string) {
	f.Helper()
	f.await(func() bool { return strings.Contains(f.logged.String(), text) })
}

// gets waits until a ref has had these amounts, or a wrong one.
func (f *firm) gets(ref string, amounts ...uint64) {
	f.Helper()
	var taken []uint64
	f.await(func() bool {
		taken = slices.Clone(f.taken[ref])
		return len(taken) >= len(amounts) || !slices.Equal(taken, amounts[:len(taken)]) || f.Failed()
	})
	require.Equal(f, amounts, taken)
}

func TestEachPaidRowOfABulkTransferHasItsWebhook(t *testing.T) {
	f := newFirm(t)
	rows := []ledger.Row{{To: dev(1), Amount: 1}, {To: dev(1), Amount: math.MaxInt64}, {To: dev(2), Amount: 2}, {To: dev(1), Amount: 3}}
	bulk := must(ledger.Payment{Ref: ledger.NewUnnamedRef()}.InBulk(f.Genesis.ChainID(), dev(0), rows))
	f.Seal(bulk.Sign(f.Genesis.ChainID(), ledger.DevKey(0)))
	f.start()
	f.gets("ana", 1, 3)
}

func TestEachAccountsWebhooksComeInOrderThroughAnEndpointThatKeepsFailing(t *testing.T) {
	f := newFirm(t)
	var requests atomic.Int64
	f.play(func(w http.ResponseWriter, request *http.Request, _ payload) bool {
		switch requests.Add(1) % 4 {
		case 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		case 2:
			http.Redirect(w, request, "/login", http.StatusFound)
		case 3:
			panic(http.ErrAbortHandler)
		default:
			return false
		}
		return true
	})
	f.start()
	var amounts []uint64
	for _, count := range []int{1, 1, 2*maxEntries + 50, 3, 1} {
		first := len(amounts)
		for range count {
			amounts = append(amounts, uint64(len(amounts)+1))
		}
		f.pay([]uint64{1, 2, 3}, amounts[first:]...)
	}
	f.gets("ana", amounts...)
	f.gets("bo", amounts...)
	f.mu.Lock()
	defer f.mu.Unlock()
	require.Len(t, f.taken, 2)
}

func TestAFailingAccountOrAHungEndpointHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	f := newFirm(t)
	release := make(chan struct{})
	free := sync.OnceFunc(func() { close(release) })
	defer free()
	f.Concurrency = 1
	f.list("%s,ana\n%s,bo\n%s,cy,%s/hung\n", dev(1), dev(2), dev(3), f.URL)
	var hung atomic.Int64
	f.play(func(w http.ResponseWriter, request *http.Request, p payload) bool {
		if request.URL.Path == "/hung" {
			hung.Add(1)
			<-release
		}
		return refusing("ana")(w, request, p)
	})
	f.start()
	for amount := range uint64(3) {
		f.pay([]uint64{3, 1, 2}, amount+1)
	}
	f.gets("bo", 1, 2, 3)
	f.awaitLog("answered 500")
	f.play(nil)
	free()
	f.gets("ana", 1, 2, 3)
	f.gets("cy", 1, 2, 3)
}

func TestAPowerCutLosesNoWebhookThoughTheGatewayThenLacksItsBlock(t *testing.T) {
	f := newFirm(t)
	f.From, f.Skew = 0, -time.Hour
	f.pay(both, 99) // before the accounts were added
	f.Skew = 0
	f.pay(both, 1)
	f.play(refusing("ana"))
	stop := f.start()
	f.awaitLog("watching")
	f.pay(both, 2)
	f.gets("bo", 1, 2)
	f.cutPower(stop)
	f.gateway.Play(clienttest.Saying(map[string]any{"/blocks/3": api.NewProblem(api.CodeNotFound, "pruned")}))
	f.pay(both, 3)
	f.start()
	var starts []string
	f.await(func() bool { starts = strings.Split(f.logged.String(), "watching"); return len(starts) == 3 })
	require.Contains(t, starts[2], "from_block=5 ")
	f.gets("bo", 1, 2, 3)
	f.play(nil)
	f.gets("ana", 1, 2, 3)
}

func TestANotifierWithANewFolderGivesTheSameIDs(t *testing.T) {
	f := newFirm(t)
	f.pay(both, 1, 2)
	stop := f.start()
	f.gets("ana", 1, 2)
	stop()
	f.moveTo("/other")
	f.pay(both, 3)
	f.start()
	f.gets("ana", 1, 2, 3)
}

func TestARunEndsWhereItsTypeDoes(t *testing.T) {
	f := newFirm(t)
	sign := func(from, to, amount uint64) ledger.Transfer {
		return ledger.Payment{To: dev(to), Amount: amount, Memo: []byte("hi")}.Sign(f.Genesis.ChainID(), ledger.DevKey(from))
	}
	sent := sign(1, 9, 2)
	f.Seal(sign(7, 1, 1), sent, sign(8, 1, 3))
	stop := f.start()
	f.gets("ana", 1, 2, 3)
	stop()
	want := fmt.Sprintf(`"data":{"account":%q,"ref":"ana","height":2,"status":"confirmed","entries":[{"id":%q,"index":1,"from":%[1]q,"to":%[3]q,"amount":"2","fee":"0","memo":"6869"}]}}`,
		dev(1).Address(), sent.ID(f.Genesis.ChainID()), dev(9).Address())
	f.await(func() bool {
		assert.Len(f, f.bodies, 3)
		assert.Regexp(f, `\{"type":"payment.sent","timestamp":"[^"]+Z",\Q`+want, fmt.Sprint(f.bodies))
		clear(f.taken)
		return true
	})
	f.moveTo("/other")
	f.Types = []client.ActivityType{client.PaymentReceived}
	f.start()
	f.gets("ana", 1, 3)
}

func TestAnAccountThatIsAddedBeforeItIsPaidIsNeverMissed(t *testing.T) {
	f := newFirm(t)
	stop := f.start()
	f.awaitLog("watching")
	f.list("%s,cy", dev(3))
	f.pay([]uint64{1, 3}, 1)
	f.gets("ana", 1)
	f.list("%s,di", dev(4))
	f.cutPower(stop)
	f.pay([]uint64{3, 4}, 2)
	f.start()
	f.gets("cy", 1, 2)
	f.list("%s,di", dev(4))
	f.pay([]uint64{4}, 3)
	f.gets("di", 2, 3)
}

func TestAnAccountThatIsPaidBeforeTheFirstStartIsNotMissed(t *testing.T) {
	for _, older := range []int{0, 1, 20} {
		for _, amounts := range [][]uint64{{}, {1}, {1, 2, 3, 4, 5, 6, 7}} {
			t.Run(fmt.Sprint(older, amounts), func(t *testing.T) {
				f := newFirm(t)
				in := inbox{f.disk, f.Dir}
				anHourOld := fmt.Sprintf("1-%d-%sa%s", time.Now().Add(-time.Hour).UnixMilli(), cmp.Or(readUptime().inName(), byChain), changeSuffix)
				require.NoError(t, f.disk.Rename(in.path(must(in.waiting())[0]), in.path(anHourOld)))
				f.From, f.Skew = 0, -2*time.Hour
				for range older {
					f.pay(both, 99)
				}
				f.Skew = -time.Hour - clockSlack/2
				for _, amount := range amounts {
					f.pay(both, amount)
				}
				f.Skew = 0
				f.pay(both, 8)
				f.start()
				f.awaitLog("watching")
				f.pay(both, 9)
				f.gets("ana", slices.Concat(amounts, []uint64{8, 9})...)
			})
		}
	}
}

func TestAListThatIsCutInsideItsLastRowIsRefused(t *testing.T) {
	first, last := fmt.Sprintf("%s,cust-1\n", dev(1)), fmt.Sprintf("%s,cust-123,https://shop.example/hooks", dev(2))
	for end := range len(last) {
		_, err := ReadList(strings.NewReader(first + last[:end+1]))
		require.Error(t, err, last[:end+1])
		_, err = ReadList(strings.NewReader("address,ref,url\n" + last[:end+1]))
		require.Error(t, err, "as the first row: %s", last[:end+1])
	}
	require.Equal(t, 2, listOf("%s%s\n", first, last).Len())
	require.Equal(t, 2, must(ReadList(strings.NewReader(dev(1).Address()+"\n"+dev(2).Address()))).Len())
}

func TestARowThatMayBeCommentedOutIsNotTakenForAnAccount(t *testing.T) {
	for marked, other := range map[string]string{"#ana": "bo", "#1041": "1042", "#cy": ""} {
		_, err := ReadList(strings.NewReader(fmt.Sprintf("ref,address\n%s,%s\n%s,%s\n", marked, dev(1), other, dev(2))))
		require.ErrorContains(t, err, fmt.Sprintf("line 2: %q could begin a note", marked))
	}
	_, err := ReadList(strings.NewReader(fmt.Sprintf("ref,address\nana,%s\n# bo,%s\n", dev(1), dev(2))))
	require.ErrorContains(t, err, `line 3: "# " could begin a note`)
	require.Equal(t, 1, listOf("address,ref\n%s,ana\n# %s,bo", dev(1), dev(2)).Len())
	require.Equal(t, 2, listOf("ref,address\n#1041,%s\n#1042,%s", dev(1), dev(2)).Len())
}

func TestHalfAFileDropsNoAccountEvenAtAStart(t *testing.T) {
	f := newFirm(t)
	stop := f.start()
	f.list("%s,ana\n", dev(1))
	f.pay(both, 1)
	f.gets("ana", 1)
	stop()
	f.list("%s,ana\n", dev(1))
	f.pay(both, 2)
	f.start()
	f.gets("ana", 1, 2)
	f.list("%s,ana\n%s,bo\n", dev(1), dev(2))
	f.pay(both, 3)
	f.gets("bo", 1, 2, 3)
}

func TestARemovedAccountKeepsWhatItWasOwedAndGetsNoMore(t *testing.T) {
	f := newFirm(t)
	f.play(refusing("bo"))
	f.start()
	f.pay(both, 1)
	f.gets("ana", 1)
	f.unlist(dev(2))
	f.payAt(2*clockSlack, 2)
	f.gets("ana", 1, 2)
	f.play(nil)
	f.list("%s,bo", dev(2))
	f.pay(both, 3)
	f.gets("bo", 1, 3)
}

func TestTheLastChangeOfAnAccountStands(t *testing.T) {
	f := newFirm(t)
	for i := range 1000 {
		f.list("%s,ana %d", dev(1), i)
	}
	f.start()
	f.pay([]uint64{1}, 1)
	var refs []string
	f.await(func() bool { refs = slices.Collect(maps.Keys(f.taken)); return refs != nil })
	require.Equal(t, []string{"ana 999"}, refs)
}

func TestADamagedChangeStopsTheNotifierAndADraftDoesNot(t *testing.T) {
	in := inbox{vfs.NewMem(), "/state"}
	require.NoError(t, in.put(listOf("%s,ana", dev(1)).additions()))
	require.NoError(t, must(in.disk.Create(in.path("00000000000000000002-draft"), "")).Close())
	require.Equal(t, 1, must(in.empty(func([]byte, time.Time) error { return nil })))

	require.NoError(t, in.put(listOf("%s,bo", dev(2)).additions()))
	file := must(in.disk.OpenReadWrite(in.path(must(in.waiting())[0]), ""))
	must(file.WriteAt([]byte("rot"), 20))
	require.NoError(t, file.Close())
	_, err := in.empty(func([]byte, time.Time) error { return nil })
	require.ErrorContains(t, err, "is damaged")
}

func TestAHoleIsPassedOnlyOnRequestAndOnlyOnce(t *testing.T) {
	f := newFirm(t)
	f.pay(both, 1)
	f.pay(both, 2)
	problem := api.NewProblem(api.CodeUnavailable, "a hole")
	problem.Hole = &api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true}
	f.gateway.Play(clienttest.Saying(map[string]any{"/blocks/2": problem}))
	stop := f.start()
	f.awaitLog("give it up with --from 3")
	stop()
	f.From = 3
	stop = f.start()
	f.gets("ana", 2)
	stop()
	f.start()
	var starts []string
	f.await(func() bool { starts = strings.Split(f.logged.String(), "watching"); return len(starts) == 4 })
	require.NotContains(t, starts[3], "from_block=3 ")
}

func TestAFolderServesOneNotifierOfOneChain(t *testing.T) {
	disk := vfs.NewMem()
	q := must(openQueue("state", ledger.Hash{1}, disk))
	require.NoError(t, q.add(nil, q.state))
	_, err := openQueue("state", ledger.Hash{1}, disk)
	require.ErrorContains(t, err, "another notifier")
	require.NoError(t, q.close())
	f := newFirm(t)
	f.Dir, f.disk, f.Client = "state", disk, f.newClient()
	require.ErrorContains(t, Run(t.Context(), f.Config), "choose another folder")
}

func TestAFolderIsCarriedToANewNetworkWithItsAccountsAndWhatWaits(t *testing.T) {
	f := newFirm(t)
	f.From = 0
	f.play(refusing("ana"))
	f.pay([]uint64{1}, 1)
	stop := f.start()
	f.awaitLog("answered 500")
	stop()
	q, earlier := must(openQueue(f.Dir, f.Genesis.ChainID(), f.disk)), ledger.Hash{1}
	require.NoError(t, q.add(nil, state{ChainID: earlier, Next: client.BlockCursor{Height: 900, Parent: earlier}}))
	require.NoError(t, q.close())

	f.Network, f.nonce = clienttest.New(nil), 0
	f.gateway = f.Gateway(nil)
	f.payAt(-time.Hour, 2)
	f.Client = f.newClient()
	require.ErrorContains(t, Run(t.Context(), f.Config), "from block 900 on, and give --carry-over "+earlier.Short())
	f.CarryOver = earlier.Short()
	f.play(nil)
	f.start()
	f.gets("ana", 1, 2)
}

func TestSignaturesAreThoseOfStandardWebhooks(t *testing.T) {
	// The vector is from the tests of the specification's own libraries.
	secrets := must(ParseSecrets("\ufeffwhsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\r\n"))
	const want = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
	require.Equal(t, want+" "+want, signature(append(secrets, secrets...), "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)))
	for _, text := range []string{"", "hunter2", "whsec_c2hvcnQ="} {
		_, err := ParseSecrets(text)
		require.ErrorContains(t, err, "openssl rand")
	}
}

func TestTheAccountsAreReadAsPeopleSaveThemOrNotAtAll(t *testing.T) {
	ana, bo := dev(1).Address(), dev(2).Address()
	for _, text := range []string{ana + ",#1\n" + bo + "\n" + bo, "\ufeffCustomer;Address\r\n#1;" + ana + "\r\n;\r\n;" + bo + "\r\n"} {
		list := listOf("%s", text)
		l, _ := list.accounts.listingOf(dev(1))
		require.Equal(t, 2, list.Len())
		require.Equal(t, "#1", l.ref)
	}
	for text, want := range map[string]string{
		"address\n":                     "no accounts",
		ana + "\n" + bo[:len(bo)-1]:     "line 2",
		ana + "," + bo:                  "two addresses",
		ana + ",a\n" + ana + ",b":       "listed above",
		ana + ",a,shop.example/hooks\n": "not a URL",
	} {
		_, err := ReadList(strings.NewReader(text))
		require.ErrorContains(t, err, want)
	}
}
