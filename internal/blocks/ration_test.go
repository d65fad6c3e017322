package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
)

func TestCallersGetLittleOfTheActingProducersUplinkUnlessItsBlockIsStuck(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		const replyBytes, askedBytes = 64 << 10, 64 << 20
		w := newWorkshop(t, story)
		draw := func() (drawnBytes int) {
			for drawnBytes < askedBytes && w.Spares(replyBytes) {
				drawnBytes += replyBytes
			}
			return drawnBytes
		}
		require.Equal(t, peer.MaxReplyBytes, draw())
		w.sealNext(t)
		time.Sleep(stuckAfter / 2)
		require.Equal(t, rationBytesPerSecond/2, draw())
		time.Sleep(stuckAfter / 2)
		require.Equal(t, askedBytes, draw())

		story.Tell(w.chain, 1)
		require.Equal(t, rationBytesPerSecond/2, draw())
		w.Lead(tenure.Lead{})
		require.Equal(t, askedBytes, draw())
	})
}
