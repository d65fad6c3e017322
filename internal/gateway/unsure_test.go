package gateway

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// everyRead fills in each GET of the API's description, by its operation, with what a transfer to key(1) in block 2 has changed.
func (s *site) everyRead(transfer ledger.Transfer) map[string]string {
	type operation struct {
		OperationID string
		Parameters  []struct {
			Name, In string
			Required bool
		}
	}
	ofRef := fmt.Sprint(transfer.From(), "/refs/", transfer.Ref())
	fill, reads := strings.NewReplacer("{address}/refs/{ref}", ofRef, "{address}", key(1).String(), "{id}", s.id(transfer), "{height}", "2"), map[string]string{}
	for path, methods := range as[struct {
		Paths map[string]map[string]operation
	}](s.get("/openapi.json")).Paths {
		if op, isRead := methods["get"]; isRead {
			var query []string
			for _, p := range op.Parameters {
				if p.Name == "nonce" && p.Required {
					query = append(query, "nonce="+ledger.Hash{1}.String())
				} else if p.In == "query" && p.Required {
					query = append(query, p.Name+"=3")
				} else if p.Name == "from_height" {
					query = append(query, "from_height=2")
				}
			}
			reads[op.OperationID] = fill.Replace(path) + "?" + strings.Join(query, "&")
		}
	}
	return reads
}

func TestNoRouteAnswersForABlockThatTheGatewayMayLack(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"behind", "cut off", "restarted"} {
		s := newLapsed(t, state == "cut off")
		reads := s.everyRead(s.unknown)
		// No block changes the first two, and the others tell only what this gateway has seen.
		for _, id := range []string{"getGenesis", "getOpening", "listEvidence", "listHandOffs"} {
			require.Contains(t, reads, id)
			delete(reads, id)
		}
		if state == "restarted" {
			s.behind.Store(true)
			s.changed <- struct{}{}
			s.eventually(func() bool { return !s.now().caughtUp })
		}
		for _, path := range reads {
			for _, seen := range []string{"", s.seen} {
				got := s.get(path, seen)
				assert.True(t, got.Retry, "a gateway that is %s answers %s with %s", state, path, got.body)
			}
		}
	}
}

func TestAWaitThatEndsEarlyNeverSaysNotFound(t *testing.T) {
	t.Parallel()
	for why, end := range map[string]func(*site){
		"it stops":                       func(s *site) { s.stop() },
		"it is cut off, but vouched for": func(s *site) { s.stranded.Store(true); s.isolate(true) },
		"it has to catch up again":       func(s *site) { s.behind.Store(true); s.changed <- struct{}{} },
	} {
		s := newWorld(t).open()
		elsewhere, held := s.pay(0, 1, 0), s.pay(2, 1, 0)
		require.Empty(t, s.send(held, "").Code)
		replies := []func() answer{
			later(func() answer { return s.about(elsewhere, longWait) }),
			later(func() answer { return s.about(elsewhere, "/receipt"+longWait) }),
			later(func() answer { return s.about(held, "/receipt"+longWait) }),
		}
		s.awaitWaiters(3)
		end(s)
		for _, reply := range replies {
			got := reply()
			assert.True(t, got.Retry, "%s: %s", why, got.body)
		}
	}
}

func TestAWaitThatACutWasEndingGoesOnIfItsBlockComesMeanwhile(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	paid := s.pay(0, 1, 0)
	s.isolate(true)
	l, answers := &lookup{id: paid.ID(s.chainID)}, 0
	req := s.newRequest(&front.Request{})
	result := req.await(goal{status: api.Final, deadline: time.Now().Add(time.Hour)}, []*lookup{l}, func() (any, error) {
		answers++
		s.seal(paid)
		s.eventually(func() bool { return s.now().tip.Height == 1 })
		l.entry = s.store.FindInMemory(l.id, chain.Span{First: 1, Last: 1})
		return api.Result{Status: api.Confirmed}, nil
	})
	require.Equal(t, 1, answers)
	require.NotNil(t, result.Pending.Resume, "a wait for final ended at confirmed, with no reason")
}

func TestAStopAnswersTheWaitsOfABacklog(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfer := s.pay(0, 1, 0)
	require.Empty(t, s.send(transfer, "").Code)
	sent := time.Now()
	s.eventually(func() bool { return s.backlog.lasts.Load() && time.Since(sent) > 3*time.Second })
	reply := later(func() answer { return s.send(transfer, "?wait=confirmed&timeout=70s") })
	s.awaitWaiters(1)
	go s.stop()
	s.awaitWaiters(0)
	require.Equal(t, api.Pending, as[api.Result](reply()).Status)
	require.Nil(t, s.groupAfter(s.now(), 1), "a later wait would never be woken")
}

// saysNoNewsAfter reports whether a stream outlasts a fault. A block marks the fault's place in the stream.
func (s *site) saysNoNewsAfter(query string, fault func(*site)) bool {
	response, err := s.client.Get(s.url + "/v1/events" + query)
	require.NoError(s.t, err)
	defer response.Body.Close()
	require.Equal(s.t, "text/event-stream", response.Header.Get("Content-Type"))
	fault(s)
	s.seal()
	mark, passed := s.blocks.Tip().Hash.String(), false
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if passed = passed || strings.Contains(lines.Text(), mark); passed && lines.Text() == ": no news" {
			return true
		}
	}
	return false
}

func TestAStreamEndsIfThereMayBeNewsThatItsGatewayLacks(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules func(*ledger.Genesis)) {
		moreIsFinal := func(s *site) { s.final.Store(1) }
		for name, c := range map[string]struct {
			query string
			fault func(*site)
			stays bool
		}{
			"all is well":               {"", func(*site) {}, true},
			"cut off":                   {"", func(s *site) { s.isolate(true) }, false},
			"not vouched for":           {"", func(s *site) { s.unsure.Store(true) }, false},
			"its base node is lost":     {"", func(s *site) { s.baseLate.Store(true); moreIsFinal(s) }, false},
			"so is most signers'":       {"", func(s *site) { s.baseLost.Store(true); s.claimed.Store(1) }, false},
			"so is half the network":    {"", func(s *site) { s.baseLost.Store(true); s.level.Store(true); s.unsure.Store(true) }, false},
			"so is everybody's":         {"", func(s *site) { s.baseLost.Store(true) }, true},
			"a base block is late":      {"", moreIsFinal, true},
			"old news will do":          {"?allow_stale=true", func(s *site) { s.isolate(true) }, true},
			"no gateway has any news":   {"", func(s *site) { s.level.Store(true); s.unsure.Store(true) }, true},
			"only payments are cut off": {"", func(s *site) { s.stranded.Store(true); s.isolate(true) }, true},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s := newWorld(t, rules).openOn(vfs.NewMem(), func(g *Gateway) { g.keepAlive = 20 * time.Millisecond })
				s.seal()
				require.Equal(t, c.stays, s.settle().saysNoNewsAfter(c.query, c.fault))
			})
		}
	})
}

func TestAGatewayThatMayLackBlocksGivesNoRefusalThatABlockCouldRemove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, func(g *ledger.Genesis) {
		g.Settings.RuleVersion = ledger.NewestRuleVersion
		g.Settings.SetCurrencies(ledger.Currencies{{Code: "USD", MinFee: 1, Supply: 100 * openingBalance, Freezer: key(9)}})
	})
	s, payment := w.open(), w.pay(0, 1, 0)
	w.seal(w.pay(9, 0, 0, func(p *ledger.Payment) { p.Kind = ledger.Freeze }))
	require.Equal(t, api.CodeFrozen, s.settle().send(payment, "").Code)
	s.cutOff()
	s.unsure.Store(true)
	w.seal(w.pay(9, 0, 1, func(p *ledger.Payment) { p.Kind = ledger.Unfreeze }))
	w.seal(payment)
	require.Equal(t, api.CodeBehind, s.send(payment, "").Code)

	for _, code := range outboxCodes {
		byState := code != api.CodeOverloaded && code != api.CodeMalformed
		require.Equal(t, byState, (&lookup{refusal: api.NewProblem(code, "")}).isRefusedByState(), code)
	}
}

func TestAnEmptyBatchHasNoResults(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	for _, query := range []string{"", longWait, longWait + "&proof=true"} {
		require.JSONEq(t, `{"results":[]}`, string(s.post("/v1/transfers/batch"+query, map[string][]string{"transfers": {}}).body))
	}
}

func TestASwitchIsNotCalledBadlySignedByAGatewayThatIsOneBlockBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open()
	s.cutOff()
	w.switchSigners()
	w.switchSigners()
	offer := api.SwitchRequest{Switch: raw(w.chain.Tip().Switch)}
	require.Equal(t, api.CodeBadSignature, s.post("/v1/signers/switch", offer).Code, "signers vouch that its epoch has not come")
	s.vouchedAt.Store(new(time.Now()))
	require.Equal(t, api.CodeBehind, s.post("/v1/signers/switch", offer).Code)
}

func TestAStaleAnswersMarkIsNotOlderThanTheAnswerNorNewer(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*request) (any, error){
		"a balance":  func(req *request) (any, error) { return req.balance(balanceQuery{key: key(1)}, new(balanceRoom)) },
		"the status": func(req *request) (any, error) { return req.status(nil) },
	} {
		s := newWorld(t).open()
		req := s.newRequest(new(front.Request))
		req.stale, req.hasToken = new(api.Stale), true
		s.seal()
		// A request with no connection cannot wait for the gateway to show the block.
		s.settle().eventually(func() bool { return s.now().tip.Height == 1 })
		answer, err := read(req)
		require.NoError(t, err)
		s.seal()
		require.Contains(t, req.reply(answer, nil).Header, front.Field{Name: staleField, Value: api.Stale{Height: 1}.String()}, name)
	}
}

func TestAPanicInTheOutboxLeavesNoGatheredTransferWaiting(t *testing.T) {
	t.Parallel()
	batch := &gathering{transfers: []ledger.Transfer{newWorld(t).pay(0, 1, 0)}}
	broken := &gatherer{open: batch}
	require.Panics(t, func() { broken.submit(batch) })
	require.Equal(t, []error{errFailed}, batch.errs)
}

func TestAGatewayWithNoBaseNodeGivesNoStatusThatMayHaveRisenElsewhere(t *testing.T) {
	t.Parallel()
	for why, doubt := range map[string]func(*site){
		"one signer has more": func(s *site) { s.claimed.Store(1) },
		"no quorum is heard":  func(s *site) { s.level.Store(true); s.unsure.Store(true) },
	} {
		s := newWorld(t, ownReadings).open()
		paid := s.pay(0, 1, 0)
		s.seal(paid)
		s.settle().baseLost.Store(true)
		transfer := "/v1/transfers/" + s.id(paid)
		paths := []string{transfer, transfer + "/receipt", "/v1/blocks/1", "/v1/accounts/" + key(1).String() + "/transfers?to_height=1"}
		for _, path := range paths {
			require.Empty(t, s.get(path).Code, "the base chain may have stopped for all")
		}
		doubt(s)
		own := s.get("/healthz").seen
		require.Equal(t, api.CodeBehind, s.send(paid, "", own).Code, why)
		for _, path := range paths {
			require.Equal(t, api.CodeBehind, s.get(path, own).Code, "%s: %s", why, path)
			require.Equal(t, api.CodeBehind, s.get(path).Code, "%s: %s", why, path)
			require.NotEmpty(t, s.get(allowingStale(path)).header.Get(api.StaleHeader), "%s: %s", why, path)
		}
		require.Equal(t, api.CodeBehind, s.send(paid, "").Code, why)
		require.Empty(t, s.get("/readyz").Code, why)
	}
}

func TestOneLiarHoldsUpNoNewPaymentWhileTheBaseNodeIsDown(t *testing.T) {
	t.Parallel()
	s := newWorld(t, ownReadings).open()
	s.baseLost.Store(true)
	s.claimed.Store(chain.MaxHeight)
	fresh := s.pay(0, 1, 0)
	reply := later(func() answer { return s.send(fresh, longWait) })
	s.awaitWaiters(1)
	s.seal(fresh)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
	balance := s.get("/v1/accounts/" + key(1).String())
	require.Empty(t, balance.Code)
	require.Equal(t, api.CodeBehind, s.send(fresh, "", balance.seen).Code, "this gateway's own token excuses nothing")
}

func TestAGatewayThatLagsOnTheBaseChainShowsNoAnchorThatSignersHaveLost(t *testing.T) {
	t.Parallel()
	s := newWorld(t, ownReadings).open()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	s.anchor(1)
	s.settle().eventually(func() bool { return s.now().status(1) == api.Anchored })
	shown := s.about(paid, "")
	require.Equal(t, api.Anchored, as[api.Transfer](shown).Status)
	require.False(t, s.saysNoNewsAfter("", func(s *site) { s.baseLate.Store(true) }))
	for _, seen := range []string{"", shown.seen} {
		require.Equal(t, api.CodeBehind, s.about(paid, "?wait=anchored", seen).Code)
		require.Equal(t, api.CodeBehind, s.send(paid, "", seen).Code)
	}
}

func TestABlockThatAGatewayFetchesAsItWakesIsNotTakenForANewOne(t *testing.T) {
	t.Parallel()
	s := newWorld(t, ownReadings).open()
	s.baseLost.Store(true)
	s.claimed.Store(1)
	s.vouchedAt.Store(new(time.Now().Add(-time.Hour)))
	paid := s.pay(0, 1, 0)
	reply := later(func() answer { return s.send(paid, longWait) })
	s.awaitWaiters(1)
	s.vouchedAt.Store(nil)
	s.seal(paid)
	require.Equal(t, api.CodeBehind, reply().Code)
}

func TestTheStatusTellsALostBaseNodeFromAnOutageOfSigners(t *testing.T) {
	t.Parallel()
	s := newWorld(t, ownReadings).open()
	s.seal()
	s.settle().baseLost.Store(true)
	baseLags := func() bool { return as[api.Status](s.get(allowingStale("/v1/status"))).BaseLags }
	require.False(t, baseLags(), "nobody has read further")
	s.claimed.Store(1)
	require.True(t, baseLags())
	s.unsure.Store(true)
	require.False(t, baseLags(), "that no quorum vouches matters more")
}

func TestAGatewayThatIsCutOffGivesANewClientNoTokenThatBuysAnOldStatus(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, other, paid := w.open(), w.open(), w.pay(0, 1, 0)
	w.seal(paid)
	tokens := []string{s.settle().about(paid, "").seen}
	s.isolate(true)
	for _, reply := range []answer{s.get("/healthz"), s.get("/v1/blocks/soon"), s.send(w.pay(2, 1, 0), ""), s.get(allowingStale("/v1/status"))} {
		tokens = append(tokens, reply.seen)
	}
	eachAnswer := func(check func(what string, got answer)) {
		for _, seen := range tokens {
			for _, path := range []string{
				"/v1/blocks/1", "/v1/transfers/" + w.id(paid), "/v1/transfers/" + w.id(paid) + "/receipt",
				"/v1/accounts/" + key(1).String() + "/transfers?to_height=1",
			} {
				check(path, s.get(path, seen))
			}
			check("sent again", s.send(paid, "", seen))
		}
	}
	eachAnswer(func(what string, got answer) {
		require.Empty(t, got.Code, "%s: no anchor has landed, so the status is right", what)
	})

	s.cutOff()
	w.seal()
	w.anchor(ledger.FinalDepth)
	require.Equal(t, api.Final, as[api.Transfer](other.settle().about(paid, "")).Status)
	s.eventually(func() bool { return s.now().view.HasAnchorAbove(1) })
	eachAnswer(func(what string, got answer) { require.Equal(t, api.CodeBehind, got.Code, what) })
	require.Empty(t, s.get(allowingStale("/v1/blocks/1"), tokens[0]).Code)
}

func TestAWaitForAnIDStillPrefersToWaitForTheSigners(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.unsure.Store(true)
	began := time.Now()
	_, body := s.getWith("/v1/transfers/"+s.id(s.pay(0, 1, 0))+"?wait=confirmed&timeout=100ms", "Prefer", "wait=2")
	require.Contains(t, body, api.CodeBehind)
	require.GreaterOrEqual(t, time.Since(began), 2*time.Second)
}
