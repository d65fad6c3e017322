//go:build !linux

package child

import "syscall"

// Elsewhere a frozen child is left in an orphaned process group, which the
// kernel hangs up. Any other child outlives a lab that is killed outright.
func dieWithParent(*syscall.SysProcAttr) {}
