package archive

import (
	"context"
	"errors"

	"github.com/tallyport/quillway/internal/archive/runs"
)

// indexSizes make pages of about 14 KB, directories of 53 KB, and parts of 14 MB. Damaged parts are
// made again byte for byte, so these are part of the format.
var indexSizes = runs.Sizes{PageEntries: 2048, PartPages: 1024}

// index returns the run of entries that a manifest describes.
func (m *manifest) index() runs.Run {
	return runs.Run{Span: m.heights(), Prefix: m.folder() + "/index-", Parts: m.parts}
}

// indexObjects keeps runs in the bucket, and reads each object back.
type indexObjects struct{ *Archive }

// Put implements runs.Objects.
func (o indexObjects) Put(ctx context.Context, name string, data []byte) error {
	return o.put(ctx, name, data)
}

// Get implements runs.Objects.
func (o indexObjects) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return o.read(ctx, name, offset, length)
}

// suspectPart notes the part that an error of the indexes' store says is damaged, and returns the error in this
// package's terms.
func (a *Archive) suspectPart(err error) error {
	damage, ok := errors.AsType[*runs.DamageError](err)
	if !ok {
		return err
	}
	in := span{damage.Run.First / SegmentBlocks, damage.Run.Len() / SegmentBlocks}
	return a.suspect(damaged(damage.Run.Object(damage.Run.Parts[damage.Part])), item{in, damage.Part})
}

func (a *Archive) collect(ctx context.Context, run *manifest, low, high runs.Entry, limit int, backward bool) ([]runs.Entry, error) {
	entries, err := a.indexes.Collect(ctx, run.index(), low, high, limit, backward)
	return entries, a.suspectPart(err)
}

func (a *Archive) verifyPart(ctx context.Context, run *manifest, part int) error {
	return a.suspectPart(a.indexes.Verify(ctx, run.index(), part))
}
