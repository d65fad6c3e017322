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

func TestAfterALongHangOfAMountEveryObjectIsTriedAsSoonAsTheNameAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hangs atomic.Bool
		in := folderThat(func(errorfs.Op) error {
			if hangs.Load() {
				<-t.Context().Done()
			}
			return nil
		})
		require.NoError(t, in.Put(t.Context(), NameObject, []byte{1}))
		nameAnswers := func() bool {
			_, err := in.Get(t.Context(), NameObject, 0, 1)
			time.Sleep(time.Second)
			return err == nil
		}
		hangs.Store(true)
		for began := time.Now(); time.Since(began) < 30*time.Minute; {
			require.Error(t, in.Put(t.Context(), "object", nil))
			require.False(t, nameAnswers())
		}
		hangs.Store(false)
		for began := time.Now(); !nameAnswers(); {
			require.Less(t, time.Since(began), 5*time.Minute)
		}
		require.NoError(t, in.Put(t.Context(), "object", nil))
	})
}

func TestAnObjectThatHasHungForHalfAnHourIsWrittenSoonAfterItIsMended(t *testing.T) {
	if knownbug.Expect(t, "it is not tried again") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		mendedAt := time.Now().Add(35 * time.Minute)
		in := folderThat(func(errorfs.Op) error {
			if time.Now().Before(mendedAt) {
				<-t.Context().Done()
			}
			return nil
		})
		for ; in.Put(t.Context(), "object", nil) != nil; time.Sleep(10 * time.Second) {
			require.Less(t, time.Since(mendedAt), 10*time.Minute, "it is not tried again")
		}
	})
}
