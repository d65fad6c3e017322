package bitcoin

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// The tests against a real Bitcoin node are in the lab's regtest package.

// canned gives the same reply to every call.
type canned string

func (c canned) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{Body: io.NopCloser(strings.NewReader(string(c)))}, nil
}

func answering(t *testing.T, reply string) *Source {
	source, err := New(Config{URL: "http://node", Key: &Key{1}})
	require.NoError(t, err)
	source.nodes.current().http.Transport = canned(reply)
	return source
}

func TestANodeThatIsStillSyncingHasNoTip(t *testing.T) {
	source := answering(t, `{"result":{"blocks":5,"bestblockhash":"ab","initialblockdownload":true}}`)
	_, _, err := source.Tip(t.Context(), ledger.Hash{})
	require.ErrorContains(t, err, "still downloading")
}

func TestANodeThatLacksTheBlocksOfManyHeadersHasNoTip(t *testing.T) {
	for headers, isFit := range map[int]bool{50: true, 52: true, 57: false, 900: false} {
		source := answering(t, fmt.Sprintf(`{"result":{"blocks":50,"headers":%d,"bestblockhash":"ab","mediantime":%d}}`, headers, time.Now().Unix()))
		_, _, err := source.Tip(t.Context(), ledger.Hash{})
		require.Equal(t, isFit, err == nil, "with %d headers: %v", headers, err)
	}
}

func TestErrorsDoNotShowThePassword(t *testing.T) {
	for _, url := range []string{"http://user:secret@127.0.0.1:1", "http://user:secret@bad host"} {
		err := NewRPC(url).Call(t.Context(), new(any), "getblockcount")
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzReplies(f *testing.F) {
	f.Add(`{"result":{"blocks":5,"bestblockhash":"ab"}}`)
	f.Add(`{"result":"0100"}`)
	f.Add(`{"result":["ab"]}`)
	f.Add(`{"error":{"code":-5,"message":"no"}}`)
	f.Fuzz(func(t *testing.T, reply string) {
		source := answering(t, reply)
		_, _, _ = source.tip(t.Context())
		_, _ = source.HashAt(t.Context(), 1)
		_, _ = source.Block(t.Context(), ledger.Hash{})
		_, _ = source.nodes.current().Mempool(t.Context(), nil)
		require.Error(t, source.Post(t.Context(), []byte("QWa"), 0), "no one reply can show it a coin")
	})
}

// btcd never says that it is downloading. The one reply here stands for the chain's summary and for its tip's header.
func TestANodeWhoseTipIsOverADayOldHasNoTip(t *testing.T) {
	for age, downloading := range map[time.Duration]bool{maxTipAge - time.Hour: false, maxTipAge + time.Hour: true} {
		tipTime := time.Now().Add(-age)
		source := answering(t, fmt.Sprintf(`{"result":{"blocks":5,"bestblockhash":"ab","mediantime":%d,"time":%d}}`, tipTime.Add(-2*time.Hour).Unix(), tipTime.Unix()))
		_, _, err := source.Tip(t.Context(), ledger.Hash{})
		require.Equal(t, downloading, err != nil, "a tip that is %v old: %v", age, err)
	}
}
