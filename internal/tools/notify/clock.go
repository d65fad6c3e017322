package notify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// wrongClockName is that of a file in the inbox, which is there while this machine's clock and the chain's disagree.
const wrongClockName = "wrong-clock"

func isAboutNow(date time.Time) bool { return time.Since(date).Abs() < clockSlack/2 }

// watchClock closes the inbox while a change would get a wrong date, and so give deposits to the wrong holder. To correct the date
// instead would let a gateway choose it, by passing an old block off as the newest.
//
// Only a block that has just come tells the time. One that stays the newest grows old on every clock.
func (n *notifier) watchClock(ctx context.Context) error {
	var tip tipWatch
	var lastTaken time.Time
	for wait.For(ctx, n.courier.tick) {
		date := time.UnixMilli(n.lastBlockMillis.Load())
		isNew := date.After(lastTaken)
		if lastTaken = date; !isAboutNow(date) { // the notifier may only be behind
			status, err := n.Client.Status(ctx)
			if err != nil || !tip.hasJustRisen(status.Height, time.Now()) {
				continue
			}
			date = time.UnixMilli(int64(status.TimeMs))
		} else if !isNew {
			continue
		}
		isWrong, wasWrong := !isAboutNow(date), n.inbox().checkClock() != nil
		if isWrong == wasWrong {
			continue
		}
		if err := n.inbox().markClock(isWrong); err != nil {
			return err
		}
		if isWrong {
			n.Log.Error("this machine's clock disagrees with the newest block's date, so add and remove are refused; set the clock", "ahead", time.Since(date).Round(time.Second))
		} else {
			n.Log.Info("this machine's clock agrees with the chain's again")
		}
	}
	return ctx.Err()
}

// A tipWatch has the greatest height that gateways have reported, and the time of the last report.
type tipWatch struct {
	height uint64
	seenAt time.Time
}

func (w *tipWatch) hasJustRisen(height uint64, now time.Time) bool {
	risen := height > w.height && now.Sub(w.seenAt) < clockSlack/4
	w.height, w.seenAt = max(w.height, height), now
	return risen
}

func (in inbox) markClock(isWrong bool) error {
	if !isWrong {
		return in.disk.RemoveAll(in.path(wrongClockName))
	}
	file, err := in.disk.Create(in.path(wrongClockName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func (in inbox) checkClock() error {
	_, err := in.disk.Stat(in.path(wrongClockName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("the notifier has found this machine's clock over %s from the chain's, so a change could give deposits to the wrong ref; "+
		"set the clock, and try again once the notifier has seen a new block", clockSlack/2)
}
