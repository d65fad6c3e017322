package chain

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A diskWithFree has so many bytes of a hundred free.
type diskWithFree struct {
	vfs.FS
	freeBytes uint64
}

func (d diskWithFree) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes, TotalBytes: 100}, nil
}

func TestOnlyAHalfFullDiskWithKeepersDropsBodiesThatAreNotFinal(t *testing.T) {
	twoKeepers := func(s *ledger.Settings) {
		s.Gateways = ledger.Members{{Key: ledger.KeyOf(ledger.DevKey(1))}, {Key: ledger.KeyOf(ledger.DevKey(2))}}
		s.SetKeepers(s.Gateways.Keys())
	}
	kept := newStoryOf(t, twoKeepers, draftBlock, 20, true, 200)
	for _, c := range []struct {
		story            *story
		freeBytes, first uint64
	}{{kept, 49, 2 * every}, {kept, 50, 1}, {theStory(t), 49, 1}} {
		chain := c.story.tell(t, c.story.open(t, diskWithFree{vfs.NewMem(), c.freeBytes}), 200)
		require.Equal(t, c.first, chain.FirstBody())
	}
}

func TestASignerThatIsShortOfRoomKeepsOnlyTheBodiesAboveItsNewerSnapshot(t *testing.T) {
	s := theStory(t)
	for freeBytes, first := range map[uint64]uint64{23: 3 * every, 24: 2 * every} { // its reserve is 12
		disk := diskWithFree{vfs.NewMem(), freeBytes}
		asSigner := func(config *Config) { config.KeepBodies, config.HoldForGateways = true, true }
		c := s.tell(t, s.open(t, disk, asSigner), 200)
		c.SetFinal(200)
		require.NoError(t, c.dropBodies())
		require.EqualValues(t, 1, c.FirstBody(), "the keepers have nothing yet")
		require.Equal(t, first, c.Withheld(0))
		c.Release(200)
		require.NoError(t, c.dropBodies())
		require.Equal(t, first, c.FirstBody())
		require.NoError(t, c.Close())
		require.EqualValues(t, 200, s.open(t, disk, asSigner).Tip().Height)
	}
}
