// Package faulty wraps a file system, so that a test can watch, delay or fail each call.
package faulty

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/tallyport/quillway/internal/sys/vfs"
)

// ErrInjected is for tests to fail calls with.
var ErrInjected = errors.New("injected error")

// An Op is a call that is about to be made.
type Op struct {
	Kind   Kind
	Path   string
	Offset int64 // of ReadAt and WriteAt
}

// A Kind names a method of a file system or a file.
type Kind int

// The kinds. Open stands for OpenReadWrite too, and Remove for RemoveAll.
const (
	Open Kind = iota
	Stat
	List
	Space
	Read
	ReadAt
	Create
	Rename
	Remove
	MkdirAll
	Lock
	Write
	WriteAt
	Sync
	SyncData
)

// Writes reports whether such a call changes the disk.
func (k Kind) Writes() bool { return k >= Create }

// A Fault sees each call first. If it returns an error, the call is not made and fails with that.
type Fault func(Op) error

// A Toggle fails every call while it is on.
type Toggle struct{ on atomic.Bool }

// On starts the failures.
func (t *Toggle) On() { t.on.Store(true) }

// Off ends them.
func (t *Toggle) Off() { t.on.Store(false) }

// Fault is for Wrap.
func (t *Toggle) Fault(Op) error {
	if t.on.Load() {
		return ErrInjected
	}
	return nil
}

// Wrap puts a fault before every call of a file system and its files, but for Close.
func Wrap(inner vfs.FS, fault Fault) vfs.FS { return disk{inner, fault} }

func (fault Fault) do(op Op, call func() error) error {
	if err := fault(op); err != nil {
		return err
	}
	return call()
}

func get[T any](fault Fault, op Op, call func() (T, error)) (none T, err error) {
	if err := fault(op); err != nil {
		return none, err
	}
	return call()
}

type disk struct {
	inner vfs.FS
	fault Fault
}

func onPath[T any](d disk, kind Kind, name string, call func(string) (T, error)) (T, error) {
	return get(d.fault, Op{Kind: kind, Path: name}, func() (T, error) { return call(name) })
}

func (d disk) open(kind Kind, name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	f, err := onPath(d, kind, name, open)
	if err != nil {
		return nil, err
	}
	return file{f, name, d.fault}, nil
}

func (d disk) Create(name string) (vfs.File, error) { return d.open(Create, name, d.inner.Create) }
func (d disk) Open(name string) (vfs.File, error)   { return d.open(Open, name, d.inner.Open) }

func (d disk) OpenReadWrite(name string) (vfs.File, error) {
	return d.open(Open, name, d.inner.OpenReadWrite)
}

func (d disk) Stat(name string) (fs.FileInfo, error) { return onPath(d, Stat, name, d.inner.Stat) }
func (d disk) List(dir string) ([]string, error)     { return onPath(d, List, dir, d.inner.List) }
func (d disk) Lock(name string) (io.Closer, error)   { return onPath(d, Lock, name, d.inner.Lock) }
func (d disk) Space(dir string) (vfs.Space, error)   { return onPath(d, Space, dir, d.inner.Space) }

func (d disk) Rename(from, to string) error {
	return d.fault.do(Op{Kind: Rename, Path: from}, func() error { return d.inner.Rename(from, to) })
}

func (d disk) Remove(name string) error {
	return d.fault.do(Op{Kind: Remove, Path: name}, func() error { return d.inner.Remove(name) })
}

func (d disk) RemoveAll(name string) error {
	return d.fault.do(Op{Kind: Remove, Path: name}, func() error { return d.inner.RemoveAll(name) })
}

func (d disk) MkdirAll(dir string, perm fs.FileMode) error {
	return d.fault.do(Op{Kind: MkdirAll, Path: dir}, func() error { return d.inner.MkdirAll(dir, perm) })
}

type file struct {
	vfs.File
	path  string
	fault Fault
}

func (f file) op(kind Kind) Op { return Op{Kind: kind, Path: f.path} }

func (f file) Stat() (fs.FileInfo, error) { return get(f.fault, f.op(Stat), f.File.Stat) }
func (f file) Sync() error                { return f.fault.do(f.op(Sync), f.File.Sync) }
func (f file) SyncData() error            { return f.fault.do(f.op(SyncData), f.File.SyncData) }

func (f file) Read(p []byte) (int, error) {
	return get(f.fault, f.op(Read), func() (int, error) { return f.File.Read(p) })
}

func (f file) Write(p []byte) (int, error) {
	return get(f.fault, f.op(Write), func() (int, error) { return f.File.Write(p) })
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	return get(f.fault, Op{ReadAt, f.path, offset}, func() (int, error) { return f.File.ReadAt(p, offset) })
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	return get(f.fault, Op{WriteAt, f.path, offset}, func() (int, error) { return f.File.WriteAt(p, offset) })
}
