//go:build !linux

package vfs

import "golang.org/x/sys/unix"

func (f osFile) SyncData() error { return f.Sync() }

func blockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }
