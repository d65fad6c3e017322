package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyport/quillway/ledger"
)

// This file asks what a folder already knows, before a change is put into its inbox.

// checkRecorded fails unless the folder has some record of each account. One that has none may be new, or 72e50e95 may have removed
// it, and nothing would then show that a row is an earlier holder's.
func (in inbox) checkRecorded(list List) error {
	unknown := maps.Clone(list.accounts.rows)
	err := in.eachWaitingRow(func(r changeRow) error { // first, since a change leaves the inbox only once the queue has it
		if r.listed {
			delete(unknown, r.account)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = in.peek(func(q *queue) error {
		for account := range unknown {
			if has, err := q.hasRecordOf(account); err != nil {
				return err
			} else if has {
				delete(unknown, account)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for account := range unknown {
		return fmt.Errorf("the folder has no record of %s (accounts like it: %d), so --same-holder cannot tell whose it is, and nothing was changed. "+
			"If the row is its present holder's, first add it without that flag, and with no url if it has no ref", account.Address(), len(unknown))
	}
	return nil
}

func (q *queue) hasRecordOf(account ledger.Key) (bool, error) {
	for _, prefix := range append([]byte{accountPrefix, pastPrefix, webhookPrefix}, conditionalPrefixes...) {
		if has, err := q.hasUnder(prefix, account); has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// checkChain fails if the folder is of another network, whose clock would say nothing of this one's dates.
// A folder on which no notifier has run is of none yet.
func (in inbox) checkChain(asked ledger.Hash) (isNamed bool, _ error) {
	var saved state
	err := in.peek(func(q *queue) error {
		data, err := q.get(stateKey)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		return json.Unmarshal(data, &saved)
	})
	named := saved.ChainID
	if err != nil || named == (ledger.Hash{}) {
		return false, err
	}
	if named != asked {
		return true, fmt.Errorf("the folder is of chain %s, and not of %s: %w", named.Short(), asked.Short(), ErrNoNetwork)
	}
	return true, nil
}

// eachWaitingRow visits the changes that the notifier has yet to take.
func (in inbox) eachWaitingRow(visit func(changeRow) error) error {
	names, err := in.waiting()
	for _, name := range names {
		change, err := in.read(name)
		if err == nil {
			err = eachRow(change, visit)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}
