//go:build linux && !race

package poll

import (
	"syscall"
	"unsafe"
)

// ReadNow and WriteNow are for a socket that never blocks, so they do not tell Go's scheduler of the call. It would otherwise
// hand the processor to another thread whenever a write took 20 µs.

// ReadNow is the system call read.
func ReadNow(fd uintptr, buffer []byte) (int, error) { return callNow(syscall.SYS_READ, fd, buffer) }

// WriteNow is the system call write.
func WriteNow(fd uintptr, data []byte) (int, error) { return callNow(syscall.SYS_WRITE, fd, data) }

func callNow(call, fd uintptr, data []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
