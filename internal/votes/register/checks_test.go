package register

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The property tests draw their cases at random. These take each check once, with nothing left to chance.

// small has room for three sectors of content.
var small = layout{3*payloadBytes - originBytes}

// filled returns a value that takes so many sectors.
func filled(fill byte, sectors int) []byte {
	return bytes.Repeat([]byte{fill}, sectors*payloadBytes-originBytes)
}

// A picture is the bytes of a register's file.
type picture []byte

func (p picture) sector(side, twin, i int) []byte {
	return p[small.slotOffset(side, twin)+i*sectorBytes:][:sectorBytes]
}

// put writes some sectors of a save to one slot.
func (p picture) put(side, twin int, serial uint64, content []byte, sectors ...int) {
	slot := make([]byte, small.slotBytes())
	fillSlot(slot, small.slotOffset(side, twin), serial, content)
	for _, i := range sectors {
		copy(p.sector(side, twin, i), slot[i*sectorBytes:])
	}
}

// both edits a sector in each twin.
func (p picture) both(side, i int, edit func(sector []byte)) {
	edit(p.sector(side, 0, i))
	edit(p.sector(side, 1, i))
}

func TestEachCheckOfAFileStandsAlone(t *testing.T) {
	content := func(fill byte) []byte { return origin{}.prefix(filled(fill, 2)) }
	wipe := func(sector []byte) { clear(sector) }
	const lost = 0
	for newest := range 2 {
		spare := 1 - newest
		for name, test := range map[string]struct {
			edit   func(picture)
			fill   byte // of the value that is found
			serial uint64
		}{
			"untouched":                       {func(picture) {}, 'b', 6},
			"the first twin is wiped":         {func(p picture) { wipe(p.sector(newest, 0, 0)) }, 'b', 6},
			"the second twin is wiped":        {func(p picture) { wipe(p.sector(newest, 1, 1)) }, 'b', 6},
			"unused sectors are wiped":        {func(p picture) { p.both(newest, 2, wipe) }, 'b', 6},
			"a save reached the first twin":   {func(p picture) { p.put(spare, 0, 7, content('c'), 0, 1) }, 'c', 7},
			"a save reached the second twin":  {func(p picture) { p.put(spare, 1, 7, content('c'), 0, 1) }, 'c', 7},
			"a save left only its beginning":  {func(p picture) { p.put(spare, 0, 7, content('c'), 0) }, 'b', 7},
			"a save left only its end":        {func(p picture) { p.put(spare, 0, 7, content('c'), 1) }, 'b', 7},
			"a longer save left only its end": {func(p picture) { p.put(spare, 0, 7, origin{}.prefix(filled('c', 3)), 2) }, 'b', 7},
			"both sides are torn":             {edit: func(p picture) { p.put(spare, 0, 7, content('c'), 0); p.put(newest, 0, 8, content('d'), 0) }},
			"a bit of the value has flipped":  {edit: func(p picture) { p.both(newest, 1, func(s []byte) { s[sectorBytes-1] ^= 1 }) }},
			"a bit of the serial has flipped": {edit: func(p picture) { p.both(newest, 1, func(s []byte) { s[11] ^= 4 }) }},
			"a sector is wiped in both twins": {edit: func(p picture) { p.both(newest, 1, wipe) }},
			"an older sector is misplaced":    {edit: func(p picture) { p.both(newest, 1, func(s []byte) { copy(s, p.sector(spare, 0, 1)) }) }},
			"the newest side is wiped":        {edit: func(p picture) { wipe(p[small.slotOffset(newest, 0):][:2*small.slotBytes()]) }},
			"the older side is wiped":         {edit: func(p picture) { wipe(p[small.slotOffset(spare, 0):][:2*small.slotBytes()]) }},
			"a save has no origin":            {edit: func(p picture) { p.put(spare, 0, 7, []byte{1}, 0); p.put(spare, 1, 7, []byte{1}, 0) }},
			"a save is too long": {edit: func(p picture) {
				for twin := range 2 {
					p.put(spare, twin, 7, origin{}.prefix(filled('c', 4)), 0, 1, 2, 3)
				}
			}},
		} {
			p := picture(small.image(content('0')))
			for twin := range 2 {
				p.put(spare, twin, 5, content('a'), 0, 1)
				p.put(newest, twin, 6, content('b'), 0, 1)
			}
			test.edit(p)
			r, value, err := Open(diskWith(t, p), "r", small.capacityBytes)
			if test.fill == lost {
				require.ErrorIs(t, err, ErrLost, name)
				continue
			}
			require.NoError(t, err, name)
			require.Equal(t, filled(test.fill, 2), value, name)
			require.Equal(t, test.serial+2, r.serial, "%s: no serial is used twice", name)
		}
	}
}

// A watched register is on a disk that notes each write and sync, and can refuse one kind of operation.
type watched struct {
	*Register
	disk    vfs.FS
	seen    []errorfs.OpKind
	refused []errorfs.OpKind
	images  []picture // before each write
}

func watch(t *testing.T, image []byte) *watched {
	w, plain := new(watched), diskWith(t, image)
	w.disk = errorfs.Wrap(plain, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			w.images = append(w.images, imageOf(t, plain))
		}
		if slices.Contains([]errorfs.OpKind{write, sync, syncData}, op.Kind) {
			w.seen = append(w.seen, op.Kind)
		}
		if slices.Contains(w.refused, op.Kind) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	return w
}

const write, sync, syncData = errorfs.OpFileWriteAt, errorfs.OpFileSync, errorfs.OpFileSyncData

func (w *watched) open() (err error) {
	w.Register, _, err = Open(w.disk, "r", small.capacityBytes)
	return err
}

func newPicture() picture { return small.image(origin{}.prefix(filled('a', 1))) }

// What Open finds may be only in the page cache, so the file and its folder are synced before anything is overwritten.
func TestOpenSyncsWhatItFoundAndThenMendsEverySector(t *testing.T) {
	p := newPicture()
	for side := range 2 {
		clear(p.sector(side, 1, 0))
		p.both(side, 2, func(s []byte) { clear(s) })
	}
	w := watch(t, p)
	require.NoError(t, w.open())
	require.Equal(t, []errorfs.OpKind{sync, sync, write, write, syncData, write, write, syncData}, w.seen)
	image := imageOf(t, w.disk)
	for offset := 0; offset < len(image); offset += sectorBytes {
		require.NotNil(t, small.sectorAt(image, offset).payload, offset)
	}
}

func TestNoWriteTouchesTheSideThatHoldsTheNewestValue(t *testing.T) {
	w := watch(t, newPicture())
	for range 2 { // an odd number of saves in between, so that either side is the newest at a start
		require.NoError(t, w.open())
		for _, fill := range []byte("bcd") {
			require.NoError(t, w.Save(filled(fill, 2)))
		}
	}
	images := append(w.images, imageOf(t, w.disk))
	for i := 0; i+2 < len(images); i += 2 { // a save is two writes
		before, _ := small.read(images[i])
		after, _ := small.read(images[i+2])
		require.Equal(t, 1-before.side, after.side)
		require.Equal(t, before.serial+1, after.serial)
		kept := small.slotOffset(before.side, 0)
		require.Equal(t, images[i][kept:][:2*small.slotBytes()], images[i+2][kept:][:2*small.slotBytes()])
	}
}

// A disk that fails may yet be mended, so its errors must not pass for lost votes.
func TestEachFailureOfTheDiskIsReported(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt, sync, write, syncData} {
		w := watch(t, newPicture())
		w.refused = []errorfs.OpKind{kind}
		err := w.open()
		require.ErrorIs(t, err, errorfs.ErrInjected, kind)
		require.False(t, errors.Is(err, ErrLost), kind)
	}
	for _, kind := range []errorfs.OpKind{write, syncData} {
		w := watch(t, newPicture())
		require.NoError(t, w.open())
		w.refused = []errorfs.OpKind{kind}
		require.ErrorIs(t, w.Save(nil), errorfs.ErrInjected)
		w.refused, w.seen = nil, nil
		require.ErrorIs(t, w.Save(nil), errorfs.ErrInjected)
		require.Empty(t, w.seen, "nothing is written after a failure")
	}
	w := watch(t, newPicture())
	w.refused = []errorfs.OpKind{errorfs.OpFileWrite}
	require.ErrorIs(t, Create(w.disk, "r", small.capacityBytes, nil), errorfs.ErrInjected)
	require.EqualValues(t, newPicture(), imageOf(t, w.disk), "the old file stays")
}

func TestAFileThatIsMissingOrCutShortIsLost(t *testing.T) {
	image := newPicture()
	for _, disk := range []vfs.FS{vfs.NewMem(), diskWith(t, nil), diskWith(t, image[:len(image)-1])} {
		w := watched{disk: disk}
		require.ErrorIs(t, w.open(), ErrLost)
	}
	w := watched{disk: vfs.NewMem()}
	require.Error(t, w.open())
	files, err := w.disk.List("")
	require.NoError(t, err)
	require.Empty(t, files, "Open makes no file")
}

func TestAValueMayFillTheCapacityAndNoMore(t *testing.T) {
	w, full := watched{disk: vfs.NewMem()}, filled('a', 3)
	require.Error(t, Create(w.disk, "r", small.capacityBytes, append(full, 0)))
	require.NoError(t, Create(w.disk, "r", small.capacityBytes, full))
	require.NoError(t, w.open())
	require.Error(t, w.Save(append(full, 0)))
	require.NoError(t, w.Save(full))
}

func TestEitherMarkOfAnOriginTellsACopyUnlessItIsUnknown(t *testing.T) {
	original, _ := cutOrigin(origin{1, 2}.prefix(nil))
	for other, differs := range map[origin]bool{{1, 2}: false, {3, 2}: true, {1, 3}: true, {0, 2}: false, {1, 0}: false, {}: false} {
		require.Equal(t, differs, original.differs(other), other)
		require.Equal(t, differs, other.differs(original), other)
	}
}

func TestNoTwoSlotsShareAPage(t *testing.T) {
	require.Equal(t, pageBytes, layout{8}.slotOffset(0, 1))
}

// Only a new file has sectors whose serial is 0, as an unsound sector's seems to be.
func TestAFirstValueSurvivesTheLossOfEitherTwin(t *testing.T) {
	for twin := range 2 {
		p := newPicture()
		clear(p.sector(0, twin, 0))
		require.NoError(t, watch(t, p).open())
	}
}

func TestACopyOfAFileInUseIsLost(t *testing.T) {
	w := watch(t, newPicture())
	require.NoError(t, w.open())
	w.origin = origin{inode: 1} // a disk in memory tells none
	require.NoError(t, w.Save(nil))
	w.origin.inode++
	_, err := w.load()
	require.ErrorIs(t, err, ErrLost)
}
