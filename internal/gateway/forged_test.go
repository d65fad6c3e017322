package gateway

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

func TestAForgeryWithAUsedRefHasNoWinnerReadFromTheDisk(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("winnerOver")) {
			reads.Add(1)
		}
		return nil
	}))
	w := newWorld(t)
	s := w.openOn(disk)
	w.seal()
	loser := w.ordered(0, "order", lastHeight(1<<20))
	w.seal(w.ordered(0, "order"))
	for s.settle(); s.store.IsRecent(2); s.settle() {
		w.seal()
	}
	forged := slices.Clone(loser)
	forged[len(forged)-10]++
	require.Equal(t, api.CodeBadSignature, s.send(forged, "").Code)
	require.Zero(t, reads.Load())
	require.Equal(t, api.CodeRefUsed, s.send(loser, "").Code)
	require.Positive(t, reads.Load())
}
