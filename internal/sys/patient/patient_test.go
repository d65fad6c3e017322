package patient_test

import (
	"context"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/patient"
)

// A tight disk takes one byte of each write while it is full, and refuses the rest.
type tight struct {
	vfs.FS
	full     atomic.Bool
	refusal  error
	saysFree uint64
}

func (d *tight) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.saysFree}, nil
}

func (d *tight) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &tightFile{File: file, disk: d}, err
}

type tightFile struct {
	vfs.File
	disk     *tight
	tookByte bool
}

func (f *tightFile) Write(p []byte) (n int, err error) {
	if !f.disk.full.Load() {
		return f.File.Write(p)
	} else if !f.tookByte {
		n, _ = f.File.Write(p[:1])
	}
	f.tookByte = true
	return n, f.disk.refusal
}

func TestAWriteWaitsOnlyForRoomAndThenGoesOnWhereItStopped(t *testing.T) {
	for name, c := range map[string]struct {
		refusal       error
		saysFree      uint64
		stops, begins bool
		want          error
	}{
		"a full disk":             {refusal: syscall.ENOSPC, begins: true},
		"a full quota":            {refusal: syscall.EDQUOT, saysFree: 1 << 40, begins: true},
		"a refusal with room":     {refusal: syscall.ENOSPC, saysFree: 1 << 40, begins: true},
		"a broken disk":           {refusal: syscall.EIO, begins: true, want: syscall.EIO},
		"a node that is starting": {refusal: syscall.ENOSPC, want: syscall.ENOSPC},
		"a node that is to stop":  {refusal: syscall.ENOSPC, begins: true, stops: true, want: context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			under := &tight{FS: vfs.NewMem(), refusal: c.refusal, saysFree: c.saysFree}
			disk, lasts := patient.New(under, func(int) {}), time.Hour
			if c.stops {
				lasts = time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), lasts)
			defer cancel()
			if c.begins {
				disk.Begin(ctx)
			}
			file, err := disk.Create("file", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			under.full.Store(true)
			defer time.AfterFunc(time.Minute, func() { under.full.Store(!disk.IsWaiting()) }).Stop()
			_, err = file.Write([]byte("whole"))
			require.ErrorIs(t, err, c.want, name)
			require.False(t, disk.IsWaiting())
			if c.want == nil {
				saved, err := under.Open("file")
				require.NoError(t, err)
				text, _ := io.ReadAll(saved)
				require.Equal(t, "whole", string(text))
			}
		})
	}
}
