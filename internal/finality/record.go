package finality

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/vfs"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	maxRivals    = 32
	maxAlarms    = 16 // of each kind
	maxFileBytes = maxRivals*(maxKeptHeadBytes+1<<20) + 1<<20

	// The record is split into three files, since the final mark changes with every base block and the rest can be large.
	finalFile      = "final"
	findingsFile   = "findings"
	checkpointFile = "precedents"
)

// A trackerRecord is what the tracker could not work out again after a restart, or not quickly.
type trackerRecord struct {
	final      finalMark
	checkpoint checkpoint
	findings
}

// A finalMark is the highest anchor that has been shown as final.
type finalMark struct {
	height     uint64
	baseHeight uint64
	baseHash   ledger.Hash
	baseWork   ledger.Work
}

// findings are the alarms and the evidence that outlive a restart. Views share their lists, so those are
// replaced and never changed in place.
type findings struct {
	alarms   alarm.List
	rivals   []Rival
	withheld ledger.Hash // of the last anchored block whose heads a quorum lacked
	edits    int         // counts changes since it was loaded, so that the Tracker knows when to save it
}

// finalize moves the final mark to an anchor, unless that would lower the final height.
func (r *trackerRecord) finalize(last validAnchor, fork *base.Fork) {
	if block := fork.At(last.baseHeight); block != nil && last.height >= r.final.height {
		r.final = finalMark{last.height, block.Height, block.Hash, block.Work}
	}
}

func (f *findings) raise(kind alarm.Kind, format string, args ...any) {
	if a := alarm.New(kind, format, args...); len(f.alarms.Of(kind)) < maxAlarms && !slices.Contains(f.alarms, a) {
		f.alarms = append(slices.Clip(f.alarms), a)
		f.edits++
	}
}

func (f *findings) withhold(hash ledger.Hash) {
	if f.withheld != hash {
		f.withheld = hash
		f.edits++
	}
}

func (f *findings) rival(hash ledger.Hash) *Rival {
	if i := slices.IndexFunc(f.rivals, func(r Rival) bool { return r.Hash == hash }); i >= 0 {
		return &f.rivals[i]
	}
	return nil
}

// keep stores a rival if there is room, and reports whether it adds anything to what was known. A rival that is
// kept already does not, so an alarm that an operator has acknowledged is not raised again.
func (f *findings) keep(rival Rival) bool {
	known := f.rival(rival.Hash)
	if known != nil && (known.Anchored || !rival.Anchored) && (known.Verdict != Untraced || rival.Verdict == Untraced) &&
		(known.link != nil || rival.link == nil) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(f.rivals), func(r Rival) bool { return r.Hash == rival.Hash })
	// Retired keys can make any number of rivals to final blocks, which need no heads to judge. Those get only
	// half the room, so that they cannot crowd out the rest.
	if len(others) < maxRivals/2 || len(others) < maxRivals && (len(rival.heads) > 0 || rival.Verdict != ContradictsFinal) {
		f.rivals = append(others, rival)
		f.edits++
	}
	return true
}

// Code implements codec.Value.
func (m *finalMark) Code(c *codec.Codec) {
	c.U64(&m.height)
	c.U64(&m.baseHeight)
	m.baseHash.Code(c)
	c.Fixed(m.baseWork[:])
}

// Code implements codec.Value.
func (f *findings) Code(c *codec.Codec) {
	codec.List(c, (*[]alarm.Alarm)(&f.alarms), 3*maxAlarms)
	codec.List(c, &f.rivals, maxRivals)
	f.withheld.Code(c)
}

// Code implements codec.Value.
func (r *Rival) Code(c *codec.Codec) {
	r.Anchor.Code(c)
	c.Bool(&r.Anchored)
	c.U8((*uint8)(&r.Verdict))
	if r.Verdict > Untraced {
		c.Fail("there is no verdict %d", r.Verdict)
	}
	codec.List(c, &r.heads, maxKeptHeadBytes)
	codec.Optional(c, &r.link)
}

// load reads one of the record's files into v. A missing or damaged file leaves v as it is.
func load[T any, P codec.Pointer[T]](disk vfs.FS, path string, v *T) error {
	if err := durable.Load[T, P](disk, path, maxFileBytes, v); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Acknowledge clears the alarms in a stopped tracker's folder and returns them. The rivals stay as
// evidence, and do not raise them again. A node whose chain contradicts a valid anchor stays halted.
func Acknowledge(disk vfs.FS, dir string) (alarm.List, error) {
	var f findings
	path := filepath.Join(dir, findingsFile)
	if err := load(disk, path, &f); err != nil || len(f.alarms) == 0 {
		return nil, err
	}
	cleared := f.alarms
	f.alarms = nil
	return cleared, durable.Save(disk, path, &f)
}
