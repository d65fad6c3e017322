package chain

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// The wide story's snapshots have two pieces, and lie wideEvery blocks apart.
const (
	wideAccounts = 70_000
	wideEvery    = 70
)

var (
	wideOnce   sync.Once
	sharedWide *story
)

func wideStory(t testing.TB) *story {
	wideOnce.Do(func() { sharedWide = newStory(t, wideAccounts, true, 3*wideEvery) })
	require.NotNil(t, sharedWide)
	return sharedWide
}

// overwrite changes a file in place, and so under every name that it has.
func overwrite(t *testing.T, disk vfs.FS, path string, at int64, data []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, at)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func contentsOf(t *testing.T, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func halvesOf(t *testing.T, c *Chain, height uint64, index uint32) (keys, values []byte) {
	piece, err := c.SnapshotPiece(height, index)
	require.NoError(t, err)
	return accounts.Split(nil, nil, piece)
}

func TestASnapshotWritesOnlyNewKeysAndDamagedOnes(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk), every).Close())
	c := s.tell(t, s.open(t, disk), 2*every)
	_, values := halvesOf(t, c, 2*every, 0)
	require.EqualValues(t, lengthBytes+len(values), c.snapshots.writtenBytes.Load())

	overwrite(t, disk, c.snapshots.path(every, keysSuffix), 0, []byte("damage"))
	_, err := s.tell(t, c, 3*every).SnapshotPiece(3*every, 0)
	require.NoError(t, err, "it took over damaged keys, and mended them")
}

// Their sync may have failed, after which Linux shows them and never saves them.
func TestASnapshotTakesOverNoKeysFromOneThatWasNotCompleted(t *testing.T) {
	s := theStory(t)
	peer := s.tell(t, s.open(t, vfs.NewMem()), every)
	keys, values := halvesOf(t, peer, every, 0)
	openingKeyBytes := int(s.genesis.Opening.Accounts) * accounts.KeyBytes
	require.Greater(t, len(keys), openingKeyBytes)
	for name, reach := range map[string]func(*Chain){
		ownName:     func(c *Chain) { s.tell(t, c, every) },
		fetchedName: func(c *Chain) { require.NoError(t, s.install(c, peer, every)) },
	} {
		for _, completed := range []int{0, openingKeyBytes} {
			c := s.open(t, vfs.NewMem())
			if completed > 0 {
				c.snapshots.offer(c.view.Load().headState, c.view.Load().state)
				require.NoError(t, c.writeWaiting(t.Context()))
			}
			files, err := c.snapshots.create(0, name)
			require.NoError(t, err)
			overwrite(t, c.config.FS, files.keysPath, 0, keys)
			require.NoError(t, files.Close())
			c.snapshots.writtenBytes.Store(0)
			reach(c)
			require.EqualValues(t, lengthBytes+len(keys)-completed+len(values), c.snapshots.writtenBytes.Load(), name)
		}
	}
}

// withSharedKeys returns a closed chain that has two snapshots, and has dropped the blocks before them.
func withSharedKeys(t *testing.T, s *story) (*Chain, vfs.FS) {
	disk := vfs.NewMem()
	c := s.open(t, disk)
	c.SetFinal(2 * wideEvery)
	require.NoError(t, s.tell(t, c, 2*wideEvery+1).Close())
	return c, disk
}

func TestDamageToTheSharedKeysOfAnyOnePieceCostsNoBlock(t *testing.T) {
	s := wideStory(t)
	c, disk := withSharedKeys(t, s)
	older, newer := c.snapshots.path(wideEvery, keysSuffix), c.snapshots.path(2*wideEvery, keysSuffix)
	sound := contentsOf(t, disk, newer)
	for _, at := range []int64{0, keysAt(1) - diskBlockBytes, keysAt(1), int64(len(sound)) - diskBlockBytes} {
		overwrite(t, disk, older, at, make([]byte, diskBlockBytes))
		require.False(t, bytes.Equal(sound, contentsOf(t, disk, newer)), "the two are not one file")
		s.requireTrue(t, s.open(t, disk))
		require.True(t, bytes.Equal(sound, contentsOf(t, disk, newer)))
		require.EqualValues(t, 2*wideEvery+1, s.open(t, disk).Tip().Height)
	}
}

// The parity mends one piece. A second copy of the keys would mend any damage, but is 6.4 GB for a country.
func TestDamageBeyondTheParityCostsAFetchAndNoSavedBlock(t *testing.T) {
	const height, top = 2 * wideEvery, 2*wideEvery + 1
	s := wideStory(t)
	peer := s.tell(t, s.open(t, vfs.NewMem()), top)
	c, disk := withSharedKeys(t, s)
	overwrite(t, disk, c.snapshots.path(height, keysSuffix), keysAt(1)-diskBlockBytes, make([]byte, 2*diskBlockBytes))
	c = s.open(t, disk)
	require.Zero(t, c.Tip().Height, "it showed accounts that it cannot have loaded")

	in := s.begin(t, c, height)
	fetchPiece(t, in, peer, 0)
	fetchPiece(t, in, peer, 1)
	require.NoError(t, in.Finish())
	require.NoError(t, c.Close())
	c = s.open(t, disk)
	require.EqualValues(t, top, c.Tip().Height, "the block after the snapshot is still on its own disk")
	s.requireTrue(t, c)
}

// Earlier releases gave each snapshot keys of its own, and no parity.
func TestSnapshotsOfAnEarlierReleaseComeToShareTheirKeysThroughAPowerCutAtAnyStep(t *testing.T) {
	s, old := theStory(t), vfs.NewCrashableMem()
	c := s.open(t, old)
	c.SetFinal(2 * every)
	require.NoError(t, s.tell(t, c, 3*every-1).Close())
	for _, height := range []uint64{every, 2 * every} {
		rewrite(t, old, c.snapshots.path(height, keysSuffix), bytes.Clone)
		require.NoError(t, old.Remove(c.snapshots.path(height, paritySuffix)))
	}
	require.NoError(t, durable.SyncDir(old, c.snapshots.dir))
	s.atEveryCall(t, old, s.step)

	require.NoError(t, s.step(s.open(t, old)))
	overwrite(t, old, c.snapshots.path(2*every, keysSuffix), 0, []byte("damage"))
	require.True(t, bytes.HasPrefix(contentsOf(t, old, c.snapshots.path(3*every, keysSuffix)), []byte("damage")), "the two are not one file")
	require.EqualValues(t, 3*every, s.open(t, old).Tip().Height)
}

// A linklessDisk refuses hard links as exFAT does.
type linklessDisk struct{ vfs.FS }

func (linklessDisk) Link(from, to string) error {
	return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EPERM}
}

func TestSnapshotsAreTakenOnADiskWithNoHardLinks(t *testing.T) {
	s, disk := theStory(t), linklessDisk{vfs.NewMem()}
	c := s.open(t, disk)
	c.SetFinal(3 * every)
	require.NoError(t, s.tell(t, c, 3*every).Close())
	c = s.open(t, disk)
	s.requireTrue(t, c)
	require.Len(t, c.Snapshots(), keptSnapshots)
	require.EqualValues(t, 3*every, c.Tip().Height)
}

func TestADamagedParityChangesNoKey(t *testing.T) {
	s := wideStory(t)
	c, disk := withSharedKeys(t, s)
	keys, parity := c.snapshots.path(wideEvery, keysSuffix), c.snapshots.path(wideEvery, paritySuffix)
	overwrite(t, disk, keys, 0, []byte("damage"))
	overwrite(t, disk, parity, 1000, []byte("damage"))
	before, damaged, random := contentsOf(t, disk, keys), contentsOf(t, disk, parity), rand.New(rand.NewPCG(5, 5))
	for range 20 {
		require.Error(t, c.snapshots.mendKeys(wideEvery))
		require.True(t, bytes.Equal(before, contentsOf(t, disk, keys)))
		damaged[random.IntN(4+2*keySumBytes)] ^= 1 << random.IntN(8)
		require.NoError(t, durable.WriteFile(disk, parity, damaged[:len(damaged)>>random.IntN(24)]))
	}
	require.EqualValues(t, 2*wideEvery+1, s.open(t, disk).Tip().Height, "the other snapshot has a parity too")
}

func (s *story) begin(t *testing.T, c *Chain, height uint64) *Install {
	require.NoError(t, c.AddHeads(s.signed[c.Tip().Height+1:height+1]))
	in, err := c.BeginInstall(height)
	require.NoError(t, err)
	return in
}

// fetchPiece returns how many bytes the peer sent.
func fetchPiece(t *testing.T, in *Install, peer *Chain, index uint32) int {
	reply, err := peer.SnapshotDifference(in.to.tip.Height, index, in.Summary(index))
	require.NoError(t, err)
	require.NoError(t, in.Put(index, reply))
	return len(reply)
}

// What a peer sends of a full piece.
const (
	changesOnly = 1 << 10
	valuesOnly  = accounts.PieceKeyBytes / 4
)

func TestAnInstallGoesOnFromWhatAnEarlierOneLeft(t *testing.T) {
	s := wideStory(t)
	early, late := s.tell(t, s.open(t, vfs.NewMem()), 2*wideEvery), s.tell(t, s.open(t, vfs.NewMem()), 3*wideEvery)
	for name, next := range map[string]struct {
		peer      *Chain
		height    uint64
		mostBytes int
	}{
		"the same snapshot": {early, wideEvery, changesOnly},
		"the next":          {early, 2 * wideEvery, changesOnly},
		"a later one":       {late, 3 * wideEvery, valuesOnly},
	} {
		disk := vfs.NewCrashableMem()
		c := s.open(t, disk)
		in := s.begin(t, c, wideEvery)
		require.Greater(t, fetchPiece(t, in, early, 0), accounts.PieceKeyBytes)
		in.Abort()
		s.begin(t, c, wideEvery+1).Abort() // a false offer
		for _, c := range []*Chain{s.open(t, disk.CrashClone(vfs.CrashCloneCfg{})), c} {
			in = s.begin(t, c, next.height)
			require.Less(t, fetchPiece(t, in, next.peer, 0), next.mostBytes, name)
			fetchPiece(t, in, next.peer, 1)
			require.NoError(t, in.Finish())
			require.Equal(t, s.accounts[next.height], watchedAccounts(c))
		}
	}
}

func TestAnInstallCountsAnEarlierOnesPiecesOnlyAtTheSameHeight(t *testing.T) {
	s := wideStory(t)
	peer, c := s.tell(t, s.open(t, vfs.NewMem()), 2*wideEvery), s.open(t, vfs.NewMem())
	for _, step := range []struct {
		height  uint64
		index   uint32
		missing []uint32
	}{{wideEvery, 0, []uint32{1}}, {2 * wideEvery, 1, []uint32{0}}, {2 * wideEvery, 0, nil}} {
		in := s.begin(t, c, step.height)
		fetchPiece(t, in, peer, step.index)
		require.Equal(t, step.missing, in.Missing())
		in.Abort()
	}
}

func TestAnInstallFetchesNoKeysThatTheDiskHas(t *testing.T) {
	const height = 3 * wideEvery
	s := wideStory(t)
	peer := s.tell(t, s.open(t, vfs.NewMem()), height)
	damaged, disk := withSharedKeys(t, s)
	overwrite(t, disk, damaged.snapshots.path(wideEvery, keysSuffix), keysAt(1), []byte("damage"))
	for _, h := range []uint64{wideEvery, 2 * wideEvery} {
		require.NoError(t, disk.Remove(damaged.snapshots.path(h, paritySuffix)))
	}
	damaged = s.open(t, disk)
	require.Zero(t, damaged.Tip().Height)
	for name, c := range map[string]*Chain{
		"in the balances file":      s.openWithBalances(t),
		"in its own snapshot":       s.tell(t, s.open(t, vfs.NewMem()), wideEvery),
		"in one that does not load": damaged,
	} {
		in := s.begin(t, c, height)
		require.Less(t, fetchPiece(t, in, peer, 0), valuesOnly, name)
		fetchPiece(t, in, peer, 1)
		require.NoError(t, in.Finish())
		require.Equal(t, s.accounts[height], watchedAccounts(s.open(t, c.config.FS)), name)
	}
}

func TestDamageToAnUnfinishedInstallCostsOnlyFetching(t *testing.T) {
	s, whole := theStory(t), vfs.NewCrashableMem()
	peer := s.tell(t, s.open(t, vfs.NewMem()), 2*every)
	in := s.begin(t, s.open(t, whole), every)
	fetchPiece(t, in, peer, 0)
	left := []string{in.file.keysPath, in.file.valuesPath}
	in.Abort()
	for seed := range uint64(30) {
		disk := whole.CrashClone(vfs.CrashCloneCfg{})
		overwrite(t, disk, left[1], slotAt(1), []byte("of a larger snapshot"))
		spoil(t, disk, left[seed%2], rand.New(rand.NewPCG(seed, 6)))
		overwrite(t, disk, left[1], int64(seed*seed), []byte{0xff})
		c := s.open(t, disk)
		in := s.begin(t, c, 2*every)
		fetchPiece(t, in, peer, 0)
		require.NoError(t, in.Finish())
		require.Equal(t, s.accounts[2*every], watchedAccounts(c))
		require.EqualValues(t, 1, c.Snapshots()[0].Pieces)
	}
}

func TestAnInstallCanBeFinishedAfterAPowerCutAtAnyStep(t *testing.T) {
	s, random := theStory(t), rand.New(rand.NewPCG(7, 7))
	peer := s.tell(t, s.open(t, vfs.NewMem()), 2*every)
	for _, tip := range []uint64{0, every} {
		start := vfs.NewCrashableMem()
		s.tell(t, s.open(t, start), tip)
		for calls, done := 0, false; !done; calls++ {
			disk := start.CrashClone(vfs.CrashCloneCfg{})
			c, err := Open(Config{FS: fillsUp(disk, calls), Dir: "chain", Genesis: s.genesis})
			done = err == nil && s.install(c, peer, 2*every) == nil
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			if c = s.open(t, disk); c.Tip().Height == tip {
				require.False(t, done)
				in := s.begin(t, c, 2*every)
				fetchPiece(t, in, peer, 0)
				require.NoError(t, in.Finish(), "call %d", calls)
			}
			require.Equal(t, s.accounts[2*every], watchedAccounts(s.open(t, disk.CrashClone(vfs.CrashCloneCfg{}))), "call %d", calls)
		}
	}
}

// Retired signers can sign a state with any keys at all.
func TestAnInstallThatIsOverruledLeavesTheNodesOwnKeysAlone(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	c := s.tell(t, s.open(t, disk), every)
	own := contentsOf(t, disk, c.snapshots.path(every, keysSuffix))
	var piece bytes.Buffer
	other, err := accounts.DevOpening(30, ledger.DevOpening{Balance: 1}, &piece)
	require.NoError(t, err)
	forged := *s.signed[every+1]
	forged.StateRoot = other.Root
	require.NoError(t, c.AddHeads([]*ledger.Signed{&forged}))
	for _, want := range []error{ErrStale, nil} { // the second try has a file of its own
		in, err := c.BeginInstall(every + 1)
		require.NoError(t, err)
		err = in.Put(0, piece.Bytes())
		in.Abort()
		require.Equal(t, own, contentsOf(t, disk, c.snapshots.path(every, keysSuffix)))
		require.ErrorIs(t, err, want)
	}
}
