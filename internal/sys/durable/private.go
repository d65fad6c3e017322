package durable

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// others are the permissions of users who are neither a file's owner nor in its group.
const others fs.FileMode = 0o007

// KeepFromOthers closes every file and folder that this process makes from now on to other users, wherever it lies.
func KeepFromOthers() {
	masking.Lock()
	defer masking.Unlock()
	syscall.Umask(syscall.Umask(0o077) | int(others))
	keptFromOthers.Store(true)
}

// keptFromOthers backs the umask up, since the kernel ignores that in a folder with a default ACL.
var keptFromOthers atomic.Bool

// ModeFor returns the mode to create a file with, which after KeepFromOthers gives other users nothing.
func ModeFor(wanted fs.FileMode) fs.FileMode {
	if keptFromOthers.Load() {
		return wanted &^ others
	}
	return wanted
}

// Create is disk.Create for a file that KeepFromOthers must cover in any folder. That takes no mode, so the file is closed
// to others while it is still empty.
func Create(disk vfs.FS, path string) (vfs.File, error) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil && keptFromOthers.Load() && file.Fd() != vfs.InvalidFd {
		_ = CloseToOthers(path) // its owner is refused only by a mount that has no modes
	}
	return file, err
}

// masking is held while the umask is changed, since it can be read only by setting it.
var masking sync.Mutex

// CloseToOthers does the same for a file or folder that is there already.
func CloseToOthers(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&others == 0 {
		return err
	}
	return os.Chmod(path, info.Mode()&^others)
}
