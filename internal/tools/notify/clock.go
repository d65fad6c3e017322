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
func (n *notifier) watchClock(ctx context.Context) error {
	for wait.For(ctx, n.courier.tick) {
		date := time.UnixMilli(n.lastBlockMillis.Load())
		if !isAboutNow(date) { // the notifier may only be behind
			status, err := n.Client.Status(ctx)
			if err != nil {
				continue
			}
			date = time.UnixMilli(int64(status.TimeMs))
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
		"set the clock, and try again once the notifier has run for a few seconds", clockSlack/2)
}
