package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// withdrawRekeys drops the outcome of each rejected rekey whose change another transfer has carried, or may have, and says so.
// It follows the last check, since only then can no approval take effect any more.
func withdrawRekeys(ctx context.Context, c *client.Client, done []cancellation) (tooLate error) {
	for i := range done {
		done[i].outcomes = slices.DeleteFunc(done[i].outcomes, func(o client.Outcome) bool {
			if o.Status != client.Rejected || o.Transfer == nil || o.Transfer.Kind() != ledger.Rekey {
				return false
			}
			err := refuseMadeChange(ctx, c, o.Transfer)
			tooLate = errors.Join(tooLate, err)
			return err != nil
		})
	}
	return tooLate
}

// refuseMadeChange returns nil only if the account's keys show that a rekey's change has not been made.
func refuseMadeChange(ctx context.Context, c *client.Client, rekey ledger.Transfer) error {
	change := rekey.Approval().Change()
	keys, err := c.Keys(ctx, change.Account)
	isKnown, isMade := err == nil && keys.Generation < change.Generation, false
	if err == nil && keys.Generation == change.Generation && keys.Hidden {
		isMade = findSponsored(ctx, c, rekey.From(), change) > 0
	} else if err == nil && keys.Generation == change.Generation {
		isMade, err = areKeysOf(ctx, c, keys, change, rekey.Approval().Approver())
		isKnown = err == nil
	}
	const advice = "change %d of the keys of %s; see `quillway rekey show %[2]s`"
	switch {
	case isMade:
		return fmt.Errorf("it is too late: another transfer has made "+advice, change.Generation, change.Account.Address())
	case !isKnown:
		return errors.Join(fmt.Errorf("it may be too late: another transfer may have made "+advice, change.Generation, change.Account.Address()), err)
	}
	return nil
}
