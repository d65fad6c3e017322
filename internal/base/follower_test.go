package base_test

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const copyPath = "base/blocks"

func readCopy(t testing.TB, fs vfs.FS) []byte {
	file, err := fs.Open(copyPath)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func writeCopy(t testing.TB, fs vfs.FS, at int, data []byte) {
	require.NoError(t, fs.MkdirAll("base", 0o700))
	file, err := fs.OpenReadWrite(copyPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, int64(at))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestTheHeaviestForkWinsWhateverTheSourcePrefers(t *testing.T) {
	w, fs := newWorld(t), vfs.NewMem()
	f, _ := w.follow(fs)
	long := w.show(w.grow(w.origin(), 10, easyBits))
	reaches(t, f, long)

	for _, notHeavier := range [][]ledger.Hash{w.grow(long[:8], 3, easyBits), w.grow(long[:8], 1, easyBits), long[:4]} {
		w.show(notHeavier)
		w.digested()
		require.Equal(t, last(long), f.Fork().Tip().Hash)
		require.NotNil(t, f.Lookup(last(notHeavier)))
	}
	require.Len(t, slices.Collect(f.Recent(3)), 3+3+1)
	require.Equal(t, last(long), w.open(fs).Fork().Tip().Hash, "a restart must not pick the other of two equal forks")

	shortButHeavy := w.show(w.grow(long[:3], 1, hardBits))
	requireFork(t, shortButHeavy, reaches(t, f, shortButHeavy))
}

func TestAReadThatFailsOnceAtAStartDoesNotLoseTheHeaviestFork(t *testing.T) {
	w, fs := newWorld(t), vfs.NewMem()
	f, _ := w.follow(fs)
	long := w.show(w.grow(w.origin(), 4, easyBits))
	reaches(t, f, long)
	for failing, done := 1, false; !done; failing++ {
		reads := 0
		opened := w.open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				if reads++; reads == failing {
					return errorfs.ErrInjected
				}
			}
			return nil
		})))
		require.Equal(t, last(long), opened.Fork().Tip().Hash, "read %d", failing)
		done = reads < failing
	}
}

func TestDifficultyIsFollowedDownAsFastAsBitcoinCanLowerIt(t *testing.T) {
	const quarterBits, eighthBits = 0x2003fffc, 0x2007fff8 // of hardBits' work
	w := newWorld(t)
	w.genesis.Base.EasiestBits = hardBits
	child := func(parent *base.Block, bits uint32) (*base.Block, error) {
		return base.Parse(w.genesis, simchain.Template{Parent: parent.Hash, Bits: bits}.Mine(), []*base.Block{parent})
	}
	parent := &base.Block{Height: 2015, Header: ledger.NewBaseHeader(ledger.Hash{}, ledger.Hash{}, time.Now(), hardBits), Ranking: w.genesis.Ranking}
	_, err := child(parent, eighthBits)
	require.Error(t, err)
	parent, err = child(parent, quarterBits)
	require.NoError(t, err)
	_, err = child(parent, quarterBits)
	require.NoError(t, err)
	_, err = child(parent, eighthBits)
	require.Error(t, err, "it is not time for another retarget")
}

func TestBlocksWithoutTheirWorkAreRefused(t *testing.T) {
	w := newWorld(t)
	w.genesis.Base.EasiestBits = hardBits
	f, _ := w.follow(vfs.NewMem())
	good := w.show(w.grow(w.origin(), 1, hardBits))
	reaches(t, f, good)

	tooEasy, unmined := w.grow(good, 1, easyBits), w.grow(good, 1, hardBits)
	w.with(func() {
		raw := w.blocks[last(unmined)]
		for header := (*ledger.BaseHeader)(raw); header.CheckWork(hardBits) == nil; unmined[2] = header.Hash() {
			raw[79]++
		}
		w.blocks[last(unmined)] = raw
	})
	for _, bad := range [][]ledger.Hash{tooEasy, unmined} {
		w.show(bad)
		w.digested()
		require.Equal(t, last(good), f.Fork().Tip().Hash)
		require.Nil(t, f.Lookup(last(bad)))
	}
}

func TestAReorgThatBreaksOffChangesNothingUntilItIsHeavier(t *testing.T) {
	w := newWorld(t)
	f, _ := w.follow(vfs.NewMem())
	old := w.show(w.grow(w.origin(), 6, easyBits, w.anchor(1)))
	before := reaches(t, f, old)

	rival := w.grow(old[:4], 4, easyBits)
	w.with(func() { w.broken = rival[6] })
	w.show(rival)
	w.digested()
	require.Same(t, before, f.Fork())

	w.with(func() { w.broken = ledger.Hash{} })
	after := reaches(t, f, rival)
	requireFork(t, rival, after)
	require.False(t, after.Contains(last(old)))
	require.EqualValues(t, originHeight+3, after.Shared(before))
	require.True(t, after.Tip().Turn().After(before.Tip().Turn()))
}

func TestAForkNeverChangesEvenAfterADeepReorg(t *testing.T) {
	w := newWorld(t)
	f, _ := w.follow(vfs.NewMem())
	old := w.show(w.grow(w.origin(), 600, easyBits))
	before := reaches(t, f, old)
	rival := w.show(w.grow(old[:20], 600, easyBits))
	after := reaches(t, f, rival)

	requireFork(t, old, before)
	requireFork(t, rival, after)
	requireFork(t, rival[:30], after.Through(originHeight+29))
	requireFork(t, rival[:610], after.Through(originHeight+609))
	require.False(t, after.Contains(old[20]))
	require.Nil(t, f.Lookup(ledger.Hash{1}))
}

func TestWhatWasShownSurvivesPowerLossWithTheSourceDown(t *testing.T) {
	w, fs := newWorld(t), vfs.NewCrashableMem()
	f, _ := w.follow(fs)
	fork := w.origin()
	for i := range uint64(9) {
		fork = w.grow(fork, 1, easyBits, w.anchor(i), w.bid("a", 9, 9, originHeight+i+1), w.bid("b", 5, 5, originHeight+i+1))
	}
	before := reaches(t, f, w.show(fork))

	restarted := w.open(fs.CrashClone(vfs.CrashCloneCfg{}))
	require.False(t, restarted.Current(), "however recent, the copy may have gone back with the disk")
	require.WithinDuration(t, time.Now(), restarted.ReadAt(), time.Hour)
	for height := uint64(originHeight); height <= before.Tip().Height; height++ {
		require.Equal(t, before.At(height), restarted.Fork().At(height))
	}
}

func TestAMissingOldOrPartialCopyIsNotCurrent(t *testing.T) {
	w, fs := newWorld(t), vfs.NewMem()
	w.genesis.Base.IntervalMillis = 1
	fork := w.show(w.grow(w.origin(), 5, easyBits))
	w.broken = fork[4]
	f, stop := w.follow(fs)
	reaches(t, f, fork[:4])
	require.False(t, f.Current(), "the source has not been read to its tip")

	w.with(func() { w.broken = ledger.Hash{} })
	eventually(t, f.Current)
	require.Equal(t, last(fork), f.Fork().Tip().Hash)
	stop()
	eventually(t, func() bool { return !w.open(fs).Current() })
}

func TestASourceOnAnotherChainIsNeverCurrent(t *testing.T) {
	w := newWorld(t)
	w.show(w.grow([]ledger.Hash{{1}}, 5, easyBits))
	f, _ := w.follow(vfs.NewMem())
	w.digested()
	require.False(t, f.Current())
	require.EqualValues(t, originHeight, f.Fork().Tip().Height)
}

func TestDamageAnywhereInTheCopyIsFetchedAgainAtStart(t *testing.T) {
	w, clean := newWorld(t), vfs.NewMem()
	fork := w.show(w.grow(w.origin(), 8, easyBits, w.anchor(1)))
	f, stop := w.follow(clean)
	want := reaches(t, f, fork).Tip()
	stop()
	data := readCopy(t, clean)
	for at := 16; at < len(data); at += 23 {
		fs := vfs.NewMem()
		writeCopy(t, fs, 0, data)
		writeCopy(t, fs, at, []byte{^data[at]})
		require.False(t, w.open(fs).Current(), "byte %d", at)
		f, stop := w.follow(fs)
		require.Equal(t, want, reaches(t, f, fork).Tip())
		stop()
		requireFork(t, fork, w.open(fs).Fork())
	}
}

func TestRecordsLeftBehindAfterDamageAreNotJoinedToAnotherFork(t *testing.T) {
	w, fs := newWorld(t), vfs.NewMem()
	f, stop := w.follow(fs)
	reaches(t, f, w.show(w.grow(w.origin(), 8, easyBits)))
	stop()
	writeCopy(t, fs, 16, []byte{0xff})

	rival := w.show(w.grow(w.origin(), 3, easyBits)) // its records are as long as those they overwrite
	f, stop = w.follow(fs)
	reaches(t, f, rival)
	stop()
	requireFork(t, rival, w.open(fs).Fork())
}

func TestDamageFoundWhileRunningIsFetchedAgainAndTheTipNeverGoesBack(t *testing.T) {
	w, fs := newWorld(t), vfs.NewMem()
	fork := w.show(w.grow(w.origin(), 600, easyBits))
	f, _ := w.follow(fs)
	damaged := reaches(t, f, fork)
	w.with(func() { w.broken = fork[300] })
	writeCopy(t, fs, 0, make([]byte, len(readCopy(t, fs))))
	for height := uint64(originHeight); damaged.At(height) != nil; height++ {
		require.Equal(t, fork[height-originHeight], damaged.At(height).Hash)
	}
	eventually(t, func() (tried bool) { w.with(func() { tried = w.fetches > 900 }); return tried })
	require.Same(t, damaged, f.Fork())

	w.with(func() { w.broken = ledger.Hash{} })
	eventually(t, func() bool { return f.Fork() != damaged })
	requireFork(t, fork, f.Fork())
}

func TestAFailedWriteOrSyncStopsTheFollowerBeforeItShowsTheBlock(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSync} {
		var full atomic.Bool
		w := newWorld(t)
		f := w.open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == kind {
				return errorfs.ErrInjected
			}
			return nil
		})))
		full.Store(true)
		w.show(w.grow(w.origin(), 1, easyBits))
		require.ErrorIs(t, f.Run(t.Context()), errorfs.ErrInjected)
		require.EqualValues(t, originHeight, f.Fork().Tip().Height)
	}
}

func TestWithNoRoomNewBlocksWaitInMemoryUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		full.Store(true)
		w, fs := newWorld(t), vfs.NewCrashableMem()
		f, err := base.Open(base.Config{FS: fs, Dir: "base", Genesis: w.genesis, Source: w, LacksRoom: full.Load, WaitingBytes: 100_000})
		require.NoError(t, err)
		run(t, f.Run)
		empty := readCopy(t, fs)
		fork := w.show(w.grow(w.origin(), 300, easyBits)) // more than are cached
		requireFork(t, fork, reaches(t, f, fork))

		fork = w.show(w.grow(fork, 300, easyBits))
		time.Sleep(time.Minute)
		require.ErrorContains(t, f.Failing(), "no room")
		require.Equal(t, empty, readCopy(t, fs))

		full.Store(false)
		reaches(t, f, fork)
		requireFork(t, fork, w.open(fs.CrashClone(vfs.CrashCloneCfg{})).Fork())
	})
}

// A forgetfulDisk is Linux after a failed sync: what was written can be read, and is saved only if it is written again.
type forgetfulDisk struct {
	vfs.FS
	failBeyond int    // a sync of a longer file fails, once
	saved      []byte // what a power loss would leave
}

type forgetfulFile struct {
	vfs.File
	disk    *forgetfulDisk
	waiting map[int][]byte
}

func (d *forgetfulDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return forgetfulFile{file, d, map[int][]byte{}}, err
}

func (f forgetfulFile) WriteAt(data []byte, at int64) (int, error) {
	f.waiting[int(at)] = slices.Clone(data)
	f.disk.saved = append(f.disk.saved, make([]byte, max(0, int(at)+len(data)-len(f.disk.saved)))...)
	return f.File.WriteAt(data, at)
}

func (f forgetfulFile) Sync() error {
	defer clear(f.waiting)
	if d := f.disk; d.failBeyond > 0 && len(d.saved) > d.failBeyond {
		d.failBeyond = 0
		return errorfs.ErrInjected
	}
	for at, data := range f.waiting {
		copy(f.disk.saved[at:], data)
	}
	return nil
}

func TestBlocksWhoseSyncFailedAreSavedBeforeARestartShowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, disk := newWorld(t), &forgetfulDisk{FS: vfs.NewMem(), failBeyond: 3 << 19}
		var anchors []*wire.MsgTx
		for height := range uint64(10) {
			anchors = append(anchors, w.anchor(1+height))
		}
		w.show(w.grow(w.origin(), 1200, easyBits, anchors...))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, w.open(disk).Run(ctx), errorfs.ErrInjected)
		shown := w.open(disk).Fork().Tip().Height

		afterPowerLoss := vfs.NewMem()
		writeCopy(t, afterPowerLoss, 0, disk.saved)
		require.Equal(t, shown, w.open(afterPowerLoss).Fork().Tip().Height)
	})
}

// diskCopy returns a folder that holds a copy of n blocks.
func diskCopy(t testing.TB, n int) base.Config {
	w := newWorld(t)
	config := base.Config{FS: vfs.Default, Dir: t.TempDir(), Genesis: w.genesis, Source: w}
	fork := w.show(w.grow(w.origin(), n, easyBits, w.anchor(1), w.anchor(2), w.anchor(3)))
	f, err := base.Open(config)
	require.NoError(t, err)
	stop := run(t, func(ctx context.Context) error { return errors.Join(f.Run(ctx), f.Close()) })
	reaches(t, f, fork)
	stop()
	w.blocks, w.fork = nil, nil
	return config
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only demotes what pools hold
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func heldBytes(t testing.TB, config base.Config) int64 {
	before := heapBytes()
	f, err := base.Open(config)
	require.NoError(t, err)
	defer f.Close()
	return heapBytes() - before
}

func TestMemoryDoesNotGrowWithTheChain(t *testing.T) {
	short, long := heldBytes(t, diskCopy(t, 400)), heldBytes(t, diskCopy(t, 4000))
	require.Less(t, long, short*3/2)
}

// BenchmarkYear works on a year of ten-minute blocks.
func BenchmarkYear(b *testing.B) {
	const blocks = 52_560
	config := diskCopy(b, blocks)
	b.Run("open", func(b *testing.B) {
		var held int64
		for b.Loop() {
			held = heldBytes(b, config)
		}
		b.ReportMetric(float64(held), "held-B")
	})
	f, err := base.Open(config)
	require.NoError(b, err)
	defer f.Close()
	for name, stride := range map[string]uint64{"in order": 1, "scattered": 7919} {
		b.Run(name, func(b *testing.B) {
			for i := uint64(0); b.Loop(); i += stride {
				require.NotNil(b, f.Fork().At(originHeight+i%blocks))
			}
		})
	}
}

func FuzzCopyOnDisk(f *testing.F) {
	w, fs := newWorld(f), vfs.NewMem()
	follower, stop := w.follow(fs)
	reaches(f, follower, w.show(w.grow(w.origin(), 3, easyBits, w.anchor(1))))
	stop()
	f.Add(readCopy(f, fs))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		writeCopy(t, fs, 0, data)
		opened, err := base.Open(base.Config{FS: fs, Dir: "base", Genesis: w.genesis})
		require.NoError(t, err)
		require.True(t, follower.Fork().Contains(opened.Fork().Tip().Hash))
	})
}

func TestTheBidderBidsForEachNextHeightThroughReorgsAndRefusals(t *testing.T) {
	w := newWorld(t)
	f, _ := w.follow(vfs.NewMem())
	run(t, base.Bidder{Genesis: w.genesis, Base: f, Source: flaky{w, new(atomic.Int32)}, Key: ledgertest.Key("a"), Burn: 7}.Run)
	fork := w.grow(w.origin(), 4, easyBits)
	for i, shown := range [][]ledger.Hash{w.origin(), fork, w.grow(fork[:2], 4, easyBits), w.grow(fork[:1], 1, hardBits)} {
		w.show(shown)
		var posted [][]byte
		eventually(t, func() bool { w.with(func() { posted = w.posted }); return len(posted) > i })
		require.Len(t, posted, i+1)
		bid, err := ledger.ParseCommitment(w.genesis.ChainID(), posted[i])
		require.NoError(t, err)
		require.EqualValues(t, originHeight+len(shown), bid.BaseHeight)
	}
}

func TestTheBidderBurnsNothingForAHeightThatItsSourceHasPassed(t *testing.T) {
	w := newWorld(t)
	f, stop := w.follow(vfs.NewMem())
	fork := w.show(w.grow(w.origin(), 2, easyBits))
	reaches(t, f, fork)
	stop()
	w.show(w.grow(fork, 3, easyBits))

	run(t, base.Bidder{Genesis: w.genesis, Base: f, Source: w, Key: ledgertest.Key("a"), Burn: 7}.Run)
	var polls, posts int
	w.with(func() { w.polls = 0 })
	eventually(t, func() bool { w.with(func() { polls, posts = w.polls, len(w.posted) }); return polls >= 2 || posts > 0 })
	require.Zero(t, posts)
}

// paused gives each tip an hour after it was the tip.
type paused struct{ base.Source }

func (p paused) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	defer wait.For(ctx, time.Hour)
	return p.Source.Tip(ctx, known)
}

func TestAReplyThatLayUnreadThroughAPauseSaysNothingOfThePresent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, asked := newWorld(t), time.Now()
		f, err := base.Open(base.Config{FS: vfs.NewMem(), Dir: "base", Genesis: w.genesis, Source: paused{w}})
		require.NoError(t, err)
		run(t, f.Run)
		time.Sleep(time.Hour + time.Minute)
		require.True(t, f.Current())
		require.WithinDuration(t, asked, f.ReadAt(), base.MaxTipWait)
	})
}

// flaky refuses every other post.
type flaky struct {
	base.Source
	posts *atomic.Int32
}

func (f flaky) Post(ctx context.Context, op []byte, burn uint64) error {
	if f.posts.Add(1)%2 == 1 {
		return errDown
	}
	return f.Source.Post(ctx, op, burn)
}

// A misreader spoils what one read of its files gives.
type misreader struct {
	vfs.FS
	readsBefore int
}

type misreadFile struct {
	vfs.File
	disk *misreader
}

func (d *misreader) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return misreadFile{file, d}, err
}

func (f misreadFile) ReadAt(data []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(data, at)
	if f.disk.readsBefore--; f.disk.readsBefore == -1 && n > 0 {
		data[n/2]++
	}
	return n, err
}

func TestWrongBytesAtAStartAreNotWrittenIntoTheCopy(t *testing.T) {
	w, fs := newWorld(t), vfs.NewMem()
	f, stop := w.follow(fs)
	reaches(t, f, w.show(w.grow(w.origin(), 3, easyBits)))
	stop()
	sound := readCopy(t, fs)
	for reads, done := 0, false; !done; reads++ {
		disk := &misreader{fs, reads}
		w.open(disk)
		done = disk.readsBefore >= 0
		require.Equal(t, sound, readCopy(t, fs), "after %d reads", reads)
	}
}
