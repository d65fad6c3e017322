package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestSmallBlocksShareTheirWritesToASlowDisk(t *testing.T) {
	t.Parallel()
	const blocks = 60
	var syncs atomic.Int32
	slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	w := newWorld(t, 2)
	n := w.node(w.honest.Grow(blocks).Open(errorfs.Wrap(vfs.NewMem(), slow)), true)
	n.Heard(n.link(w.holder(w.honest, blocks).respond), blocks)
	n.start()
	eventually(t, func() bool { return n.chain.Tip().Height == blocks })
	require.GreaterOrEqual(t, int(syncs.Load()), blocks, "each head is on disk before it is shown")
	require.Less(t, int(syncs.Load()), 3*blocks/2)
}
