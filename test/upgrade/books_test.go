package upgrade_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	openingBalance = 1_000_000_000
	// The load comes from the devnet's accounts from firstPayer on, and opens the accounts of the payees.
	firstPayer, payers, payees = 10, 6, 25
)

// A payment is a transfer, and the block in which a gateway said that it was confirmed.
type payment struct {
	ledger.Transfer
	id, blockHash string
	height        uint64
}

// books hold all that the load has paid. The load speaks bare HTTP, which is the same for every release.
type books struct {
	*network
	paid [payers][]payment // by payer and nonce
}

func isForGood(err error) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && !problem.Retry
}

// underLoad pays without a pause while a story is played, and then waits for the payments that are under way.
func (b *books) underLoad(story func()) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var ended atomic.Bool
	var paying errgroup.Group
	for payer := range b.paid {
		paying.Go(func() (err error) {
			for err == nil && !ended.Load() {
				err = b.payOnce(ctx, payer)
			}
			return err
		})
	}
	story()
	ended.Store(true)
	defer time.AfterFunc(devnettest.Timeout, cancel).Stop()
	require.NoError(b, paying.Wait())
}

// payOnce sends a payer's next transfer to one gateway after another, through any outage, until it is confirmed.
func (b *books) payOnce(ctx context.Context, payer int) error {
	nonce := uint64(len(b.paid[payer]))
	order := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(1000 + nonce%payees)), Amount: 1 + nonce, Nonce: nonce}
	transfer := order.Sign(b.genesis.ChainID(), ledger.DevKey(firstPayer+uint64(payer)))
	for try := payer; ; try++ {
		var reply api.Transfer
		err := web.Call(ctx, b.Gateways[try%len(b.Gateways)]+"/v1/transfers?wait=confirmed&timeout=5s", map[string]string{"transfer": hex.EncodeToString(transfer)}, &reply)
		if err == nil && reply.Height > 0 {
			b.paid[payer] = append(b.paid[payer], payment{transfer, transfer.ID(b.genesis.ChainID()).String(), reply.BlockHash, reply.Height})
			return nil
		}
		if isForGood(err) || reply.Status == api.Rejected || !wait.For(ctx, 100*time.Millisecond) {
			return errors.Join(fmt.Errorf("transfer %d of payer %d is not confirmed: %+v", nonce, payer, reply), err)
		}
	}
}

func (b *books) all() []payment { return slices.Concat(b.paid[:]...) }

func (b *books) receipt(gateway string, p payment) []byte {
	var reply api.Receipt
	b.get(gateway+"/v1/transfers/"+p.id+"/receipt", &reply)
	receipt, err := hex.DecodeString(reply.Receipt)
	require.NoError(b, err)
	return receipt
}

func (b *books) requireProves(verifier *ledger.Verifier, data []byte, p payment) {
	receipt, err := ledger.ParseReceipt(data)
	require.NoError(b, err)
	proven, err := verifier.Receipt(receipt)
	require.NoError(b, err, "the receipt of %s, in block %d", p.id, p.height)
	require.Equal(b, p.id, proven.ID.String())
	require.Equal(b, p.blockHash, receipt.Header.Hash().String())
}

// requireAllServed holds each gateway to the books: every transfer, receipt, balance and history.
func (b *books) requireAllServed() {
	balances, nonces, histories := map[ledger.Key]uint64{}, map[ledger.Key]uint64{}, map[ledger.Key][]string{}
	for _, paid := range b.paid {
		balances[paid[0].From()], nonces[paid[0].From()] = openingBalance, uint64(len(paid))
	}
	for _, p := range b.all() {
		balances[p.From()] -= p.Amount()
		balances[p.To()] += p.Amount()
		histories[p.From()], histories[p.To()] = append(histories[p.From()], p.id), append(histories[p.To()], p.id)
	}
	verifier := ledger.NewVerifier(b.genesis)
	for _, gateway := range b.Gateways {
		for _, p := range b.all() {
			var served api.Transfer
			b.get(gateway+"/v1/transfers/"+p.id, &served)
			require.Equal(b, p, payment{p.Transfer, served.ID, served.BlockHash, served.Height})
			b.requireProves(verifier, b.receipt(gateway, p), p)
		}
		for key, balance := range balances {
			var account api.Account
			b.get(gateway+"/v1/accounts/"+key.String(), &account)
			require.Equal(b, []uint64{balance, nonces[key]}, []uint64{account.Balance, account.Nonce}, "the balance and nonce of %s", key)
			require.ElementsMatch(b, histories[key], b.history(gateway, key, account.Height))
		}
	}
	b.Logf("each gateway serves all %d transfers with their receipts, and %d balances with their histories", len(b.all()), len(balances))
}

// history returns the ids of an account's transfers, once the gateway has them up to a height.
func (b *books) history(gateway string, key ledger.Key, height uint64) (ids []string) {
	url := gateway + "/v1/accounts/" + key.String() + "/transfers"
	var page api.History
	b.await(func(context.Context) error {
		if b.get(url, &page); page.Height < height {
			return fmt.Errorf("%s ends at block %d, not %d", url, page.Height, height)
		}
		return nil
	})
	for {
		for _, transfer := range page.Transfers {
			ids = append(ids, transfer.ID)
		}
		if page.Next == "" {
			return ids
		}
		next := url + "?cursor=" + page.Next
		page = api.History{}
		b.get(next, &page)
	}
}
