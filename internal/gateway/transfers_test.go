package gateway

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

func forged(t ledger.Transfer) ledger.Transfer {
	t = bytes.Clone(t)
	t[len(t)-40] ^= 1
	return t
}

func TestEachWaitEndsAtItsStatus(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfer := s.pay(0, 1, 0)
	require.Equal(t, api.Result{ID: s.id(transfer), Status: api.Pending, WaitingFor: "block"}, as[api.Result](s.send(transfer, "?wait=final&timeout=1ms")))
	confirmed := later(func() answer { return s.send(transfer, "?wait=confirmed&timeout=5m") })
	anchored := later(func() answer { return s.send(transfer, "?wait=anchored&timeout=5m") })
	final := later(func() answer { return s.about(transfer, "?wait=final&timeout=5m") })
	s.awaitWaiters(3)

	s.seal(transfer)
	require.Equal(t, api.Result{ID: s.id(transfer), Status: api.Confirmed, Height: 1, BlockHash: s.blocks.Tip().Hash.String(), TimeMs: s.world.chain.Tip().TimeMillis}, as[api.Result](confirmed()))
	s.anchor(5)
	require.Equal(t, api.Anchored, as[api.Result](anchored()).Status)
	require.Equal(t, api.Anchored, as[api.Transfer](s.about(transfer, "")).Status, "5 deep is not final")
	s.mine(1)
	reply := as[api.Transfer](final())
	require.Equal(t, api.Final, reply.Status)
	require.EqualValues(t, 6, reply.Depth)
	require.Equal(t, hex.EncodeToString(transfer), reply.Raw)
}

func TestAWaitForAnIDFindsATransferThatWasSentElsewhere(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfer := s.pay(0, 1, 0)
	require.Equal(t, api.CodeNotFound, s.about(transfer, "").Code)
	reply := later(func() answer { return s.about(transfer, "?wait=confirmed&timeout=5m") })
	s.awaitWaiters(1)
	s.seal()
	s.seal(transfer)
	require.EqualValues(t, 2, as[api.Transfer](reply()).Height)
}

func TestEveryRefusalHasItsCode(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	spent := s.pay(1, 0, 0)
	s.seal(spent)
	hexOf := func(t ledger.Transfer) string { return hex.EncodeToString(t) }
	cases := []struct {
		code     string
		retry    bool
		transfer string
	}{
		{api.CodeMalformed, false, "not hex"},
		{api.CodeMalformed, false, hexOf(s.pay(0, 1, 0)[1:])},
		{api.CodeMalformed, false, hexOf(s.pay(0, 1, 0, func(p *ledger.Payment) { p.Amount = 0 }))},
		{api.CodeTooLarge, false, strings.Repeat("01", 1000)},
		{api.CodeBadSignature, false, hexOf(forged(s.pay(0, 1, 0)))},
		{api.CodeBadSignature, false, hexOf(forged(spent))},
		{api.CodeBadSignature, false, hexOf(ledger.Payment{Amount: 1, Fee: 1}.Sign(ledger.Hash{1}, ledger.DevKey(1)))},
		{api.CodeFeeTooLow, true, hexOf(s.pay(0, 1, 0, func(p *ledger.Payment) { p.Fee = 0 }))},
		{api.CodeExpired, false, hexOf(s.pay(0, 1, 0, func(p *ledger.Payment) { p.ValidUntil = 1 }))},
		{api.CodeNonceUsed, false, hexOf(s.pay(1, 2, 0))},
		{api.CodeInsufficientFunds, true, hexOf(s.pay(0, 1, 0, func(p *ledger.Payment) { p.Amount = 2 * openingBalance }))},
		{api.CodeNonceTooFar, true, hexOf(s.pay(0, 1, 1<<40))},
	}
	var batch api.BatchRequest
	for _, c := range cases {
		batch.Transfers = append(batch.Transfers, c.transfer)
	}
	batch.Transfers = append(batch.Transfers, hexOf(spent), hexOf(s.pay(0, 1, 2)))
	results := as[api.BatchReply](s.post("/v1/transfers/batch", batch)).Results
	for i, c := range cases {
		single := s.post("/v1/transfers?wait=confirmed", api.SubmitRequest{Transfer: c.transfer})
		require.Equal(t, []any{c.code, c.retry, c.code, c.retry}, []any{single.Code, single.Retry, results[i].Code, results[i].Retryable()}, "case %d", i)
	}
	require.Equal(t, api.Confirmed, results[len(cases)].Status)
	require.Equal(t, "nonce 0", results[len(cases)+1].WaitingFor)

	for _, n := range []int{api.MaxBatch + 1, 1_000_000} {
		require.Equal(t, api.CodeTooLarge, s.post("/v1/transfers/batch", api.BatchRequest{Transfers: make([]string, n)}).Code)
	}
	require.Equal(t, api.CodeTooLarge, s.send(make([]byte, 20_000), "").Code)
	require.Equal(t, api.CodeMalformed, s.request(http.MethodPost, "/v1/transfers", []byte("{")).Code)
	require.Equal(t, api.CodeMalformed, s.send(spent, "?wait=soon").Code)
	require.Equal(t, api.CodeMalformed, s.send(spent, "?wait=final&timeout=soon").Code)
	require.Equal(t, api.CodeNotFound, s.get("/v1/nothing").Code)
}

func TestATransferThatCanNeverBeConfirmedIsRejected(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	outrun, expiring := s.pay(0, 1, 0), s.pay(1, 2, 0, func(p *ledger.Payment) { p.ValidUntil = 1 })
	require.Equal(t, api.Pending, as[api.Result](s.send(outrun, "")).Status)
	require.Equal(t, api.Pending, as[api.Result](s.send(expiring, "")).Status)
	batch := later(func() answer {
		return s.post("/v1/transfers/batch?wait=final&timeout=5m", api.BatchRequest{Transfers: []string{hex.EncodeToString(outrun), hex.EncodeToString(expiring)}})
	})
	s.awaitWaiters(1)
	s.seal(s.pay(0, 2, 0))
	want := []api.Result{
		{ID: s.id(outrun), Status: api.Rejected, Reason: api.CodeNonceUsed},
		{ID: s.id(expiring), Status: api.Rejected, Reason: api.CodeExpired},
	}
	require.Equal(t, want, as[api.BatchReply](batch()).Results)
	for i, transfer := range []ledger.Transfer{outrun, expiring} {
		require.Equal(t, want[i], as[api.Result](s.send(transfer, "")))
		require.Equal(t, want[i], as[api.Result](s.about(transfer, "")))
	}
}

// Blocks land between any two steps of a request. Whichever they are, the answer is pending or
// confirmed, and never pending with a token that covers the block.
func TestATransferIsNeverLostBetweenOutboxAndBlock(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	for nonce := range uint64(2 * history.RecentBlocks) {
		transfer := s.pay(0, 1, nonce, func(p *ledger.Payment) { p.ValidUntil = nonce + 1 })
		require.Equal(t, api.Pending, as[api.Result](s.send(transfer, "")).Status)
		var wallets sync.WaitGroup
		for _, ask := range []func(seen string) answer{
			func(seen string) answer { return s.send(transfer, "", seen) },
			func(seen string) answer { return s.about(transfer, "", seen) },
		} {
			wallets.Go(func() {
				for status := api.Pending; status == api.Pending; {
					balance := s.get("/v1/accounts/" + key(0).String())
					reply := ask(balance.seen)
					if reply.Code == api.CodeBehind {
						continue
					}
					status = as[api.Result](reply).Status
					if status != api.Pending || as[api.Account](balance).Nonce > nonce {
						assert.Equal(t, api.Confirmed, status)
					}
				}
			})
		}
		s.seal(transfer)
		wallets.Wait()
	}
}

func TestAReceiptVerifiesAtEveryStageAndAcrossSwitches(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.switchSigners()
	s.anchor(1)
	var transfers []ledger.Transfer
	for nonce := range uint64(200) {
		transfers = append(transfers, s.pay(0, 1, nonce, memo(strings.Repeat("x", int(nonce%65)))))
	}
	s.seal(transfers...)
	check := func(status string) {
		for _, i := range []int{0, 63, 64, 191, 192, 199} {
			reply := as[api.Receipt](s.settle().about(transfers[i], "/receipt"))
			receipt, err := ledger.ParseReceipt(unhex(t, reply.Receipt))
			require.NoError(t, err)
			proven, err := receipt.Verify(s.genesis)
			require.NoError(t, err)
			require.Equal(t, []any{status, status, transfers[i]}, []any{reply.Status, proven.Claimed(), proven.Transfer})
		}
	}
	check(api.Confirmed)
	s.anchor(2)
	check(api.Anchored)
	s.reorg(2)
	check(api.Confirmed)
	for range history.RecentBlocks + 2 {
		s.seal()
	}
	s.switchSigners()
	s.anchor(7)
	check(api.Final)

	reply := as[api.Account](s.get("/v1/accounts/" + key(1).Address() + "?proof=true"))
	proof, err := ledger.ParseBalanceProof(unhex(t, reply.Proof))
	require.NoError(t, err)
	balance, _, err := proof.Verify(s.genesis, key(1))
	require.NoError(t, err)
	require.Equal(t, []uint64{openingBalance + 2000, openingBalance + 2000}, []uint64{balance, reply.Balance})
	proof.Header.Height--
	_, _, err = proof.Verify(s.genesis, key(1))
	require.Error(t, err)
	require.Equal(t, api.Account{Height: reply.Height}, as[api.Account](s.get("/v1/accounts/"+key(999).String()+"?proof=true")))
}
