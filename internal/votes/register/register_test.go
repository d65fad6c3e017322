package register

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testCapacityBytes = 5000

func imageOf(t require.TestingT, disk vfs.FS) []byte {
	f, err := disk.Open("r")
	require.NoError(t, err)
	image, err := io.ReadAll(f)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	return image
}

func diskWith(t require.TestingT, image []byte) vfs.FS {
	disk := vfs.NewMem()
	f, err := disk.Create("r", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = f.WriteAt(image, 0)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	return disk
}

func drawValue(t *rapid.T) []byte {
	return bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, rapid.IntRange(0, testCapacityBytes).Draw(t, "length"))
}

// tear keeps any subset of the sectors that changed, and cuts one in the middle.
func tear(t *rapid.T, before, after []byte) []byte {
	torn := bytes.Clone(before)
	var changed []int
	for at := 0; at < len(after); at += sectorBytes {
		if !bytes.Equal(before[at:][:sectorBytes], after[at:][:sectorBytes]) {
			changed = append(changed, at)
			if rapid.Bool().Draw(t, "kept") {
				copy(torn[at:], after[at:][:sectorBytes])
			}
		}
	}
	at := rapid.SampledFrom(changed).Draw(t, "cut")
	copy(torn[at:], after[at:][:rapid.IntRange(0, sectorBytes).Draw(t, "cut at")])
	return torn
}

// history opens a register after any number of finished and torn saves.
func history(t *rapid.T) (disk vfs.FS, value []byte) {
	disk, value = vfs.NewMem(), drawValue(t)
	require.NoError(t, Create(disk, "r", testCapacityBytes, value))
	r, _, err := Open(disk, "r", testCapacityBytes)
	require.NoError(t, err)
	for range rapid.IntRange(0, 6).Draw(t, "saves") {
		before, next := imageOf(t, disk), drawValue(t)
		require.NoError(t, r.Save(next))
		if rapid.Bool().Draw(t, "torn") {
			disk = diskWith(t, tear(t, before, imageOf(t, disk)))
			var found []byte
			r, found, err = Open(disk, "r", testCapacityBytes)
			require.NoError(t, err)
			require.True(t, bytes.Equal(found, value) || bytes.Equal(found, next))
			next = found
		}
		value = next
	}
	return disk, value
}

func TestATornSaveLeavesTheOldValueOrTheNew(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, value := history(t)
		_, found, err := Open(disk, "r", testCapacityBytes)
		require.NoError(t, err)
		require.Equal(t, value, found)
	})
}

func TestDamageNeverLooksLikeAnOlderValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, value := history(t)
		image := imageOf(t, disk)
		for range rapid.IntRange(1, 4).Draw(t, "wounds") {
			wound := image[rapid.IntRange(0, len(image)-1).Draw(t, "at"):]
			wound = wound[:rapid.IntRange(1, len(wound)).Draw(t, "bytes")]
			switch rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				clear(wound)
			case 1:
				wound[0] ^= 0x10
			case 2:
				copy(wound, image)
			}
		}
		if _, found, err := Open(diskWith(t, image), "r", testCapacityBytes); err != nil {
			require.ErrorIs(t, err, ErrLost)
		} else {
			require.Equal(t, value, found)
		}
	})
}

func TestLosingTheNewestSideIsLostVotesAndLosingOneSlotIsNot(t *testing.T) {
	disk, l := vfs.NewMem(), layout{testCapacityBytes}
	require.NoError(t, Create(disk, "r", testCapacityBytes, []byte("old")))
	r, _, err := Open(disk, "r", testCapacityBytes)
	require.NoError(t, err)
	require.NoError(t, r.Save([]byte("new")))
	image := imageOf(t, disk)

	clear(image[l.slotOffset(1-r.spare, 0):][:l.slotBytes()])
	_, found, err := Open(diskWith(t, image), "r", testCapacityBytes)
	require.NoError(t, err)
	require.Equal(t, "new", string(found))

	image[l.slotOffset(1-r.spare, 1)+100]++
	_, _, err = Open(diskWith(t, image), "r", testCapacityBytes)
	require.ErrorIs(t, err, ErrLost)
}

func TestASavedValueSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, Create(disk, "/r", 8, []byte{0}))
	r, _, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "/r", 8)
	require.NoError(t, err)
	require.NoError(t, r.Close())
	r, _, err = Open(disk, "/r", 8)
	require.NoError(t, err)
	for i := range byte(5) {
		require.NoError(t, r.Save([]byte{i}))
		crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 10 * int(i), RNG: rand.New(rand.NewPCG(1, uint64(i)))})
		_, found, err := Open(crashed, "/r", 8)
		require.NoError(t, err)
		require.Equal(t, []byte{i}, found)
	}
}

func TestNoSaveSucceedsAfterAFailedOne(t *testing.T) {
	fault := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	disk := errorfs.Wrap(vfs.NewMem(), fault)
	require.NoError(t, Create(disk, "r", 8, nil))
	r, _, err := Open(disk, "r", 8)
	require.NoError(t, err)
	fault.On()
	require.Error(t, r.Save([]byte{1}))
	fault.Off()
	require.Error(t, r.Save([]byte{1}))
}

func TestACopyIsLostAndAMoveIsNot(t *testing.T) {
	if runtime.GOOS != "linux" && runtime.GOOS != "darwin" {
		t.Skip("this platform does not tell a copy from the original")
	}
	path := filepath.Join(t.TempDir(), "r")
	require.NoError(t, Create(vfs.Default, path, 8, []byte("vote")))
	require.NoError(t, vfs.Copy(vfs.Default, path, path+".copy"))
	require.NoError(t, vfs.Default.Rename(path, path+".moved"))
	require.NoError(t, vfs.Default.Rename(path+".copy", path))

	_, _, err := Open(vfs.Default, path, 8)
	require.ErrorIs(t, err, ErrLost)
	r, found, err := Open(vfs.Default, path+".moved", 8)
	require.NoError(t, err)
	require.Equal(t, "vote", string(found))
	require.NoError(t, r.Close())
}

func FuzzOpen(f *testing.F) {
	image := layout{8}.image(origin{}.prefix([]byte("vote")))
	f.Add(image)
	f.Add(image[:100])
	f.Fuzz(func(t *testing.T, image []byte) {
		if _, found, err := Open(diskWith(t, image), "r", 8); err != nil {
			require.ErrorIs(t, err, ErrLost)
		} else {
			require.LessOrEqual(t, len(found), 8)
		}
	})
}

func BenchmarkSave(b *testing.B) {
	path, value := filepath.Join(b.TempDir(), "r"), make([]byte, 1024)
	require.NoError(b, Create(vfs.Default, path, 16<<10, nil))
	r, _, err := Open(vfs.Default, path, 16<<10)
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, r.Save(value))
	}
	require.NoError(b, r.Close())
}
