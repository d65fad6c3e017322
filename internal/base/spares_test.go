package base_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
)

type worldWithSpares struct {
	*world
	passedOver atomic.Bool
}

func (w *worldWithSpares) PassOver() { w.passedOver.Store(true) }

func TestANodeIsPassedOverOnlyWhileItsTipIsOutOfReach(t *testing.T) {
	w := &worldWithSpares{world: newWorld(t)}
	heavy := w.show(w.grow(w.origin(), 2, hardBits))
	f, err := base.Open(base.Config{FS: vfs.NewMem(), Dir: "base", Genesis: w.genesis, Source: w})
	require.NoError(t, err)
	run(t, f.Run)
	reaches(t, f, heavy)
	w.show(heavy[:2])
	w.digested()
	require.False(t, w.passedOver.Load())

	w.show(w.grow(w.origin(), 5, easyBits)) // higher, and lighter
	w.digested()
	require.True(t, w.passedOver.Load())
}
