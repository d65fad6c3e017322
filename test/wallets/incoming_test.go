package wallets_test

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// altering changes each bundle that a gateway gives.
func altering(change func(*api.Bundle, *ledger.Bundle)) trick {
	return func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool {
		if !strings.HasSuffix(request.URL.Path, "/receipts") {
			return false
		}
		var reply api.Bundle
		recorder := httptest.NewRecorder()
		gateway.ServeHTTP(recorder, request)
		if json.NewDecoder(recorder.Body).Decode(&reply) != nil || reply.Bundle == "" {
			return false
		}
		bundle := must(ledger.ParseBundle(must(hex.DecodeString(reply.Bundle))))
		change(&reply, bundle)
		reply.Bundle = hex.EncodeToString(codec.Encode(bundle))
		return json.NewEncoder(w).Encode(reply) == nil
	}
}

func (r *rig) credits(c *client.Client, account ledger.Key, from client.Cursor, wait client.Status, count int) (receipts []*client.Receipt) {
	for receipt, err := range c.Incoming(r.ctx, account, from, wait) {
		require.NoError(r, err)
		receipts = append(receipts, receipt)
		if len(receipts) == count {
			break
		}
	}
	return receipts
}

func falseCredits(r *rig, me uint64) {
	wallet := r.honest.NewWallet(ledger.DevKey(me), nil)
	for amount := range uint64(3) {
		must(wallet.SendAll(r.ctx, []client.Payment{{To: r.stranger(), Amount: 1 + amount}, {To: ledger.Key{9}, Amount: 1000}}, plainly))
	}
	asking := func(old, replacement string) trick {
		return func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			request.URL.Path = strings.Replace(request.URL.Path, old, replacement, 1)
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, old, replacement, 1)
			return false
		}
	}
	for lie, play := range map[string]trick{
		"invents one": altering(func(_ *api.Bundle, b *ledger.Bundle) {
			for i := range b.Blocks {
				b.Blocks[i].Transfers[0].Transfer = r.sign(me, ledger.Payment{To: r.stranger(), Amount: 1000, Nonce: 9})
			}
		}),
		"repeats a block": altering(func(_ *api.Bundle, b *ledger.Bundle) { b.Blocks = slices.Repeat(b.Blocks, 2) }),
		"starts again each time": func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool {
			request.URL.RawQuery = "incoming=true&status=final"
			return altering(func(_ *api.Bundle, b *ledger.Bundle) { b.Blocks = b.Blocks[:min(len(b.Blocks), 1)] })(w, request, gateway)
		},
		"gives another account's":     asking(r.stranger().String(), ledger.Key{9}.String()),
		"leaves out the anchors":      asking("status=final", "status=confirmed"),
		"says there is none for ages": altering(func(reply *api.Bundle, b *ledger.Bundle) { reply.NextHeight, b.Blocks = 1<<30, nil }),
	} {
		var amounts []uint64
		for _, receipt := range r.credits(r.connect(r.front(play), r.gateways[1]), r.stranger(), client.Cursor{}, client.Final, 3) {
			require.Equal(r, api.Final, receipt.Status(), lie)
			amounts = append(amounts, receipt.Transfer.Amount())
		}
		require.Equal(r, []uint64{1, 2, 3}, amounts, lie)
	}
}

func quietCredits(r *rig, me uint64) {
	asked := make(chan struct{})
	liar := r.front(altering(func(_ *api.Bundle, b *ledger.Bundle) {
		b.Blocks = b.Blocks[min(len(b.Blocks), 1):]
		select {
		case asked <- struct{}{}:
		default:
		}
	}))
	var payer sync.WaitGroup
	defer payer.Wait()
	payer.Go(func() {
		wallet := r.honest.NewWallet(ledger.DevKey(me), nil)
		for amount := range uint64(3) {
			select {
			case <-asked:
				must(wallet.Send(r.ctx, client.Payment{To: r.stranger(), Amount: 1 + amount}, plainly))
			case <-r.ctx.Done():
			}
		}
	})
	c := r.connect(r.gateways[1], liar)
	for i, receipt := range r.credits(c, r.stranger(), client.Cursor{}, client.Confirmed, 3) {
		require.EqualValues(r, 1+i, receipt.Transfer.Amount())
	}
}

func manyCredits(r *rig, me uint64) {
	var payments []client.Payment
	for i := range uint64(7000) {
		payment := client.Payment{To: r.stranger(), Amount: 1 + i}
		if i%7 == 0 || i/500 == 3 { // so that the hashes are of leaves, of pages and of runs of pages
			payment.To = ledger.Key{8}
		}
		payments = append(payments, payment)
	}
	paid := must(r.honest.NewWallet(ledger.DevKey(me), nil).SendAll(r.ctx, payments, plainly))
	paid = slices.DeleteFunc(paid, func(o client.Outcome) bool { return o.Transfer.To() != r.stranger() })
	r.inChainOrder(paid)
	receipts := r.credits(r.honest, r.stranger(), client.Cursor{}, client.Anchored, 100)
	receipts = append(receipts, r.credits(r.honest, r.stranger(), receipts[99].Next(), client.Confirmed, len(paid)-100)...)
	for i, receipt := range receipts {
		require.Equal(r, paid[i].ID, receipt.ID)
		require.Equal(r, paid[i].Time, receipt.Time)
		if i%97 == 0 {
			require.Equal(r, receipt.ID, must(must(ledger.ParseReceipt(receipt.Proof.Bytes())).Verify(r.Genesis)).ID)
		}
	}
}

func requireAddsUp(t require.TestingT, s *client.Statement) {
	balance := s.Opening
	for _, m := range s.Movements {
		balance += m.In - m.Out - m.Fee
		require.Equal(t, balance, m.Balance)
	}
	require.Equal(t, s.Closing, balance)
}

func TestStatementsAddUpUnderFeesAndAReserve(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, devnet.Options{Producers: 1, MinFee: 2, Reserve: 50}))
	payer, shop := r.honest.NewWallet(ledger.DevKey(0), nil), r.honest.NewWallet(ledger.DevKey(1<<40), nil)
	pay := func(from *client.Wallet, to ledger.Key, amount, fee uint64) time.Time {
		outcome := must(from.Send(r.ctx, client.Payment{To: to, Amount: amount, Fee: fee}, plainly))
		require.True(t, outcome.Paid(), outcome.Reason)
		return outcome.Time
	}
	statement := func(c *client.Client, account ledger.Key, since, until time.Time) *client.Statement {
		s := must(c.Statement(r.ctx, account, client.Period{Since: since, Until: until}))
		requireAddsUp(t, s)
		return s
	}
	var always time.Time
	pay(payer, shop.Key(), 1000, 12) // too little to create the producer's account
	second := pay(payer, shop.Key(), 500, 62)
	pay(shop, shop.Key(), 7, 5)
	fourth := pay(shop, payer.Key(), 100, 2)

	whole := statement(r.honest, shop.Key(), always, always)
	require.Equal(t, []any{uint64(0), uint64(1393), 4, true}, []any{whole.Opening, whole.Closing, len(whole.Movements), whole.Complete})
	part := statement(r.honest, shop.Key(), second, fourth)
	require.Equal(t, []any{uint64(1000), uint64(1495), 2, true}, []any{part.Opening, part.Closing, len(part.Movements), part.Complete})
	require.True(t, part.Ended())
	require.Equal(t, part.Closing, statement(r.honest, shop.Key(), fourth, always).Opening)
	require.Equal(t, whole.Closing, statement(r.honest, shop.Key(), fourth.Add(time.Hour), always).Opening)
	require.Equal(t, r.opening(), statement(r.honest, payer.Key(), always, always).Opening)

	producer := r.Genesis.Settings.Standing[0].Key
	earned := statement(r.honest, producer, always, always)
	require.Equal(t, []any{uint64(0), uint64(63), 2}, []any{earned.Opening, earned.Closing, len(earned.Movements)})
	require.EqualValues(t, 60, statement(r.honest, producer, second.Add(time.Millisecond), always).Opening)

	omitting := func(movement int) *client.Client {
		return r.connect(r.front(altering(func(_ *api.Bundle, b *ledger.Bundle) {
			b.Blocks = slices.DeleteFunc(b.Blocks, func(b ledger.BundledBlock) bool { return b.Header.Height == whole.Movements[movement].Height })
		})))
	}
	for movement := range 4 {
		_, err := omitting(movement).Statement(r.ctx, shop.Key(), client.Period{})
		require.ErrorContains(t, err, "missing")
	}
}
