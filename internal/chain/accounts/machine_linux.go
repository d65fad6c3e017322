package accounts

import "golang.org/x/sys/unix"

// preferHugePages spares a page-table walk on most lookups, which are random.
func preferHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only advice
}

// avoidHugePages is for memory of which little may ever be touched.
func avoidHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // only advice
}
