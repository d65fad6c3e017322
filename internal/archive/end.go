package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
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
	if height = binary.BigEndian.Uint64(data); height > chain.MaxHeight || ^height != binary.BigEndian.Uint64(data[endBytes/2:]) {
		return 0, nil
	}
	return height, nil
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
	inherited := w.backup.noted.Load()
	isNews := newest.Height > inherited || newest.Height >= w.fresh
	if !found || !isNews || newest.Height <= w.noted || time.Since(w.written) < relistInterval {
		return false, nil
	}
	err := w.bucket.Put(ctx, endObject, endNote(newest.Height))
	if err == nil {
		w.written, w.noted = time.Now(), newest.Height
		w.backup.noted.Store(min(inherited, newest.Height))
	}
	return false, err
}

// finish brings the note up to date as the gateway stops, which is when a bucket is moved.
func (w *endWriter) finish(stopped context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(stopped), lastNoteTime)
	defer cancel()
	if newest, found := w.backup.Newest(); found && w.noted > 0 && newest.Height > w.noted {
		_ = w.bucket.Put(ctx, endObject, endNote(newest.Height)) // the last note is still true
	}
}
