package catchup

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
