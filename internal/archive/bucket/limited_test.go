package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/wait"
)

func folderThat(before errorfs.InjectorFunc) *Limited {
	return &Limited{Bucket: Folder{Dir: "srv/mount/history", FS: errorfs.Wrap(vfs.NewMem(), before)}}
}

func TestWhatHungRequestsKeepIsBounded(t *testing.T) {
	for name, c := range map[string]struct {
		objects, bytes int
		mostHung       int64
		takesEmpty     bool // only writes with data hang
	}{
		"one object":              {1, 1 << 20, 5, false},
		"many large objects":      {2000, 16 << 20, 16, false},
		"only many large objects": {2000, 16 << 20, 16, true},
		"many small objects":      {2000, 1, 1024, false},
		"only many small objects": {2000, 1, 1024, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen, thaw := context.WithCancel(t.Context())
				defer thaw()
				var hung atomic.Int64
				in, data := folderThat(func(op errorfs.Op) error {
					if op.Kind != errorfs.OpCreate || frozen.Err() != nil || c.takesEmpty && strings.Contains(op.Path, emptyObject) {
						return nil
					}
					hung.Add(1)
					<-frozen.Done()
					return errorfs.ErrInjected // or all their data would now fill the disk, which is in memory
				}), make([]byte, c.bytes)
				for try := range 2000 {
					require.Error(t, in.Put(t.Context(), fmt.Sprint(try%c.objects), data))
					time.Sleep(15 * time.Second)
				}
				require.LessOrEqual(t, hung.Load(), c.mostHung)
				thaw()
				synctest.Wait()
				require.NoError(t, in.Put(t.Context(), "0", data))
			})
		})
	}
}

func TestRequestsThatNeverReturnDoNotStopADiskThatIsMountedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gone atomic.Bool
		in := folderThat(func(errorfs.Op) error {
			if gone.Load() {
				<-t.Context().Done()
			}
			return nil
		})
		gone.Store(true)
		for range 100 {
			go func() { _ = in.Put(t.Context(), "name", nil) }()
		}
		time.Sleep(time.Minute)
		gone.Store(false)
		time.Sleep(5 * time.Minute)
		require.NoError(t, in.Put(t.Context(), "name", nil))
	})
}

func TestAPatientReadHearsTheVerdictThoughAnEarlierOneIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := folderThat(func(errorfs.Op) error {
			wait.For(t.Context(), 13*time.Second)
			return errorfs.ErrInjected
		})
		_, err := in.Get(t.Context(), "name", 0, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		_, err = in.GetPatiently(t.Context(), "name", 0, 1)
		require.ErrorIs(t, err, ErrUnreadable)
	})
}

// A narrowLink echoes a request's body, and takes a second for each 32 KiB either way.
type narrowLink struct {
	io.Reader
	ctx context.Context
}

func (narrowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	sent, err := io.ReadAll(narrowLink{request.Body, request.Context()})
	return &http.Response{Body: io.NopCloser(narrowLink{bytes.NewReader(sent), request.Context()})}, err
}

func (l narrowLink) Read(data []byte) (int, error) {
	n, err := l.Reader.Read(data[:min(len(data), 32<<10)])
	if !wait.For(l.ctx, time.Duration(n)*time.Second/(32<<10)) {
		return 0, l.ctx.Err()
	}
	return n, err
}

func TestARequestThatGetsOnIsNotCutOff(t *testing.T) {
	t.Run("slow syncs", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			in := folderThat(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync {
					wait.For(t.Context(), 9*time.Second)
				}
				return nil
			})
			require.NoError(t, in.Put(t.Context(), "segments/0/manifest", []byte{1}))
			require.NoError(t, in.Sync(t.Context(), "segments/0"))
		})
	})
	t.Run("a narrow link", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const objectBytes = 2 << 20
			back, err := within(t.Context(), new(Limited), kind{}, timeFor(objectBytes), func(ctx context.Context) ([]byte, error) {
				request := &http.Request{Header: http.Header{"Range": {"bytes=0-"}}, ContentLength: objectBytes, Body: io.NopCloser(bytes.NewReader(make([]byte, objectBytes)))}
				response, err := steppingTransport{narrowLink{}}.RoundTrip(request.WithContext(ctx))
				if err != nil {
					return nil, err
				}
				defer response.Body.Close()
				return io.ReadAll(response.Body)
			})
			require.NoError(t, err)
			require.Len(t, back, objectBytes)
		})
	})
}

func TestAFrozenMountKeepsTheDataOfOneWriteHoweverManyFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen, thaw := context.WithCancel(t.Context())
		defer thaw()
		in, data := folderThat(func(errorfs.Op) error { <-frozen.Done(); return nil }), make([]byte, 1<<20)
		for try := range 200 {
			require.Error(t, in.Put(t.Context(), fmt.Sprint(try), data))
			time.Sleep(15 * time.Second)
		}
		synctest.Wait()
		require.Equal(t, len(data), in.lanes.hungBytes)
		thaw()
		synctest.Wait()
		require.NoError(t, in.Put(t.Context(), "later", data))
	})
}
