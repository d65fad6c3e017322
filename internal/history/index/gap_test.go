package index

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A power loss can leave a later run's list, and not an earlier one's.
func TestARunAfterOneThatIsLostIsNotLoaded(t *testing.T) {
	disk := vfs.NewMem()
	x := open(t, disk, "index")
	for height, transfers := range []int{5000, 1} { // too unequal to be merged
		require.NoError(t, x.Add(block(uint64(height+1), transfers, 10)))
		require.NoError(t, x.Flush())
	}
	x.Close()
	parts, err := disk.List("index")
	require.NoError(t, err)
	var lists []string
	for _, part := range parts {
		names, _ := disk.List(disk.PathJoin("index", part)) // a file has none
		for _, name := range names {
			if strings.HasSuffix(name, listSuffix) {
				lists = append(lists, disk.PathJoin("index", part, name))
			}
		}
	}
	require.Len(t, lists, 2)
	require.NoError(t, disk.Remove(slices.Min(lists)))
	require.Zero(t, open(t, disk, "index").Height())
}
