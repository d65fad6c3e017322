//go:build unix

package client

import (
	"path/filepath"
	"syscall"
)

// isMountPoint reports whether a folder is known to be on another disk than its parent.
func isMountPoint(folder string) bool {
	var inner, outer syscall.Stat_t
	return syscall.Stat(folder, &inner) == nil && syscall.Stat(filepath.Dir(folder), &outer) == nil && inner.Dev != outer.Dev
}
