package chain

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestANodeWithTooLittleMemorySaysSoAtItsStart(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	openWithRoomFor := func(accounts uint64) error {
		_, err := Open(Config{FS: disk, Dir: "chain", Genesis: s.genesis, DeferOpening: true, MemoryBytes: accounts * memoryPerAccountBytes})
		return err
	}
	require.ErrorContains(t, openWithRoomFor(19), "this network's 20 accounts need at least 1.4 KiB")
	require.NoError(t, openWithRoomFor(20))

	require.NoError(t, s.tell(t, s.open(t, disk), every).Close())
	require.ErrorContains(t, openWithRoomFor(22), "23 accounts", "the network has grown")
	require.NoError(t, openWithRoomFor(23))
}
