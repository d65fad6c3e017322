package gateway

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

func invoiceRef(from, number uint64) ledger.Ref {
	return ledger.NamedRef(key(from), fmt.Sprint("invoice ", number))
}

func forInvoice(from, number uint64) func(*ledger.Payment) {
	return func(p *ledger.Payment) { p.Ref = invoiceRef(from, number) }
}

func (s *site) aboutRef(from uint64, ref ledger.Ref, seen ...string) answer {
	return s.get(fmt.Sprint("/v1/accounts/", key(from), "/refs/", ref), seen...)
}

func (s *site) requireWinner(from uint64, winner ledger.Transfer) {
	reply := as[api.Receipt](s.aboutRef(from, winner.Ref()))
	receipt, err := ledger.ParseReceipt(unhex(s.t, reply.Receipt))
	require.NoError(s.t, err)
	_, err = receipt.Verify(s.genesis)
	require.NoError(s.t, err)
	require.Equal(s.t, winner, receipt.Transfer)
	require.Equal(s.t, as[api.Receipt](s.about(winner, "/receipt")), reply)
}

// sentBy pages through an account's receipts, a few at a time.
func (s *site) sentBy(account uint64, limit int) (sent []ledger.Transfer) {
	for reply := (api.Bundle{More: true}); reply.More; {
		reply = as[api.Bundle](s.get(fmt.Sprint("/v1/accounts/", key(account), "/receipts?sent=true&limit=", limit, "&from_height=", reply.NextHeight, "&from_index=", reply.NextIndex)))
		bundle, err := ledger.ParseBundle(unhex(s.t, reply.Bundle))
		require.NoError(s.t, err)
		_, err = ledger.NewVerifier(s.genesis).Bundle(bundle)
		require.NoError(s.t, err)
		for _, block := range bundle.Blocks {
			for _, placed := range block.Transfers {
				sent = append(sent, placed.Transfer)
			}
		}
	}
	return sent
}

func TestARefLeadsToTheReceiptOfWhateverUsedIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	paid := w.pay(0, 1, 0, forInvoice(0, 1), func(p *ledger.Payment) { p.DeadlineMillis = ledger.MaxDeadlineMillis })
	copied := w.pay(2, 1, 0, forInvoice(0, 1))
	closed := w.pay(0, 0, 1, forInvoice(0, 2), func(p *ledger.Payment) { p.Amount, p.Since = 0, 1 })
	w.seal(copied, paid)
	w.seal(closed)
	for range 2 { // from memory, and then from the index
		s.settle().requireWinner(0, paid)
		s.requireWinner(0, closed)
		s.requireWinner(2, copied)
		require.Equal(t, api.CodeNotFound, s.aboutRef(1, paid.Ref()).Code)
		require.Equal(t, api.CodeNotFound, s.aboutRef(0, ledger.Ref{}).Code)
		for range history.RecentBlocks {
			w.seal()
		}
	}
	require.Equal(t, api.CodeMalformed, s.get(fmt.Sprint("/v1/accounts/", key(0), "/refs/invoice-1")).Code)

	shown := as[api.Transfer](s.about(closed, ""))
	require.Equal(t, []any{closed.Ref().String(), uint64(1), true}, []any{shown.Ref, shown.Since, shown.Close})
	require.EqualValues(t, ledger.MaxDeadlineMillis, as[api.Transfer](s.about(paid, "")).DeadlineMs)
	require.True(t, as[api.Account](s.get("/v1/accounts/"+key(0).String())).Fenced)
	require.False(t, as[api.Account](s.get("/v1/accounts/"+key(1).String())).Fenced)

	t.Log("A gateway that may have missed a block still proves a ref used, and never calls one unused.")
	seen := s.settle().get("/v1/status").seen
	s.unsure.Store(true)
	require.Equal(t, w.id(paid), as[api.Receipt](s.aboutRef(0, paid.Ref(), seen)).ID)
	require.Equal(t, api.CodeBehind, s.aboutRef(0, invoiceRef(0, 3), seen).Code)
}

func TestWhatAnAccountSentIsListedWholeAcrossTheSwitchToRefs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, func(g *ledger.Genesis) { g.Settings.RuleVersion = ledger.RefTransfers.Since() - 1 })
	s := w.open()
	var sent []ledger.Transfer
	for nonce := range uint64(8) {
		sent = append(sent, w.pay(0, nonce%2, nonce))
		if nonce > 4 {
			sent[nonce] = w.pay(0, nonce%2, nonce, forInvoice(0, nonce))
		}
		b := w.draft(w.pay(1, 0, 2*nonce), sent[nonce], w.pay(1, 0, 2*nonce+1))
		if nonce == 2 || nonce == 3 {
			next := *w.chain.Tip().Settings
			next.RuleVersion += uint32(nonce - 2)
			b.SetSwitch(w.signers.Approve(w.genesis.ChainID(), b.Epoch.Number+1, nil, &next))
		}
		w.commit(b)
		for _, limit := range []int{1, 2, 100} {
			require.Equal(t, sent, s.settle().sentBy(0, limit))
		}
	}
	first, err := w.chain.FirstWith(ledger.RefTransfers)
	require.NoError(t, err)
	require.EqualValues(t, 5, first)
	require.Equal(t, api.CodeMalformed, s.get(fmt.Sprint("/v1/accounts/", key(0), "/receipts?sent=true&incoming=true")).Code)
}

func TestOldRefsAndWhatWasSentAreFoundInABucketAndThroughAKeeper(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a far bucket")
	}
	t.Parallel()
	keeper, _, paid := windowed(t)
	w, disk := keeper.world, vfs.NewMem()
	fresh := w.openChain(disk)
	chaintest.Jump(t, fresh, w.chain, 0, 3*archive.SegmentBlocks)
	require.NoError(t, fresh.Close())
	borrower := w.openWith(disk, func(p *parts) { p.keeper = keeper }).settle()
	w.eventually(func() bool { return borrower.now().view.FinalHeight == w.chain.Tip().Mark.Final })
	for _, s := range []*site{keeper, borrower} {
		s.requireWinner(2, w.pay(2, 3, 300, forInvoice(2, 300)))
		require.Equal(t, api.CodeNotFound, s.aboutRef(2, invoiceRef(2, 9999)).Code)
		require.Equal(t, paid, s.sentBy(0, 100))
		require.Empty(t, s.sentBy(1, 100))
	}
}
