package cli

import (
	"context"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

// gatewaysHeadStart is how long the gateways have before the signers are asked too.
const gatewaysHeadStart = 2 * time.Second

// orSigners returns the gateways' answer or error, unless the signers give an answer first. The proposal may be nil.
func orSigners[T any](ctx context.Context, c *client.Client, proposal *succession.Proposal,
	gateways func(context.Context) (T, error), signers func(context.Context, succession.Direct) (T, error),
) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	direct := succession.Direct{Genesis: c.Genesis(), Known: c.Verifier().Lineage(), Sockets: peerSockets()}
	if proposal != nil {
		direct.Known = append(direct.Known, proposal.Switches()...)
	}
	fromSigners := make(chan *T, 1)
	go func() {
		defer close(fromSigners)
		if wait.For(ctx, gatewaysHeadStart) {
			if answer, err := signers(ctx, direct); err == nil {
				fromSigners <- &answer
				cancel()
			}
		}
	}()
	answer, err := gateways(ctx)
	cancel()
	if other := <-fromSigners; other != nil && err != nil {
		return *other, nil
	}
	return answer, err
}

// orPrivateSigners is orSigners for what any new gateway of an open network could tell.
func orPrivateSigners[T any](ctx context.Context, c *client.Client, proposal *succession.Proposal,
	gateways func(context.Context) (T, error), signers func(context.Context, succession.Direct) (T, error),
) (T, error) {
	if !c.Genesis().Settings.Private() {
		return gateways(ctx)
	}
	return orSigners(ctx, c, proposal, gateways, signers)
}

func switchesOfSigners(ctx context.Context, direct succession.Direct) ([]ledger.Signed, error) {
	return direct.Switches(ctx)
}

func offerSwitch(ctx context.Context, c *client.Client, proposal *succession.Proposal, change *ledger.Switch) error {
	_, err := orPrivateSigners(ctx, c, proposal,
		func(ctx context.Context) (any, error) { return nil, c.OfferSwitch(ctx, change) },
		func(ctx context.Context, direct succession.Direct) (any, error) {
			return nil, direct.Offer(ctx, change)
		})
	return err
}
