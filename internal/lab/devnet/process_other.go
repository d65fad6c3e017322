//go:build !linux

package devnet

import "syscall"

// Elsewhere a frozen child is left in an orphaned process group, which the
// kernel hangs up.
func dieWithParent(*syscall.SysProcAttr) {}
