package archive

import (
	"context"
	"errors"
	"time"
)

// A gateway that was never listed must write no manifest into a listed one's bucket, but must do so into a copy of it. The
// contents are the same. So it withdraws the claim that it finds, and renames the bucket. A listed gateway claims its bucket
// anew under each name, and nobody claims a copy.
//
// One that has been answered notes that in the bucket, since the listed gateway may be away at its next start.
const (
	claimMade      = 0
	claimWithdrawn = 1
	// copyPatience is how long a bucket must stay unclaimed to count as a copy.
	copyPatience = 3 * claimPatience
)

type tenant struct {
	*Archive
	asked, looked time.Time
}

func (a *Archive) sharesName() string { return "shares-" + a.self.String() }

func (t *tenant) step(ctx context.Context) (worked bool, err error) {
	if !t.shared.Load() || t.answered.Load() || time.Since(t.looked) < nameInterval {
		return false, nil
	}
	if t.looked = time.Now(); t.config.Trust != nil || t.everListed(t.self) {
		return false, nil
	}
	if err = t.look(ctx); err != nil {
		t.asked = time.Time{} // a listed gateway may have been cut off too
	}
	return false, err
}

func (t *tenant) look(ctx context.Context) error {
	if t.asked.IsZero() {
		if _, err := t.get(ctx, t.sharesName(), 0, 1); !errors.Is(err, ErrDamaged) {
			t.answered.Store(err == nil)
			return err
		}
		return t.ask(ctx)
	}
	claim, err := t.get(ctx, listedObject, 0, 1)
	switch {
	case err != nil && !errors.Is(err, ErrDamaged):
		return err
	case len(claim) == 0 || claim[0] == claimWithdrawn:
		t.alone.CompareAndSwap(false, time.Since(t.asked) >= copyPatience)
		return nil
	case t.alone.Swap(false): // the claim may only have been copied in
		return t.ask(ctx)
	}
	err = t.bucket.Put(ctx, t.sharesName(), []byte{0})
	t.answered.Store(err == nil)
	return err
}

func (t *tenant) ask(ctx context.Context) error {
	if err := t.bucket.Put(ctx, listedObject, []byte{claimWithdrawn}); err != nil {
		return err
	}
	defer func() { t.asked = time.Now() }()
	return t.rename(ctx)
}
