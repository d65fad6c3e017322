//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCache does nothing here.
func DropCache(vfs.File, int64, int64) error { return nil }
