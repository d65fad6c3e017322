package node

import (
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
)

// Alarms returns all that needs an operator. It takes the tracker's from the caller's View, so that they agree with
// whatever else the caller shows of it.
func (n *Node) Alarms(view *finality.View) alarm.List {
	return slices.Concat(view.Alarms, n.dateAlarms(), n.syncer.Alarms(), n.on.alarms())
}

// dateAlarms has an alarm while the tip is further ahead than a producer and the usual skew can put it.
func (n *Node) dateAlarms() alarm.List {
	tip := n.chain.Tip()
	ahead := time.Until(tip.Time())
	if tip.Height == 0 || ahead <= 2*tenure.DefaultTiming.Drift {
		return nil
	}
	return alarm.List{alarm.New(alarm.FutureTip, "block %d is dated %s after this node's clock. Either this clock is behind, or most signers' clocks "+
		"are or were ahead: check them by NTP. Once clocks are right, blocks go on, and their dates wait for real time", tip.Height, ahead.Round(time.Second))}
}

// logAlarms logs each alarm once, however its detail changes, and the end of the last of a kind.
func (n *Node) logAlarms(ctx context.Context) error {
	logged := map[alarm.Kind]int{}
	for ctx.Err() == nil {
		judged, view := n.tracker.Changed(), n.tracker.View()
		alarms := n.Alarms(view)
		for _, kind := range alarm.Kinds {
			raised := alarms.Of(kind)
			for _, a := range raised[min(logged[kind], len(raised)):] {
				n.log.Error("alarm: "+a.Detail, "kind", kind, "halted", view.Halted)
			}
			if len(raised) == 0 && logged[kind] > 0 {
				n.log.Info("the alarm is over", "kind", kind)
			}
			logged[kind] = len(raised)
		}
		wait.Unless(ctx, time.Second, judged)
	}
	return nil
}
