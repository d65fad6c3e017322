package recent

import (
	"cmp"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// A fakeChain has the same transfers in every block.
type fakeChain struct {
	height, released uint64
	isQuick          bool
	transfers        []ledger.Transfer
}

func (c *fakeChain) Tip() *ledger.Tip {
	signed, _ := c.Signed(c.height)
	tip := &ledger.Tip{Signed: *signed, Settings: &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}, Genesis: &ledger.Genesis{BlockIntervalMillis: 2000}}
	if c.isQuick {
		tip.Genesis.BlockIntervalMillis = 50
	}
	return tip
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

func TestACopyThatIsTornAnywhereCostsNoEarlierOneAndNoLaterOne(t *testing.T) {
	disk, c := vfs.NewCrashableMem(), chainOf(1)
	l, err := Open(disk, "votes", c)
	require.NoError(t, err)
	c.growTo(t, l, 3)
	names, err := disk.List(l.dir)
	require.NoError(t, err)
	path := disk.PathJoin(l.dir, names[0])
	read := func() []byte {
		file, err := disk.Open(path)
		require.NoError(t, err)
		defer file.Close()
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		return data
	}
	before, branch := read(), c.branchTo(4)
	require.NoError(t, errors.Join(l.Keep(branch), l.Close()))
	after := read()
	require.Greater(t, len(after), len(before))

	for length := len(before); length < len(after); length++ {
		torn := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, durable.WriteFile(torn, path, after[:length]))
		l, err := Open(torn, "votes", c)
		require.NoError(t, err)
		require.NoError(t, l.Keep(branch))
		l, err = Open(torn.CrashClone(vfs.CrashCloneCfg{}), "votes", c)
		require.NoError(t, err)
		require.True(t, c.isIn(l, 1) && c.isIn(l, 3) && l.Find(branch[0].Hash()) != nil, "torn at byte %d", length)
	}
}

// A crampedDisk has no room until it is given some.
type crampedDisk struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (d crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.freeBytes.Load()}, nil
}

func TestACopyAheadThatFoundNoRoomFailsNoLockOnceThereIsRoom(t *testing.T) {
	disk, c := crampedDisk{vfs.NewMem(), new(atomic.Uint64)}, chainOf(2)
	l, err := Open(disk, "votes", c)
	require.NoError(t, err)
	branch := c.branchTo(1)
	l.Begin(branch[0])
	l.begun.Wait()
	require.ErrorIs(t, l.Keep(branch), ErrNoRoom)
	disk.freeBytes.Store(1 << 30)
	require.NoError(t, l.Keep(branch))
	require.NotNil(t, l.Find(branch[0].Hash()))
}

func TestAFailedCopyAheadFailsTheNextLock(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		c, failing := chainOf(2), &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind {
				return errorfs.ErrInjected
			}
			return nil
		})}
		l, err := Open(errorfs.Wrap(vfs.NewMem(), failing), "votes", c)
		require.NoError(t, err)
		branch := c.branchTo(1)
		failing.On()
		l.Begin(branch[0])
		l.begun.Wait()
		require.Error(t, l.writes[0].wait())
		failing.Off()
		require.ErrorIs(t, l.Keep(branch), errorfs.ErrInjected)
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

func TestTheLogKeepsEveryBlockHoweverLongTheBucketsAreDead(t *testing.T) {
	if knownbug.Expect(t, "the last copy outside data is gone") {
		return
	}
	c := chainOf(100)
	l, err := Open(smallDisk{vfs.NewMem(), 8 << 20}, "votes", c)
	require.NoError(t, err)
	for height := uint64(50); height <= 800; height += 10 {
		c.growTo(t, l, height)
	}
	require.True(t, c.isIn(l, 1), "the last copy outside data is gone")
}

func TestADeadBucketLetsTheLogUseItsRoomAndIsToldOfLongBeforeABlockGoes(t *testing.T) {
	disk, c := smallDisk{vfs.NewMem(), 8 << 20}, chainOf(100)
	l, err := Open(disk, "votes", c)
	require.NoError(t, err)
	var toldAt, droppedAt uint64
	for height := uint64(50); height <= 800; height += 10 {
		c.growTo(t, l, height)
		usage, err := disk.GetDiskUsage(l.dir)
		require.NoError(t, err)
		require.Greater(t, usage.AvailBytes, disk.bytes/5, "the chain may share the disk")
		require.True(t, c.isIn(l, height) && c.isIn(l, height-40))
		require.True(t, c.isIn(l, 1) || usage.AvailBytes < disk.bytes*2/5, "a block went with %d bytes free", usage.AvailBytes)
		require.False(t, l.IsShortOfRoom(height-40), "a keeper has all but those")
		if l.IsShortOfRoom(1) {
			toldAt = cmp.Or(toldAt, height)
		} else {
			require.Zero(t, toldAt)
		}
		if !c.isIn(l, 1) {
			droppedAt = cmp.Or(droppedAt, height)
		}
	}
	require.NotZero(t, toldAt)
	require.Less(t, toldAt, droppedAt*3/5)
}

func TestADeadBucketLeavesMostOfTheDiskFreeIfNoKeeperIsAwaited(t *testing.T) {
	disk, c := smallDisk{vfs.NewMem(), 8 << 20}, chainOf(100)
	l, err := Open(disk, "votes", c)
	require.NoError(t, err)
	l.SetAwaitsKeepers(false)
	for height := uint64(50); height <= 600; height += 50 {
		c.growTo(t, l, height)
		usage, err := disk.GetDiskUsage(l.dir)
		require.NoError(t, err)
		require.Greater(t, usage.AvailBytes, disk.bytes*2/3)
		require.True(t, c.isIn(l, height) && c.isIn(l, height-40))
	}
}

func (c *fakeChain) branchTo(height uint64) (branch []*ledger.Block) {
	for h := c.height + 1; h <= height; h++ {
		block, _ := c.Block(h)
		branch = append(branch, block)
	}
	return branch
}

func TestALockHasItsWholeBranchSavedAndEveryCertificateBelowItsWindow(t *testing.T) {
	for _, depth := range []uint64{1, 2, 7, ledger.MaxWindow} {
		disk, c := vfs.NewCrashableMem(), chainOf(2)
		c.isQuick = depth > 1
		l, err := Open(disk, "votes", c)
		require.NoError(t, err)
		for ; c.height < 40; c.height++ {
			branch := c.branchTo(c.height + depth)
			if c.height%3 == 0 {
				l.Begin(branch[len(branch)-1])
				l.begun.Wait()
			}
			require.NoError(t, l.Keep(branch))
			left, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "votes", c)
			require.NoError(t, err)
			require.GreaterOrEqual(t, left.Top()+c.Tip().Window(), c.height+depth)
			for height := uint64(1); height <= c.height+depth; height++ {
				block, _ := c.Block(height)
				require.NotNil(t, left.Find(block.Hash()), "block %d, at a tip of %d", height, c.height)
				require.Equal(t, height <= left.Top(), left.Signed(height) != nil)
			}
		}
	}
}

func TestABlockAndItsCertificateCostOneSyncAndALockNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int32
		c := chainOf(2)
		c.isQuick = true
		l, err := Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				syncs.Add(1)
			}
			return nil
		})), "votes", c)
		require.NoError(t, err)
		for height := uint64(1); height <= 100; height++ {
			l.Begin(c.branchTo(height)[height-c.height-1])
			synctest.Wait()
			if c.height = height - min(height, 6); height > 2 {
				require.NoError(t, l.Keep(c.branchTo(height-2)))
			}
		}
		require.EqualValues(t, 100, syncs.Load())
	})
}

func withSlowSyncs(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Second)
		}
		return nil
	}))
}

func TestALockWhoseBranchSpansTwoFilesWaitsForOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeChain{isQuick: true, height: blocksPerFile - 3}
		l, err := Open(withSlowSyncs(vfs.NewMem()), "votes", c)
		require.NoError(t, err)
		began := time.Now()
		require.NoError(t, l.Keep(c.branchTo(blocksPerFile+2)))
		require.Equal(t, time.Second, time.Since(began))
	})
}

// The power failed in a write that spanned two files, and only the later was saved. The chain lost those blocks too.
func TestALockWaitsForCertificatesThatAPowerLossLeftOutBelowTheTop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, c := vfs.NewCrashableMem(), &fakeChain{isQuick: true}
		l, err := Open(disk, "votes", c)
		require.NoError(t, err)
		c.growTo(t, l, blocksPerFile+2)
		require.NoError(t, errors.Join(l.Close(), disk.Remove("votes/recent/000000000000.log")))

		c.height = 0
		l, err = Open(withSlowSyncs(disk), "votes", c)
		require.NoError(t, err)
		branch := c.branchTo(ledger.MaxWindow + 2)
		for _, block := range branch {
			l.Begin(block)
		}
		l.begun.Wait()
		require.NoError(t, l.records.Append())
		c.height = 2
		require.NoError(t, l.Keep(branch[2:]))
		left, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "votes", c)
		require.NoError(t, err)
		require.True(t, c.isIn(left, 1) && c.isIn(left, 2))
	})
}

func TestRivalsAreCopiedOnlyAFewTimesBeforeALock(t *testing.T) {
	c := chainOf(2)
	l, err := Open(vfs.NewMem(), "votes", c)
	require.NoError(t, err)
	for i := range uint64(2 * mostUnlocked) {
		rival := c.branchTo(1)[0]
		rival.TimeMillis = i
		l.Begin(rival)
		l.begun.Wait()
		require.NoError(t, l.records.Append())
		require.Equal(t, i < mostUnlocked, l.Find(rival.Hash()) != nil)
	}
	locked := c.branchTo(1)
	locked[0].TimeMillis = 99
	require.NoError(t, l.Keep(locked))
	require.NotNil(t, l.Find(locked[0].Hash()))
}

// The blocks of a whole window may be copied before any of them is signed, and so take no certificate along.
func TestALockSavesTheCertificatesThatNoBlockHasTakenAlong(t *testing.T) {
	c := chainOf(2)
	l, err := Open(vfs.NewMem(), "votes", c)
	require.NoError(t, err)
	for _, block := range c.branchTo(3) {
		l.Begin(block)
	}
	l.begun.Wait()
	c.height = 2
	require.NoError(t, l.Keep(c.branchTo(3)))
	require.NotNil(t, l.Signed(2))
}

func TestTheVotesCoverADeadBucketForAQuarterOfAnHourOfEmptyQuickBlocks(t *testing.T) {
	const blocksInAMinute = 1200
	c := &fakeChain{isQuick: true}
	l, err := Open(vfs.NewMem(), "votes", c)
	require.NoError(t, err)
	c.growTo(t, l, 15*blocksInAMinute)
	require.True(t, c.isIn(l, 1), "the first block is gone")
}
