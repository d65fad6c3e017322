//go:build !linux || race

package front

import "syscall"

// The race detector learns from these calls that a read comes after the write that it sees.

func readNow(fd uintptr, buffer []byte) (int, error) { return syscall.Read(int(fd), buffer) }

func writeNow(fd uintptr, data []byte) (int, error) { return syscall.Write(int(fd), data) }
