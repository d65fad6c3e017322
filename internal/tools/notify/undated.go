package notify

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/ledger"
)

// maxPeeks bounds the tries to read a folder whose notifier keeps replacing its files.
const maxPeeks = 5

// checkNeedsNoDate fails if a change removes an account, or may give one to another holder. Any other has the same effect on any date.
func (in inbox) checkNeedsNoDate(change *pebble.Batch) error {
	refs := map[ledger.Key]string{}
	err := eachRow(change.Repr(), func(r changeRow) error {
		if !r.listed {
			return fmt.Errorf("%s would be removed", r.account.Address())
		} else if r.prefix != mendPrefix {
			refs[r.account] = r.ref
		}
		return nil
	})
	if err == nil {
		err = in.checkWaiting(refs) // first, since a change leaves the inbox only once the queue has it
	}
	if err == nil {
		err = in.peek(func(q *queue) error { return q.checkHolders(refs) })
	}
	return err
}

func changesHandsError(account ledger.Key) error {
	return fmt.Errorf("%s has had another ref", account.Address())
}

func (in inbox) checkWaiting(refs map[ledger.Key]string) error {
	return in.eachWaitingRow(func(r changeRow) error {
		if ref, ok := refs[r.account]; ok && r.listed && r.ref != ref {
			return changesHandsError(r.account)
		}
		return nil
	})
}

func (q *queue) checkHolders(refs map[ledger.Key]string) error {
	for account, ref := range refs {
		periods, err := q.pastOf(account)
		if err != nil {
			return err
		}
		present, err := q.get(accountKey(account))
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
		if wouldChangeHands(append(periods, period{listing: decodeListing(present), listed: err == nil}), ref) {
			return changesHandsError(account)
		}
	}
	return nil
}

// peek reads the queue, though a notifier may have it open. That one only appends to a file, so a read is whole if none came or went.
func (in inbox) peek(read func(*queue) error) error {
	files := func() ([]string, error) {
		names, err := in.disk.List(in.dir)
		slices.Sort(names)
		return names, err
	}
	for range maxPeeks {
		before, err := files()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		db, failure := pebble.Open(in.dir, &pebble.Options{
			FS: unlocked{in.disk}, ReadOnly: true, MemTableSize: memTableBytes, Logger: quiet{pebble.DefaultLogger},
			EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // or a file that went would end the process
		})
		if failure == nil {
			failure = errors.Join(read(&queue{db: db}), db.Close())
		} else if errors.Is(failure, pebble.ErrDBDoesNotExist) {
			failure = nil
		}
		if after, err := files(); err != nil || slices.Equal(before, after) {
			return errors.Join(failure, err)
		}
	}
	return errors.New("the notifier's list could not be read while it was being written")
}

type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
