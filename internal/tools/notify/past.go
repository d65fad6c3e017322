package notify

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyport/quillway/ledger"
)

// A period is what held for an account until a change. The folder keeps them all, since the notifier may read a block long after
// it was made: at a restart, while it waits for a status, or in a replay.
type period struct {
	listing
	listed bool
	until  time.Time
}

// An undated period has no blocks. It only keeps the url of a holder from before the folder kept periods.
func (p period) isUndated() bool { return p.until.UnixMilli() == 0 }

func pastKey(account ledger.Key) []byte { return append([]byte{pastPrefix}, account[:]...) }

func (p period) encode() []byte {
	value := binary.BigEndian.AppendUint64(nil, uint64(p.until.UnixMilli()))
	if p.listed {
		value = append(value, p.listing.encode()...)
	}
	return value
}

func decodePeriod(value []byte) period {
	return period{decodeListing(value[8:]), len(value) > 8, time.UnixMilli(int64(binary.BigEndian.Uint64(value)))}
}

// readPast returns an account's periods, oldest first.
func readPast(it *pebble.Iterator, account ledger.Key) (past []period, _ error) {
	for it.SeekGE(pastKey(account)); it.Valid() && ledger.Key(it.Key()[1:]) == account; it.Next() {
		past = append(past, decodePeriod(it.Value()))
	}
	return past, it.Error()
}

func (q *queue) pastOf(account ledger.Key) ([]period, error) {
	it, err := q.under(pastPrefix)
	if err != nil {
		return nil, err
	}
	past, err := readPast(it, account)
	return past, errors.Join(err, it.Close())
}

// wouldChangeHands reports whether an account's last holder, if it has had one, has another ref.
func wouldChangeHands(periods []period, ref string) bool {
	for _, p := range slices.Backward(periods) {
		if p.listed && !p.isUndated() {
			return p.ref != ref
		}
	}
	return false
}

// mendURL gives a listing to the periods that had its ref, or else to a new one that is undated.
func mendURL(batch *pebble.Batch, account ledger.Key, past []period, l listing) {
	hasRef := func(p period) bool { return p.listed && p.ref == l.ref }
	if !slices.ContainsFunc(past, hasRef) {
		past = append(past, period{l, true, time.UnixMilli(0)})
	}
	for i, p := range past {
		if hasRef(p) {
			p.listing = l
			_ = batch.Set(binary.BigEndian.AppendUint64(pastKey(account), uint64(i)), p.encode(), nil) // only an indexed batch can fail
		}
	}
}

// periodAt picks the period of a block's date. The last of the periods is the present one.
//
// A change that needs no date may have one by this machine's clock, as do all of earlier releases. So a listing reaches clockSlack into a time with none.
// An account that comes back with the same ref has had no other holder, so a replay can make up for its removal.
func periodAt(periods []period, date time.Time) period {
	i := len(periods) - 1
	for i > 0 && date.Before(periods[i-1].until) {
		i--
	}
	if periods[i].listed || i == 0 {
		return periods[i]
	}
	switch before := periods[i-1]; {
	case date.Before(before.until.Add(clockSlack)):
		return before
	case i+1 < len(periods) && (periods[i+1].ref == before.ref || date.After(periods[i].until.Add(-clockSlack))):
		return periods[i+1]
	}
	return periods[i]
}

// A holder is an account under one ref. Each has a line of its own, so that an earlier one's endpoint, which may be gone, holds up no later one.
type holder struct {
	account ledger.Key
	since   uint32 // the number of the account's first period with that ref
}

// periodOf returns what the list said of an account on a date. It reads the disk only for an account that has changed.
func (n *notifier) periodOf(account ledger.Key, date time.Time) (present period, _ holder, _ error) {
	present.listing, present.listed = n.accounts.listingOf(account)
	if _, changed := n.accounts.changedAt[account]; !changed {
		return present, holder{account: account}, nil
	}
	periods, err := n.queue.pastOf(account)
	periods = append(slices.DeleteFunc(periods, period.isUndated), present)
	then := periodAt(periods, date)
	since := slices.IndexFunc(periods, func(p period) bool { return p.listed == then.listed && p.ref == then.ref })
	return then, holder{account, uint32(since)}, err
}

// forgetRemoved frees the memory of the removed accounts that matter to no block from a date on.
func (a *accounts) forgetRemoved(date time.Time) {
	maps.DeleteFunc(a.changedAt, func(account ledger.Key, changedAt int64) bool {
		_, listed := a.rows[account]
		return !listed && date.Sub(time.UnixMilli(changedAt)) >= clockSlack
	})
}

// urlFor returns the last url that an account was given together with a ref, or "" while the account is removed. So a mended url
// gets what waits, and the next holder of an address gets nothing of the last one's.
func (c *courier) urlFor(account ledger.Key, ref string) (string, error) {
	l, listed := c.accounts.lookUp(account)
	if !listed {
		return "", nil
	}
	if l.ref != ref {
		past, err := c.queue.pastOf(account)
		if err != nil {
			return "", err
		}
		for _, p := range slices.Backward(past) {
			if p.listed && p.ref == ref {
				return c.accounts.urlIn(p.listing), nil
			}
		}
	}
	return c.accounts.urlIn(l), nil
}
