package rig

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// A hang holds up its callers while it is on, and until the node ends.
type hang struct {
	on   atomic.Bool
	life context.Context
}

func (h *hang) pass() {
	for h.on.Load() && wait.For(h.life, 50*time.Millisecond) {
	}
}

// A hungLog is a pipe that is full.
type hungLog struct {
	io.Writer
	hang *hang
}

func (l hungLog) Write(line []byte) (int, error) {
	l.hang.pass()
	return l.Writer.Write(line)
}

// A hungMount is a folder whose server does not answer. It holds up the calls with which each use of a bucket begins.
type hungMount struct {
	vfs.FS
	folder string
	hang   *hang
}

func (m hungMount) enter(path string) vfs.FS {
	if m.folder != "" && strings.HasPrefix(path, m.folder) {
		m.hang.pass()
	}
	return m.FS
}

func (m hungMount) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.enter(path).Open(path, options...)
}

func (m hungMount) OpenDir(path string) (vfs.File, error)  { return m.enter(path).OpenDir(path) }
func (m hungMount) List(path string) ([]string, error)     { return m.enter(path).List(path) }
func (m hungMount) Stat(path string) (vfs.FileInfo, error) { return m.enter(path).Stat(path) }

func (m hungMount) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return m.enter(path).GetDiskUsage(path)
}
