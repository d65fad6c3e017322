package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func TestNoReadIsOlderThanAnEventThatWasShown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ahead, lagging := w.open(), w.open()
	w.seal()
	lagging.cutOff()
	next, _ := ahead.listen("?account="+key(1).String(), "")
	next(api.EventBlock)
	w.seal(w.pay(0, 1, 0))

	id, balance := next(api.EventTransfer).id, "/v1/accounts/"+key(1).String()
	for _, seen := range []string{id, api.TokenOf(id)} {
		require.Equal(t, api.CodeBehind, lagging.get(balance, seen).Code)
		require.EqualValues(t, 2, as[api.Account](ahead.get(balance, seen)).Height)
	}
}

func TestAnEventsIDNamesItsBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	w.seal()
	next, _ := s.listen("?account="+key(1).String(), "")
	next(api.EventBlock)
	w.seal(w.pay(0, 1, 0))
	require.EqualValues(t, 2, api.HeightOf(next(api.EventTransfer).id))
	require.EqualValues(t, 2, api.HeightOf(next(api.EventBlock).id))
}

func TestTheClientKeepsTheTokenOfEachEvent(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	w.seal()
	c, err := client.New(client.Config{Gateways: []string{s.url}, Genesis: w.genesis})
	require.NoError(t, err)

	for event, err := range c.Events(t.Context(), client.Subscription{Accounts: []ledger.Key{key(1)}}) {
		require.NoError(t, err)
		if event.Name == api.EventTransfer {
			break
		}
		if w.chain.Tip().Height == 1 {
			w.seal(w.pay(0, 1, 0))
		}
	}
	kept, _ := parseToken(c.Token())
	require.EqualValues(t, 2, kept.height)
}

func TestAResumedStreamNeverTakesFinalBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ahead, lagging := w.open(), w.open()
	w.seal()
	w.anchor(ledger.FinalDepth - 1)
	lagging.stopBase()
	lagging.cutOff()
	w.mine(1)
	next, _ := ahead.listen("", "")
	final := next(api.EventFinal)

	require.Equal(t, api.CodeBehind, lagging.get("/v1/events?last_event_id="+final.id).Code)
	resumed, _ := ahead.listen("", final.id)
	require.Equal(t, final.data, resumed(api.EventFinal).data)
}

func TestAWaitThatBeganBeforeTheSubmissionHearsOfTheRejection(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	outrun := w.pay(0, 1, 0)
	expired := w.pay(3, 1, 0, func(p *ledger.Payment) { p.ValidUntil = 1 })
	replies := map[string]func() answer{}
	for reason, transfer := range map[string]ledger.Transfer{api.CodeNonceUsed: outrun, api.CodeExpired: expired} {
		replies[reason] = later(func() answer { return s.about(transfer, "?wait=confirmed&timeout=1m") })
		s.awaitWaiters(int64(len(replies)))
		require.Equal(t, api.Pending, as[api.Result](s.send(transfer, "")).Status)
	}
	w.seal(w.pay(0, 2, 0))
	for reason, reply := range replies {
		told := as[api.Transfer](reply())
		require.Equal(t, []string{api.Rejected, reason}, []string{told.Status, told.Reason})
	}
}

func TestAParameterThatIsNotUnderstoodIsMalformed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	w.seal()
	account := "/v1/accounts/" + key(0).String()
	for _, path := range []string{
		account + "?height=1", account + "?proof=true;height=1", account + "/transfers?limit=1&limit=2", account + "/transfers?memo=%zz",
		"/v1/status?height=1", "/v1/genesis?height=1", "/v1/signers?height=0", "/v1/blocks?before=0", "/v1/events?acount=1",
		"/v1/events?from=1&from=2", "/v1/transfers/" + w.id(w.pay(0, 1, 0)) + "?timeout=soon",
	} {
		require.Equal(t, api.CodeMalformed, s.get(path).Code, path)
	}
	require.Equal(t, api.CodeMalformed, s.send(w.pay(0, 1, 0), "?await=confirmed").Code)
	require.Zero(t, s.outbox.Len())
}

func TestNoCacheMayKeepAReply(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	for _, path := range []string{"/v1/accounts/" + key(0).String(), "/v1/status", "/v1/blocks/1", "/v1/transfers/" + s.id(s.pay(0, 1, 0)), "/readyz"} {
		require.Equal(t, []string{"no-store"}, s.get(path).header.Values("Cache-Control"), path)
	}
	require.Equal(t, []string{"no-cache"}, s.get("/").header.Values("Cache-Control"))
}
