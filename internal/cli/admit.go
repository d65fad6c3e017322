package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// toAdmit leaves out the accounts that can send, which saves their fees, and fails if an admission would leave one
// frozen. Safety does not rest on it: whatever a gateway says, the rules let no admission undo a freeze.
func toAdmit(ctx context.Context, c *client.Client, rows []payout.Row) (needed []payout.Row, leftOut []sender, err error) {
	canSendAt := make([]*ledger.Header, len(rows))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	headerAt := sharedHeaders(ctx, c)
	for i, row := range rows {
		reads.Go(func() error {
			account, header, err := readReceiver(ctx, c, ledger.Key{}, row.To)
			switch {
			case errors.Is(err, client.ErrUnknownAccount):
				return nil
			case err == nil && account.Frozen && !account.Unadmitted:
				return fmt.Errorf("%s has been frozen or seized, so nobody was admitted; leave it out, or release it with `quillway unfreeze`", row.To.Address())
			case !account.Frozen && account.Open && header == nil:
				canSendAt[i], err = headerAt(account.Height)
			case !account.Frozen && account.Open:
				canSendAt[i] = new(*header)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	for i, header := range canSendAt {
		if header == nil {
			needed = append(needed, rows[i])
		} else {
			leftOut = append(leftOut, sender{rows[i].To, header})
		}
	}
	return needed, leftOut, nil
}

// sharedHeaders proves each height's header once.
func sharedHeaders(ctx context.Context, c *client.Client) func(uint64) (*ledger.Header, error) {
	var proofs sync.Map
	return func(height uint64) (*ledger.Header, error) {
		prove, _ := proofs.LoadOrStore(height, sync.OnceValues(func() (*ledger.Header, error) { return c.Header(ctx, height) }))
		return prove.(func() (*ledger.Header, error))()
	}
}

// A sender is an account, and a block after which it is proven able to send.
type sender struct {
	account ledger.Key
	shownBy *ledger.Header
}

// awaitAdmitted waits for the blocks that toAdmit went by, since a proof of an account shows only that its admission is confirmed.
// Every run has newer blocks, so it also ends once the admissions themselves are proven to have the status.
func awaitAdmitted(ctx context.Context, c *client.Client, senders []sender, wait client.Status) error {
	if len(senders) == 0 || !wait.Reached(client.Anchored) {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	found := make(chan bool)
	go func() {
		isFound := awaitAdmissions(ctx, c, senders, wait) == nil
		if isFound {
			stop()
		}
		found <- isFound
	}()
	err := awaitShowing(ctx, c, senders, wait)
	if stop(); <-found {
		return nil
	}
	return err
}

func awaitShowing(ctx context.Context, c *client.Client, senders []sender, wait client.Status) error {
	reached := map[ledger.Hash]bool{}
	for _, s := range senders {
		if hash := s.shownBy.Hash(); !reached[hash] {
			if err := c.AwaitBlock(ctx, s.shownBy, wait); err != nil {
				return exitError{fmt.Errorf("block %d shows who can send already, but is not %s yet (%w); give a longer --timeout, "+
					"or wait for the earlier admission with `quillway receipt ID --wait %[2]s`", s.shownBy.Height, wait, err), exitUndecided}
			}
			reached[hash] = true
		}
	}
	return nil
}

// historiesAtOnce is small, since a gateway may have to read each from its archive.
const historiesAtOnce = 8

func awaitAdmissions(ctx context.Context, c *client.Client, senders []sender, wait client.Status) error {
	searches, searching := errgroup.WithContext(ctx)
	searches.SetLimit(historiesAtOnce)
	for _, s := range senders {
		searches.Go(func() error {
			if err := searching.Err(); err != nil {
				return err
			}
			return awaitAdmission(searching, c, s.account, wait)
		})
	}
	return searches.Wait()
}

var errNoAdmission = errors.New("no admission was found")

// awaitAdmission looks at the start of an account's history, where its admission is. Only the receipt is believed.
func awaitAdmission(ctx context.Context, c *client.Client, account ledger.Key, wait client.Status) error {
	page, err := c.History(ctx, account, client.HistoryQuery{OldestFirst: true})
	if err != nil {
		return err
	}
	admits := func(kind, to string) bool {
		return to == account.String() && (kind == ledger.Admit.String() || kind == ledger.Unfreeze.String())
	}
	for _, entry := range slices.Backward(page.Transfers) {
		var id ledger.Hash
		if admits(entry.Kind, entry.To) && id.UnmarshalText([]byte(entry.ID)) == nil {
			receipt, err := c.Receipt(ctx, id, wait)
			if err == nil && !admits(receipt.Transfer.Kind().String(), receipt.Transfer.To().String()) {
				return errNoAdmission
			}
			return err
		}
	}
	return errNoAdmission
}
