package gateway

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

func (s *site) sendBatch(query string, transfers ...ledger.Transfer) api.BatchReply {
	var batch api.BatchRequest
	for _, t := range transfers {
		batch.Transfers = append(batch.Transfers, hex.EncodeToString(t))
	}
	return as[api.BatchReply](s.post("/v1/transfers/batch"+query, batch))
}

// proven returns the transfers that a reply's bundle proves.
func (s *site) proven(reply api.BatchReply) (transfers []ledger.Transfer) {
	bundle, err := ledger.ParseBundle(unhex(s.t, reply.Bundle))
	require.NoError(s.t, err)
	blocks, err := ledger.NewVerifier(s.genesis).Bundle(bundle)
	require.NoError(s.t, err)
	for _, block := range blocks {
		for _, receipt := range block {
			transfers = append(transfers, receipt.Transfer)
		}
	}
	return transfers
}

func TestTheReplyToAWaitingPaymentCarriesItsProof(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.switchSigners()
	single, lone := s.pay(0, 1, 0), s.pay(1, 0, 0)
	require.Empty(t, as[api.Result](s.send(single, "?proof=true")).Receipt)
	require.Empty(t, s.sendBatch("?proof=true", lone).Bundle)
	reply, batch := later(func() answer { return s.send(single, "?wait=confirmed&proof=true") }), make(chan api.BatchReply)
	go func() { batch <- s.sendBatch("?wait=confirmed&proof=true", lone) }()
	s.awaitWaiters(2)
	s.seal(s.pay(2, 0, 0), single, lone)

	receipt := as[api.Receipt](s.settle().about(single, "/receipt")).Receipt
	require.Equal(t, receipt, as[api.Result](reply()).Receipt)
	require.Equal(t, []ledger.Transfer{lone}, s.proven(<-batch))
	require.Equal(t, receipt, as[api.Result](s.send(single, "?proof=true")).Receipt, "sent again")
	require.Empty(t, as[api.Result](s.send(single, "")).Receipt)
	require.Empty(t, s.sendBatch("", lone).Bundle)
	require.Equal(t, api.CodeMalformed, s.send(single, "?proof=perhaps").Code)
}

func TestABatchsBundleProvesEachConfirmedTransferOnceAndNoOther(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	first, second, third, pending := s.pay(0, 1, 0), s.pay(0, 1, 1), s.pay(0, 1, 2), s.pay(0, 1, 3)
	others := s.pay(1, 0, 0)
	s.seal(first, others, second)
	s.settle().seal(third)
	reply := s.settle().sendBatch("?proof=true", third, pending, second, forged(others), first, second)
	require.Equal(t, []ledger.Transfer{first, second, third}, s.proven(reply))
}

func TestSendingAnOldTransferAgainBuysNoProof(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	old := s.pay(0, 1, 0)
	s.seal(old)
	for range history.LagAllowance*history.RecentBlocks + 1 {
		s.seal()
	}
	reply := as[api.Result](s.settle().send(old, "?proof=true"))
	require.Equal(t, []string{api.Confirmed, ""}, []string{reply.Status, reply.Receipt})
	require.Empty(t, s.sendBatch("?proof=true", old).Bundle)
}

func TestABatchsBundleProvesTheStatusOfEachResult(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfers, statuses := []ledger.Transfer{s.pay(0, 1, 0), s.pay(0, 1, 1), s.pay(0, 1, 2)}, []string{api.Final, api.Anchored, api.Confirmed}
	s.seal(transfers[0])
	s.anchor(ledger.FinalDepth)
	s.seal(transfers[1])
	s.anchor(1)
	s.seal(transfers[2])
	s.settle().eventually(func() bool { return s.now().status(1) == api.Final && s.now().status(2) == api.Anchored })
	for _, query := range []string{"?proof=true", "?proof=true&wait=confirmed"} {
		reply := s.sendBatch(query, transfers...)
		bundle, err := ledger.ParseBundle(unhex(t, reply.Bundle))
		require.NoError(t, err)
		blocks, err := ledger.NewVerifier(s.genesis).Bundle(bundle)
		require.NoError(t, err)
		for i, status := range statuses {
			require.Equal(t, status, reply.Results[i].Status)
			require.Equal(t, status, blocks[i][0].Claimed(), query)
		}
	}
}

func TestRecentTransfersComeWithTheirProofsAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, old, recent := w.open(), w.pay(0, 1, 0), w.pay(0, 1, 1)
	w.seal(old)
	w.seal(recent)
	for range history.RecentBlocks - 1 {
		w.seal()
	}
	receipt := as[api.Receipt](s.settle().about(recent, "/receipt")).Receipt
	s.stop()
	s = w.openOn(s.disk).settle()
	require.Equal(t, receipt, as[api.Result](s.send(recent, "?proof=true")).Receipt)
	require.Equal(t, []ledger.Transfer{recent}, s.proven(s.sendBatch("?proof=true", old, recent)))
}
