//go:build !linux && !darwin

package register

import "github.com/tallyport/quillway/internal/sys/vfs"

func originOf(vfs.File) origin { return origin{} }
