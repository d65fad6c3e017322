package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// settling answers for every block with an anchor of one, so many base blocks deep.
func (r *rig) settling(height uint64, depth int) *clienttest.Gateway {
	var proof *ledger.HeaderProof
	spy := r.Gateway(clienttest.Editing(fmt.Sprint("/blocks/", height), func(b *api.Block) {
		if b.Proof != "" {
			proof = must(fromHex(b.Proof, ledger.ParseHeaderProof))
		}
	}))
	for range r.connect(spy).Blocks(r.minute(), client.BlockCursor{Height: height}, client.Confirmed) {
		break
	}
	signed, settlement := ledger.Signed{Head: ledger.Head{Header: proof.Header}, Certificate: proof.Certificate}, new(ledger.Settlement)
	(&paperChain{genesis: r.Genesis}).bury(settlement, signed.Anchor(), depth, r.Genesis.Base.EasiestBits)
	return r.Gateway(clienttest.Saying(map[string]any{"/settlement": api.BlockSettlement{Settlement: toHex(settlement)}}))
}

func TestARiseOfSupplyInAnEmptyBlockWaitsForItsStatus(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.listPesos()
		height := r.Seal() + 1
		r.change(pesos, func(c *ledger.Currency) { c.Supply += 9 })
		unanchored := r.Gateway(clienttest.Saying(map[string]any{"/settlement": api.BlockSettlement{}}))
		anchored, final := r.settling(height, 5), r.settling(height, 6)
		comes := func(wait client.Status, base ledger.BaseChain, gateways ...*clienttest.Gateway) bool {
			config := r.config(gateways...)
			config.Base = base
			for block, err := range must(client.New(config)).Blocks(r.minute(), client.BlockCursor{Height: height}, wait) {
				if err == nil {
					return len(block.Rises) == 1
				}
				require.ErrorIs(r, err, context.DeadlineExceeded)
			}
			return false
		}
		require.False(r, comes(client.Anchored, baseFunc(holdsAll), unanchored))
		require.False(r, comes(client.Final, baseFunc(holdsAll), anchored))
		require.False(r, comes(client.Final, emptyBase{}, final))
		require.False(r, comes(client.Final, baseFunc(holdsAll), r.settling(height-1, 6)))
		require.True(r, comes(client.Confirmed, nil, unanchored))
		require.True(r, comes(client.Anchored, baseFunc(holdsAll), anchored))
		require.True(r, comes(client.Final, baseFunc(holdsAll), unanchored, final))
	})
}

func TestTheFeedOfFinalBlocksOutrunsAChainThatIsQuickerThanARoundTrip(t *testing.T) {
	onPaper(t, func(r *rig) {
		const blocks = 200
		for nonce := range uint64(blocks) {
			r.Seal(r.paying(0, nonce))
		}
		config := r.config(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.URL.Path, "/receipt") {
				time.Sleep(time.Second)
			}
			return r.finalReceipts()(w, request, honest)
		}))
		config.Base = baseFunc(holdsAll)
		time.Sleep(time.Hour)
		var reached uint64
		for block, err := range must(client.New(config)).Blocks(r.minute(), client.BlockCursor{}, client.Final) {
			if err == nil {
				reached = block.Height
			}
		}
		require.GreaterOrEqual(r, reached, uint64(blocks))
	})
}
