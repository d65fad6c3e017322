package catchup

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
)

func TestSmallBlocksShareTheirWritesToASlowDisk(t *testing.T) {
	t.Parallel()
	const blocks = 60
	var (
		syncs   atomic.Int32
		running atomic.Pointer[chain.Chain]
		cuts    sync.Map // by each height shown, what a power cut before the next sync would leave
	)
	disk := vfs.NewCrashableMem()
	slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
			if c := running.Load(); c != nil {
				cuts.LoadOrStore(c.Tip().Height, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	w := newWorld(t, 2)
	n := w.node(w.honest.Grow(blocks).Open(errorfs.Wrap(disk, slow)), true)
	running.Store(n.chain)
	n.Heard(n.link(w.holder(w.honest, blocks).respond), blocks)
	n.start()
	eventually(t, func() bool { return n.chain.Tip().Height == blocks })
	cuts.LoadOrStore(uint64(blocks), disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Less(t, int(syncs.Load()), 3*blocks/2)
	for shown, left := range cuts.Range {
		restarted := w.honest.Open(left.(vfs.FS))
		require.GreaterOrEqual(t, restarted.LastHead().Height, shown, "each head is on disk before it is shown")
		require.NoError(t, restarted.Close())
	}
}
