package regtest

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A slowNode is in front of the rig's. It answers only so many calls of one method, and keeps the rest for later.
type slowNode struct {
	url   string
	close func()

	mu      sync.Mutex
	answers int
	late    [][]byte
}

func (r *rig) slowTo(method string) *slowNode {
	slow := new(slowNode)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		slow.mu.Lock()
		defer slow.mu.Unlock()
		if bytes.Contains(body, []byte(method)) {
			if slow.answers--; slow.answers < 0 {
				slow.late = append(slow.late, body)
				http.Error(w, "no reply in time", http.StatusGatewayTimeout)
				return
			}
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		r.chain.Handler().ServeHTTP(w, request)
	}))
	r.Cleanup(front.Close)
	slow.url, slow.close = front.URL, front.Close
	return slow
}

// allow has it answer so many more calls, and returns those that it has not answered.
func (s *slowNode) allow(answers int) [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers = answers
	return s.late
}

func (r *rig) sourceAt(url string, producer int) *bitcoin.Source {
	source, err := bitcoin.New(bitcoin.Config{URL: url, Key: &r.keys[producer]})
	require.NoError(r, err)
	return source
}

// atCeiling returns a wallet that may not raise its fee, and so must put each anchor after the last.
func (r *rig) atCeiling(producer int, feeRate uint64) *bitcoin.Source {
	source, err := bitcoin.New(bitcoin.Config{URL: r.url, Key: &r.keys[producer], FeeRate: feeRate, MaxFeeRate: feeRate})
	require.NoError(r, err)
	return source
}

// The key has two equal coins. The producer restarts between its tries.
func TestACommitmentThatArrivesLateBurnsNoSecondTime(t *testing.T) {
	r := newRig(t)
	slow, bid := r.slowTo("sendrawtransaction"), r.bid(0)
	for range 30 {
		require.Error(t, r.sourceAt(slow.url, 0).Post(t.Context(), bid, burnSatoshis))
	}
	require.NoError(t, r.sources[0].Post(t.Context(), bid, burnSatoshis))
	for _, call := range slow.allow(0) {
		r.chain.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(call)))
	}
	require.Len(t, r.mine().Commitments, 1)
}

func TestACommitmentThatADyingNodeTookBurnsOnceThroughASpare(t *testing.T) {
	r := newRig(t)
	dying, bid := r.slowTo("sendrawtransaction"), r.bid(0)
	source := r.sourceAt(dying.url+" "+r.url, 0)
	require.Error(t, source.Post(t.Context(), bid, burnSatoshis))
	dying.close()
	require.Error(t, source.Post(t.Context(), bid, burnSatoshis), "which finds it dead")
	require.NoError(t, source.Post(t.Context(), bid, burnSatoshis))
	require.Len(t, dying.allow(0), 1)
	r.chain.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(dying.allow(0)[0])))
	require.Len(t, r.mine().Commitments, 1)
}

func TestAnAnchorIsPostedThoughNoOneTryCanReadTheWholeMempool(t *testing.T) {
	const waiting, readInOneTry = 12, 5
	r := newRig(t)
	r.sources[1] = r.atCeiling(1, 10)
	for range waiting {
		require.NoError(t, r.sources[1].Post(t.Context(), r.anchor(), 0))
	}
	slow := r.slowTo("getrawtransaction")
	source := r.sourceAt(slow.url, 0)
	for range waiting / readInOneTry {
		slow.allow(readInOneTry)
		require.Error(t, source.Post(t.Context(), r.anchor(), 0))
	}
	slow.allow(readInOneTry)
	require.NoError(t, source.Post(t.Context(), r.anchor(), 0))
}

func (r *rig) bidFor(height, burn uint64) []byte {
	bid := ledger.NewCommitment(r.config.Genesis.ChainID(), ledgertest.Key("a"), "a", burn, height)
	return bid.Op()
}

// Each of them will burn its coins too late to win.
func TestFewCommitmentsWaitWhileNoneIsMined(t *testing.T) {
	r := newRig(t)
	for height := range uint64(3 * ledger.FinalDepth) {
		err := r.sources[0].Post(t.Context(), r.bidFor(height, burnSatoshis), burnSatoshis)
		require.Equal(t, height <= ledger.FinalDepth, err == nil, "bid %d: %v", height, err)
	}
	r.mine()
	r.requireWorking()
}

func TestBidsNeverBurnTheCoinForAnchors(t *testing.T) {
	r := newRig(t)
	burn := uint64(rewardSatoshis/(coinsPerWallet*len(r.keys))) * 2 / 5
	for producer, hasAnchored := range []bool{true, false} {
		source := r.sources[producer]
		if hasAnchored {
			require.NoError(t, source.Post(t.Context(), r.anchor(), 0))
		}
		for height := range uint64(2) {
			require.NoError(t, source.Post(t.Context(), r.bidFor(height, burn), burn))
		}
		require.ErrorContains(t, source.Post(t.Context(), r.bidFor(2, burn), burn), "no coin covers")
		require.NoError(t, source.Post(t.Context(), r.anchor(), 0))
	}
}

func TestAHigherFeeRateReplacesWhatIsStuck(t *testing.T) {
	r := newRig(t)
	r.sources[0] = r.atCeiling(0, 10)
	for height := range uint64(ledger.FinalDepth + 1) {
		require.NoError(t, r.sources[0].Post(t.Context(), r.bidFor(height, burnSatoshis), burnSatoshis))
		require.NoError(t, r.sources[0].Post(t.Context(), r.anchor(), 0))
	}
	require.ErrorContains(t, r.sources[0].Post(t.Context(), r.bid(0), burnSatoshis), "fee_rate")

	raised := r.atCeiling(0, 11)
	for range 2 {
		require.NoError(t, raised.Post(t.Context(), r.bid(0), burnSatoshis))
		require.NoError(t, raised.Post(t.Context(), r.anchor(), 0))
	}
	b := r.mine()
	require.Len(t, b.Commitments, 1)
	landed := r.landed(b)
	require.Len(t, landed, 2, "only those at the higher rate land")
	require.Equal(t, r.anchors, landed[1].Height)
	raw, err := raised.Block(t.Context(), b.Hash)
	require.NoError(t, err)
	require.False(t, bytes.Contains(raw, r.bidFor(0, burnSatoshis)), "a bid that was too late still burnt")
	r.requireWorking()
}

// Bitcoin Core refuses a burn above its call's third parameter, and btcd refuses a third parameter.
func TestACommitmentIsSentToANodeThatLimitsBurns(t *testing.T) {
	r := newRig(t)
	core := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var call map[string]any
		_ = json.NewDecoder(request.Body).Decode(&call)
		if params, _ := call["params"].([]any); call["method"] == "sendrawtransaction" {
			if len(params) != 3 || params[2] != "0.00020000" {
				_, _ = io.WriteString(w, `{"error": {"code": -25, "message": "Unspendable output exceeds maximum configured by user (maxburnamount)"}}`)
				return
			}
			call["params"] = params[:1]
		}
		body, _ := json.Marshal(call)
		r.chain.Handler().ServeHTTP(w, httptest.NewRequestWithContext(request.Context(), http.MethodPost, "/", bytes.NewReader(body)))
	}))
	defer core.Close()
	require.NoError(t, r.sourceAt(core.URL, 0).Post(t.Context(), r.bid(0), burnSatoshis))
	require.Len(t, r.mine().Commitments, 1)
}

// A node lets one transaction replace at most 100, and a producer posts that many anchors in 25 base intervals.
func TestAHigherFeeRateFreesAnchorsHoweverLongTheyWereStuck(t *testing.T) {
	r := newRig(t)
	r.sources[0] = r.atCeiling(0, 10)
	for range 110 {
		_ = r.sources[0].Post(t.Context(), r.anchor(), 0) // the wallet may refuse to add to those that wait
	}
	raised, err := bitcoin.New(bitcoin.Config{URL: r.url, Key: &r.keys[0], FeeRate: 11})
	require.NoError(t, err)
	require.NoError(t, raised.Post(t.Context(), r.anchor(), 0))
	landed := r.landed(r.mine())
	require.Len(t, landed, 1)
	require.Equal(t, r.anchors, landed[0].Height)
}
