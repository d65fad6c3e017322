package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/faulty"
	"github.com/tallyport/quillway/internal/lab/memfs"
)

func TestSmallBlocksShareTheirWritesToASlowDisk(t *testing.T) {
	t.Parallel()
	const blocks = 60
	var syncs atomic.Int32
	slow := func(op faulty.Op) error {
		if op.Kind == faulty.SyncData {
			syncs.Add(1)
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}
	w := newWorld(t, 2)
	n := w.node(w.honest.Grow(blocks).Open(faulty.Wrap(memfs.New(), slow)), true)
	n.Heard(n.link(w.holder(w.honest, blocks).respond), blocks)
	n.start()
	eventually(t, func() bool { return n.chain.Tip().Height == blocks })
	require.GreaterOrEqual(t, int(syncs.Load()), blocks, "each head is on disk before it is shown")
	require.Less(t, int(syncs.Load()), 3*blocks/2)
}
