package service

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABucketIsOutsideIfItIsS3OrOnAnotherDevice(t *testing.T) {
	dir := t.TempDir()
	cases := map[string]bool{"": false, filepath.Join(dir, "not", "made", "yet"): false, "s3://history": true}
	if runtime.GOOS == "linux" {
		cases["/proc/history"] = true
	}
	for folder, outside := range cases {
		c := Config{Data: filepath.Join(dir, "data"), Archive: ArchiveConfig{Bucket: folder}}
		require.Equal(t, outside, c.bucketIsOutside(), folder)
		c.Archive.Outside = true
		require.Equal(t, folder != "", c.bucketIsOutside(), folder)
	}
}
