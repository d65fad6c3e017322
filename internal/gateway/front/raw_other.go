//go:build !linux

package front

import "syscall"

func readNow(fd uintptr, buffer []byte) (int, error) { return syscall.Read(int(fd), buffer) }

func writeNow(fd uintptr, data []byte) (int, error) { return syscall.Write(int(fd), data) }
