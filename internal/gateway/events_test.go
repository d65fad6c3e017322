package gateway

import (
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
)

// The stream's own base tip is still in memory, so nothing suggests a reorg. Only the anchor's block is not.
func TestAStreamThatLagsEndsRatherThanLeaveOutAnAnchor(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var away atomic.Bool
	s := w.openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "base") && away.Load() {
			return syscall.EIO
		}
		return nil
	})))
	told := s.settle().now().view
	w.seal()
	w.anchor(1)
	w.mine(400)
	s.settle().eventually(func() bool {
		return s.now().view.Fork.Tip().Hash == w.miner.Tip().Hash && s.now().view.FinalHeight == 1
	})
	s.stopBase()
	for i := range uint64(4000) { // which pushes the oldest out of memory
		require.NotNil(t, s.now().view.Fork.At(w.miner.Tip().Height-i%390))
	}
	lagging := func() *stream {
		st := &stream{request: s.newRequest(new(front.Request)), told: told, shown: told, kept: math.MaxUint64}
		st.sendView(s.now().view)
		return st
	}

	away.Store(true)
	st := lagging()
	require.Equal(t, history.ErrBaseUnread, st.err, "it goes on, and its client never hears of the anchor")
	require.Empty(t, string(st.part))
	away.Store(false)
	require.Regexp(t, "(?s)event: anchor.*event: final", string(lagging().part))
}

func TestANewStreamBeginsWithAllTheBaseWorkThatAReadHasShown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, blind := w.open(), w.open()
	w.seal()
	blind.settle().stopBase()
	blind.cutOff()
	s.settle()
	var seen string
	for range 20 {
		w.mine(1)
		seen = s.get("/v1/status").seen
		next, hangUp := s.listen("", "")
		text, _, _ := strings.Cut(next(api.EventBlock).id, ".")
		hangUp()
		shown, _ := parseToken(seen)
		first, ok := parseToken(text)
		require.True(t, ok)
		require.Equal(t, first.merge(shown), first)
	}
	require.Equal(t, api.CodeBehind, blind.get("/v1/events", seen).Code)
}
