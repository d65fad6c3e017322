package once_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

func invoice(number int) client.Payment {
	return client.Payment{Ref: fmt.Sprint("invoice ", number), To: dev(1 + uint64(number%500)), Amount: 1 + uint64(number)}
}

func refOf(number int) ledger.Ref { return ledger.NamedRef(dev(0), invoice(number).Ref) }

// Each machine has the file in an order of its own. It is killed at its first or second post, and begins again with nothing.
func TestEightMachinesPayTheSameRefsOnceWhileTheyAndTheProducerAreKilled(t *testing.T) {
	const rows, machines = 10_000, 8
	r := newRig(t, devnet.Options{BlockInterval: 500 * time.Millisecond})
	var paying sync.WaitGroup
	var killProducer sync.Once
	ids := make([]map[int]string, machines)
	for machine := range machines {
		numbers, file := rand.Perm(rows), "to,amount,ref\n"
		lines := make([]string, rows)
		for i, number := range numbers {
			lines[i] = fmt.Sprintf("%s,%d,%s\n", invoice(number).To.Address(), invoice(number).Amount, invoice(number).Ref)
		}
		first, second := t.TempDir(), t.TempDir()
		r.write(first, "pay.csv", file+strings.Join(lines, ""))
		r.write(second, "pay.csv", file+strings.Join(lines, ""))
		doomed, kill := context.WithCancel(r.ctx)
		var posts atomic.Int32
		killer := r.front(func(_ http.ResponseWriter, request *http.Request) bool {
			if request.Method == http.MethodPost && int(posts.Add(1)) == 1+machine%2 {
				time.AfterFunc(rand.N(time.Second), kill) // with its transfers on their way
				killProducer.Do(func() { r.inject("kill role=producer pick=current for_ms=1000") })
			}
			return false
		})
		paying.Go(func() {
			defer kill()
			_ = r.command(doomed, first, "send --from dev:0 --csv pay.csv --gateways "+killer).Run()
			output, err := r.command(r.ctx, second, "send --from dev:0 --csv pay.csv --json --gateways "+r.gateways[machine%2]).Output()
			var report struct{ Rows []outcome }
			if assert.NoError(t, err, "%.1000s", output) && assert.NoError(t, json.Unmarshal(output, &report)) {
				ids[machine] = map[int]string{}
				for i, row := range report.Rows {
					ids[machine][numbers[i]] = row.ID
				}
			}
		})
	}
	paying.Wait()
	confirmed := r.confirmed()
	maps.DeleteFunc(confirmed, func(_ ledger.Ref, uses []ledger.Transfer) bool { return len(uses) == 1 && uses[0].IsBulk() })
	skipped := confirmed[ledger.Ref{}]
	t.Log(len(skipped), "rows were skipped")
	require.False(t, slices.ContainsFunc(skipped, func(t ledger.Transfer) bool { return t.Kind() != ledger.Skipped }))
	delete(confirmed, ledger.Ref{})
	require.Equal(t, rows, len(confirmed))
	for number := range rows {
		require.Len(t, confirmed[refOf(number)], 1)
		require.Equal(t, invoice(number).Amount, confirmed[refOf(number)][0].Amount())
		for _, told := range ids {
			require.Equal(t, ids[0][number], told[number], "every machine names the same transfer")
		}
	}
}

func TestAMachineWithNothingFindsWhatTheWindowHasForgotten(t *testing.T) {
	r := newRig(t, devnet.Options{Signers: 1})
	minted := strings.TrimSpace(r.run(0, t.TempDir(), "ref --from dev:0"))
	sends := []string{"send dev:1 5 --from dev:0 --ref rent", "send dev:1 5 --from dev:0 --ref " + minted}
	var first []outcome
	for _, send := range sends {
		first = append(first, r.outcome(0, t.TempDir(), send))
	}
	closed := r.outcome(0, t.TempDir(), "cancel --from dev:0 --ref bonus")
	r.awaitBlocks(windowBlocks + 2)

	for i, send := range sends {
		require.Equal(t, first[i].ID, r.outcome(0, t.TempDir(), send).ID)
		require.Contains(t, r.run(1, t.TempDir(), strings.Replace(send, " 5 ", " 6 ", 1)), "the ref already names another payment")
	}
	again := r.outcome(3, t.TempDir(), "send dev:1 5 --from dev:0 --ref bonus")
	require.Equal(t, []string{"cancelled", closed.Rival}, []string{again.Reason, again.Rival})
	for _, transfers := range r.confirmed() {
		require.Len(t, transfers, 1)
	}
}

// A liar keeps every transfer and every proof of the account. It plays one trick at a time.
type liar struct {
	*rig
	mu        sync.Mutex
	trick     string
	transfers []string
	oldProof  []byte
}

func (l *liar) answer(w http.ResponseWriter, request *http.Request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	query := request.URL.Query()
	switch path := request.URL.Path; {
	case request.Method == http.MethodPost:
		body := must(io.ReadAll(request.Body))
		request.Body = io.NopCloser(bytes.NewReader(body))
		var batch api.BatchRequest
		_ = json.Unmarshal(body, &batch) // the gateway judges it
		l.transfers = append(l.transfers, batch.Transfers...)
	case strings.Contains(path, "/refs/"):
		w.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(w).Encode(api.NewProblem(api.CodeNotFound, "no"))
		return true
	case l.trick == "serves an old proof" && path == "/v1/accounts/"+dev(0).String():
		_, _ = w.Write(l.oldProof)
		return true
	case l.trick == "hides a receipt" && strings.HasSuffix(path, "/receipts"):
		query.Set("limit", "1")
		var first api.Bundle
		if web.Call(l.ctx, l.gateways[0]+path+"?"+query.Encode(), nil, &first) == nil && first.More {
			query.Set("from_height", fmt.Sprint(first.NextHeight))
			query.Set("from_index", fmt.Sprint(first.NextIndex))
		}
		query.Set("limit", "1000")
	case l.trick == "repeats a receipt" && strings.HasSuffix(path, "/receipts"):
		// It gives the second receipt again and again, in place of the first.
		query.Set("limit", "1")
		var first, second api.Bundle
		query.Set("from_height", "1")
		_ = web.Call(l.ctx, l.gateways[0]+path+"?"+query.Encode(), nil, &first)
		query.Set("from_height", fmt.Sprint(first.NextHeight))
		_ = web.Call(l.ctx, l.gateways[0]+path+"?"+query.Encode(), nil, &second)
		_ = json.NewEncoder(w).Encode(second)
		return true
	}
	request.URL.RawQuery = query.Encode()
	return false
}

func TestALyingGatewayHasNothingPaidTwiceOrWronglyRejected(t *testing.T) {
	r := newRig(t, devnet.Options{Signers: 1})
	l := &liar{rig: r, oldProof: must(web.Fetch(r.ctx, r.gateways[0]+"/v1/accounts/"+dev(0).String()+"?proof=true", nil))}
	url := r.front(l.answer)
	var paid []client.Outcome
	for number := range 3 {
		paid = append(paid, must(r.wallet(url).Send(r.ctx, invoice(number), client.Options{})))
	}
	r.awaitBlocks(windowBlocks + 2)
	for _, trick := range []string{"serves an old proof", "hides a receipt", "repeats a receipt"} {
		l.mu.Lock()
		l.trick = trick
		l.mu.Unlock()
		payment := invoice(0)
		payment.Expires = time.Second // so that it tries to close the ref too
		alone, cancel := context.WithTimeout(r.ctx, 3*time.Second)
		outcome := must(r.wallet(url).Send(alone, payment, client.Options{}))
		cancel()
		require.Equal(t, client.Pending, outcome.Status, trick)
		require.Equal(t, paid[0].ID, must(r.wallet(url, r.gateways[1]).Send(r.ctx, payment, client.Options{})).ID, trick)
		l.mu.Lock()
		r.replay(l.transfers)
		l.mu.Unlock()
	}
	confirmed := r.confirmed()
	require.Len(t, confirmed, len(paid))
	for number, outcome := range paid {
		require.Equal(t, []ledger.Transfer{outcome.Transfer}, confirmed[refOf(number)])
	}
}

func TestEveryMachineSeesTheSameEndOfARaceWithACancellation(t *testing.T) {
	const races = 1000
	r := newRig(t, devnet.Options{})
	payer, canceller := r.wallet(r.gateways[0]), r.wallet(r.gateways[1])
	var sent, cancelled [races]client.Outcome
	var racing sync.WaitGroup
	for number := range races {
		start := rand.N(2 * time.Second)
		racing.Go(func() {
			time.Sleep(start)
			sent[number] = must(payer.Send(r.ctx, invoice(number), client.Options{}))
		})
		racing.Go(func() {
			time.Sleep(start + rand.N(700*time.Millisecond) - 200*time.Millisecond)
			cancelled[number] = must(canceller.CloseRefs(r.ctx, client.ReasonCancelled, invoice(number).Ref))[0]
		})
	}
	racing.Wait()
	var all []client.Payment
	for number := range races {
		all = append(all, invoice(number))
	}
	confirmed, closes := r.confirmed(), 0
	for number, later := range must(r.wallet().SendAll(r.ctx, all, client.Options{})) {
		require.Len(t, confirmed[refOf(number)], 1)
		want := client.Confirmed
		if confirmed[refOf(number)][0].IsClose() {
			want, closes = client.Rejected, closes+1
		}
		require.Equal(t, []client.Status{want, want, want}, []client.Status{sent[number].Status, cancelled[number].Status, later.Status})
	}
	t.Logf("%d of %d cancellations won", closes, races)
}

// The waits are logged, and bounded only in simulated time, since the machine may be busy.
func TestATillGetsAProofOfPaidOrOfNever(t *testing.T) {
	r := newRig(t, devnet.Options{BlockInterval: 2 * time.Second})
	const send = "send dev:1 5 --from dev:0 --expires 7s --ref "
	var mu sync.Mutex
	var kept []string
	keeper := r.front(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodPost {
			return false
		}
		body := must(io.ReadAll(request.Body))
		request.Body = io.NopCloser(bytes.NewReader(body))
		var batch api.BatchRequest
		if json.Unmarshal(body, &batch) != nil || ledger.Transfer(must(hex.DecodeString(batch.Transfers[0]))).IsClose() {
			return false
		}
		mu.Lock()
		kept = append(kept, batch.Transfers...)
		mu.Unlock()
		<-request.Context().Done()
		return true
	})
	r.awaitBlocks(1)
	require.Regexp(t, "^(confirmed|anchored|final)$", r.outcome(0, t.TempDir(), strings.Replace(send, "7s", "1m", 1)+"paid").Status)

	began := time.Now()
	require.Equal(t, "expired", r.outcome(3, t.TempDir(), send+"withheld --gateways "+keeper).Reason)
	t.Log("a payment that a gateway withheld was proven never after", time.Since(began))
	mu.Lock()
	r.replay(slices.Clone(kept))
	mu.Unlock()

	const outage = 12 * time.Second
	r.inject(fmt.Sprint("pause role=signer weight_share=0.5 for_ms=", outage.Milliseconds()))
	began = time.Now()
	stalled := r.outcome(3, t.TempDir(), send+"stalled")
	t.Log("a payment in an outage was proven never", time.Since(began)-outage, "after the signers came back")
	require.Equal(t, "expired", stalled.Reason)

	confirmed := r.confirmed()
	for ref, isPaid := range map[string]bool{"paid": true, "withheld": false, "stalled": false} {
		transfers := confirmed[ledger.NamedRef(dev(0), ref)]
		require.Len(t, transfers, 1)
		require.Equal(t, isPaid, !transfers[0].IsClose())
	}
}

func TestACancellationThatIsSentInAnOutageWins(t *testing.T) {
	r := newRig(t, devnet.Options{})
	home := t.TempDir()
	r.run(0, home, "send dev:1 5 --from dev:0 --ref before")
	wallet := r.wallet(r.gateways[0])
	require.NoError(t, wallet.Prepare(r.ctx))
	r.inject("pause role=signer weight_share=0.5 for_ms=600000")
	for stalled := false; !stalled; { // until then, a block that has the payment could still be signed
		brief, cancel := context.WithTimeout(r.ctx, time.Second)
		stalled = web.Call(brief, r.gateways[0]+"/v1/accounts/"+dev(0).String(), nil, new(api.Account)) != nil
		cancel()
	}
	var paying sync.WaitGroup
	var outcome client.Outcome
	paying.Go(func() { outcome = must(wallet.Send(r.ctx, invoice(1), client.Options{})) })
	hasPosted := make(chan struct{})
	posted := sync.OnceFunc(func() { close(hasPosted) })
	var posts atomic.Int32
	watcher := r.front(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost && posts.Add(1) == 2 { // so the gateway has answered the first
			posted()
		}
		return false
	})
	cancelling := r.command(r.ctx, t.TempDir(), "cancel --from dev:0 --timeout 3m --gateways "+watcher)
	cancelling.Args = append(cancelling.Args, "--ref", invoice(1).Ref)
	require.NoError(t, cancelling.Start())
	select {
	case <-hasPosted:
	case <-r.ctx.Done():
		t.Fatal("the close did not leave during the outage")
	}
	r.inject("heal")
	require.NoError(t, cancelling.Wait())
	paying.Wait()
	require.Equal(t, []any{client.Rejected, client.ReasonCancelled}, []any{outcome.Status, outcome.Reason})
	require.Len(t, r.confirmed()[refOf(1)], 1)
}

func TestAGatewayThatRepeatsOldProofsHasNoCancelledPayoutPaid(t *testing.T) {
	r := newRig(t, devnet.Options{Signers: 1})
	r.awaitBlocks(1)
	oldProofs := map[string][]byte{}
	for _, path := range []string{"/v1/settings", "/v1/accounts/" + dev(0).String()} {
		oldProofs[path] = must(web.Fetch(r.ctx, r.gateways[0]+path+"?proof=true", nil))
	}
	r.run(0, t.TempDir(), "cancel --ref may --from dev:0")

	var lies atomic.Int32
	liar := r.front(func(w http.ResponseWriter, request *http.Request) bool {
		proof := oldProofs[request.URL.Path]
		isLie := proof != nil && lies.Add(1) <= 5 // enough for the reads that come before a payment
		if isLie {
			_, _ = w.Write(proof)
		}
		return isLie
	})
	home := t.TempDir()
	r.write(home, "pay.csv", "to,amount\n"+dev(1).Address()+",5\n")
	require.Contains(t, r.run(1, home, "send --csv pay.csv --ref may --from dev:0 --gateways "+liar), "was cancelled")
	require.Len(t, r.confirmed(), 1)
}
