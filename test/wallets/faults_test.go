package wallets_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// One wallet pays without a pause, and a receiver credits what comes, while each gateway in turn
// loses power and the base chain drops the anchors.
func TestEveryPaymentIsMadeAndCreditedOnceThroughKillsAndAReorg(t *testing.T) {
	underBothRules(t, payThroughKillsAndAReorg)
}

func payThroughKillsAndAReorg(t *testing.T, ruleVersion uint32) {
	r := newRig(t, devnettest.Start(t, devnet.Options{BaseInterval: time.Second, RuleVersion: ruleVersion}))
	const lastAmount = 1_000_000
	var paid []client.Outcome
	var streamed, credited []ledger.Hash
	var reorgs int
	calm, progress := make(chan struct{}), make(chan client.Outcome, 1)
	work, ctx := errgroup.WithContext(r.ctx)
	work.Go(func() error {
		wallet := r.connect(r.gateways...).NewWallet(ledger.DevKey(0), nil)
		for round := uint64(1); ; round++ {
			payments := slices.Repeat([]client.Payment{{To: r.stranger(), Amount: round}}, 10)
			select {
			case <-calm:
				payments = []client.Payment{{To: r.stranger(), Amount: lastAmount}}
			default:
			}
			outcomes, err := wallet.SendAll(ctx, payments, plainly)
			paid = append(paid, outcomes...)
			if err != nil || len(payments) == 1 {
				return err
			}
			select {
			case progress <- outcomes[0]:
			default:
			}
		}
	})
	work.Go(func() error {
		for event, err := range r.connect(r.gateways...).Events(ctx, client.Subscription{Accounts: []ledger.Key{r.stranger()}, From: 1}) {
			var transfer struct {
				ID     ledger.Hash
				Amount uint64 `json:",string"`
			}
			switch {
			case err != nil:
				return err
			case event.Name == api.EventReorg:
				reorgs++
			case event.Name == api.EventTransfer:
				err = json.Unmarshal(event.Data, &transfer)
				streamed = append(streamed, transfer.ID)
				if err != nil || transfer.Amount == lastAmount {
					return err
				}
			}
		}
		return nil
	})
	work.Go(func() error {
		// The receiver restarts after every seventh credit, in the middle of a block, with only its cursor.
		for cursor := (client.Cursor{}); ; {
			for receipt, err := range r.connect(r.gateways...).Incoming(ctx, r.stranger(), cursor, client.Final) {
				if err != nil {
					return err
				} else if receipt.Status() != api.Final {
					return fmt.Errorf("a payment was credited while %s", receipt.Status())
				}
				credited, cursor = append(credited, receipt.ID), receipt.Next()
				if receipt.Transfer.Amount() == lastAmount {
					return nil
				} else if len(credited)%7 == 0 {
					break
				}
			}
		}
	})
	// flowing returns a payment of a round that began after the call.
	flowing := func() (o client.Outcome) {
		for range 3 {
			select {
			case o = <-progress:
			case <-ctx.Done():
				require.FailNow(t, "payments stopped", "%v", context.Cause(ctx))
			}
		}
		return o
	}
	for must(r.honest.Status(r.ctx)).Base.Height < 4 {
		flowing()
	}
	r.inject("kill nodes=gateway-0")
	must(r.honest.Receipt(r.ctx, flowing().ID, client.Anchored))
	r.inject("reorg depth=3")
	flowing()
	r.inject("heal")
	r.inject("kill nodes=gateway-1")
	flowing()
	close(calm)
	require.NoError(t, work.Wait())

	var ids []ledger.Hash
	var total uint64
	require.False(t, slices.ContainsFunc(paid, func(o client.Outcome) bool { return !o.Paid() }), "a payment was not made")
	r.inChainOrder(paid)
	for nonce, o := range paid {
		require.True(t, r.hasRefs() || uint64(nonce) == o.Transfer.SignedNonce())
		ids, total = append(ids, o.ID), total+o.Transfer.Amount()
	}
	require.Equal(t, ids, streamed)
	require.Equal(t, ids, credited)
	require.NotZero(t, reorgs)
	r.holds(r.stranger(), total, 0, paid[len(paid)-1])
	r.holds(dev(0), r.opening()-total, uint64(len(paid)))
}

func TestReceiptsFollowAChangeOfSigners(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, devnet.Options{BaseInterval: time.Second}))
	wallet, payment := r.honest.NewWallet(ledger.DevKey(0), nil), client.Payment{To: r.stranger(), Amount: 1}
	before := must(wallet.Send(r.ctx, payment, plainly))

	offer, sent := r.reweighting(), uint64(1)
	for after := before; after.Receipt.Signers.Generation == 0; sent++ {
		response, err := http.Post(r.gateways[0]+"/v1/signers/switch", "application/json", bytes.NewReader(offer))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		after = must(wallet.Send(r.ctx, payment, plainly))
		require.True(t, after.Paid(), after.Reason)
	}
	final := must(wallet.Send(r.ctx, payment, client.Options{Wait: client.Final}))
	proven := must(must(ledger.ParseReceipt(final.Receipt.Proof.Bytes())).Verify(r.Genesis))
	require.NoError(t, proven.CheckBase(r.ctx, r.honest.Config().Base))
	require.Equal(t, api.Final, proven.Status())
	require.EqualValues(t, 1, proven.Signers.Generation)
	require.Zero(t, must(r.honest.Receipt(r.ctx, before.ID, client.Final)).Signers.Generation)
	r.holds(r.stranger(), sent+1, 0)

	cutOff := r.front(saying(map[string]any{"/signers": api.Signers{}}))
	require.Len(t, must(r.connect(cutOff, r.gateways[0], cutOff).NewestSwitches(r.ctx)), 1, "a proposal would build on an old epoch")
}

// reweighting is the request for a switch that every signer has approved.
func (r *rig) reweighting() []byte {
	next := &ledger.SignerSet{Generation: 1, Signers: slices.Clone(r.Genesis.Signers.Signers)}
	next.Signers[0].Weight++
	slices.Reverse(next.Signers)
	change, votes := ledger.Switch{Epoch: 1, Signers: next, Settings: &r.Genesis.Settings}, []ledger.VoteSignature{}
	change.Approval.Signers = ledger.NewBitmap(len(next.Signers))
	for _, node := range r.Manifest().Nodes {
		if node.Role == "signer" {
			keys := must(service.LoadKeys(service.Signer, must(service.LoadConfig(filepath.Join(node.Dir, "config.toml"))).Key))
			i, _ := r.Genesis.Signers.Index(keys.Key())
			change.Approval.Signers.Set(i)
			votes = append(votes, keys.Vote.Vote(r.Genesis.ChainID(), change.Statement()))
		}
	}
	change.Approval.Signature = must(ledger.SumVotes(votes))
	return must(json.Marshal(api.SwitchRequest{Switch: hex.EncodeToString(codec.Encode(&change))}))
}
