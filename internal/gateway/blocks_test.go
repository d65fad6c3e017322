package gateway

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/ledger"
)

func TestPagesOfABlockHoldEachOfItsTransfersInOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	var transfers []ledger.Transfer
	var want []string
	for nonce := range uint64(index.PageTransfers + 10) {
		transfers = append(transfers, w.pay(0, 1, nonce))
		want = append(want, w.id(transfers[nonce]))
	}
	w.seal(transfers...)
	read := func() (ids []string) {
		for from := 0; from < len(want)+7; from += 7 {
			for _, transfer := range as[api.BlockTransfers](s.get(fmt.Sprintf("/v1/blocks/1/transfers?limit=7&from=%d", from))).Transfers {
				ids = append(ids, transfer.ID)
			}
		}
		return ids
	}
	require.Equal(t, want, read(), "from memory")
	for range history.RecentBlocks + 1 {
		w.seal()
	}
	s.settle()
	require.Equal(t, want, read(), "from the index")
	require.Equal(t, api.CodeNotFound, s.get("/v1/blocks/1000/transfers").Code)
}

func TestAFalseMandateConvictsTheSetThatSignedIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.seal()
	w.switchSigners()
	lie := ledger.Mandate{Turn: w.miner.Tip().Turn(), Ranking: ledger.Ranking{{Key: key(9)}}, Epoch: w.signers.Set.Generation, Signers: w.signers.Set.Hash()}
	lie.Certificate = w.signers.Certify(w.genesis.ChainID(), lie.Statement())
	s := w.openOn(vfs.NewMem(), func(g *Gateway) { g.node.(*parts).lies = []ledger.Mandate{lie} })

	evidence := as[api.EvidenceList](s.get("/v1/evidence")).Evidence
	require.Len(t, evidence, 1)
	require.Equal(t, "mandate", evidence[0].Kind)
	require.Equal(t, []string{lie.Ranking.Hash().String(), w.genesis.Ranking.Hash().String()}, evidence[0].Hashes)
	require.Equal(t, []string{w.signers.Set.Signers[0].Key.String(), w.signers.Set.Signers[1].Key.String()}, evidence[0].Convicted)
}

func TestCheapBidsDoNotSwellTheListOfBaseBlocks(t *testing.T) {
	t.Parallel()
	view := newWorld(t).open().now().view
	full := *view.Fork.Tip()
	full.Commitments = append(make([]ledger.Commitment, 20_000), ledger.Commitment{Burn: 5})
	shown := describeBaseBlock(view, &full).Commitments
	require.Equal(t, maxCommitmentsShown, len(shown))
	require.EqualValues(t, 5, shown[0].Burn)
}
