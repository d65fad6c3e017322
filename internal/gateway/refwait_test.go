package gateway

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// ordered is pay with a named ref, and claims the producer's present state.
func (w *world) ordered(from uint64, name string, edits ...func(*ledger.Payment)) ledger.Transfer {
	account, height := w.chain.Account(key(from))
	claim := func(p *ledger.Payment) { p.Ref, p.Since = ledger.NamedRef(key(from), name), height }
	return w.pay(from, 99, account.Nonce, append([]func(*ledger.Payment){claim}, edits...)...)
}

func lastHeight(height uint64) func(*ledger.Payment) {
	return func(p *ledger.Payment) { p.ValidUntil = height }
}

func TestARefTransferIsPendingUntilItsOwnBlockWhateverElseItsSenderPays(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal()
	payment := w.ordered(0, "invoice")
	reply := later(func() answer { return s.send(payment, "?wait=confirmed") })
	s.awaitWaiters(1)
	w.seal(w.ordered(0, "another"))
	require.Equal(t, api.Result{ID: w.id(payment), Status: api.Pending, WaitingFor: "block"}, as[api.Result](s.send(payment, "")))
	w.seal(payment)
	require.EqualValues(t, 3, as[api.Result](reply()).Height)
	require.EqualValues(t, 3, as[api.Result](s.send(payment, "")).Height)
}

// More machines wait than the outbox holds transfers for one ref.
func TestEveryWaiterWhoseRivalWonIsToldWhichThatWas(t *testing.T) {
	const machines = 8
	for name, since := range map[string]uint64{"by ref": 1, "by nonce": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s := w.open()
			w.seal()
			form := func(p *ledger.Payment) { p.Since = since }
			var rivals []ledger.Transfer
			var replies []func() answer
			for i := range uint64(machines) {
				rival := w.ordered(0, "invoice", form, lastHeight(100+i))
				rivals, replies = append(rivals, rival), append(replies, later(func() answer { return s.send(rival, "?wait=confirmed") }))
				s.eventually(func() bool { _, held := s.outbox.Lookup(rival.ID(s.chainID)); return held })
			}
			winner, late := w.ordered(0, "invoice", form), w.ordered(0, "invoice", form, memo("late"))
			w.seal(winner)
			for i, reply := range replies {
				require.Equal(t, api.Result{ID: w.id(rivals[i]), Status: api.Rejected, Reason: api.CodeRefUsed, Winner: w.id(winner)}, as[api.Result](reply()))
			}
			looked := as[api.Transfer](s.about(rivals[0], ""))
			require.Equal(t, []string{api.Rejected, api.CodeRefUsed, w.id(winner)}, []string{looked.Status, looked.Reason, looked.Winner})

			refused := s.send(late, "")
			require.Equal(t, []any{api.CodeRefUsed, w.id(winner), false}, []any{refused.Code, refused.Winner, refused.Retry})
			batch := as[api.BatchReply](s.post("/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(late), hex.EncodeToString(winner)}})).Results
			require.Equal(t, []string{api.CodeRefUsed, w.id(winner), api.Confirmed}, []string{batch[0].Code, batch[0].Winner, batch[1].Status})
		})
	}
}

func TestAPaidRefTransferIsStillConfirmedWhenItsClaimHasLapsed(t *testing.T) {
	w := newWorld(t, func(g *ledger.Genesis) { g.Settings.SetRefWindow(ledger.RefWindow{Blocks: 2}) })
	s := w.open()
	w.seal()
	paid, waiting, unsent := w.ordered(0, "paid"), w.ordered(0, "waiting"), w.ordered(0, "unsent")
	reply := later(func() answer { return s.send(waiting, "?wait=confirmed") })
	s.awaitWaiters(1)
	w.seal(paid)
	w.seal()
	require.Equal(t, api.Pending, as[api.Transfer](s.about(waiting, "")).Status)
	w.seal()
	require.Equal(t, api.Result{ID: w.id(waiting), Status: api.Rejected, Reason: api.CodeLapsed}, as[api.Result](reply()))
	require.Equal(t, api.CodeLapsed, s.send(unsent, "").Code)
	require.EqualValues(t, 2, as[api.Result](s.send(paid, "")).Height)
}

func TestAWaitEndsWithTheFirstBlockThatIsDatedAtItsDeadline(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal()
	second := w.chain.Tip().TimeMillis + 2*w.genesis.BlockIntervalMillis
	dueBy := func(p *ledger.Payment) { p.DeadlineMillis = second }
	missed, made, unsent := w.ordered(0, "missed", dueBy), w.ordered(0, "made", dueBy), w.ordered(0, "unsent", dueBy)
	reply := later(func() answer { return s.send(missed, "?wait=confirmed") })
	s.awaitWaiters(1)
	w.seal()
	require.Equal(t, api.Pending, as[api.Transfer](s.about(missed, "")).Status)
	w.seal(made)
	require.Equal(t, api.Result{ID: w.id(missed), Status: api.Rejected, Reason: api.CodeExpired}, as[api.Result](reply()))
	require.Equal(t, api.CodeExpired, s.send(unsent, "").Code)
	require.Equal(t, api.Confirmed, as[api.Result](s.send(made, "")).Status)
}

func TestTheFenceEndsTheWaitOfATaggedTransferButNotTheStatusOfAPaidOne(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	tagged := func(p *ledger.Payment) { p.Tag = make([]byte, ledger.TagBytes) }
	paid, waiting := w.pay(0, 1, 0, tagged), w.pay(0, 1, 5, tagged)
	w.seal(paid)
	reply := later(func() answer { return s.send(waiting, "?wait=confirmed") })
	s.awaitWaiters(1)
	w.seal(w.ordered(0, "invoice"))
	require.Equal(t, api.Result{ID: w.id(waiting), Status: api.Rejected, Reason: api.CodeFenced}, as[api.Result](reply()))
	require.Equal(t, api.CodeFenced, s.send(w.pay(0, 1, 2, tagged), "").Code)
	require.Equal(t, api.Confirmed, as[api.Result](s.send(paid, "")).Status)
}

func TestARefusalForAFeeSaysToSignTheSameRefAgain(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal()
	cheap := s.send(w.ordered(0, "invoice", func(p *ledger.Payment) { p.Fee = 0 }), "")
	dear := s.send(w.ordered(0, "invoice", func(p *ledger.Payment) { p.To, p.Amount, p.Fee = key(0), 0, 2 }), "")
	require.Equal(t, []any{api.CodeFeeTooLow, api.CodeFeeTooHigh, uint64(1), uint64(1)}, []any{cheap.Code, dear.Code, cheap.Needed, dear.Needed})
	require.Contains(t, cheap.Detail, "sign the same ref again")
	require.Contains(t, dear.Detail, "sign the same ref again")
}
