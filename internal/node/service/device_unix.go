//go:build unix

package service

import "syscall"

func deviceOf(path string) (device uint64, known bool) {
	var stat syscall.Stat_t
	err := syscall.Stat(path, &stat)
	return uint64(stat.Dev), err == nil //nolint:unconvert // its type differs between systems
}
