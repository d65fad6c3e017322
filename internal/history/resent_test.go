package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
)

func TestATransferThatIsSentAgainIsRecognizedAfterItsBlockHasLeftMemory(t *testing.T) {
	l := &library{Story: chaintest.New(t, simchain.NewGenesis(time.Hour), 2), t: t}
	l.Grow(digestBlocks + 1)
	s, all := l.store(l.Chain(), nil), chain.Span{First: 1, Last: chain.MaxHeight}
	sent := l.Blocks[1].Transfers[0]
	id := sent.ID(s.chainID)
	s.Advance(0, false)
	s.Advance(1, true)
	want := s.FindInMemory(id, all)
	require.NotNil(t, want)
	for height := uint64(2); height <= digestBlocks; height++ {
		s.memory.Load().blocks = nil // as large blocks would have pushed them out
		s.Advance(height, true)
	}
	require.Nil(t, s.FindInMemory(id, all))
	r := s.Reader(nil)
	require.Equal(t, want, r.FindResent(sent, id, all))

	forged := slices.Clone(sent)
	forged[len(forged)-10]++
	require.Equal(t, id, forged.ID(s.chainID))
	require.Nil(t, r.FindResent(forged, id, all))
	require.Nil(t, r.FindResent(sent, id, chain.Span{}), "its block is not shown yet")

	r.Forget()
	s.Advance(digestBlocks+1, true)
	require.Nil(t, r.FindResent(sent, id, all))
}

func TestABacklogsBlocksStayInMemoryWhileTheirWalletsMayAskAgain(t *testing.T) {
	l := &library{Story: chaintest.New(t, simchain.NewGenesis(time.Hour), 2), t: t}
	s := l.store(l.Chain(), nil)
	lately := s.chain.Tip().BlocksIn(recentTime, 0)
	require.True(t, s.keeps(lately, busyTransfers, 1))
	require.False(t, s.keeps(lately, busyTransfers+1, LagAllowance))
	require.False(t, s.keeps(lately+1, recentTransfers+1, 1))
	require.True(t, s.keeps(lately+1, recentTransfers, 1))
}
