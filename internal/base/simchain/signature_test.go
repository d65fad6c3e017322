package simchain

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var ownKey = ledgertest.Key("simulator")

// givenAKey returns a chain that mined a block with no key, and was then started again with one.
func givenAKey(t testing.TB) *Chain {
	config := newConfig(t, time.Hour)
	chain, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, chain.Mine(t.Context()))
	require.NoError(t, chain.Close())
	config.Key = ownKey
	chain, err = Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, chain.Close()) })
	return chain
}

// demandingClient wants the chain's signatures from whatever the handler is.
func demandingClient(t testing.TB, chain *Chain, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return NewClient(server.URL, "node").SignedBy(chain.genesis.ChainID(), func() ledger.Key { return ledger.KeyOf(ownKey) })
}

func TestASimulatorThatIsGivenAKeySignsItsOldBlocksToo(t *testing.T) {
	chain := givenAKey(t)
	client := demandingClient(t, chain, chain.Handler().ServeHTTP)
	_, tip, err := client.Tip(t.Context(), ledger.Hash{})
	require.NoError(t, err)
	first, err := client.HashAt(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, []ledger.Hash{chain.Tip().Hash, chain.Tip().Hash}, []ledger.Hash{tip, first})
}

func TestAStrangerCannotPassOffASignedReplyAsThePresentTip(t *testing.T) {
	chain, otherNetwork := givenAKey(t), givenAKey(t)
	for name, stranger := range map[string]http.HandlerFunc{
		"an earlier tip": func(w http.ResponseWriter, r *http.Request) {
			r.URL.RawQuery = "fresh=earlier"
			chain.Handler().ServeHTTP(w, r)
		},
		"a block at a height": func(w http.ResponseWriter, r *http.Request) {
			r.URL.Path = "/v1/heights/0"
			chain.Handler().ServeHTTP(w, r)
		},
		"the tip of another network, whose simulator has the same key": otherNetwork.Handler().ServeHTTP,
	} {
		_, _, err := demandingClient(t, chain, stranger).Tip(t.Context(), ledger.Hash{})
		require.ErrorContains(t, err, "does not sign", name)
	}
}

// A follower keeps the blocks of a fetch that breaks off, so the tip's signature alone would not do.
func TestAStrangerThatRelaysTheTrueTipCannotPutItsOwnBlocksBelowIt(t *testing.T) {
	chain := givenAKey(t)
	stranger, err := Open(Config{Genesis: chain.genesis})
	require.NoError(t, err)
	require.NoError(t, stranger.Mine(t.Context()))
	_, err = demandingClient(t, chain, func(w http.ResponseWriter, r *http.Request) {
		map[bool]*Chain{true: chain, false: stranger}[strings.HasSuffix(r.URL.Path, "tip")].Handler().ServeHTTP(w, r)
	}).HashAt(t.Context(), 1)
	require.ErrorContains(t, err, "does not sign")
}

func BenchmarkSignedBlock(b *testing.B) {
	chain := givenAKey(b)
	client := demandingClient(b, chain, chain.Handler().ServeHTTP)
	ask := func(b *testing.B) {
		for b.Loop() {
			_, err := client.HashAt(b.Context(), 1)
			require.NoError(b, err)
		}
	}
	b.Run("signed", ask)
	chain.key, client.key = nil, func() ledger.Key { return ledger.Key{} }
	b.Run("unsigned", ask)
}
