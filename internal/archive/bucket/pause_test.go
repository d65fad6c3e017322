package bucket

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
)

func TestAWriteThatNeverReturnedIsRepeatedWithinAMinute(t *testing.T) {
	if knownbug.Expect(t, "the bucket hangs") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		in := folderThat(func(errorfs.Op) error {
			if !mended.Load() {
				<-t.Context().Done()
			}
			return nil
		})
		require.Error(t, in.Put(t.Context(), "object", nil))
		mended.Store(true)
		time.Sleep(time.Minute)
		require.NoError(t, in.Put(t.Context(), "object", nil))
	})
}
