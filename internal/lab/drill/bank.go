package drill

import (
	"context"
	"crypto"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// This file has the clerk's work of the drills money and pockets.

// crowd adds a fifth to the load, in pesos and from accounts under three keys. What it returns requires that all were paid.
func (b *bank) crowd() (end func()) {
	const every, people = 2 * time.Second, 20
	var owners []ledger.DevOwner
	for i := range uint64(people / 2) {
		owners = append(owners, ledger.DevPesos(ownAccounts+i), ledger.DevShared(ownAccounts+i))
	}
	currencies, c, size := b.settings().Currencies(), b.newClient(), max(b.Load.Traffic.Rate*2/5, 2)
	paying, cancel := context.WithCancel(b.ctx)
	var batches sync.WaitGroup
	var paid atomic.Int64
	b.atEnd(func() error { cancel(); batches.Wait(); return nil })
	sent := 0
	stop := b.inBackground(func(ctx context.Context) {
		for ; wait.For(ctx, every); sent += size {
			batch := make([]ledger.Transfer, size)
			for i := range batch {
				from, to := owners[(sent+i)%people], owners[(sent+i+2)%people]
				payment := ledger.Payment{To: to.Address(), Amount: 1, Fee: currencies[from.Currency].MinFee, Nonce: uint64((sent + i) / people)}
				batch[i], _ = from.Sign(b.Net.Genesis.ChainID(), payment) // it is well formed
			}
			batches.Go(func() {
				outcomes, _ := c.Submit(paying, batch, client.Options{}) // an error leaves them unpaid
				for _, o := range outcomes {
					if o.Paid() {
						paid.Add(1)
					}
				}
			})
		}
	})
	return func() {
		stop()
		b.Await("every payment in pesos or under several keys", func() bool { return paid.Load() == int64(sent) })
		b.Figure("payments_under_policies", float64(sent), "", 0)
	}
}

// pursue sends transfers as a wallet does, until each is decided.
func (b *bank) pursue(transfers ...ledger.Transfer) []client.Outcome {
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	outcomes, err := b.client.Submit(ctx, transfers, client.Options{})
	b.Must(errors.Join(err, b.ctx.Err()))
	return outcomes
}

func (b *bank) paid(transfers ...ledger.Transfer) []client.Outcome {
	outcomes := b.pursue(transfers...)
	for _, o := range outcomes {
		b.Require(o.Paid(), "the transfer of kind %s with nonce %d is %s: %s", o.Transfer.Kind(), o.Transfer.SignedNonce(), o.Status, o.Reason)
	}
	return outcomes
}

// answer returns what one gateway says of a transfer at once.
func (b *bank) answer(gateway int, t ledger.Transfer) api.Result {
	var reply api.BatchReply
	b.Await("an answer about a transfer", func() bool {
		reply = api.BatchReply{}
		err := call(b.ctx, b.Net.Manifest().Gateways[gateway%b.Network.Gateways]+"/v1/transfers/batch", batchOf(t), &reply)
		return err == nil && reply.Results[0].Code != api.CodeOverloaded
	})
	return reply.Results[0]
}

// order begins a transfer from an account under an owner's policy, at the account's next nonce and the least fee.
func (b *bank) order(owner ledger.DevOwner, from ledger.Key, p ledger.Payment) *ledger.Order {
	p.Nonce, p.Fee, p.Tag = b.account(from).Nonce, b.settings().Currencies().Of(owner.Currency).MinFee, ledger.NewTag()
	order, err := p.Order(b.Net.Genesis.ChainID(), from, owner.Policy)
	b.Must(err)
	return order
}

// cosign gives each signer a copy of the order's file, and merges what they send back.
func (b *bank) cosign(order *ledger.Order, signers ...crypto.Signer) ledger.Transfer {
	post := func(sent *ledger.Order) (received *ledger.Order) {
		file, err := json.Marshal(sent)
		b.Must(errors.Join(err, json.Unmarshal(file, &received)))
		return received
	}
	merged := post(order)
	for _, signer := range signers {
		theirs := post(order)
		b.Must(theirs.Sign(signer))
		b.Must(merged.Merge(post(theirs)))
	}
	t, err := merged.Finish()
	b.Must(err)
	return t
}

func (b *bank) transfer(owner ledger.DevOwner, kind ledger.TransferKind, to ledger.Key, amount uint64) ledger.Transfer {
	return b.cosign(b.order(owner, owner.Address(), ledger.Payment{Kind: kind, To: to, Amount: amount}), owner.Signers[:owner.Policy.Needed]...)
}

// account is proven, and no older than any block that wallets have been shown.
func (b *bank) account(key ledger.Key) client.Account {
	b.awaitGateways()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	account, err := b.client.Account(ctx, key)
	b.Must(err)
	return account
}

func (b *bank) pesos() ledger.Currency { return b.settings().Currencies()[ledger.DevMXN] }

func (b *bank) circulation() api.Circulation {
	var all api.Currencies
	b.awaitGateways()
	b.Get("/v1/currencies", &all)
	return all.Currencies[ledger.DevMXN]
}

// awaitGateways returns when each gateway has every block that any had when it was called.
func (r *Run) awaitGateways() {
	var top uint64
	for range 2 {
		for _, gateway := range r.Net.Manifest().Gateways {
			var status api.Status
			r.Await(gateway+" to be at the tip", func() bool { return call(r.ctx, gateway+"/v1/status", nil, &status) == nil && status.Height >= top })
			top = status.Height
		}
	}
}

// requireHeldUp requires that every gateway refuses a transfer for now, or has it from before and says that it waits.
func (b *bank) requireHeldUp(t ledger.Transfer, code string) {
	b.awaitGateways()
	for gateway := range b.Network.Gateways {
		got := b.answer(gateway, t)
		b.Require(got.Code == code && got.Retryable() || code == api.CodeFrozen && got.Status == api.Pending && strings.Contains(got.WaitingFor, "unfreeze"),
			"a transfer of kind %s that should be %s got %+v", t.Kind(), code, got)
	}
}

func batchOf(transfers ...ledger.Transfer) (batch api.BatchRequest) {
	for _, t := range transfers {
		batch.Transfers = append(batch.Transfers, hex.EncodeToString(t))
	}
	return batch
}
