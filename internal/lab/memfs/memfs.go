// Package memfs is a file system in memory that knows what has been synced, so that a test can see what
// a power loss would leave. It has one root, from which relative paths start too.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/tallyport/quillway/internal/sys/vfs"
)

// pageBytes is how much of a file reaches the disk, or fails to, as one.
const pageBytes = 4096

// FS is a vfs.FS. It is safe for concurrent use.
type FS struct {
	mu     sync.RWMutex // guards every node too
	root   *node
	locked map[string]bool
}

// A node is a folder or a file.
type node struct {
	names, syncedNames map[string]*node // nil for a file

	data        []byte
	syncedBytes int            // the length of data at the last sync
	syncedPages map[int][]byte // by offset: what the pages held then, if they have been written since
}

func newFolder() *node { return &node{names: map[string]*node{}, syncedNames: map[string]*node{}} }

// New returns an empty file system.
func New() *FS { return &FS{root: newFolder(), locked: map[string]bool{}} }

// Crash returns a new file system, with only what has been synced.
func (m *FS) Crash() *FS { return m.CrashKeeping(0, nil) }

// CrashKeeping is Crash, except that each unsynced page, new name and removal has a chance to survive.
func (m *FS) CrashKeeping(percent int, random *rand.Rand) *FS {
	m.mu.RLock()
	defer m.mu.RUnlock()
	after := New()
	after.root = m.root.crash(func() bool { return percent > 0 && random.IntN(100) < percent })
	return after
}

func (n *node) crash(survives func() bool) *node {
	if n.names == nil {
		return n.crashFile(survives)
	}
	names := maps.Clone(n.syncedNames)
	for _, name := range slices.Sorted(maps.Keys(n.names)) { // in order, so that a seed replays
		if survives() {
			names[name] = n.names[name]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(n.syncedNames)) {
		// A file that was renamed keeps at least one of its names.
		if n.names[name] == nil && countNames(names, names[name]) > countNames(n.names, names[name]) && survives() {
			delete(names, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		names[name] = names[name].crash(survives)
	}
	return &node{names: names, syncedNames: maps.Clone(names)}
}

func countNames(names map[string]*node, of *node) (count int) {
	for _, n := range names {
		if n == of {
			count++
		}
	}
	return count
}

func (n *node) crashFile(survives func() bool) *node {
	after := new(node)
	after.write(n.data[:n.syncedBytes], 0)
	for offset, page := range n.syncedPages {
		after.write(page, offset)
	}
	for offset := 0; offset < len(n.data); offset += pageBytes {
		if survives() {
			after.write(n.data[offset:min(offset+pageBytes, len(n.data))], offset)
		}
	}
	after.sync()
	return after
}

func (n *node) write(p []byte, offset int) {
	end := offset + len(p)
	for page := offset - offset%pageBytes; page < min(end, n.syncedBytes); page += pageBytes {
		if n.syncedPages[page] == nil {
			n.syncedPages[page] = slices.Clone(n.data[page:min(page+pageBytes, n.syncedBytes)])
		}
	}
	n.data = append(n.data, make([]byte, max(0, end-len(n.data)))...)
	copy(n.data[offset:], p)
}

func (n *node) sync() {
	n.syncedNames, n.syncedBytes, n.syncedPages = maps.Clone(n.names), len(n.data), map[int][]byte{}
}

func split(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

func failure(op, name string, err error) error { return &fs.PathError{Op: op, Path: name, Err: err} }

// find returns the node at a path. The caller holds m.mu.
func (m *FS) find(name string) (*node, error) {
	n := m.root
	for _, step := range split(name) {
		if n.names == nil {
			return nil, failure("open", name, syscall.ENOTDIR)
		}
		if n = n.names[step]; n == nil {
			return nil, failure("open", name, syscall.ENOENT)
		}
	}
	return n, nil
}

// namesIn returns the entries of a folder. The caller holds m.mu.
func (m *FS) namesIn(dir string) (map[string]*node, error) {
	folder, err := m.find(dir)
	if err != nil {
		return nil, err
	}
	if folder.names == nil {
		return nil, failure("open", dir, syscall.ENOTDIR)
	}
	return folder.names, nil
}

// Create implements vfs.FS.
func (m *FS) Create(name string) (vfs.File, error) { return m.openToWrite(name, true) }

// OpenReadWrite implements vfs.FS.
func (m *FS) OpenReadWrite(name string) (vfs.File, error) { return m.openToWrite(name, false) }

func (m *FS) openToWrite(name string, afresh bool) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names, err := m.namesIn(path.Dir(name))
	if err != nil {
		return nil, err
	}
	base := path.Base(name)
	if n := names[base]; n != nil && n.names != nil {
		return nil, failure("open", name, syscall.EISDIR)
	} else if n == nil || afresh {
		names[base] = new(node)
	}
	return &file{fs: m, name: name, node: names[base], writable: true}, nil
}

// Open implements vfs.FS.
func (m *FS) Open(name string) (vfs.File, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	n, err := m.find(name)
	if err != nil {
		return nil, err
	}
	return &file{fs: m, name: name, node: n}, nil
}

// Stat implements vfs.FS.
func (m *FS) Stat(name string) (fs.FileInfo, error) {
	f, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	return f.Stat()
}

// Rename implements vfs.FS.
func (m *FS) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(from)
	if err != nil {
		return err
	}
	names, err := m.namesIn(path.Dir(to))
	if err != nil {
		return err
	}
	m.unlink(from)
	names[path.Base(to)] = n
	return nil
}

func (m *FS) unlink(name string) {
	names, _ := m.namesIn(path.Dir(name))
	delete(names, path.Base(name))
}

// Remove implements vfs.FS.
func (m *FS) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(name)
	if err != nil {
		return err
	}
	if len(n.names) > 0 {
		return failure("remove", name, syscall.ENOTEMPTY)
	}
	m.unlink(name)
	return nil
}

// RemoveAll implements vfs.FS.
func (m *FS) RemoveAll(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unlink(path.Clean(name))
	return nil
}

// MkdirAll implements vfs.FS.
func (m *FS) MkdirAll(dir string, _ fs.FileMode) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.root
	for _, step := range split(dir) {
		if n.names[step] == nil {
			n.names[step] = newFolder()
		}
		if n = n.names[step]; n.names == nil {
			return failure("mkdir", dir, syscall.ENOTDIR)
		}
	}
	return nil
}

// List implements vfs.FS.
func (m *FS) List(dir string) ([]string, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	names, err := m.namesIn(dir)
	return slices.Collect(maps.Keys(names)), err
}

// Lock implements vfs.FS.
func (m *FS) Lock(name string) (io.Closer, error) {
	if _, err := m.OpenReadWrite(name); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked[name] {
		return nil, syscall.EWOULDBLOCK
	}
	m.locked[name] = true
	return lock{m, name}, nil
}

type lock struct {
	fs   *FS
	name string
}

func (l lock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locked, l.name)
	return nil
}

// Space implements vfs.FS.
func (*FS) Space(string) (vfs.Space, error) { return vfs.Space{}, errors.ErrUnsupported }
