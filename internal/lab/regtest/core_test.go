package regtest

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/bitcoin"
)

// A core stands before btcd, records its calls, and gives the replies that only Bitcoin Core has.
type core struct {
	*rig
	url string

	mu       sync.Mutex
	results  map[string]string // by method, as JSON
	password string
	calls    map[string][]any // the first parameter of each, by method
}

func (r *rig) core() *core {
	c := &core{rig: r, results: map[string]string{}, calls: map[string][]any{}}
	server := httptest.NewServer(c)
	r.Cleanup(server.Close)
	c.url = server.URL
	return c
}

func (c *core) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var call struct {
		Method string
		Params []any
	}
	body, _ := io.ReadAll(request.Body)
	_ = json.Unmarshal(body, &call)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[call.Method] = append(c.calls[call.Method], append(call.Params, nil)[0])
	if _, password, _ := request.BasicAuth(); password != c.password {
		w.WriteHeader(http.StatusUnauthorized)
	} else if result, ok := c.results[call.Method]; ok {
		_, _ = io.WriteString(w, `{"result": `+result+`}`)
	} else {
		request.Body = io.NopCloser(bytes.NewReader(body))
		c.chain.Handler().ServeHTTP(w, request)
	}
}

func (c *core) answer(method, result string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.results[method] = result
}

// take returns a method's calls since it was last asked.
func (c *core) take(method string) []any {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.calls, method)
	return c.calls[method]
}

func (c *core) wallet(config bitcoin.Config) *bitcoin.Source {
	if config.URL = c.url; config.Key == nil {
		config.Key = &c.keys[0]
	}
	source, err := bitcoin.New(config)
	require.NoError(c, err)
	return source
}

func (c *core) lastSent() *wire.MsgTx {
	sent := c.take("sendrawtransaction")
	tx := new(wire.MsgTx)
	require.NoError(c, tx.Deserialize(hex.NewDecoder(strings.NewReader(sent[len(sent)-1].(string)))))
	return tx
}

func (r *rig) coinSatoshis() int64 { return int64(rewardSatoshis / (coinsPerWallet * len(r.keys))) }

func TestFeesFollowTheMarketWithinTheOperatorsBounds(t *testing.T) {
	c := newRig(t).core()
	source, left := c.wallet(bitcoin.Config{FeeRate: 2, MaxFeeRate: 50}), c.coinSatoshis()
	for _, step := range []struct {
		estimate string
		rate     int64
	}{
		{`{"feerate": 0.00007}`, 7},
		{`{"feerate": 0.00020001}`, 21},
		{`{"errors": ["Insufficient data or no feerate found"]}`, 21},
		{`{"feerate": 1e300}`, 50},
		{`{"feerate": 0.000001}`, 2},
	} {
		c.answer("estimatesmartfee", step.estimate)
		require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
		tx := c.lastSent()
		require.Equal(t, step.rate*int64(tx.SerializeSizeStripped()+28), left-tx.TxOut[1].Value, step.estimate)
		left = tx.TxOut[1].Value
		require.Len(t, c.landed(c.mine()), 1)
	}
	_, err := bitcoin.New(bitcoin.Config{FeeRate: 51, MaxFeeRate: 50})
	require.ErrorContains(t, err, "max_fee_rate")
}

func TestAnAnchorThatTheMarketHasPassedIsReplaced(t *testing.T) {
	c := newRig(t).core()
	require.NoError(t, c.wallet(bitcoin.Config{}).Post(t.Context(), c.anchor(), 0))
	c.answer("estimatesmartfee", `{"feerate": 0.0003}`)
	require.NoError(t, c.wallet(bitcoin.Config{}).Post(t.Context(), c.anchor(), 0))
	landed := c.landed(c.mine())
	require.Len(t, landed, 1)
	require.Equal(t, c.anchors, landed[0].Height)
}

// The reorg moves the tip, and puts the first anchor back among those that wait.
func TestWhatABlockLeavesWaitingIsSentAgainOnce(t *testing.T) {
	c := newRig(t).core()
	source := c.wallet(bitcoin.Config{})
	require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
	first := c.take("sendrawtransaction")[0]
	c.mine()
	_, err := c.chain.Reorg(t.Context(), 1)
	require.NoError(t, err)

	require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
	require.Contains(t, c.take("sendrawtransaction"), first)
	require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
	require.Len(t, c.take("sendrawtransaction"), 1)
}

func TestAWalletReadsOldBlocksAgainOnlyIfItsCheckpointIsUnsound(t *testing.T) {
	c := newRig(t).core()
	config := bitcoin.Config{Checkpoint: filepath.Join(t.TempDir(), "coins")}
	blocksRead := func(config bitcoin.Config) int {
		require.NoError(t, c.wallet(config).Post(t.Context(), c.anchor(), 0))
		landed := c.landed(c.mine())
		require.Equal(t, c.anchors, landed[len(landed)-1].Height)
		return len(c.take("getblock"))
	}
	for range 110 {
		c.mine()
	}
	require.Greater(t, blocksRead(config), 200)
	require.Equal(t, 101, blocksRead(config))

	_, err := c.chain.Reorg(t.Context(), 105)
	require.NoError(t, err)
	require.Greater(t, blocksRead(config), 200, "its block is on another fork")

	data, err := os.ReadFile(config.Checkpoint)
	require.NoError(t, err)
	data[len(data)-6] ^= 1
	require.NoError(t, os.WriteFile(config.Checkpoint, data, 0o600))
	require.Greater(t, blocksRead(config), 200, "it is damaged")

	config.Key = &c.keys[1]
	require.Greater(t, blocksRead(config), 200, "it is another key's")
}

func TestACookieIsReadAgainAfterItsNodeRestarts(t *testing.T) {
	c := newRig(t).core()
	cookie := filepath.Join(t.TempDir(), ".cookie")
	source := c.wallet(bitcoin.Config{Cookie: cookie})
	require.ErrorContains(t, source.Post(t.Context(), c.anchor(), 0), "cookie")
	for _, password := range []string{"first", "second"} {
		c.mu.Lock()
		c.password = password
		c.mu.Unlock()
		require.NoError(t, os.WriteFile(cookie, []byte("__cookie__:"+password), 0o600))
		require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
	}
}

func TestFundsLeaveTheCoinForAnchorsOutOfWhatBidsHave(t *testing.T) {
	r := newRig(t)
	source := r.sources[0]
	require.Nil(t, source.Funds())
	for range 2 {
		require.NoError(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
		r.mine()
	}
	funds := source.Funds()
	require.InDelta(t, r.coinSatoshis()-burnSatoshis-2500, funds.ForBids, 2499, "one bid and its fee are spent")
	require.Equal(t, r.coinSatoshis()+funds.ForBids, funds.ForAnchors)
}

func TestANodeThatPrunesOrRefusesLargeOperationsIsUnfit(t *testing.T) {
	c := newRig(t).core()
	source := c.wallet(bitcoin.Config{FundedHeight: 40})
	faults := func() string { return strings.Join(source.Unfit(t.Context(), 100), " ") }
	require.Empty(t, faults())
	for info, unfit := range map[string]bool{`{"loaded": true}`: true, `{"loaded": true, "maxdatacarriersize": 83}`: true, `{"loaded": true, "maxdatacarriersize": 100000}`: false} {
		c.answer("getmempoolinfo", info)
		require.Equal(t, unfit, strings.Contains(faults(), "datacarriersize"), info)
	}
	c.answer("getblockchaininfo", `{"pruned": true, "pruneheight": 90}`)
	require.Contains(t, faults(), "has blocks from 90. On an empty disk this node needs them from 40.")
}

func TestEachAddressOfAKeyFundsIt(t *testing.T) {
	key := bitcoin.NewKey()
	words := strings.FieldsFunc(key.Addresses(), func(r rune) bool { return strings.ContainsRune(" ,()", r) })
	for word, network := range map[int]*chaincfg.Params{0: &chaincfg.MainNetParams, 5: &chaincfg.TestNet3Params, 8: &chaincfg.RegressionNetParams} {
		decoded, err := address.DecodeAddress(words[word], network)
		require.NoError(t, err)
		require.True(t, decoded.IsForNet(network))
		script, err := txscript.PayToAddrScript(decoded)
		require.NoError(t, err)
		require.Equal(t, key.Script(), script)
	}
}

func TestEachAnchorReplacesTheLastForASatoshiAByte(t *testing.T) {
	c := newRig(t).core()
	source := c.wallet(bitcoin.Config{FeeRate: 10, MaxFeeRate: 13})
	const vBytes = 242 // with the longest signature
	for fee := int64(10 * vBytes); fee <= 13*vBytes; {
		require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
		tx := c.lastSent()
		require.Equal(t, vBytes, tx.SerializeSizeStripped()+28)
		require.Equal(t, fee, c.coinSatoshis()-tx.TxOut[1].Value)
		// Now and then a signature is shorter. That raises the rate which the next anchor must beat.
		fee = fee*vBytes/int64((3*tx.SerializeSizeStripped()+tx.SerializeSize()+3)/4) + vBytes
	}
	require.NoError(t, source.Post(t.Context(), c.anchor(), 0), "at the operator's bound it goes after the last")
	require.NoError(t, source.Post(t.Context(), c.anchor(), 0))
	landed := c.landed(c.mine())
	require.Len(t, landed, 2)
	require.Equal(t, []uint64{c.anchors - 2, c.anchors}, []uint64{landed[0].Height, landed[1].Height})
}
