package durable

import (
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// others are the permissions of users who are neither a file's owner nor in its group.
const others fs.FileMode = 0o007

// KeepFromOthers closes every file and folder that this process makes from now on to other users, wherever it lies.
func KeepFromOthers() {
	masking.Lock()
	defer masking.Unlock()
	syscall.Umask(syscall.Umask(0o077) | int(others))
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
