//go:build unix

package secret

import (
	"os"
	"syscall"
)

// Owner returns the user and group that own a file, if it exists and the system has such owners.
func Owner(path string) (user, group int, ok bool) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, 0, false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return 0, 0, false
	}
	return int(stat.Uid), int(stat.Gid), true
}
