package recent

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A fakeChain has the same transfers in every block.
type fakeChain struct {
	height, released uint64
	transfers        []ledger.Transfer
}

func (c *fakeChain) Tip() *ledger.Tip {
	signed, _ := c.Signed(c.height)
	return &ledger.Tip{Signed: *signed}
}

func (c *fakeChain) Signed(height uint64) (*ledger.Signed, error) {
	block, err := c.Block(height)
	return &ledger.Signed{Head: block.Head}, err
}

func (c *fakeChain) Block(height uint64) (*ledger.Block, error) {
	header := ledger.Header{Height: height, Count: uint32(len(c.transfers)), TransferRoot: ledger.TransferRoot(c.transfers)}
	block := &ledger.Block{Head: ledger.Head{Header: header}, Transfers: c.transfers}
	block.Extras = block.HashExtras()
	return block, nil
}

func (c *fakeChain) Released() uint64 { return c.released }

func chainOf(transfers int) *fakeChain {
	c := new(fakeChain)
	for nonce := range transfers {
		c.transfers = append(c.transfers, ledger.Payment{To: ledger.Key{1}, Amount: 1, Nonce: uint64(nonce)}.Sign(ledger.Hash{}, ledger.DevKey(0)))
	}
	return c
}

func (c *fakeChain) growTo(t *testing.T, l *Log, height uint64) {
	for c.height < height {
		c.height++
		require.NoError(t, l.Save())
	}
}

func (c *fakeChain) isIn(l *Log, height uint64) bool {
	signed := l.Signed(height)
	return signed != nil && l.Block(height, signed.Hash()) != nil
}

func TestBlocksStayUntilTheKeepersHaveThemAndSurviveAPowerLoss(t *testing.T) {
	disk, c := vfs.NewCrashableMem(), chainOf(2)
	l, err := Open(disk, "votes", c)
	require.NoError(t, err)
	c.growTo(t, l, 100)
	c.released = 64
	c.growTo(t, l, 130)

	l, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "votes", c)
	require.NoError(t, err)
	require.EqualValues(t, 130, l.Top())
	for height := uint64(1); height <= 130; height++ {
		require.Equal(t, height >= 64, c.isIn(l, height), "block %d", height)
	}
}

// A smallDisk counts only the log's files against its size.
type smallDisk struct {
	vfs.FS
	bytes uint64
}

func (d smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: d.bytes, AvailBytes: d.bytes}
	names, err := d.List(dir)
	for _, name := range names {
		info, _ := d.Stat(d.PathJoin(dir, name))
		usage.AvailBytes -= uint64(info.Size())
	}
	return usage, err
}

func TestADeadBucketLeavesMostOfTheDiskFreeAndTheNewestBlocksSaved(t *testing.T) {
	disk, c := smallDisk{vfs.NewMem(), 8 << 20}, chainOf(100)
	l, err := Open(disk, "votes", c)
	require.NoError(t, err)
	for height := uint64(50); height <= 600; height += 50 {
		c.growTo(t, l, height)
		usage, err := disk.GetDiskUsage(l.dir)
		require.NoError(t, err)
		require.Greater(t, usage.AvailBytes, disk.bytes*2/3)
		require.True(t, c.isIn(l, height) && c.isIn(l, height-40))
	}
}
