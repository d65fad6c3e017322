package vfs

import "golang.org/x/sys/unix"

func (f osFile) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

func blockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Frsize) }
