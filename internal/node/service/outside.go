package service

import (
	"path/filepath"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// bucketIsOutside reports whether a gateway's bucket would stay as it is if the disk of its data were rolled back. A mount that
// hangs must not keep the gateway from starting, so one that is slow to answer does not count for now.
func (c *Config) bucketIsOutside() bool {
	if c.Archive.Bucket == "" {
		return false
	}
	if c.Archive.Outside || bucket.IsS3(c.Archive.Bucket) {
		return true
	}
	data, known := nearestDevice(c.Data)
	var other uint64
	var found bool
	return known && wait.AtMost(time.Second, func() { other, found = nearestDevice(c.Archive.Bucket) }) && found && other != data
}

// nearestDevice returns the device of as much of a path as exists.
func nearestDevice(path string) (device uint64, known bool) {
	path = absolute(path)
	if device, known = deviceOf(path); known || filepath.Dir(path) == path {
		return device, known
	}
	return nearestDevice(filepath.Dir(path))
}
