package wallets_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) setPrices(fee, reserve uint64) {
	r.change(succession.SettingsEdits{MinFee: &fee, Reserve: &reserve}, func(*ledger.Settings) {})
}

// change has every signer approve new settings, and returns once every gateway has the block after the switch.
func (r *rig) change(edits succession.SettingsEdits, more func(*ledger.Settings)) {
	_, switches, err := r.honest.Signers(r.ctx)
	require.NoError(r, err)
	proposal := must(succession.Propose(r.Genesis, switches, succession.Edits{Settings: edits}))
	more(proposal.Settings)
	tally := proposal.NewTally()
	for _, node := range r.Manifest().Nodes {
		if node.Role == "signer" {
			keys := must(node.Keys())
			require.NoError(r, tally.Add(must(proposal.Approve(keys.Key(), keys.Vote))))
		}
	}
	require.NoError(r, r.honest.OfferSwitch(r.ctx, must(tally.Switch())))
	for _, gateway := range r.gateways {
		for c := r.connect(gateway); must(c.Settings(r.ctx)).Hash() != proposal.Settings.Hash(); {
			wait.For(r.ctx, 20*time.Millisecond)
		}
	}
}

// An order is one payment of a wallet that outlives its process.
type order struct {
	*rig
	from    uint64
	store   client.Store
	payment client.Payment
}

// signUnsent returns an order whose transfer is in the store, and has reached no gateway.
func (r *rig) signUnsent(from uint64, to ledger.Key, amount uint64) order {
	store := must(client.OpenFileStore(r.ctx, filepath.Join(r.TempDir(), "store")))
	r.Cleanup(func() { require.NoError(r, store.Close()) })
	o := order{r, from, journal{store}, client.Payment{Ref: "order", To: to, Amount: amount}}
	require.Equal(r, client.Pending, o.tryFor(0, nil).Status)
	return o
}

// tryFor lets a new wallet on the same store post so many times.
func (o order) tryFor(posts int, limit *uint64) client.Outcome {
	c, ctx := o.timingOut(posts+1, nil)
	return o.send(ctx, c, limit)
}

func (o order) send(ctx context.Context, c *client.Client, limit *uint64) client.Outcome {
	wallet := c.NewWallet(ledger.DevKey(o.from), o.store)
	if limit != nil {
		wallet.LimitFee(*limit)
	}
	return must(wallet.Send(ctx, o.payment, client.Options{}))
}

func TestAChangeOfPricesNeverPaysTwiceOrAboveTheLimit(t *testing.T) { underBothRules(t, changePrices) }

// A journal is a store that keeps each ref's first transfer where the ledger has refs too, so that a new process has its fee.
type journal struct{ *client.FileStore }

func (j journal) Note(records []client.Record) error { return j.Save(records) }

func changePrices(t *testing.T, ruleVersion uint32) {
	r := newRig(t, devnettest.Start(t, devnet.Options{MinFee: 1, RuleVersion: ruleVersion}))
	shop := ledger.KeyOf(ledger.DevKey(9))
	unlimited, tooDear, replaced, overtaken := r.signUnsent(0, shop, 10), r.signUnsent(1, shop, 10), r.signUnsent(2, shop, 10), r.signUnsent(3, shop, 10)
	dust := r.signUnsent(4, r.stranger(), 10)

	t.Log("The prices rise.")
	r.setPrices(5, 100)
	for _, o := range []client.Outcome{unlimited.tryFor(3, nil), tooDear.tryFor(3, new(uint64(4)))} {
		require.Equal(t, []any{client.Pending, uint64(1)}, []any{o.Status, o.Transfer.Fee()})
		require.Contains(t, o.Reason, "the least fee is now 5")
	}
	require.Contains(t, dust.tryFor(3, new(uint64(5))).Reason, "reserve")
	paid := replaced.send(r.ctx, r.honest, new(uint64(50)))
	require.Equal(t, []any{true, uint64(5)}, []any{paid.Paid(), paid.Transfer.Fee()})
	posts := 1
	if r.hasRefs() { // where it raises the fee before it sends anything
		posts = 0
	}
	require.Equal(t, client.Pending, overtaken.tryFor(posts, new(uint64(5))).Status) // its replacement is signed, and lost
	require.Len(t, must(overtaken.store.Since(0)), 2)

	wallet := r.honest.NewWallet(ledger.DevKey(5), nil)
	for refusal, payment := range map[error]client.Payment{
		client.ErrFeeAboveLimit:     {To: shop, Amount: 10, Fee: 4},
		client.ErrBelowReserve:      {To: r.stranger(), Amount: 99},
		client.ErrInsufficientFunds: {To: shop, Amount: r.opening() - 5 - 99},
	} {
		_, err := wallet.Send(r.ctx, payment, client.Options{})
		require.ErrorIs(t, err, refusal)
	}
	liar := r.front(func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool {
		return saying(map[string]any{"/settings": api.Settings{MinFee: 1000}})(w, request, gateway)
	})
	fresh := must(r.connect(liar, r.gateways[1]).NewWallet(ledger.DevKey(5), nil).Send(r.ctx, client.Payment{To: shop, Amount: 10}, client.Options{}))
	require.Equal(t, []any{true, uint64(5)}, []any{fresh.Paid(), fresh.Transfer.Fee()})

	t.Log("They fall, and every transfer that was ever signed could be confirmed.")
	r.setPrices(1, 0)
	original := r.submit(r.honest, must(overtaken.store.Find("order")))
	require.EqualValues(t, 1, original.Transfer.Fee())
	require.Equal(t, original.ID, r.submit(r.honest, must(overtaken.store.Since(0))[1]).ID, "the replacement lost, but its payment is made")
	var outcomes []client.Outcome
	for _, o := range []order{unlimited, tooDear, replaced, overtaken, dust} {
		outcomes = append(outcomes, o.send(r.ctx, r.honest, nil))
		require.True(t, outcomes[len(outcomes)-1].Paid(), "account %d", o.from)
	}
	r.holds(shop, r.opening()+5*10, 0, outcomes...)
	r.holds(ledger.KeyOf(ledger.DevKey(2)), r.opening()-10-5, 1)
	r.holds(ledger.NetworkAccount, 2*5+4*1, 0)
}
