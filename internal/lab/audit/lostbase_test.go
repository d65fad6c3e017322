package audit

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestNodesAreNotBlamedForBlocksThatTheBaseChainHasLost(t *testing.T) {
	w := newWorld(t, plot{
		block: func(w *world, b *ledger.Block) {
			b.Turn.Base = ledger.Hash{0xff}
			w.mandate(b, w.genesis.Ranking)
		},
		after: func(w *world) {
			last := w.blocks[worldHeight]
			last.Turn = w.blocks[5].Turn
			shown := describe(last, w.certify(worldHeight, last.Hash()))
			w.served[0][worldHeight], w.served[1][worldHeight], w.records = shown, shown, nil
			w.writeHistory()
			clear(w.base.blocks)
			w.remine(1)
			w.toldStatus("wallet", 7, 4, 4) // what was final stays final, before it has a new anchor
		},
	})
	config := w.config()
	config.Lab = nil
	report, err := Run(t.Context(), config)
	require.NoError(t, errors.Join(err, report.Err()))
	for _, what := range []string{"a mandate", "a status", "anchored or final"} {
		require.Contains(t, strings.Join(report.Unchecked, "\n"), what)
	}

	t.Log("With no sign of a loss, a false status is still found.")
	w = newWorld(t, after(func(w *world) { w.toldStatus("wallet", 7, 6, 6) }))
	config = w.config()
	config.Lab = nil
	report, err = Run(t.Context(), config)
	require.NoError(t, err)
	require.Positive(t, report.Failed[CheckDepth])
}
