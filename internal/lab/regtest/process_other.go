//go:build !linux

package regtest

import "syscall"

// dieWithParent has no equivalent here, so btcd outlives a lab that is killed outright.
func dieWithParent() *syscall.SysProcAttr { return nil }
