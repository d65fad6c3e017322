package accounts

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// mapMemory returns zeroed memory that the garbage collector does not count.
// On the heap, gigabytes of accounts would let as much garbage pile up again.
func mapMemory(bytes int, huge bool) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("no room for %d MiB more of accounts; give this node more memory: %w", bytes>>20, err)
	}
	if huge {
		preferHugePages(memory)
	}
	return memory, nil
}

func unmapMemory(memory []byte) {
	_ = unix.Munmap(memory) // fails only for memory that mapMemory did not return
}

// releaseMemory gives whole pages back to the system. They stay mapped, and what they then hold means nothing.
func releaseMemory(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_DONTNEED) // only advice
}

// spread calls work for 0 to n-1 on every core, and waits.
func spread(n int, work func(i int)) {
	if n == 1 {
		work(0)
		return
	}
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				work(i)
			}
		})
	}
	workers.Wait()
}
