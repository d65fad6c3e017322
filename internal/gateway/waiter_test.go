package gateway

import (
	"context"
	"net/http"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

const longWait = "?wait=confirmed&timeout=5m"

func TestAWaitEndsWithItsBlockItsTimeItsClientOrItsGateway(t *testing.T) {
	t.Parallel()
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newWorld(t).open().over(http2)
			first, second := s.pay(0, 1, 0), s.pay(0, 1, 1)

			reply := later(func() answer { return s.send(first, longWait) })
			s.awaitWaiters(1)
			for range promptBlocks + 1 {
				s.seal()
			}
			s.seal(first)
			confirmed := reply()
			require.Equal(t, api.Confirmed, as[api.Result](confirmed).Status)
			require.Equal(t, jsonType, confirmed.header.Get("Content-Type"))
			require.Equal(t, s.now().token.String(), confirmed.seen)

			require.Equal(t, api.CodeNotFound, s.about(second, "?wait=confirmed&timeout=10ms").Code)
			require.Equal(t, api.Pending, as[api.Result](s.send(second, "?wait=confirmed&timeout=10ms")).Status)

			ctx, hangUp := context.WithCancel(t.Context())
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/v1/transfers/"+s.id(second)+longWait, nil)
			require.NoError(t, err)
			go s.client.Do(request) //nolint:errcheck // it gets no reply
			s.awaitWaiters(1)
			hangUp()
			s.awaitWaiters(0)

			reply = later(func() answer { return s.send(second, longWait) })
			s.awaitWaiters(1)
			s.stop()
			require.Equal(t, api.Pending, as[api.Result](reply()).Status)
			s.awaitNothingHeld()
		})
	}
}

// The block is on disk, and not yet shown. The request has no slot, so it panics if it blocks.
func TestAWaitIsNotRefusedBecauseItsBlockIsShownLate(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open().settle()
	payment, before := s.pay(0, 1, 0), s.now()
	s.seal(payment)
	s.eventually(func() bool { return s.now().tip.Height == 1 })
	slow := &Gateway{chain: s.Gateway.chain, node: s.Gateway.node}
	slow.state.Store(before)
	l := &lookup{id: payment.ID(s.genesis.ChainID()), transfer: payment}
	w := &waiter{
		request: slow.newRequest(new(front.Request)),
		goal:    goal{status: api.Confirmed, deadline: time.Now().Add(time.Hour)}, waiting: []*lookup{l},
	}
	require.False(t, w.over(before))
	require.True(t, l.open())
}

// It is not parallel, since it looks at every goroutine.
func TestWaitersHaveNoGoroutines(t *testing.T) {
	s := newWorld(t).open().over(true)
	var transfers []ledger.Transfer
	var replies []func() answer
	for from := range uint64(50) {
		transfer := s.pay(from, 1, 0)
		transfers, replies = append(transfers, transfer), append(replies, later(func() answer { return s.send(transfer, longWait) }))
		s.awaitWaiters(int64(len(replies)))
	}
	s.eventually(func() bool {
		var stacks strings.Builder
		return pprof.Lookup("goroutine").WriteTo(&stacks, 1) == nil && !strings.Contains(stacks.String(), "(*waiter)")
	})
	s.seal(transfers...)
	for i, reply := range replies {
		result := as[api.Result](reply())
		require.Equal(t, []string{s.id(transfers[i]), api.Confirmed}, []string{result.ID, result.Status})
	}
}

func TestClientsGiveWayFromWhenABlockIsSignedUntilItIsShown(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	require.Zero(t, s.front.Behind())
	s.certified.Store(1)
	s.changed <- struct{}{}
	s.eventually(func() bool { return s.front.Behind() > 0 })
	s.seal()
	s.eventually(func() bool { return s.front.Behind() == 0 })
	require.EqualValues(t, 1, s.now().tip.Height)
}

func TestAWaitEndsWithItsBlockThoughALaterOneIsNotYetShown(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open().settle()
	payment := s.pay(0, 1, 0)
	s.seal(payment)
	s.eventually(func() bool { return s.now().tip.Height == 1 })
	shown := s.now()
	s.seal()
	slow := &Gateway{chain: s.Gateway.chain, node: s.Gateway.node, store: s.store, chainID: s.Gateway.chainID}
	slow.state.Store(shown)
	l := &lookup{id: payment.ID(s.genesis.ChainID()), transfer: payment}
	req := slow.newRequest(new(front.Request))
	req.wakes = true
	req.advance(l)
	require.NotNil(t, l.entry)
}

// The client has seen more of the base chain than the gateway, which learns of the reorg only while it makes its answer.
// It looks at every goroutine to see when that is, so it runs alone.
func TestAWaitGoesOnIfAReorgTakesItsAnchorBeforeTheReply(t *testing.T) {
	const timeout = time.Second
	query := "?wait=anchored&timeout=" + timeout.String()
	for name, ask := range map[string]func(*site, ledger.Transfer, string) answer{
		"look-up":    func(s *site, paid ledger.Transfer, seen string) answer { return s.about(paid, query, seen) },
		"receipt":    func(s *site, paid ledger.Transfer, seen string) answer { return s.about(paid, "/receipt"+query, seen) },
		"submission": func(s *site, paid ledger.Transfer, seen string) answer { return s.send(paid, query, seen) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newWorld(t).open()
			paid := s.pay(0, 1, 0)
			s.seal(paid)
			s.settle().anchor(2)
			ahead := s.now().token
			ahead.work[len(ahead.work)-1]++

			var took time.Duration
			reply := later(func() answer {
				for {
					began := time.Now()
					if a := ask(s, paid, ahead.String()); a.Code != api.CodeBehind { // as it is if the reorg is slow to come
						took = time.Since(began)
						return a
					}
				}
			})
			s.eventually(func() bool {
				var stacks strings.Builder
				return pprof.Lookup("goroutine").WriteTo(&stacks, 1) == nil && strings.Contains(stacks.String(), "concludeConfirmed")
			})
			s.reorg(2)
			require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
			require.GreaterOrEqual(t, took, timeout, "it ended before its status and its timeout")
		})
	}
}
