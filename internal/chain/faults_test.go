package chain

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// fillsUp lets so many writing calls through, and then fails them all.
func fillsUp(disk vfs.FS, calls int) vfs.FS {
	var made atomic.Int64
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && made.Add(1) > int64(calls) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// atEveryCall runs work on copies of a disk that fills up one call later each
// time, until it succeeds. After each failure it cuts the power, in three ways,
// and checks that the folder reopens with all that had been shown and can go on.
func (s *story) atEveryCall(t *testing.T, start *vfs.MemFS, work func(*Chain) error) {
	random := rand.New(rand.NewPCG(3, 3))
	for calls := 0; ; calls++ {
		disk, shown := start.CrashClone(vfs.CrashCloneCfg{}), uint64(0)
		c, err := Open(Config{FS: fillsUp(disk, calls), Dir: "chain", Genesis: s.genesis})
		if err == nil {
			err, shown = work(c), c.Tip().Height
		}
		for _, percent := range []int{0, 50, 100} {
			c := s.open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			require.GreaterOrEqual(t, c.Tip().Height, shown, "call %d", calls)
			s.requireTrue(t, s.tell(t, c, c.Tip().Height+2))
			require.Empty(t, c.Damaged(), "call %d", calls)
		}
		if err == nil {
			require.Greater(t, calls, 20)
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
}

func TestAFullDiskAndPowerLossLoseNoCommittedBlock(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	s.tell(t, s.open(t, disk), 3*every-2)
	s.atEveryCall(t, disk, func(c *Chain) (err error) { // through a new segment, a snapshot and dropping
		c.SetFinal(150)
		for err == nil && c.Tip().Height <= 3*every {
			err = s.step(c)
		}
		return err
	})
}

func TestAnInterruptedInstallLeavesTheOldTipOrTheNew(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	peer := s.tell(t, s.open(t, vfs.NewMem()), 2*every)
	s.tell(t, s.open(t, disk), every+2)
	s.atEveryCall(t, disk, func(c *Chain) error { return s.install(c, peer, 2*every) })
}

func TestWhatWasShownAfterACrashSurvivesALaterPowerLoss(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	var killed atomic.Bool
	c := s.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if killed.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})))
	require.NoError(t, s.tell(t, c, 2).Hold(s.blocks[3], nil))
	killed.Store(true)
	require.ErrorIs(t, c.Commit(s.signed[3].Hash(), s.signed[3].Certificate), syscall.EIO)
	require.EqualValues(t, 2, c.Tip().Height)
	require.EqualValues(t, 3, s.open(t, disk).Tip().Height, "the head was written, though never synced")
	require.EqualValues(t, 3, s.open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Tip().Height)
}

func filesOf(t *testing.T, disk vfs.FS) (paths []string) {
	for _, dir := range []string{"chain/heads/", "chain/bodies/", "chain/snapshots/"} {
		names, err := disk.List(dir)
		require.NoError(t, err)
		for _, name := range names {
			paths = append(paths, dir+name)
		}
	}
	slices.Sort(paths)
	return paths
}

func spoil(t *testing.T, disk vfs.FS, path string, random *rand.Rand) {
	if random.IntN(6) == 0 {
		require.NoError(t, disk.Remove(path))
		return
	}
	rewrite(t, disk, path, func(data []byte) []byte {
		at := random.IntN(len(data))
		switch random.IntN(4) {
		case 0:
			return data[:at]
		case 1:
			clear(data[at:min(len(data), at+4096)])
		case 2:
			copy(data[at:], data) // a write that went to the wrong place
		default:
			data[at] ^= 1 << random.IntN(8)
		}
		return data
	})
}

// repair does what fetching from peers does.
func (s *story) repair(t *testing.T, c *Chain) {
	for _, d := range c.Damaged() {
		if d.Head {
			if err := c.RepairHead(s.signed[d.Height]); !errors.Is(err, ErrDamaged) {
				require.NoError(t, err)
			}
		} else if err := c.RepairBody(s.blocks[d.Height]); !errors.Is(err, ErrDamaged) {
			require.NoError(t, err)
		}
	}
}

func TestDamageCostsTimeButNeverARightAnswer(t *testing.T) {
	const top = 2*every + 12
	s, whole := theStory(t), vfs.NewCrashableMem()
	s.tell(t, s.open(t, whole, keepBodies), top)
	setBack := 0
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 4)), whole.CrashClone(vfs.CrashCloneCfg{})
		for _, path := range filesOf(t, disk) {
			if random.IntN(3) == 0 {
				spoil(t, disk, path, random)
			}
		}
		c := s.open(t, disk, keepBodies)
		s.requireTrue(t, c)
		if c.Tip().Height < top {
			setBack++
		}
		s.tell(t, c, top+1)
		for round := 0; ; round++ {
			s.requireTrue(t, c)
			if len(c.Damaged()) == 0 {
				break
			}
			require.Less(t, round, 5, "seed %d: repairs do not converge: %v", seed, c.Damaged())
			s.repair(t, c)
		}
		c = s.open(t, disk, keepBodies)
		s.requireTrue(t, c)
		require.EqualValues(t, top+1, c.Tip().Height, "seed %d", seed)
		require.Empty(t, c.Damaged(), "seed %d", seed)
	}
	require.Positive(t, setBack)
}

func TestEveryHeadCanBeRepairedThoughSwitchBlocksAreAmongThem(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	s.tell(t, s.open(t, disk), 2*every)
	require.NoError(t, disk.RemoveAll("chain/heads"))
	c := s.open(t, disk)
	s.requireTrue(t, c)
	require.Len(t, c.Damaged(), 2*every-1)
	s.repair(t, c)
	s.requireTrue(t, c)
	require.Empty(t, c.Damaged())
}

func TestAnyOneDamagedSnapshotFileCostsNoBlock(t *testing.T) {
	s, whole := theStory(t), vfs.NewCrashableMem()
	c := s.open(t, whole)
	c.SetFinal(200)
	s.tell(t, c, 200)
	older, newer := c.snapshots.path(2*every, keysSuffix), c.snapshots.path(3*every, keysSuffix)
	for _, path := range filesOf(t, whole) {
		if strings.Contains(path, "snapshots") {
			disk := whole.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, errors.Join(disk.Remove(newer), disk.Link(older, newer))) // a clone has two copies of the keys
			data := contentsOf(t, disk, path)
			overwrite(t, disk, path, int64(len(data)-40), []byte{data[len(data)-40] + 1})
			c := s.open(t, disk)
			require.EqualValues(t, 200, c.Tip().Height, path)
			s.requireTrue(t, s.tell(t, c, 201))
			_, err := c.SnapshotPiece(3*every, 0)
			require.NoError(t, err, "the newest is written again")
		}
	}
	rewrite(t, whole, c.Snapshots()[0].path, func(data []byte) []byte { return data[1:] })
	_, err := c.SnapshotPiece(3*every, 0)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, []uint64{2 * every}, heightsOf(c.Snapshots()))
}

func TestASnapshotThatCannotBeOpenedForNowIsNotTakenForDamaged(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk), every+2).Close())
	for _, failure := range []error{syscall.EMFILE, syscall.ENFILE, syscall.EACCES} {
		_, err := Open(Config{Dir: "chain", Genesis: s.genesis, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "snapshots/") {
				return failure
			}
			return nil
		}))})
		require.ErrorIs(t, err, failure)
	}
}

func TestRunFindsOldDamageAndResumesBeyondAGap(t *testing.T) {
	const top = every + 40
	s, disk := theStory(t), vfs.NewMem()
	s.tell(t, s.open(t, disk), top)
	for _, path := range []string{"chain/bodies/000000000032.log", "chain/bodies/000000000096.log"} {
		rewrite(t, disk, path, func(data []byte) []byte { data[100]++; return data })
	}
	c := s.open(t, disk)
	require.EqualValues(t, 95, c.Tip().Height)
	run(t, c)
	require.Eventually(t, func() bool { return slices.Equal(c.Damaged(), []Damage{{Height: 32}}) }, timeout, time.Millisecond)

	wrong := *s.blocks[32]
	wrong.Transfers = s.blocks[33].Transfers
	require.ErrorIs(t, c.RepairBody(&wrong), ErrInvalid)
	uncertified := *s.signed[32]
	uncertified.Certificate = s.signed[33].Certificate
	require.ErrorIs(t, c.RepairHead(&uncertified), ErrInvalid)

	require.NoError(t, c.Hold(s.blocks[96], nil))
	require.NoError(t, c.Commit(s.signed[96].Hash(), s.signed[96].Certificate))
	require.Eventually(t, func() bool { return c.Tip().Height == top }, timeout, time.Millisecond)
	s.requireTrue(t, c)
}

// Any bidder chooses bytes of a head, namely its address. A scan that has lost its place may take them for a record.
func TestARecordThatHidesInAnotherIsNeverTakenForAHead(t *testing.T) {
	const victim, segment = 5, "chain/heads/000000000000.log"
	s := theStory(t)
	forged := &ledger.Block{Head: s.blocks[victim].Head, Transfers: s.blocks[victim+1].Transfers}
	forged.Count, forged.TransferRoot = s.blocks[victim+1].Count, s.blocks[victim+1].TransferRoot
	for name, data := range map[string][]byte{"in one address": nil, "across several": codec.Encode(&ledger.Signed{Head: forged.Head})} {
		t.Run(name, func(t *testing.T) {
			scratch, disk := vfs.NewMem(), vfs.NewMem()
			log, err := store.Open(scratch, "chain/heads", headsPerSegment)
			require.NoError(t, err)
			require.NoError(t, log.Append(store.LogRecord{Height: victim, Hash: forged.Hash(), Data: data}))
			var hidden []byte
			rewrite(t, scratch, segment, func(frame []byte) []byte { hidden = frame; return frame })

			c := s.tell(t, s.open(t, disk, keepBodies), 2*every)
			require.NoError(t, c.heads.Append(store.LogRecord{Height: 2*every + 1, Data: hidden}))
			require.NoError(t, c.Close())
			rewrite(t, disk, segment, func(file []byte) []byte {
				file[len(file)-len(hidden)-1] ^= 1 // in the header of the record that holds it
				return file
			})
			for range 2 { // the second time, the segment has been copied
				c = s.open(t, disk, keepBodies)
				require.ErrorIs(t, c.RepairBody(forged), ErrInvalid)
				b, err := c.Block(victim)
				require.NoError(t, err)
				require.Equal(t, s.blocks[victim].Header, b.Header)
				s.requireTrue(t, c)
				require.NoError(t, c.heads.DropFrom(2*every+1))
				require.NoError(t, c.Close())
			}
		})
	}
}

// A memo can begin a record whose data is the transfers after it. Whoever reads a part checks only a CRC, which can be forged too.
func TestARecordThatHidesInAMemoIsNeverReadInPart(t *testing.T) {
	const victim, segment = 5, "chain/bodies/000000000000.log"
	s, scratch, disk := theStory(t), vfs.NewMem(), vfs.NewMem()
	log, err := store.Open(scratch, "chain/bodies", bodiesPerSegment)
	require.NoError(t, err)
	require.NoError(t, log.Append(store.LogRecord{Height: victim, Hash: s.blocks[victim].Hash(), Data: s.blocks[victim+1].Transfers[0]}))
	var hidden []byte
	rewrite(t, scratch, segment, func(frame []byte) []byte { hidden = frame; return frame })

	c := s.tell(t, s.open(t, disk, keepBodies), victim+1)
	require.NoError(t, c.bodies.Append(store.LogRecord{Height: victim + 2, Data: hidden}))
	require.NoError(t, c.Close())
	rewrite(t, disk, segment, func(file []byte) []byte {
		file[len(file)-len(hidden)-1] ^= 1 // in the header of the record that holds it
		return file
	})
	c = s.open(t, disk, keepBodies)
	last := s.blocks[victim].Transfers[len(s.blocks[victim].Transfers)-1]
	if part, err := c.TransferBytes(victim, uint32(len(last)), uint32(len(last))); err == nil {
		require.EqualValues(t, last, part)
	}
	s.requireTrue(t, c)
}

// Whoever fills a gap asks HasBody, and does not fetch a block that it thinks is there.
func TestARecordThatHidesInAMemoIsNoBody(t *testing.T) {
	const victim, segment = 5, "chain/bodies/000000000000.log"
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk, keepBodies), 2*every).Close())
	forged := store.LogRecord{Height: victim, Hash: s.blocks[victim].Hash()}
	hideIn(t, disk, segment, store.LogRecord{Height: victim, Hash: forged.Hash, Data: codec.Encode(s.blocks[victim])}, forged)
	c := s.open(t, disk, keepBodies)
	require.False(t, c.HasBody(victim))
	require.NoError(t, c.FillGap(s.blocks[victim]))
	require.True(t, c.HasBody(victim))
}

func reached(t *testing.T, c *Chain) *ledger.Signed {
	signed, err := c.Reached()
	require.NoError(t, err)
	return signed
}

// framed returns records as a log writes them. They must belong in one segment.
func framed(t *testing.T, records ...store.LogRecord) (frames []byte) {
	scratch := vfs.NewMem()
	log, err := store.Open(scratch, "log", headsPerSegment)
	require.NoError(t, err)
	require.NoError(t, log.Append(records...))
	rewrite(t, scratch, "log/000000000000.log", func(file []byte) []byte { frames = file; return file })
	return frames
}

// hideIn makes a segment look as if a record had been appended with forged frames for data, and its header were damaged.
func hideIn(t *testing.T, disk vfs.FS, segment string, host store.LogRecord, forged ...store.LogRecord) {
	size := len(framed(t, host))
	host.Data = append(framed(t, forged...), make([]byte, 100)...)
	damaged := framed(t, host)
	damaged[len(damaged)-len(host.Data)-1] ^= 1
	rewrite(t, disk, segment, func(file []byte) []byte {
		start := bytes.Index(file, damaged[:bytes.Index(damaged, host.Hash[:])+len(host.Hash)])
		require.GreaterOrEqual(t, start, 0)
		return slices.Concat(file[:start], damaged, file[start+size:])
	})
}

func hide(t *testing.T, disk vfs.FS, host *ledger.Signed, forged ...store.LogRecord) {
	record := store.LogRecord{Height: host.Height, Hash: host.Hash(), Data: codec.Encode(host)}
	hideIn(t, disk, "chain/heads/000000000000.log", record, forged...)
}

// The addresses of one ranking have room for whole heads, and most of a true head is public.
func TestAHeadThatHidesInARankingIsNeverBelieved(t *testing.T) {
	const top, switched = 20, 10
	s := theStory(t)
	record := func(signed *ledger.Signed) store.LogRecord {
		return store.LogRecord{Height: signed.Height, Hash: signed.Hash(), Data: codec.Encode(signed)}
	}
	forge := func(height uint64, change func(*ledger.Signed)) *ledger.Signed {
		signed := *s.signed[height]
		change(&signed)
		return &signed
	}
	later := func(signed *ledger.Signed) { signed.TimeMillis++ }
	parent := forge(5, later)
	for name, forged := range map[string][]store.LogRecord{
		"below the damage":     {record(forge(top-1, later))},
		"at the damage":        {record(forge(top, later))},
		"with a child":         {record(parent), record(forge(6, func(child *ledger.Signed) { child.Parent = parent.Hash() }))},
		"an orphan on top":     {record(forge(top, func(signed *ledger.Signed) { signed.Parent[0]++ }))},
		"a false certificate":  {record(forge(5, func(signed *ledger.Signed) { signed.Certificate = s.signed[6].Certificate }))},
		"a switch left out":    {record(forge(switched, func(signed *ledger.Signed) { signed.Switch = nil }))},
		"by keys that retired": {record(new(s.signers[5].Sign(s.genesis.ChainID(), parent.Head)))},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			require.NoError(t, s.tell(t, s.open(t, disk, keepBodies), top).Close())
			hide(t, disk, s.signed[top], forged...)
			c := s.open(t, disk, keepBodies)
			require.EqualValues(t, top-1, c.Tip().Height)
			require.Equal(t, s.signed[top-1].Hash(), reached(t, c).Hash())
			s.tell(t, c, top+1)
			for height := uint64(1); height <= top; height++ {
				signed, err := c.Signed(height)
				require.NoError(t, err)
				require.Equal(t, codec.Encode(s.signed[height]), codec.Encode(signed), "head %d", height)
			}
			require.Empty(t, c.Damaged())
		})
	}
}

func TestRetiredKeysCannotHideARivalToAHeadThatIsDamagedToo(t *testing.T) {
	const victim, host = 5, 20
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk, keepBodies), 2*every).Close())
	head := s.signed[victim].Head
	head.TimeMillis++
	rival := s.signers[victim].Sign(s.genesis.ChainID(), head)
	hide(t, disk, s.signed[victim], store.LogRecord{Height: victim})
	hide(t, disk, s.signed[host], store.LogRecord{Height: victim, Hash: rival.Hash(), Data: codec.Encode(&rival)})
	s.requireTrue(t, s.open(t, disk, keepBodies))
}

// The heads above a gap may be the last copies, so a record that hides in one address must not pass for another chain's.
func TestARecordThatHidesInAnAddressCostsNoHeadsAboveIt(t *testing.T) {
	const gap, top = 15, 20
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk, keepBodies), top).Close())
	hide(t, disk, s.signed[gap], store.LogRecord{Height: gap})
	c := s.open(t, disk, keepBodies)
	require.EqualValues(t, top, reached(t, c).Height)
	require.EqualValues(t, top, reached(t, s.tell(t, c, gap)).Height)
}

func TestADamagedSwitchCostsNoOtherHeadAndIsRepaired(t *testing.T) {
	const first, second, top = 10, 100, 2 * every
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk, keepBodies), max(top, second+1)).Close())
	hide(t, disk, s.signed[first], store.LogRecord{Height: first})
	c := s.open(t, disk, keepBodies)
	signed, err := c.Signed(second)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(s.signed[second]), codec.Encode(signed))
	_, err = c.Signed(first)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, []Damage{{Height: first, Head: true}}, c.Damaged())
	require.NoError(t, c.RepairHead(s.signed[first]))
	s.requireTrue(t, c)
	require.Empty(t, c.Damaged())
}

// The blocks below the snapshots have been dropped, so if every node's disk was away at once, those are all that is left.
func TestASnapshotThatCouldNotBeReadAtAStartOutlivesTheNextOne(t *testing.T) {
	const top = 3*every + 8
	s, whole := theStory(t), vfs.NewCrashableMem()
	c := s.open(t, whole)
	c.SetFinal(top)
	require.NoError(t, s.tell(t, c, top).Close())
	for name, next := range map[string]func(*Chain){
		"it replays what a gateway has": func(c *Chain) { s.tell(t, c, every+1) },
		"it replays past two snapshots": func(c *Chain) { s.tell(t, c, 2*every+1) },
		"a peer offers a snapshot, and sends none": func(c *Chain) {
			require.NoError(t, c.AddHeads(s.signed[1:every+1]))
			in, err := c.BeginInstall(every)
			require.NoError(t, err)
			in.Abort()
		},
		"the same, once it has a snapshot of its own again": func(c *Chain) {
			require.NoError(t, s.tell(t, c, every+1).AddHeads(s.signed[every+2:2*every+1]))
			in, err := c.BeginInstall(2 * every)
			require.NoError(t, err)
			in.Abort()
		},
	} {
		disk, away := whole.CrashClone(vfs.CrashCloneCfg{}), true
		c := s.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "snapshots/") && away {
				return syscall.EIO
			}
			return nil
		})))
		require.Zero(t, c.Tip().Height)
		away = false
		next(c)
		require.NoError(t, c.Close())
		c = s.open(t, disk)
		require.EqualValues(t, top, c.Tip().Height, name)
		require.Equal(t, s.accounts[top], watchedAccounts(c))
	}
}

func TestASnapshotThatSeemedDamagedToAPeerStaysUntilAnotherIsWhole(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	c := s.open(t, disk)
	c.SetFinal(2 * every)
	s.tell(t, c, 2*every+1)
	for _, snapshot := range c.Snapshots() { // as when reads give zeros for a moment
		c.withdraw(snapshot)
	}
	require.NoError(t, c.AddHeads(s.signed[2*every+2:3*every+1]))
	in, err := c.BeginInstall(3 * every)
	require.NoError(t, err)
	in.Abort()
	require.NoError(t, c.Close())
	require.EqualValues(t, 2*every+1, s.open(t, disk).Tip().Height)
}

// If this happens to every node at once, no peer has the blocks either.
func TestReadsThatFailForAWhileAtAStartHideNoBlockOnceTheyEnd(t *testing.T) {
	const top = 3*every + 8
	s, whole := theStory(t), vfs.NewCrashableMem()
	c := s.open(t, whole)
	c.SetFinal(top)
	require.NoError(t, s.tell(t, c, top).Close())
	first := c.FirstBody()
	for _, files := range []string{"chain/", ".log", "heads/", "bodies/", "snapshots/"} {
		for began, done := int64(0), false; !done; began++ {
			synctest.Test(t, func(t *testing.T) {
				var reads atomic.Int64
				mended := time.Now().Add(10 * time.Second)
				disk := errorfs.Wrap(whole.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
					isRead := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead
					if isRead && strings.Contains(op.Path, files) && time.Now().Before(mended) && reads.Add(1) > began {
						return syscall.EIO
					}
					return nil
				}))
				c, err := Open(Config{FS: disk, Dir: "chain", Genesis: s.genesis})
				done = reads.Load() <= began
				if err != nil {
					time.Sleep(time.Until(mended))
					c = s.open(t, disk)
				}
				run(t, c)
				time.Sleep(time.Minute)
				require.EqualValues(t, top, c.Tip().Height, "%s from read %d", files, began)
				require.Equal(t, s.accounts[top], watchedAccounts(c))
				for height := first; height <= top; height++ {
					_, err := c.Block(height)
					require.NoError(t, err, "%s from read %d", files, began)
				}
			})
		}
	}
}

func TestAFileThatIsKeptBecauseItCouldNotBeReadIsNamedOnceInTheLog(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	require.NoError(t, s.tell(t, s.open(t, disk), 3).Close())
	require.NoError(t, disk.Link("chain/bodies/000000000000.log", "chain/bodies/000000000000.log.1-32.unread"))
	var logged bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		run(t, s.open(t, disk, func(config *Config) { config.Log = slog.New(slog.NewTextHandler(&logged, nil)) }))
		time.Sleep(time.Minute)
	})
	require.Equal(t, 1, strings.Count(logged.String(), "bodies/000000000000.log.1-32.unread"))
}

func TestOpeningBalancesThatOneStartCouldNotReadAreLoadedOnceTheyCanBe(t *testing.T) {
	s, disk := newStory(t, 20, false, 3), vfs.NewMem()
	require.NoError(t, durable.WriteFile(disk, "balances", s.balances))
	withBalances := func(config *Config) { config.Balances = "balances" }
	require.NoError(t, s.tell(t, s.open(t, disk, withBalances), 3).Close())
	synctest.Test(t, func(t *testing.T) {
		mended := time.Now().Add(10 * time.Second)
		c := s.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == "balances" && time.Now().Before(mended) {
				return syscall.EIO
			}
			return nil
		})), withBalances)
		require.True(t, c.NeedsSnapshot())
		run(t, c)
		time.Sleep(time.Minute)
		require.Equal(t, s.accounts[3], watchedAccounts(c))
	})
}
