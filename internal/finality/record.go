package finality

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	maxRivals      = 32
	maxAlarms      = 16 // of each kind
	maxDetailBytes = 1024
	maxFileBytes   = maxRivals*(maxKeptHeadBytes+1<<20) + 1<<20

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
	alarms   []Alarm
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

func (f *findings) raise(kind AlarmKind, format string, args ...any) {
	alarm, ofKind := Alarm{kind, fmt.Sprintf(format, args...)}, 0
	for _, a := range f.alarms {
		if a.Kind == kind {
			ofKind++
		}
	}
	if ofKind < maxAlarms && !slices.Contains(f.alarms, alarm) {
		f.alarms = append(slices.Clip(f.alarms), alarm)
		f.edits++
	}
}

func (f *findings) halted() bool {
	return slices.ContainsFunc(f.alarms, func(a Alarm) bool { return a.Kind.halts() })
}

func (f *findings) withhold(hash ledger.Hash) {
	if f.withheld != hash {
		f.withheld = hash
		f.edits++
	}
}

// sameBlock compares heights too. A quorum that lies can certify a hash at a height that is not its block's.
func sameBlock(a, b *ledger.Anchor) bool { return a.Height == b.Height && a.Hash == b.Hash }

func (f *findings) rival(a *ledger.Anchor) *Rival {
	if i := slices.IndexFunc(f.rivals, func(r Rival) bool { return sameBlock(&r.Anchor, a) }); i >= 0 {
		return &f.rivals[i]
	}
	return nil
}

// keep stores a rival if there is room, and reports whether it adds anything to what was known. A rival that is
// kept already does not, so an alarm that an operator has acknowledged is not raised again.
func (f *findings) keep(rival Rival) bool {
	known := f.rival(&rival.Anchor)
	if known != nil && (known.Anchored || !rival.Anchored) && (known.Verdict != Untraced || rival.Verdict == Untraced) &&
		(known.link != nil || rival.link == nil) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(f.rivals), func(r Rival) bool { return sameBlock(&r.Anchor, &rival.Anchor) })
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
	codec.List(c, &f.alarms, 3*maxAlarms)
	codec.List(c, &f.rivals, maxRivals)
	f.withheld.Code(c)
}

// Code implements codec.Value.
func (a *Alarm) Code(c *codec.Codec) {
	c.String((*string)(&a.Kind), maxDetailBytes)
	c.String(&a.Detail, maxDetailBytes)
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

var errDamaged = errors.New("is damaged")

// load reads a file into v. A missing or damaged file leaves v as it is.
func load[T any, P codec.Pointer[T]](disk vfs.FS, path string, v *T) error {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	contents, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		// Only the checkpoint can be worked out again in full. To forget the rest for a passing failure could lift a halt.
		if disk.PathBase(path) == checkpointFile {
			return fmt.Errorf("%s %w: %w", path, errDamaged, err)
		}
		return fmt.Errorf("read %s (if the disk can never read it, delete it, and the node judges again from the base chain): %w", path, err)
	}
	var read T
	body := contents[min(sha256.Size, len(contents)):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(contents, sum[:]) || codec.Decode(body, P(&read)) != nil {
		return fmt.Errorf("%s %w", path, errDamaged)
	}
	*v = read
	return nil
}

func save(disk vfs.FS, path string, v codec.Value) error {
	body := codec.Encode(v)
	sum := sha256.Sum256(body)
	if err := durable.WriteFile(disk, path, append(sum[:], body...)); err != nil {
		return fmt.Errorf("save %s (check the disk, then restart): %w", path, err)
	}
	return nil
}

// A Dispute is what a stopped tracker that is halted over a rival chain knows of the fork.
type Dispute struct {
	Final  uint64          // both chains have the blocks up to here
	Rivals []ledger.Anchor // of the other chain
}

// ReadDispute returns nil unless the tracker's folder has an alarm for a rival chain.
func ReadDispute(disk vfs.FS, dir string) (*Dispute, error) {
	var r trackerRecord
	err := load(disk, disk.PathJoin(dir, findingsFile), &r.findings)
	if err != nil || !slices.ContainsFunc(r.alarms, func(a Alarm) bool { return a.Kind == RivalChain }) {
		return nil, err
	}
	if err := load(disk, disk.PathJoin(dir, finalFile), &r.final); err != nil && !errors.Is(err, errDamaged) {
		return nil, err
	}
	d := &Dispute{Final: r.final.height}
	for _, rival := range r.rivals {
		if rival.Verdict == ForksAboveFinal {
			d.Rivals = append(d.Rivals, rival.Anchor)
		}
	}
	return d, nil
}

// Acknowledge clears the alarms in a stopped tracker's folder and returns them. The rivals stay as
// evidence, and do not raise them again. A node whose chain contradicts a valid anchor stays halted.
func Acknowledge(disk vfs.FS, dir string) ([]Alarm, error) {
	var f findings
	path := disk.PathJoin(dir, findingsFile)
	if err := load(disk, path, &f); err != nil || len(f.alarms) == 0 {
		return nil, err
	}
	cleared := f.alarms
	f.alarms = nil
	return cleared, save(disk, path, &f)
}
