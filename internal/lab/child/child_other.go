//go:build !linux

package child

import "syscall"

// Elsewhere a frozen child is left in an orphaned process group, which the
// kernel hangs up. Any other child outlives a lab that is killed outright.
func dieWithParent(*syscall.SysProcAttr) {}

// Elsewhere Go has no call that waits for a stop and leaves an exit uncollected.
func awaitStop(int) error { return nil }
