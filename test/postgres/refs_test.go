package postgres_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// gatewayThatTakesNoPosts returns a twin's setting.
func (p *paper) gatewayThatTakesNoPosts() (setting string, takePosts func()) {
	var takes atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && !takes.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			p.ServeHTTP(w, request)
		}
	}))
	p.Cleanup(gateway.Close)
	return "GATEWAYS=" + gateway.URL, func() { takes.Store(true) }
}

func (p *paper) switchToRefs() {
	p.SetSettings(func(s *ledger.Settings) { s.RuleVersion = ledger.RefTransfers.Since() })
}

// fund gives the payer half as much again as it opened with.
func (p *paper) fund() {
	p.Seal(ledger.Payment{To: dev(payer), Amount: clienttest.Opening / 2}.Sign(p.Genesis.ChainID(), ledger.DevKey(7)))
}

func TestNoRestorePaysARejectedOrderOrPaysTwiceOrStopsForAPerson(t *testing.T) {
	t.Parallel()
	const dear = clienttest.Opening + 1
	for name, backUp := range map[string]func(*paper) func(){
		"dump": (*paper).backUpByDump, "files": (*paper).backUpFiles, "template": (*paper).backUpByTemplate, "standby": (*paper).backUpByStandby,
	} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				p.payOnce("early", 1)
				p.leave("dear", dear)
				p.leave("left", 10)
				restore := backUp(p)
				w := p.startTwin(language)
				w.sends("dear", dear, "rejected")
				w.sends("lost-dear", dear, "rejected")
				w.sends("left", 10, "confirmed")
				w.sends("lost", 100, "confirmed")
				w.kill()
				p.fund()
				restore()

				w = p.startTwin(language)
				p.await("SELECT every(status <> 'pending') FROM quillway_orders")
				w.sends("dear", dear, "rejected")
				w.sends("lost-dear", dear, "rejected")
				w.sends("lost", 200, "error")
				w.sends("lost", 100, "confirmed")
				w.sends("new", 1000, "confirmed")
				require.EqualValues(p, 1111, p.received())
			})
		})
	}
}

// The backup is older than the payer's account, and another account is then given its id.
func TestAnAccountThatARestoreHasLostPaysItsOwnOrdersAndNoOtherDoes(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		const other = 9
		w := p.startTwin(language)
		w.sends("a", 1, "confirmed")
		chain, address := p.Genesis.ChainID(), dev(other)
		id := must(p.text("SELECT account FROM quillway_orders"))
		p.exec(fmt.Sprintf(`TRUNCATE %s RESTART IDENTITY;
			INSERT INTO quillway_accounts (id, chain, address) OVERRIDING SYSTEM VALUE VALUES (%s, '\x%x', '\x%x')`,
			must(p.text("SELECT string_agg(tablename, ', ') FROM pg_tables WHERE tablename LIKE 'quillway%'")), id, chain[:], address[:]))
		bo := p.open(other)
		p.background(func(ctx context.Context) error {
			return bo.Pay(ctx, func(s client.Store) *client.Wallet { return p.client.NewWallet(ledger.DevKey(other), s) })
		})
		w.sends("b", 250, "confirmed")
		w.sends("a", 1, "confirmed")
		require.Equal(p, client.Confirmed, must(bo.Send(p.ctx, order("b", 10))).Status)
		for account, paid := range map[uint64]uint64{payer: 251, other: 10} {
			balance, _ := p.Account(dev(account))
			require.Equal(p, clienttest.Opening-paid, balance)
		}
	})
}

func TestAnOrderIsNotRejectedUntilItsCloseHasWon(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		const dear = clienttest.Opening + 1
		gateway, takePosts := p.gatewayThatTakesNoPosts()
		p.leave("dear", dear)
		w := p.startTwin(language, gateway, "REFUSES="+client.ReasonNoFunds)
		require.Eventually(p, func() bool {
			return strings.Contains(w.log(), `the order "dear" is set aside`) || must(p.text("SELECT bool_or(status = 'rejected') FROM quillway_orders")) == "true"
		}, patience, tick)

		p.Log("It has found no funds for the order, and cannot close it. A payment that a restore has lost wins all the same.")
		p.fund()
		lost := client.Payment{Ref: "dear", To: dev(shop), Amount: dear, Memo: []byte("dear")}
		require.True(p, must(p.wallet(nil).SendAll(p.ctx, []client.Payment{lost}, client.Options{}))[0].Paid())
		takePosts()
		w.sends("dear", dear, "confirmed")
		require.EqualValues(p, dear, p.received())
	})
}

func TestRunningReplicasCrossTheSwitchAndPayEachRefOnce(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.payOnce("paid", 1)
		gateway, takePosts := p.gatewayThatTakesNoPosts()
		w := p.startTwin(language, gateway)
		w.sends("dear", clienttest.Opening+1, "rejected")
		p.leave("sent", 10)
		p.await("SELECT count(*) = 1 FROM quillway_transfers WHERE ref = 'sent'")
		var sent []byte
		require.NoError(p, p.pool.QueryRow(p.ctx, "SELECT transfer FROM quillway_transfers WHERE ref = 'sent'").Scan(&sent))
		p.leave("signed", 100)
		p.await("SELECT count(*) = 1 FROM quillway_transfers WHERE ref = 'signed'")
		other := p.startTwin(language, gateway)
		p.Seal(sent)
		p.switchToRefs()
		p.fund()
		p.await("SELECT bool_or(quillway_pays_by_refs(id)) FROM quillway_accounts")
		takePosts()

		w.sends("sent", 10, "confirmed")
		w.sends("signed", 100, "confirmed")
		w.kill()
		other.sends("dear", clienttest.Opening+1, "rejected")
		other.sends("new", 1000, "confirmed")
		require.EqualValues(p, 1111, p.received())
		require.Equal(p, "0", must(p.text("SELECT count(*) FROM quillway_transfers WHERE ref = 'new'")))
	})
}

// A transfer that was saved after a wallet had looked for its ref could win beside that wallet's own.
func TestNoLeaseOutlastsOrFollowsTheSharedTerm(t *testing.T) {
	p := onPaper(t)
	require.Error(t, p.open(payer).WithStore(p.ctx, func(_ context.Context, leased client.Store) error {
		p.switchToRefs()
		require.NoError(t, p.open(payer).WithStore(p.ctx, func(context.Context, client.Store) error { return nil }))
		return leased.Save([]client.Record{{Ref: "late", Transfer: p.sign(0, "")}})
	}))
	_, err := p.text("SELECT count(*) FROM quillway_accounts, quillway_claim_lease(chain || address, 'late')")
	require.ErrorContains(t, err, "has no lease")
}

func TestAnOrderThatWasRejectedBeforeTheSwitchIsStillInDoubtAfterARestore(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.leave("rejected", 1)
		p.leave("left", 10)
		p.backUpByDump()()
		p.switchToRefs()
		p.startTwin(language).paysOnlyWhatIsSentAgain()
	})
}

func TestFilesThatAreRestoredAfterTheSwitchPayNoOrderThatWasRejectedBeforeIt(t *testing.T) {
	for name, hasOldStamps := range map[string]bool{"stamped by this release": false, "stamped by an earlier one": true} {
		t.Run(name, func(t *testing.T) {
			inBothLanguages(t, func(p *paper, language string) {
				p.leave("rejected", 1)
				p.leave("left", 10)
				if hasOldStamps {
					p.withOldStamps()
				}
				restore := p.backUpFiles()
				p.exec(durably + "UPDATE quillway_orders SET status = 'rejected' WHERE ref = 'rejected'")
				p.switchToRefs()
				restore()
				p.startTwin(language).paysOnlyWhatIsSentAgain()
			})
		})
	}
}

func TestARestoredReplicaPaysNoOldRejectionWhileItHasYetToHearOfTheSwitch(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.leave("rejected", 1)
		p.switchToRefs()
		var asked atomic.Bool
		w := p.startTwinAt(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/settings" && !asked.Swap(true) {
				<-r.Context().Done() // the replica's first look at the rules gets no answer
				return
			}
			p.Network.ServeHTTP(w, r)
		}), language)
		w.sends("new", 100, "confirmed")
		require.EqualValues(p, 100, p.received())
	})
}

func TestAnOrderThatWaitsAtTheSwitchIsPaidIfItsCallerStillDoes(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		w := p.startTwin(language, "KEYLESS=1")
		w.orders <- "waits 10\n"
		p.await("SELECT count(*) = 1 FROM quillway_orders")
		p.switchToRefs()
		p.startTwin(language)
		require.Equal(p, "waits confirmed", w.answer())
	})
}

func TestATransferThatWasLostBeforeTheSwitchPaysNoOrderThatIsRejectedAfterIt(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		const dear = clienttest.Opening + 1
		lost := ledger.Payment{To: dev(shop), Amount: dear, Tag: ledger.NewTag()}.Sign(p.Genesis.ChainID(), ledger.DevKey(payer))
		p.Hold(lost)
		p.switchToRefs()
		p.startTwin(language).sends("lost", dear, "rejected")
		p.fund()
		p.Seal(lost)
		require.Zero(p, p.received())
	})
}

func TestTablesWithNoRecordOfAChainBelowVersion4PayNothingOnceItIsRefounded(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.payOnce("wage", 50)
		p.Network = p.Refound(p.Seal())
		p.moveTo("UTF8")
		w := p.startTwin(language)
		w.orders <- "wage 50\n"
		w.awaitLog("reconcile")
		require.EqualValues(p, 50, p.received())
	})
}

func TestTheTablesOfAChainBelowVersion4GoOnOnceTheyAreCarriedOverAndReconciled(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		old := p.startTwin(language)
		old.sends("wage", 50, "confirmed")
		old.kill()
		p.Network = p.Refound(p.Seal())
		p.client = must(client.New(client.Config{Gateways: []string{p.Gateway(nil).URL}, Genesis: p.Genesis, HTTP: p.HTTP()}))
		p.exec(durably + "DELETE FROM quillway_accounts WHERE decided = 0") // the shop's
		p.carryOverWhole(p.adviceOfOpen("quillway_carry_over"))
		require.NoError(p, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
			wallet, behind := p.wallet(store), new(client.StoreBehindError)
			require.ErrorAs(p, wallet.CheckStore(ctx), &behind)
			return wallet.Reconcile(ctx, behind, nil)
		}))
		w := p.startTwin(language)
		w.sends("wage", 50, "confirmed")
		w.sends("new", 5, "confirmed")
		require.EqualValues(p, 55, p.received())
	})
}

func TestALentStorePaysNoOrderThatWasRejectedBeforeTheSwitch(t *testing.T) {
	p := onPaper(t)
	p.leave("rejected", 1)
	p.rejectOnPrimary()
	p.switchToRefs()
	require.NoError(t, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
		_, err := p.wallet(store).SendAll(ctx, []client.Payment{{Ref: "rejected", To: dev(shop), Amount: 1}}, client.Options{})
		require.ErrorContains(t, err, "is rejected already")
		_, err = p.wallet(store).CloseRefs(ctx, client.ReasonCancelled, "cancelled")
		return err
	}))
	p.startTwin("Go").sends("cancelled", 1, "rejected")
	require.Zero(t, p.received())
}

func TestTheBookTakesNoCheckpointThatLeavesAGapOrGoesBack(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	require.NoError(t, p.open(payer).WithStore(p.ctx, func(ctx context.Context, store client.Store) error {
		book, at := store.(client.BookStore).Book(), client.Checkpoint{ChainID: p.Genesis.ChainID(), Account: dev(payer), Height: 9, Nonce: 3, Fenced: true}
		require.ErrorIs(t, book.Advance(ctx, 5, at, nil), client.ErrBookBehind)
		require.NoError(t, book.Advance(ctx, 0, at, nil))
		require.ErrorIs(t, book.Advance(ctx, 10, at, nil), client.ErrBookBehind)
		require.NoError(t, book.Advance(ctx, 0, client.Checkpoint{Height: 5, Nonce: 2, Settled: 2}, nil))
		newest, _, err := book.Find(ctx, nil)
		at.Settled = 2
		require.Equal(t, &at, newest)

		p.Log("It gives nothing while a dump is being loaded.")
		p.exec("ALTER TABLE quillway_book DROP CONSTRAINT quillway_book_pkey")
		_, _, loading := book.Find(ctx, nil)
		require.ErrorContains(t, loading, "still being loaded")
		return err
	}))
}

func TestABookIsCarriedOverToARefoundedNetwork(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		w := p.startTwin(language)
		w.sends("wage", 50, "confirmed")
		w.kill()
		p.Network = p.Refound(p.Seal())
		p.client = must(client.New(client.Config{Gateways: []string{p.Gateway(nil).URL}, Genesis: p.Genesis, HTTP: p.HTTP()}))
		p.exec(durably + "DELETE FROM quillway_orders; DELETE FROM quillway_accounts WHERE decided = 0") // and the shop's account
		p.carryOverWhole(p.adviceOfOpen("quillway_carry_over"))
		w = p.startTwin(language)
		w.sends("wage", 50, "confirmed")
		w.sends("new", 5, "confirmed")
		require.EqualValues(p, 55, p.received())
	})
}

func TestReplicasThatPayAtOnceAgreeAndAnOrderWithNoFundsDelaysNoOther(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	orders := []postgres.Order{order("dear", clienttest.Opening+1)}
	for i := range 200 {
		orders = append(orders, order(fmt.Sprint(i), 1))
	}
	p.place(orders)
	for _, language := range []string{"Go", "TypeScript", "Go", "TypeScript"} {
		p.startTwin(language, "REFUSES=insufficient_funds")
	}
	p.await("SELECT count(*) = 200 FROM quillway_orders WHERE status = 'confirmed'")
	require.Equal(t, "pending", must(p.text("SELECT status FROM quillway_orders WHERE ref = 'dear'")), "its close is not signed")
	p.startTwin("Go").orders <- "last 1\n"
	p.await("SELECT count(*) = 202 AND every(status <> 'pending') FROM quillway_orders")
	require.EqualValues(t, 201, p.received())
}
