package archive

import (
	"io/fs"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// A sectorDisk has files that cannot be read, until they are replaced. That is how a bad sector shows, and
// how ZFS and btrfs report a flipped bit.
type sectorDisk struct {
	vfs.FS
	bad sync.Map
}

type unreadableFile struct {
	vfs.File
	name string
}

func (f unreadableFile) ReadAt([]byte, int64) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
}

func (d *sectorDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if _, bad := d.bad.Load(strings.TrimPrefix(name, "bucket/")); bad && err == nil {
		return unreadableFile{file, name}, nil
	}
	return file, err
}

func (d *sectorDisk) Rename(from, to string) error {
	d.bad.Delete(strings.TrimPrefix(to, "bucket/"))
	return d.FS.Rename(from, to)
}

func bucketOnSectorDisk() (*testBucket, *sectorDisk) {
	disk := &sectorDisk{FS: vfs.NewMem()}
	return &testBucket{Bucket: bucket.Folder{FS: disk, Dir: "bucket"}}, disk
}

func TestAnUnreadableObjectIsDamage(t *testing.T) {
	t.Run("a manifest, at a restart", func(t *testing.T) {
		far(t, func(t *testing.T) {
			s := tell(12, 32)
			in, disk := bucketOnSectorDisk()
			before := (&story{s.genesis, s.blocks[:8*SegmentBlocks+1]}).open(t, in, "a").settle()
			disk.bad.Store(span{0, 4}.manifestName(0), true) // of a merged index, which the segments' own can replace
			before.disk.story = s
			x := before.restarted(8 * SegmentBlocks).run(s)
			time.Sleep(time.Hour)
			require.Equal(t, s.last(), x.Through(), "how far the archive answers, an hour after the restart")
			require.Empty(t, x.lost())
		})
	})
	t.Run("at the first read", func(t *testing.T) {
		far(t, func(t *testing.T) {
			in, disk := bucketOnSectorDisk()
			x := tell(1, 33).open(t, in, "a").settle()
			disk.bad.Store(in.named(span{0, 1}.folder() + "/blocks")[0], true)
			_, err := x.verifySegment(t.Context(), 0, 0)
			require.ErrorIs(t, err, ErrDamaged)
		})
	})
	t.Run("blocks that the disk still has", func(t *testing.T) {
		far(t, func(t *testing.T) {
			s := tell(8, 33)
			in, disk := bucketOnSectorDisk()
			before := s.open(t, in, "a").settle()
			disk.bad.Store(in.named(span{1, 1}.folder() + "/blocks")[0], true)
			x := before.restarted(0).run(s)
			time.Sleep(time.Hour)
			require.EqualValues(t, 8*SegmentBlocks, x.disk.released.Load(), "pruning goes on")
		})
	})
	t.Run("old blocks that a peer still has", func(t *testing.T) {
		far(t, func(t *testing.T) {
			s := tell(8, 34)
			in, disk := bucketOnSectorDisk()
			before := s.open(t, in, "a").settle()
			disk.bad.Store(in.named(span{1, 1}.folder() + "/blocks")[0], true)
			x := before.emptied().run(s)
			time.Sleep(time.Hour) // the scrub meets it seven times
			require.Empty(t, x.lost(), "segments whose transfers cannot be read; the alarms are %v", x.config.Alarms.List())
		})
	})
}

// The smaller merged indexes were deleted long ago, so a gateway that starts reads the manifest of every segment.
func TestADamagedMergedManifestDoesNotPutEveryHeadInMemory(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(16, 37), newBucket()
		written := s.open(t, in, "a").settle()
		require.NoError(t, (&merger{Archive: written.Archive}).sweep(t.Context(), written.catalog.Load()))
		in.spoil(t, span{0, 16}.manifestName(0))
		x := written.emptied()
		require.NoError(t, x.discover(t.Context()))
		require.Equal(t, 1, x.Indexes(), "its spare saves a read for each segment")
		require.NoError(t, x.check())
		require.Empty(t, x.lost())

		in.spoil(t, span{0, 16}.spareName())
		x = written.emptied()
		require.NoError(t, x.discover(t.Context()))
		require.Equal(t, 16, x.Indexes())
		for _, run := range x.catalog.Load().runs {
			require.Empty(t, run.blocks)
		}
		require.NoError(t, x.check())
		require.Empty(t, x.lost())
	})
}
