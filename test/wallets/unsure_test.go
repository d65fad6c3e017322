package wallets_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// A question makes one call of a client, and sums its answer up in a way that later blocks do not change.
type question func(context.Context, *client.Client) (any, error)

var errUndecided = errors.New("the call decided nothing")

// fates sums outcomes up.
func fates(err error, outcomes ...client.Outcome) (any, error) {
	var summary []string
	for _, o := range outcomes {
		if o.Status == client.Pending && err == nil {
			err = errUndecided
		}
		summary = append(summary, fmt.Sprint(o.Paid(), o.Height))
	}
	return summary, err
}

// summed is for a call whose value cannot be used after an error.
func summed(err error, sum func() any) (any, error) {
	if err != nil {
		return nil, err
	}
	return sum(), nil
}

func firstOf[T any](stream iter.Seq2[T, error], sum func(T) any) (any, error) {
	for item, err := range stream {
		if summary, err := summed(err, func() any { return sum(item) }); summary != nil || err != nil {
			return summary, err
		}
	}
	return nil, errUndecided
}

// A lastingStore passes for one that outlives its process, so its wallet takes refs, and checks it.
type lastingStore struct{ records []client.Record }

func (s *lastingStore) Save(records []client.Record) error {
	s.records = append(s.records, records...)
	return nil
}

func (s *lastingStore) Find(ref string) (ledger.Transfer, error) {
	if i := slices.IndexFunc(s.records, func(record client.Record) bool { return record.Ref == ref }); i >= 0 {
		return s.records[i].Transfer, nil
	}
	return nil, nil
}

func (s *lastingStore) Since(nonce uint64) (transfers []ledger.Transfer, _ error) {
	for _, record := range s.records {
		if record.Transfer.SignedNonce() >= nonce {
			transfers = append(transfers, record.Transfer)
		}
	}
	return transfers, nil
}

// everyQuestion gives the chain a past, and returns a question about that for each call. None changes the chain.
func (r *rig) everyQuestion() map[string]question {
	r.editCurrencies(func(c ledger.Currencies) ledger.Currencies { return c })
	switches := must(r.honest.CurrentSwitches(r.ctx))
	takers := must(ledger.NewPolicy(1, dev(2)))
	pockets := []*ledger.Pocket{{Home: dev(3), Payee: dev(4), Takers: takers}, {Home: dev(4), Payee: dev(3), Takers: takers}, {Home: dev(3), Payee: dev(5), Takers: takers}}
	for i, home := range []uint64{3, 4, 3} {
		r.pays(r.honest.NewWallet(ledger.DevKey(home), nil), client.Payment{Kind: ledger.Hold, Pocket: pockets[i], Amount: 100_000, HoldFor: time.Hour})
	}
	sentHome := must(r.honest.NewOrder(r.ctx, client.Draft{Payment: client.Payment{Kind: ledger.Take, Pocket: pockets[2], To: dev(3), Amount: 100_000 - must(r.honest.Settings(r.ctx)).MinFee}}))
	require.NoError(r, sentHome.Sign(ledger.DevKey(2)))
	require.True(r, r.submit(r.honest, must(sentHome.Finish())).Paid())
	legs := []client.Leg{{Pocket: pockets[0], Amount: 5}, {Pocket: pockets[1], Amount: 6}}
	trade := must(r.honest.NewTrade(r.ctx, legs[0], legs[1], 100_000))

	rent, kept := client.Payment{Ref: "rent", To: dev(1), Amount: 7}, new(lastingStore)
	paid := must(r.honest.NewWallet(ledger.DevKey(0), kept).Send(r.ctx, rent, client.Options{Wait: client.Final}))
	require.Equal(r, client.Final, paid.Status)
	stored := func(c *client.Client) *client.Wallet {
		return c.NewWallet(ledger.DevKey(0), &lastingStore{slices.Clone(kept.records)})
	}
	restored := func(c *client.Client) *client.Wallet { return c.NewWallet(ledger.DevKey(0), new(lastingStore)) }
	lost := &client.StoreBehindError{End: 1}

	master, change, wages := ledger.SoleKey(dev(7)), ledger.KeyChange{Account: dev(7), Spender: ledger.SoleKey(dev(8))}, []client.Payment{{Ref: "wage", To: dev(9), Amount: 3}}
	clerk := func(c *client.Client) *client.Wallet { return c.NewKeylessWallet(dev(10), ledger.Policy{}, nil) }
	var payout *ledger.Payout
	if r.hasRefs() {
		order := must(r.honest.NewKeyOrder(r.ctx, change, master))
		require.NoError(r, order.Sign(ledger.DevKey(7)))
		r.pays(r.honest.NewWallet(ledger.DevKey(8), nil), client.Payment{Kind: ledger.Rekey, Approval: must(order.Finish())})
		payout = must(clerk(r.honest).DraftPayout(r.ctx, wages))
		require.NoError(r, payout.Sign(ledger.DevKey(10)))
		require.True(r, must(r.honest.SubmitPayout(r.ctx, payout, plainly))[0].Paid())
	}
	hasRole := func(is func(*client.Client, context.Context, ledger.Key, client.Keys, ledger.Policy) (bool, error), policy ledger.Policy) question {
		return func(ctx context.Context, c *client.Client) (any, error) {
			keys, err := c.Keys(ctx, change.Account)
			if err != nil {
				return nil, err
			}
			isSo, err := is(c, ctx, change.Account, keys, policy)
			return fmt.Sprint(isSo), err
		}
	}

	return map[string]question{
		"Account": func(ctx context.Context, c *client.Client) (any, error) {
			account, err := c.Account(ctx, dev(1))
			return account.Balance, err
		},
		"LastKnownAccount": func(ctx context.Context, c *client.Client) (any, error) {
			account, _, err := c.LastKnownAccount(ctx, dev(1))
			return account.Balance, err
		},
		"Status": func(ctx context.Context, c *client.Client) (any, error) {
			status, err := c.Status(ctx)
			return summed(err, func() any { return status.Height >= paid.Height })
		},
		"LastKnownStatus": func(ctx context.Context, c *client.Client) (any, error) {
			status, _, err := c.LastKnownStatus(ctx)
			return summed(err, func() any { return status.Height >= paid.Height })
		},
		"HighestClaim": func(ctx context.Context, c *client.Client) (any, error) {
			height, err := c.HighestClaim(ctx)
			return height >= paid.Height, err
		},
		"Tip": func(ctx context.Context, c *client.Client) (any, error) {
			tip, err := c.Tip(ctx)
			return tip.Height >= paid.Height, err
		},
		"Settings": func(ctx context.Context, c *client.Client) (any, error) {
			settings, err := c.Settings(ctx)
			return summed(err, func() any { return settings.Hash() })
		},
		"Signers": func(ctx context.Context, c *client.Client) (any, error) {
			_, switches, err := c.Signers(ctx)
			return len(switches), err
		},
		"NewestSwitches": func(ctx context.Context, c *client.Client) (any, error) {
			switches, err := c.NewestSwitches(ctx)
			return len(switches), err
		},
		"LastKnownSwitches": func(ctx context.Context, c *client.Client) (any, error) {
			switches, err := c.LastKnownSwitches(ctx)
			return len(switches), err
		},
		"CurrentSwitches": func(ctx context.Context, c *client.Client) (any, error) {
			switches, err := c.CurrentSwitches(ctx)
			return len(switches), err
		},
		"OfferSwitch": func(ctx context.Context, c *client.Client) (any, error) {
			return "offered", c.OfferSwitch(ctx, switches[0].Switch)
		},
		"Receipt": func(ctx context.Context, c *client.Client) (any, error) {
			receipt, err := c.Receipt(ctx, paid.ID, "")
			return summed(err, func() any { return receipt.Height })
		},
		"ReceiptOf": func(ctx context.Context, c *client.Client) (any, error) {
			receipt, err := c.ReceiptOf(ctx, dev(1), paid.ID, "")
			return summed(err, func() any { return receipt.Height })
		},
		"History": func(ctx context.Context, c *client.Client) (any, error) {
			page, err := c.History(ctx, dev(1), client.HistoryQuery{})
			return summed(err, func() any { return len(page.Transfers) })
		},
		"Statement": func(ctx context.Context, c *client.Client) (any, error) {
			s, err := c.Statement(ctx, dev(1), client.Period{})
			return summed(err, func() any { return fmt.Sprint(s.Opening, len(s.Movements), s.Closing) })
		},
		"StatementFrom": func(ctx context.Context, c *client.Client) (any, error) {
			s, err := c.StatementFrom(ctx, dev(1), client.Period{}, client.Cursor{Height: 1, Known: true, Balance: r.opening()})
			return summed(err, func() any { return fmt.Sprint(s.Opening, len(s.Movements), s.Closing) })
		},
		"Incoming": func(ctx context.Context, c *client.Client) (any, error) {
			return firstOf(c.Incoming(ctx, dev(1), client.Cursor{}, client.Confirmed), func(receipt *client.Receipt) any { return receipt.ID })
		},
		"Blocks": func(ctx context.Context, c *client.Client) (any, error) {
			return firstOf(c.Blocks(ctx, client.BlockCursor{Height: paid.Height}, client.Final), func(b *client.Block) any { return b.Transfers })
		},
		"Events": func(ctx context.Context, c *client.Client) (any, error) {
			return firstOf(c.Events(ctx, client.Subscription{Accounts: []ledger.Key{dev(1)}, From: paid.Height}), func(e client.Event) any {
				var transfer api.Transfer
				if e.Name == api.EventTransfer && json.Unmarshal(e.Data, &transfer) == nil {
					return transfer.ID
				}
				return nil
			})
		},
		"Check": func(ctx context.Context, c *client.Client) (any, error) {
			outcome, err := c.Check(ctx, paid.Transfer)
			return fates(err, outcome)
		},
		"Lookup": func(ctx context.Context, c *client.Client) (any, error) {
			outcome, err := c.Lookup(ctx, paid.ID)
			if err == nil && outcome.Transfer == nil {
				return "no gateway has it", nil
			}
			return fates(err, outcome)
		},
		"Submit": func(ctx context.Context, c *client.Client) (any, error) {
			outcomes, err := c.Submit(ctx, []ledger.Transfer{paid.Transfer}, plainly)
			return fates(err, outcomes...)
		},
		"Await": func(ctx context.Context, c *client.Client) (any, error) {
			outcomes := []client.Outcome{paid}
			outcomes[0].Status = client.Confirmed
			if err := c.Await(ctx, outcomes, client.Final); err != nil || outcomes[0].Status != client.Confirmed {
				return fates(err, outcomes...)
			}
			return nil, errUndecided
		},
		"AwaitBlock": func(ctx context.Context, c *client.Client) (any, error) {
			receipt, err := c.Receipt(ctx, paid.ID, "")
			if err != nil {
				return nil, err
			}
			return "final", c.AwaitBlock(ctx, &receipt.Proof.Header, client.Final)
		},
		"NewOrder": func(ctx context.Context, c *client.Client) (any, error) {
			order, err := c.NewOrder(ctx, client.Draft{From: dev(0), Payment: client.Payment{To: dev(1), Amount: 1}})
			return summed(err, func() any { return fmt.Sprint(order.Preview().SignedNonce(), order.Preview().Fee()) })
		},
		"NewTrade": func(ctx context.Context, c *client.Client) (any, error) {
			trade, err := c.NewTrade(ctx, legs[0], legs[1], 0)
			return summed(err, func() any { return fmt.Sprint(trade.Preview()[0].SignedNonce(), trade.Preview()[0].Fee()) })
		},
		"CheckTrade": func(ctx context.Context, c *client.Client) (any, error) {
			return "sound", c.CheckTrade(ctx, trade, 100_000)
		},
		"Pocket": func(ctx context.Context, c *client.Client) (any, error) {
			pocket, err := c.Pocket(ctx, pockets[0].Address())
			return fmt.Sprint(pocket.Balance, pocket.State, pocket.Left > 0), err
		},
		"PocketTerms": func(ctx context.Context, c *client.Client) (any, error) {
			return c.PocketTerms(ctx, pockets[0].Address())
		},
		"Pockets": func(ctx context.Context, c *client.Client) (any, error) {
			full, err := c.Pockets(ctx, dev(3))
			return len(full), err
		},
		"Refund": func(ctx context.Context, c *client.Client) (any, error) {
			outcome, err := c.Refund(ctx, pockets[2], plainly)
			return fates(err, outcome)
		},
		"Keys": func(ctx context.Context, c *client.Client) (any, error) {
			keys, err := c.Keys(ctx, change.Account)
			return fmt.Sprint(keys.Generation), err
		},
		"IsMaster":  hasRole((*client.Client).IsMaster, master),
		"IsSpender": hasRole((*client.Client).IsSpender, change.Spender),
		"NewKeyOrder": func(ctx context.Context, c *client.Client) (any, error) {
			order, err := c.NewKeyOrder(ctx, change, master)
			return summed(err, func() any { return order.Change().Generation })
		},
		"NewPass": func(ctx context.Context, c *client.Client) (any, error) {
			pass, err := c.NewPass(ctx, client.Reader{Signer: ledger.DevKey(8), Account: change.Account, Policy: change.Spender}, time.Now(), false)
			return summed(err, func() any { return fmt.Sprint(pass.Generation) })
		},
		"Payable": func(ctx context.Context, c *client.Client) (any, error) {
			receiver, err := c.Payable(ctx, dev(0), dev(1))
			return fmt.Sprint(receiver.Open, receiver.Frozen), err
		},
		"Header": func(ctx context.Context, c *client.Client) (any, error) {
			header, err := c.Header(ctx, paid.Height)
			return summed(err, func() any { return header.Height })
		},
		"DraftPayout": func(ctx context.Context, c *client.Client) (any, error) {
			_, err := clerk(c).DraftPayout(ctx, wages)
			if errors.Is(err, client.ErrNoRefs) || errors.Is(err, client.ErrAllPaid) {
				return err.Error(), nil
			}
			return "drafted", err
		},
		"DraftPayoutInTurn": func(ctx context.Context, c *client.Client) (any, error) {
			_, err := clerk(c).DraftPayoutInTurn(ctx, wages, []int{0})
			if errors.Is(err, client.ErrNoRefs) || errors.Is(err, client.ErrAllPaid) {
				return err.Error(), nil
			}
			return "drafted", err
		},
		"SubmitPayout": func(ctx context.Context, c *client.Client) (any, error) {
			if payout == nil {
				return "no refs", stored(c).Prepare(ctx)
			}
			outcomes, err := c.SubmitPayout(ctx, payout, plainly)
			return fates(err, outcomes...)
		},
		"NewRefund": func(ctx context.Context, c *client.Client) (any, error) {
			refund, err := c.NewWallet(ledger.DevKey(1), nil).NewRefund(ctx, paid.ID, 0, "")
			if errors.Is(err, client.ErrNoRefs) {
				return "no refs", nil
			}
			return refund.Amount, err
		},
		"Prepare": func(ctx context.Context, c *client.Client) (any, error) {
			return "prepared", stored(c).Prepare(ctx, dev(1))
		},
		"Send": func(ctx context.Context, c *client.Client) (any, error) {
			outcome, err := stored(c).Send(ctx, rent, plainly)
			return fates(err, outcome)
		},
		"SendAll": func(ctx context.Context, c *client.Client) (any, error) {
			outcomes, err := stored(c).SendAll(ctx, []client.Payment{rent}, plainly)
			return fates(err, outcomes...)
		},
		"Cancel": func(ctx context.Context, c *client.Client) (any, error) {
			outcome, err := stored(c).Cancel(ctx, paid.Transfer)
			return fates(err, outcome)
		},
		"CancelAll": func(ctx context.Context, c *client.Client) (any, error) {
			outcomes, err := stored(c).CancelAll(ctx, []ledger.Transfer{paid.Transfer})
			return fates(err, outcomes...)
		},
		"CheckStore": func(ctx context.Context, c *client.Client) (any, error) {
			err := restored(c).CheckStore(ctx)
			if behind, ok := errors.AsType[*client.StoreBehindError](err); ok {
				return behind.End, nil
			}
			return "whole", err
		},
		"ResolveHeldBack": func(ctx context.Context, c *client.Client) (any, error) {
			open := client.Record{Ref: "tea", Transfer: ledger.Payment{To: dev(1), Amount: 2, Nonce: 1}.Sign(c.Genesis().ChainID(), ledger.DevKey(0))}
			cancelled, err := c.NewWallet(ledger.DevKey(0), &lastingStore{append(slices.Clone(kept.records), open)}).ResolveHeldBack(ctx)
			if r.hasRefs() && err == nil { // where it has nothing to ask
				err = stored(c).Prepare(ctx)
			}
			return fmt.Sprint(cancelled, " cancelled"), err
		},
		"Missing": func(ctx context.Context, c *client.Client) (any, error) {
			outcomes, err := restored(c).Missing(ctx, lost)
			summary, err := fates(err, outcomes...)
			return fmt.Sprint(summary), err
		},
		"NewRef": func(ctx context.Context, c *client.Client) (any, error) {
			ref, err := restored(c).NewRef(ctx)
			return fmt.Sprint(restored(c).IsNewRef(ref), strings.Contains(ref, "-1-")), err
		},
		"UsesRefs": func(ctx context.Context, c *client.Client) (any, error) {
			wallet := restored(c)
			usesRefs, err := wallet.UsesRefs(ctx)
			if usesRefs { // which the genesis says, with no gateway
				err = wallet.Prepare(ctx)
			}
			return fmt.Sprint(usesRefs), err
		},
		"CloseRefs": func(ctx context.Context, c *client.Client) (any, error) {
			outcomes, err := stored(c).CloseRefs(ctx, client.ReasonCancelled, rent.Ref)
			if errors.Is(err, client.ErrNoRefs) {
				return "no refs", nil
			}
			return fates(err, outcomes...)
		},
		"CheckCloses": func(ctx context.Context, c *client.Client) (any, error) {
			return "payable", stored(c).CheckCloses(ctx, 1)
		},
		"Publish": func(ctx context.Context, c *client.Client) (any, error) {
			closed, err := c.NewWallet(ledger.DevKey(6), nil).Publish(ctx) // which has sent nothing
			if errors.Is(err, client.ErrNoRefs) {
				return "no refs", nil
			}
			return fmt.Sprint(closed), err
		},
		"Unheard": func(ctx context.Context, c *client.Client) (any, error) {
			unheard, err := stored(c).Unheard(ctx)
			return fmt.Sprint(len(unheard)), err
		},
		"PaidBeforeRefounding": func(ctx context.Context, c *client.Client) (any, error) {
			return "noted", stored(c).PaidBeforeRefounding(ctx, nil)
		},
		"Present": func(ctx context.Context, c *client.Client) (any, error) {
			header, err := c.Present(ctx)
			return summed(err, func() any { return header.Height >= paid.Height })
		},
		"Reconcile": func(ctx context.Context, c *client.Client) (any, error) {
			return "reconciled", restored(c).Reconcile(ctx, lost, nil)
		},
	}
}

// callsThatAskGateways are those that take a context.
func callsThatAskGateways() (names []string) {
	for _, receiver := range []reflect.Type{reflect.TypeFor[*client.Client](), reflect.TypeFor[*client.Wallet]()} {
		for method := range receiver.Methods() {
			if method.Type.NumIn() > 1 && method.Type.In(1) == reflect.TypeFor[context.Context]() {
				names = append(names, method.Name)
			}
		}
	}
	return names
}

// isVerdict reports whether an error says something about the chain, and not only that the gateways could not.
func isVerdict(err error) bool {
	return client.IsNotFound(err) || slices.ContainsFunc([]error{
		client.ErrUnknownAccount, client.ErrInsufficientFunds, client.ErrBelowReserve, client.ErrFrozen, client.ErrReceiverFrozen, client.ErrBlocked,
		client.ErrPocketNotOpen, client.ErrPocketNotDue, client.ErrNothingToRefund, client.ErrOtherChain, client.ErrForeignStore, client.ErrRefReused,
	}, func(verdict error) bool { return errors.Is(err, verdict) })
}

func refusingWith(code string) func(http.ResponseWriter) {
	return func(w http.ResponseWriter) {
		problem := api.NewProblem(code, "ask another")
		w.Header().Set("Content-Type", problem.ContentType(""))
		w.WriteHeader(problem.Status)
		_ = json.NewEncoder(w).Encode(problem)
	}
}

// troubles are what a gateway sends when it cannot know.
var troubles = map[string]func(http.ResponseWriter){
	"behind or cut off":   refusingWith(api.CodeBehind),
	"restarted":           refusingWith(api.CodeCatchingUp),
	"stopping or damaged": refusingWith(api.CodeUnavailable),
	"killed":              func(w http.ResponseWriter) { w.Header().Set("Content-Length", "100") },
}

var pathParameter = regexp.MustCompile(`^(/v1/(?:accounts|blocks|transfers)/)\w*\d\w*`)

func routeOf(request *http.Request) string {
	return pathParameter.ReplaceAllString(request.URL.Path, "$1*")
}

const everyRoute = "every route"

// truthOf returns a question's answer from a sound gateway, and the routes that it took.
func (r *rig) truthOf(ask question) (truth any, routes []string) {
	var mu sync.Mutex
	taken := map[string]bool{everyRoute: true}
	gateway := r.front(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		mu.Lock()
		defer mu.Unlock()
		taken[routeOf(request)] = true
		return false
	})
	for { // on a busy machine, a sound gateway can be unsure too
		truth, err := ask(r.ctx, r.connect(gateway))
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			return truth, slices.Collect(maps.Keys(taken))
		}
		require.False(r, isVerdict(err) || r.ctx.Err() != nil, "%v", err)
		time.Sleep(100 * time.Millisecond)
	}
}

// askInTrouble ends a call soon after it has first met the trouble, since most would try for ever.
func (r *rig) askInTrouble(ask question, route string, trouble func(http.ResponseWriter)) (any, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	return ask(ctx, r.connect(r.front(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if route != everyRoute && route != routeOf(request) {
			return false
		}
		time.AfterFunc(300*time.Millisecond, cancel)
		trouble(w)
		return true
	})))
}

// Each route of each call fails in turn, so that an error which is dropped half way shows too.
func TestNoCallTakesAGatewayThatCannotKnowForAnAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a devnet")
	}
	for _, ruleVersion := range []uint32{beforeRefs, ledger.NewestRuleVersion} {
		t.Run(fmt.Sprint("version ", ruleVersion), func(t *testing.T) { askEveryQuestionInTrouble(t, ruleVersion) })
	}
}

func askEveryQuestionInTrouble(t *testing.T, ruleVersion uint32) {
	r := newRig(t, devnettest.Start(t, devnet.Options{BaseInterval: time.Second, RuleVersion: ruleVersion}))
	r.honest = r.connect(r.gateways[0]) // which is then known to have all of the past
	questions := r.everyQuestion()
	require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(callsThatAskGateways()))), slices.Collect(maps.Keys(questions)))
	for name, ask := range questions {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, r.Devnet)
			truth, routes := r.truthOf(ask)
			require.NotEmpty(t, truth)
			var calls sync.WaitGroup
			for _, route := range routes {
				for state, trouble := range troubles {
					calls.Go(func() {
						answer, err := r.askInTrouble(ask, route, trouble)
						assert.False(t, isVerdict(err), "%s at %s: %v", state, route, err)
						if err == nil {
							assert.NotEqual(t, everyRoute, route, "%s, and yet it answered", state)
							assert.Equal(t, truth, answer, "%s at %s", state, route)
						}
					})
				}
			}
			calls.Wait()
		})
	}
}
