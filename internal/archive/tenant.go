package archive

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A gateway that was never listed must write no manifest into a listed one's bucket, but must do so into a copy of it. The
// contents are the same. So it withdraws the claim that it finds, and renames the bucket. A listed gateway claims its bucket
// anew under each name, and nobody claims a copy. One that is down claims nothing either, so each must also say that it
// uses another bucket.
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
	peers         Peers
	asked, looked time.Time
	doubt         error // why the last look could not take an unclaimed bucket for a copy
}

func (a *Archive) sharesName() string { return "shares-" + a.self.String() }

func (t *tenant) step(ctx context.Context) (worked bool, err error) {
	if !t.shared.Load() || t.answered.Load() || time.Since(t.looked) < nameInterval {
		return false, nil
	}
	t.doubt = nil
	defer func() { t.noteFailure("tell whether it shares", t.doubt) }()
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
		if !t.alone.Load() && time.Since(t.asked) >= copyPatience {
			t.doubt = t.hearListed(ctx)
			t.alone.Store(t.doubt == nil)
		}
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

// hearListed fails unless every listed gateway says that it does not use this bucket.
func (t *tenant) hearListed(ctx context.Context) error {
	for _, gateway := range t.chain.Tip().Settings.Gateways {
		if name, known := t.peers.BucketOf(ctx, gateway.Key); !known || t.custody.isNamed(name) {
			return fmt.Errorf("the listed gateway %s has not said that it uses another; check that it runs, and that this gateway's config names it; "+
				"if the bucket is a copy, you may instead put its writers' keys in archive.trust", gateway.Name)
		}
	}
	return nil
}
