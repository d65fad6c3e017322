package regtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/bitcoin"
)

// withSpare is a source whose first node is the given one, and whose spare is sound.
func (c *core) withSpare(key *bitcoin.Key) *bitcoin.Source {
	source, err := bitcoin.New(bitcoin.Config{URL: c.url + " " + c.rig.url, Origin: &c.config.Genesis.Base, Key: key})
	require.NoError(c, err)
	return source
}

func (c *core) claims(height uint64, tip chainhash.Hash) {
	c.answer("getblockchaininfo", fmt.Sprintf(`{"blocks":%d,"bestblockhash":"%s","mediantime":%d}`, height, tip, time.Now().Unix()))
}

// None of these nodes fails a call, and no spare is ever ahead of them.
func TestASpareTakesOverFromANodeThatCannotMakeItsTipGood(t *testing.T) {
	r := newRig(t)
	old := chainhash.Hash(r.config.Genesis.Base.Header.Hash())
	r.mine()
	for name, spoil := range map[string]func(*core){
		"false height": func(c *core) { c.claims(1_000_000, old) },
		"false blocks": func(c *core) { c.answer("getblock", `"00"`) },
	} {
		t.Log(name)
		c := r.core()
		spoil(c)
		r.agrees(r.followFrom(c.withSpare(nil)))
	}
}

func TestANodeOnAnotherChainIsNeverUsed(t *testing.T) {
	r := newRig(t)
	other := r.core()
	other.claims(1_000_000, chainhash.Hash{1})
	other.answer("getblockhash", `"01"`)
	source := other.withSpare(&r.keys[0])
	require.Error(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
	require.NoError(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
	require.Len(t, r.mine().Commitments, 1)
	require.Empty(t, other.take("getblock"))
	require.Contains(t, strings.Join(source.Unfit(t.Context(), 0), "\n"), "node 1 of base.url is on another chain")
}

func TestAProducerLeavesANodeWhoseMempoolItCannotRead(t *testing.T) {
	r := newRig(t)
	c := r.core()
	c.answer("getrawmempool", "")
	source := c.withSpare(&r.keys[0])
	require.Error(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
	require.NoError(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
	require.Len(t, r.mine().Commitments, 1)
}

func TestAProducerLeavesANodeThatTakesNoTransactions(t *testing.T) {
	r := newRig(t)
	c := r.core()
	c.answer("sendrawtransaction", "")
	source := c.withSpare(&r.keys[0])
	require.Error(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
	for range 2 {
		require.NoError(t, source.Post(t.Context(), r.bid(0), burnSatoshis))
		require.Len(t, r.mine().Commitments, 1)
	}
	require.Len(t, c.take("sendrawtransaction"), 2, "it went back to that node")
}
