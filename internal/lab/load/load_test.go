package load

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

const oneTransfer = `{"at_ms":0,"op":"transfer","from":1,"to":2,"amount":5,"nonce":0,"via":0}`

func traceConfig(t *testing.T, n *fakeNetwork, trace string, gateways ...string) Config {
	dir := t.TempDir()
	config := Config{Genesis: n.genesis, Gateways: gateways, Trace: filepath.Join(dir, "trace"), History: filepath.Join(dir, "history")}
	require.NoError(t, os.WriteFile(config.Trace, []byte(trace), 0o600))
	return config
}

func recorded(t *testing.T, path, op string) (records []*history.Record) {
	reader, err := history.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	var mu sync.Mutex
	require.NoError(t, reader.Scan(t.Context(), func(_ int, r *history.Record) {
		mu.Lock()
		defer mu.Unlock()
		if r.Op == op {
			records = append(records, r)
		}
	}))
	return records
}

func refuseSubmissions(code string) func(*http.Request) *api.Problem {
	return func(r *http.Request) *api.Problem {
		if r.Method == http.MethodPost {
			return api.NewProblem(code, "")
		}
		return nil
	}
}

func TestGeneratedTrafficCanRunAgainOnTheSameChain(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(200)
	config := Config{Genesis: n.genesis, Gateways: []string{n.gateway(t, nil).URL, n.gateway(t, nil).URL}, Traffic: DefaultTraffic(200, time.Second)}
	config.Traffic.RivalShare, config.Traffic.HotSenderRate, config.Traffic.JunkRate, config.Traffic.ReadRate = 0.3, 20, 50, 100
	config.History = filepath.Join(t.TempDir(), "history.zst")
	for run := range uint64(2) {
		result, err := Run(t.Context(), config)
		require.NoError(t, err)
		require.EqualValues(t, []int64{200, 200, 100}, []int64{result.Sent, result.Confirmed, result.Reads})
		require.Positive(t, result.RivalsRejected)
		require.Contains(t, result.Groups, GroupHotSender)
		require.Len(t, n.heights, int(200*(run+1)), "the chain holds what was counted, and no junk")

		byKind := map[string]int64{}
		for kind, buckets := range result.Series[0].Kinds {
			for _, bucket := range buckets {
				byKind[kind] += bucket[1]
			}
		}
		require.Equal(t, map[string]int64{GroupHotSender: 20, GroupPlain: 54, GroupBulk: 126, KindRead: 100}, byKind)
		require.EqualValues(t, 200, result.Series[0].Count, "reads are not among the transfers")

		again, err := Summarise(t.Context(), []string{config.History}, 0, 0)
		require.NoError(t, err)
		again.Seed = result.Seed
		require.Equal(t, result, again, "the history gives the same figures")
	}
}

func TestARefusalIsRetriedAtTheNextGatewayWithTheClockRunning(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	config := traceConfig(t, n, oneTransfer, n.gateway(t, refuseSubmissions(api.CodeOverloaded)).URL, n.gateway(t, nil).URL)
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Confirmed)
	require.GreaterOrEqual(t, result.P50Ms, 1000.0)

	tries := recorded(t, config.History, history.OpTransfer)[0].Tries
	require.Len(t, tries, 2)
	require.Equal(t, []any{0, api.CodeOverloaded, 1, api.Confirmed}, []any{tries[0].Via, tries[0].Code, tries[1].Via, tries[1].Status})
	require.GreaterOrEqual(t, tries[1].SentUs-tries[0].SentUs, retryGapUs)
}

func TestAGatewayThatNeverAnswersIsLeftAfterFiveSeconds(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	frozen := n.gateway(t, func(r *http.Request) *api.Problem {
		if r.Method == http.MethodPost {
			<-r.Context().Done()
			return api.NewProblem(api.CodeOverloaded, "")
		}
		return nil
	})
	result, err := Run(t.Context(), traceConfig(t, n, oneTransfer, frozen.URL, n.gateway(t, nil).URL))
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Confirmed)
	require.EqualValues(t, 1, result.Refusals[history.CodeTimeout])
	require.GreaterOrEqual(t, result.P50Ms, 5000.0)
}

func TestShippedRetriesAskASecondGatewayAndLeaveTheFirstOpen(t *testing.T) {
	t.Parallel()
	for winner := range 2 {
		n, secondAsked := newFakeNetwork(10), make(chan struct{})
		gateway := func(i int) string {
			return n.gateway(t, func(r *http.Request) *api.Problem {
				if r.Method != http.MethodPost {
					return nil
				} else if i == 1 {
					close(secondAsked)
				}
				if <-secondAsked; i != winner {
					<-r.Context().Done()
					return api.NewProblem(api.CodeOverloaded, "")
				}
				return nil
			}).URL
		}
		config := traceConfig(t, n, oneTransfer, gateway(0), gateway(1))
		config.ShippedRetries = true
		_, err := Run(t.Context(), config)
		require.NoError(t, err)
		tries := recorded(t, config.History, history.OpTransfer)[0].Tries
		require.Len(t, tries, 1+winner)
		require.Equal(t, []any{winner, api.Confirmed}, []any{tries[winner].Via, tries[winner].Status})
	}
}

func TestWithShippedRetriesEachWalletFindsOutForItselfThatItsRegionIsLost(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	var urls []string
	for i := range 6 { // the first and the last are in the east
		urls = append(urls, n.gateway(t, func(r *http.Request) *api.Problem {
			if i%5 != 0 || !strings.HasPrefix(r.URL.Path, "/v1/accounts") {
				return nil
			}
			<-r.Context().Done()
			return api.NewProblem(api.CodeOverloaded, "")
		}).URL)
	}
	r, err := newRun(Config{Genesis: n.genesis, Gateways: urls, ShippedRetries: true, Near: true}, nil)
	require.NoError(t, err)
	defer r.gateways.close()
	r.survey(t.Context())
	r.memories.distances = make([]time.Duration, len(urls)) // a busy machine must not move a gateway
	tries := func(account uint64) (via []int) {
		e, ended := &reading{run: r, read: &history.Record{Account: r.signer.key(account).String()}, account: account}, make(chan struct{})
		r.pursue(t.Context(), e, r.routeOf(owner{account: account}), func() { close(ended) })
		<-ended
		for _, try := range e.read.Tries {
			via = append(via, try.Via%5)
		}
		return via
	}
	first := tries(1)
	require.Len(t, first, 2)
	require.Equal(t, []bool{true, false}, []bool{first[0] == 0, first[1] == 0})
	require.NotZero(t, tries(1)[0], "it remembers")
	require.Zero(t, tries(2)[0], "another wallet does not know")
}

func TestADeadGatewayIsAvoided(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	config := traceConfig(t, n, oneTransfer, "http://127.0.0.1:1", n.gateway(t, nil).URL)
	_, err := Run(t.Context(), config)
	require.NoError(t, err)
	tries := recorded(t, config.History, history.OpTransfer)[0].Tries
	require.Equal(t, 1, tries[0].Via)
}

func TestWhatIsNeverConfirmedCountsInTheWait(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	config := traceConfig(t, n, oneTransfer, n.gateway(t, refuseSubmissions(api.CodeInsufficientFunds)).URL)
	config.DrainTimeout = 300 * time.Millisecond
	result, err := Run(t.Context(), config)
	require.NoError(t, err, "it is a figure, not an error")
	require.EqualValues(t, []int64{1, 0, 1}, []int64{result.Sent, result.Confirmed, result.Unconfirmed})
	require.GreaterOrEqual(t, result.P99Ms, 300.0)
}

func TestTheLoadsOwnLatenessCountsInTheWait(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	config := traceConfig(t, n, oneTransfer, n.gateway(t, nil).URL)
	config.Started = func(time.Time) { time.Sleep(300 * time.Millisecond) }
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.LateP99Ms, 300.0)
	require.True(t, result.Void)
	require.GreaterOrEqual(t, result.P50Ms, 300.0)
}

func TestATraceFaultIsInjectedOrEndsTheRun(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	config := traceConfig(t, n, `{"at_ms":1,"op":"fault","kind":"partition","split":[0.5,0.5],"producer_side":"all","for_ms":9000}`, n.gateway(t, nil).URL)
	var asked fault.Spec
	config.Fault = func(_ context.Context, spec fault.Spec) error {
		asked = spec
		return errors.New("no such luck")
	}
	_, err := Run(t.Context(), config)
	require.ErrorContains(t, err, "no such luck")
	require.Equal(t, fault.Spec{Kind: "partition", Split: []float64{0.5, 0.5}, ProducerSide: "all", ForMs: 9000}, asked)
}

func TestABadTraceNamesItsLineBeforeAnythingIsSent(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	url := n.gateway(t, nil).URL
	for _, line := range []string{`{`, `{"at_ms":9,"op":"dance"}`, `{"at_ms":1,"op":"read","account":1}`, `{"at_ms":9,"op":"junk","kind":"x"}`, `{"at_ms":9,"op":"fault","kind":"reorg","depth":3}`} {
		_, err := Run(t.Context(), traceConfig(t, n, `{"at_ms":5,"op":"transfer","from":1,"to":2,"amount":5}`+"\n"+line, url))
		require.ErrorContains(t, err, "line 2", line)
	}
	require.Empty(t, n.heights)
}

func TestEachClientSendsBackItsOwnNewestToken(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(10)
	var sent []string
	url := n.gateway(t, func(r *http.Request) *api.Problem {
		n.mu.Lock()
		defer n.mu.Unlock()
		sent = append(sent, r.Header.Get(api.SeenHeader))
		n.height++
		return nil
	}).URL
	r, err := newRun(Config{Genesis: n.genesis, Gateways: []string{url}}, nil)
	require.NoError(t, err)
	defer r.gateways.close()
	for _, name := range []string{"a", "b", "a", "", "b"} {
		require.Empty(t, r.askStatus(t.Context(), r.gateways[0], r.caller(name)).Code)
	}
	require.Equal(t, []string{"", "", "0000000000000001-1", "", "0000000000000002-1"}, sent)
}

func TestTrafficIsUnevenAndKeepsToItsRange(t *testing.T) {
	traffic := DefaultTraffic(5000, 4*time.Second)
	traffic.FirstAccount, traffic.Accounts, traffic.HotSenderRate, traffic.JunkRate = 1_000_000, 2_000_000, 1000, 100
	traffic, err := traffic.complete(3_000_000)
	require.NoError(t, err)
	s := shape{Traffic: traffic, gateways: 3, balance: 1e11}
	senders := s.senders()

	nonces, batched := map[uint64][]uint64{}, 0
	for second := range s.plan(map[uint64]uint64{}) {
		for _, o := range second.ops {
			if o.kind == history.OpTransfer {
				require.True(t, o.from >= 1_000_000 && o.from < 3_000_000)
				require.NotZero(t, senders[o.from], "its nonce is read before the run")
				nonces[o.from] = append(nonces[o.from], o.nonce)
			}
			if o.batched {
				batched++
			}
		}
	}
	require.Equal(t, 4*2800, batched)
	require.Greater(t, len(nonces), 1000)
	require.False(t, slices.IsSorted(nonces[1_000_000]), "the hot sender is out of order")
	for _, used := range nonces {
		slices.Sort(used)
		used = slices.Compact(used)
		require.EqualValues(t, len(used)-1, used[len(used)-1], "no sender skips a nonce")
	}
}

func TestAWindowHoldsOnlyWhatWasDueInIt(t *testing.T) {
	tally := newTally(10*secondUs, forever)
	for second, waitMs := range []int64{9000, 100, 200, 50} {
		dueUs := (9 + int64(second)) * secondUs
		confirmed := history.Try{Answer: history.Answer{Status: api.Confirmed}}
		tally.add(&history.Record{Op: history.OpTransfer, DueUs: dueUs, DoneUs: dueUs + 1000*waitMs, Tries: []history.Try{confirmed}})
	}
	result := tally.result()
	require.InDelta(t, 200, result.MaxMs, 1, "the warm-up is left out")
	require.Equal(t, 100.0, result.Window(result.From, time.Second).MaxMs)
	require.Equal(t, 200.0, result.Window(result.From, 3*time.Second).P99Ms)
	require.Equal(t, 50.0, result.Window(result.From.Add(2*time.Second), time.Minute).P99Ms)
}

func TestAGapIsTimeWithNoNewBlockOnAnyGateway(t *testing.T) {
	gapMs := func(endSecond int64) float64 {
		tally := newTally(secondUs, forever)
		for _, shown := range [][2]int64{{1, 1}, {2, 3}, {3, 8}, {2, 9}, {4, 10}} {
			status := history.Try{Answer: history.Answer{Height: uint64(shown[0]), Hash: "00"}}
			tally.add(&history.Record{Op: history.OpStatus, DoneUs: shown[1] * secondUs, Tries: []history.Try{status}})
		}
		tally.add(&history.Record{Op: history.OpEnd, DueUs: endSecond * secondUs})
		return tally.result().LongestBlockGapMs
	}
	require.Equal(t, 5000.0, gapMs(11))
	require.Equal(t, 20000.0, gapMs(30), "blocks never came back")
}

func TestTheSignerUsesDevnetKeys(t *testing.T) {
	chainID := ledger.Hash{7}
	want := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(4)), Amount: 5, Nonce: 6}.Sign(chainID, ledger.DevKey(3))
	require.Equal(t, want, newSigner(chainID).sign(chainID, &op{from: 3, to: 4, amount: 5, nonce: 6}))
}

func TestAnEventThatIsCutShortIsNotTaken(t *testing.T) {
	lines := bufio.NewScanner(strings.NewReader(": hello\n\nevent: block\nid: 7\ndata: {}\n\nevent: block\nid: 8\ndata: {"))
	name, id, data, ok := nextEvent(lines)
	require.Equal(t, []any{"block", "7", "{}", true}, []any{name, id, data, ok})
	_, _, _, ok = nextEvent(lines)
	require.False(t, ok, "resuming from its id would skip it")
}

func FuzzTraceLine(f *testing.F) {
	f.Add([]byte(oneTransfer))
	f.Add([]byte(`{"at_ms":14,"op":"junk","kind":"bad_signature","via":0}`))
	f.Add([]byte(`{"at_ms":1,"op":"fault","kind":"censor","account":17,"for_ms":5}`))
	signer := newSigner(ledger.Hash{})
	f.Fuzz(func(t *testing.T, line []byte) {
		if o, err := parseTraceLine(line); err == nil {
			signer.fill(&o)
			require.True(t, o.atUs >= 0 && o.via >= 0)
		}
	})
}
