package watchdog

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk times the calls that wait for a device. Pebble's own checks leave out reads, and panic if two goroutines write to one file.
func Disk(under vfs.FS, timer *Timer) vfs.FS { return disk{under, timer} }

type disk struct {
	vfs.FS
	timer *Timer
}

func (d disk) wrap(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened, d.timer}, nil
}

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer d.timer.End(d.timer.Begin())
	return d.wrap(d.FS.Create(name, category))
}

func (d disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer d.timer.End(d.timer.Begin())
	return d.wrap(d.FS.Open(name, options...))
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer d.timer.End(d.timer.Begin())
	return d.wrap(d.FS.OpenReadWrite(name, category, options...))
}

func (d disk) OpenDir(name string) (vfs.File, error) {
	defer d.timer.End(d.timer.Begin())
	return d.wrap(d.FS.OpenDir(name))
}

func (d disk) Rename(from, to string) error {
	defer d.timer.End(d.timer.Begin())
	return d.FS.Rename(from, to)
}

func (d disk) Remove(name string) error {
	defer d.timer.End(d.timer.Begin())
	return d.FS.Remove(name)
}

func (d disk) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	timer *Timer
}

func (f file) Read(p []byte) (int, error) {
	defer f.timer.End(f.timer.Begin())
	return f.File.Read(p)
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	defer f.timer.End(f.timer.Begin())
	return f.File.ReadAt(p, offset)
}

func (f file) Write(p []byte) (int, error) {
	defer f.timer.End(f.timer.Begin())
	return f.File.Write(p)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	defer f.timer.End(f.timer.Begin())
	return f.File.WriteAt(p, offset)
}

func (f file) Sync() error {
	defer f.timer.End(f.timer.Begin())
	return f.File.Sync()
}

func (f file) SyncData() error {
	defer f.timer.End(f.timer.Begin())
	return f.File.SyncData()
}

func (f file) SyncTo(length int64) (bool, error) {
	defer f.timer.End(f.timer.Begin())
	return f.File.SyncTo(length)
}
