package gateway

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// The signers vouched for the gateway a moment ago, and it has missed a block since.
func TestNoRouteDeniesOrPassesOverAConfirmedBlockOnRecentVouching(t *testing.T) {
	t.Parallel()
	s := newLapsed(t, false)
	s.unsure.Store(false)
	s.woken.Store(true)
	unpaidRef := "/v1/accounts/" + key(0).String() + "/refs/" + ledger.NamedRef(key(0), "rent").String()
	denials := append(s.denials(), unpaidRef)
	var checks []func()
	ask := func(path, seen string, check func(answer) bool) {
		reply := later(func() answer { return s.get(path, seen) })
		checks = append(checks, func() { require.True(t, check(reply()), "%s with the token %q", path, seen) })
	}
	isMarked := func(a answer) bool { return a.header.Get(api.StaleHeader) != "" }
	for _, path := range denials {
		for _, seen := range []string{"", s.seen, api.LeastToken} {
			ask(path, seen, func(a answer) bool { return a.Code == api.CodeBehind })
			ask(allowingStale(path), seen, isMarked)
		}
	}
	for _, path := range append(s.readsOfThePresent(), "/v1/accounts/"+key(1).String()+"/payable") {
		ask(allowingStale(path), "", isMarked)
	}
	ask(allowingStale("/v1/accounts/"+key(1).String()), api.LeastToken, func(a answer) bool { return a.Code == "" && !isMarked(a) })
	for _, check := range checks {
		check()
	}
}

func TestAChangeOfKeysEndsWhatAWidePassReadsInItsRoles(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	w.switchSettings(func(next *ledger.Settings) {
		next.SetPrivacy(ledger.Privacy{Private: true, Followers: []ledger.Key{key(alice)}})
	})
	bobs, old := "/v1/accounts/"+key(bob).String()+"?", w.pass(alice)
	require.Empty(t, s.settle().get(bobs+old).Code)
	w.seal(w.rekeyAlice(1, nobody))
	require.Equal(t, api.CodeNeedsPass, s.settle().get(bobs+old).Code)
	require.Empty(t, s.get(bobs+w.pass(alice, func(p *ledger.Pass) { p.Generation = 1 })).Code, "the listed key can sign another")
}

func TestAWaitWhosePassEndsIsRefusedAndDeniesNothing(t *testing.T) {
	t.Parallel()
	w, s, _, _ := payroll(t)
	paid := w.pay(employer, alice, 2)
	var replies []func() answer
	for _, route := range []string{"", "/receipt"} {
		path := "/v1/transfers/" + s.id(paid) + route + "?wait=confirmed&timeout=3s&account=" + key(alice).String() + "&" + w.pass(alice)
		replies = append(replies, later(func() answer { return s.get(path) }))
	}
	s.awaitWaiters(2)
	w.seal(w.rekeyAlice(1, nobody), paid)
	for _, reply := range replies {
		require.Equal(t, api.CodeNeedsPass, reply().Code)
	}
}

func TestAnAccountThatWasOpenedWithNoMoneyIsPayable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, private, func(g *ledger.Genesis) { g.Settings.SetOpeners(0, []ledger.Key{key(employer)}) })
	s := w.open()
	w.seal(w.pay(employer, nobody, 0, func(p *ledger.Payment) { p.Kind, p.Amount = ledger.Admit, 0 }))
	require.True(t, as[api.Payable](s.settle().get("/v1/accounts/"+key(nobody).String()+"/payable?"+w.pass(alice))).Open)
}

func TestAGatewayThatStaysWithoutAMarkIsNotReadyAndEndsWaitsForAStatus(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, paid := w.open(), w.pay(0, 1, 0)
	w.seal(paid)
	s.settle()
	waits := []func() answer{
		later(func() answer { return s.about(paid, "?wait=final&timeout=10m") }),
		later(func() answer { return s.send(paid, "?wait=final&timeout=10m") }),
	}
	s.awaitWaiters(2)
	s.cutOff()
	s.baseStuck.Store(true)
	w.anchor(1)
	s.catchUp()
	require.Equal(t, api.CodeBehind, s.impatient().get("/readyz").Code)
	w.seal()
	s.catchUp()
	for _, reply := range waits {
		require.Equal(t, api.CodeBehind, reply().Code)
	}
	s.baseStuck.Store(false)
	s.eventually(func() bool { return s.now().lacksAt.IsZero() })
	require.Nil(t, s.unready())
}

func TestAStreamEndsIfItsGatewayMissesAReorgThatTookEveryAnchor(t *testing.T) {
	t.Parallel()
	s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) { g.keepAlive = 20 * time.Millisecond })
	s.seal()
	s.anchor(1)
	require.False(t, s.saysNoNewsAfter("", func(s *site) {
		s.cutOff()
		s.baseStuck.Store(true)
		s.reorg(1)
		s.catchUp()
		s.impatient().live = append(s.live, s)
	}))
}

func TestASenderThatWasNeverPaidCannotTellWhoIsACustomer(t *testing.T) {
	t.Parallel()
	for _, limit := range []func(*ledger.Genesis){
		func(g *ledger.Genesis) { g.Settings.Reserve = 100 },
		func(g *ledger.Genesis) { g.Settings.SetOpeners(0, []ledger.Key{key(employer)}) },
	} {
		w := newWorld(t, private, limit)
		s := w.open()
		w.seal()
		probe := func(to uint64) []string {
			refusal := s.settle().send(w.pay(nobody, to, 0, func(p *ledger.Payment) { p.Amount = 1 }), "")
			return []string{refusal.Code, refusal.Detail}
		}
		require.Equal(t, api.CodeInsufficientFunds, probe(alice)[0])
		require.Equal(t, probe(alice), probe(nobody+1))
	}
}

func TestAStrangersChangeOfKeysCostsFewReadsAtAnyGeneration(t *testing.T) {
	t.Parallel()
	w := newWorld(t, private)
	order, err := ledger.KeyChange{Account: key(alice), Generation: 5001, Spender: sole(nobody)}.Order(w.genesis.ChainID(), sole(nobody))
	require.NoError(t, err)
	require.NoError(t, order.Sign(ledger.DevKey(nobody)))
	approval, err := order.Finish()
	require.NoError(t, err)
	change, err := ledger.Payment{Kind: ledger.Rekey, To: key(alice), Approval: approval, Generation: 5000}.SignAs(w.genesis.ChainID(), key(alice), sole(nobody), ledger.DevKey(nobody))
	require.NoError(t, err)
	reads := 0
	require.False(t, couldOnceSign(func(ledger.Key) ledger.Account { reads++; return ledger.Account{} }, change))
	require.Less(t, reads, 50)
}
