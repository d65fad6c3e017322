package devnet

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// starve freezes and thaws the victims in turn, as a host that is short of processor time does to its guests. It never waits
// for d.mu while they are frozen, since the holder may be waiting for one of them.
func (d *Devnet) starve(ctx context.Context, f *injection) {
	stopped, every := time.Duration(f.Spec.StoppedMs)*time.Millisecond, time.Duration(f.Spec.EveryMs)*time.Millisecond
	for ctx.Err() == nil {
		victims := d.toStarve(f)
		for _, p := range victims {
			_ = p.freeze() // it may have exited, which its watcher reports
		}
		wait.For(ctx, stopped)
		for _, p := range victims {
			_ = p.thaw()
		}
		wait.For(ctx, every-stopped)
	}
}

func (d *Devnet) toStarve(f *injection) (victims []*process) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range f.Victims {
		if p := d.member(name).process; p != nil {
			victims = append(victims, p)
		}
	}
	f.count("paused", len(victims))
	return victims
}
