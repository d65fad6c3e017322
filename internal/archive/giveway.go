package archive

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// Sealing, merging and scrubbing take up to a third of a gateway's time, and no wallet waits for them. So they are put off while
// the gateway is short of time, as in a surge or a backlog. The tail is not, so the bucket stays a whole backup.
const (
	// givesWayFor follows each word that the gateway is short of time.
	givesWayFor = 2 * time.Second
	// longestGivingWay bounds that, since any stranger can keep a gateway busy. A task then does all that is due.
	longestGivingWay = 2 * time.Minute
)

// GiveWay says that the gateway is short of time now.
func (a *Archive) GiveWay() { a.pressedAt.Store(new(time.Now())) }

func (a *Archive) isPressed() bool {
	at := a.pressedAt.Load()
	return at != nil && time.Since(*at) < givesWayFor
}

// givingWay returns a task's step that first waits for a gateway that is short of time.
func (a *Archive) givingWay(step func(context.Context) (bool, error)) func(context.Context) (bool, error) {
	var idleAt time.Time // when it last had nothing to do
	return func(ctx context.Context) (worked bool, err error) {
		for a.isPressed() && time.Since(idleAt) < longestGivingWay {
			if !wait.For(ctx, givesWayFor/4) {
				return false, nil
			}
		}
		if worked, err = step(ctx); !worked && err == nil {
			idleAt = time.Now()
		}
		return worked, err
	}
}
