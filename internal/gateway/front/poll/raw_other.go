//go:build !linux || race

package poll

import "syscall"

// The race detector learns from these calls that a read comes after the write that it sees.

// ReadNow is the system call read.
func ReadNow(fd uintptr, buffer []byte) (int, error) { return syscall.Read(int(fd), buffer) }

// WriteNow is the system call write.
func WriteNow(fd uintptr, data []byte) (int, error) { return syscall.Write(int(fd), data) }
