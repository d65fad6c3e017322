//go:build !linux

package uplink

// ProgressOf can ask only Linux, so elsewhere no link is ever found to be full.
func ProgressOf(uintptr) (Progress, bool) { return Progress{}, false }
