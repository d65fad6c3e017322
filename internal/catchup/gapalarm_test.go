package catchup

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
)

func TestAGapIsAnErrorOnlyIfItStays(t *testing.T) {
	for name, fills := range map[string]bool{"a peer has the blocks": true, "none has": false} {
		t.Run(name, func(t *testing.T) {
			holding(t, 1, 130, func(t *testing.T, w *world) {
				older, log := w.signer(vfs.NewMem()).commits(130), new(strings.Builder)
				n := w.signer(vfs.NewMem()).skipsTo(128, older).commits(130)
				n.alarms = alarm.NewBoard(slog.New(slog.NewTextHandler(log, nil)), nil)
				if fills {
					n.linkSigner(3, older.respond)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				require.NoError(t, n.fillGaps(ctx))
				require.Equal(t, fills, n.Gap().Len() == 0)
				require.Contains(t, log.String(), "level=WARN")
				require.Equal(t, !fills, strings.Contains(log.String(), "level=ERROR"))
			})
		})
	}
}

// A fillingArchive has one hole, whose length depends on how long it has been sought.
type fillingArchive struct {
	stalledArchive
	began  time.Time
	blocks func(seconds uint64) uint64
}

func (a fillingArchive) Sought() chain.Coverage {
	return chain.Cover(chain.Span{First: 1, Last: a.blocks(uint64(time.Since(a.began) / time.Second))})
}

func TestAHoleInAnArchiveIsAnErrorOnlyIfItStays(t *testing.T) {
	for name, c := range map[string]struct {
		blocks func(seconds uint64) uint64
		stays  bool
	}{
		"it is filled slowly":       {func(s uint64) uint64 { return 200 - min(s, 200) }, false},
		"nobody has it":             {func(uint64) uint64 { return 200 }, true},
		"nobody has the last of it": {func(s uint64) uint64 { return 200 - min(s, 199) }, true},
		"it grows":                  {func(s uint64) uint64 { return 200 + s }, true},
		"more comes and goes":       {func(s uint64) uint64 { return 200 + s%20 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			holding(t, 1, 2, func(t *testing.T, w *world) {
				n, log := w.node(w.honest.Open(vfs.NewMem()), true), new(strings.Builder)
				n.archive = fillingArchive{began: time.Now(), blocks: c.blocks}
				n.alarms = alarm.NewBoard(slog.New(slog.NewTextHandler(log, nil)), nil)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				require.NoError(t, n.fillGaps(ctx))
				require.Equal(t, c.stays, strings.Contains(log.String(), "level=ERROR"))
				require.Equal(t, c.stays, n.alarms.Raised(alarm.HistoryGap))
				require.Contains(t, log.String(), "level=WARN")
			})
		})
	}
}
