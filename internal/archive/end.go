package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
)

// A copy that broke off would look like a sound bucket that ends earlier. So a bucket notes how far it goes, under a name that
// tools copy before the blocks.
const (
	endObject = "end"
	endBytes  = 16
	// lastNoteTime is how long a gateway that stops waits for its bucket.
	lastNoteTime = time.Second
)

// endNote has the height twice, so that damage cannot pass for another height.
func endNote(height uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), ^height)
}

// readEnd returns 0 if there is no sound note.
func (a *Archive) readEnd(ctx context.Context, name string) (height uint64, _ error) {
	data, err := a.getExactly(ctx, name, 0, endBytes)
	if errors.Is(err, ErrDamaged) || errors.Is(err, bucket.ErrUnreadable) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	height, _ = parseEnd(data)
	return height, nil
}

func parseEnd(note []byte) (height uint64, isSound bool) {
	if len(note) != endBytes {
		return 0, false
	}
	if height = binary.BigEndian.Uint64(note); height > chain.MaxHeight || ^height != binary.BigEndian.Uint64(note[endBytes/2:]) {
		return 0, false
	}
	return height, true
}

// An endWriter keeps the note at most relistInterval behind the tail. Blocks that the bucket has lost may be in another copy, so
// it lowers the note only once the network has gone on without them.
type endWriter struct {
	*Archive
	written time.Time
	noted   uint64
	fresh   uint64 // the first height that neither chain nor bucket had when the node had caught up; 0 while it has not
}

func (w *endWriter) step(ctx context.Context) (worked bool, _ error) {
	newest, found := w.backup.Newest()
	if !w.backup.IsListed() || !w.backsUp() {
		w.fresh = 0
		return false, nil
	}
	w.fresh = cmp.Or(w.fresh, max(w.chain.Tip().Height, newest.Height)+1)
	var unmoved error
	if newest.Height >= w.fresh {
		unmoved = w.setSpoiledAside(ctx)
	}
	inherited := w.backup.noted.Load()
	isNews := newest.Height > inherited || newest.Height >= w.fresh
	if !found || !isNews || newest.Height <= w.noted || time.Since(w.written) < relistInterval {
		return false, unmoved
	}
	err := w.bucket.Put(ctx, endObject, endNote(newest.Height))
	if err == nil {
		w.written, w.noted = time.Now(), newest.Height
		w.backup.noted.Store(min(inherited, newest.Height))
	}
	return false, cmp.Or(err, unmoved)
}

// setSpoiledAside moves the damaged objects that lie above the chain out of the tail. Their names say how far the bucket went
// just as the note does, and the network has gone on without their blocks.
func (w *endWriter) setSpoiledAside(ctx context.Context) error {
	for _, o := range w.backup.tail.Load().spoiled {
		if o.Last <= w.chain.Tip().Height { // the tail's writer may be making it again
			continue
		}
		if err := w.copyRivalTail(ctx, o); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		} else if err := w.remove(ctx, o.name(), []byte(tombstone)); err != nil {
			return err
		}
		w.backup.changeTail(func(t *tail) {
			t.spoiled = slices.DeleteFunc(t.spoiled, func(other tailObject) bool { return other == o })
		})
	}
	return nil
}

// finish brings the note up to date as the gateway stops, which is when a bucket is moved.
func (w *endWriter) finish(stopped context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(stopped), lastNoteTime)
	defer cancel()
	if newest, found := w.backup.Newest(); found && w.noted > 0 && newest.Height > w.noted {
		_ = w.bucket.Put(ctx, endObject, endNote(newest.Height)) // the last note is still true
	}
}
