//go:build !linux && !darwin

package register

import "github.com/cockroachdb/pebble/v2/vfs"

func originOf(vfs.File) origin { return origin{} }
