package postgres_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

func TestOnceReplicasHavePublishedAnyMachineKnowsTheirOrders(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.leave("refused", 1)
		p.rejectOnPrimary()
		w := p.startTwin(language)
		w.sends("wage", 50, "confirmed")
		w.kill()
		p.switchToRefs()
		if language == "Go" {
			require.NoError(p, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
				_, err := p.wallet(store).Publish(ctx)
				return err
			}))
		} else {
			p.startTwin(language, "PUBLISHES=1").sends("wage", 50, "confirmed")
		}

		orders := []client.Payment{{Ref: "wage", To: dev(shop), Amount: 50, Memo: []byte("wage")}, {Ref: "refused", To: dev(shop), Amount: 1}}
		outcomes := must(p.wallet(nil).SendAll(p.ctx, orders, client.Options{}))
		require.Equal(p, []any{true, client.Rejected, uint64(50)}, []any{outcomes[0].Paid(), outcomes[1].Status, p.received()})
	})
}
