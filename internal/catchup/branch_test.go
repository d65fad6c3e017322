package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOneCallBringsTheHeadsOfAWholeBranch(t *testing.T) {
	t.Parallel()
	const tip, last = 2, 2 + ledger.MaxWindow
	w := newWorld(t, 2)
	server, n := w.holder(w.honest.Grow(last), tip), w.holder(w.honest, tip)
	for _, block := range w.honest.Blocks[tip+1 : last+1] {
		require.NoError(t, server.chain.Hold(block, nil))
	}
	giver := n.link(server.respond)
	for height, hash := uint64(last), w.honest.Hash(last); height > tip; height-- {
		head, from, err := n.FetchHead(t.Context(), height, hash, giver)
		require.NoError(t, err)
		require.Equal(t, w.honest.Hash(height), head.Hash())
		require.Equal(t, giver, from)
		hash = head.Parent
	}
	require.Equal(t, 1, n.asked(kindTrace))
}
