package catchup

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOnlyTheRunsThatAStreamLackedAreFetchedAndNoStreamChangesABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run = ledger.RunTransfers
		w := newWorld(t, 2)
		block := w.honest.Add(3*run+5, func(*ledger.Block) {}).Blocks[1]
		server, all := w.holder(w.honest, 1), block.Transfers
		for name, c := range map[string]struct {
			streamed []ledger.Transfer
			fetched  int
		}{
			"none":      {nil, 4},
			"cut short": {all[:2*run+7], 2},
			"too long":  {slices.Concat(all, all), 1},
			"false":     {all[1:], 4},
		} {
			n := w.holder(w.honest, 0)
			n.streamed = func(*ledger.Header) []ledger.Transfer { return c.streamed }
			got, err := n.FetchBlock(t.Context(), block.Hash(), &block.Head, n.link(server.respond))
			require.NoError(t, err, name)
			require.True(t, got.MatchesRoot(), name)
			require.Equal(t, c.fetched, n.asked(kindRun), name)
		}
	})
}

func TestTheRulesAndAReplayShareOneFetchEvenIfTheFirstGivesUp(t *testing.T) {
	for patience, calls := range map[time.Duration]int{time.Minute: 1, time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 2)
			block := w.honest.Add(5, func(*ledger.Block) {}).Blocks[1]
			n := w.holder(w.honest, 0)
			peer := n.link(after(2*time.Second, w.holder(w.honest, 1).respond))
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			go func() { _, _ = n.FetchBlock(ctx, block.Hash(), &block.Head, peer) }()
			synctest.Wait()
			got, err := n.fetchBody(t.Context(), &block.Head, question{})
			require.NoError(t, err)
			require.True(t, got.MatchesRoot())
			synctest.Wait()
			require.Equal(t, calls, n.asked(kindRun))
			require.Empty(t, n.downloads.inUse)
		})
	}
}
