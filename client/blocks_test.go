package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// activity follows the chain for a minute, and describes what it does to some accounts.
func (r *rig) activity(c *client.Client, from client.BlockCursor, watched ...ledger.Key) (told []string, next client.BlockCursor, _ error) {
	for block, err := range c.Blocks(r.minute(), from, client.Confirmed) {
		if err != nil {
			return told, from, err
		}
		require.Equal(r, max(from.Height, 1), block.Height)
		from = block.Next()
		for a := range block.Activity(func(k ledger.Key) bool { return slices.Contains(watched, k) }) {
			told = append(told, fmt.Sprint(slices.Index(watched, a.Account), " ", a.Type, " ", a.Amount))
		}
	}
	return told, from, nil
}

// threeDeposits makes block 1 with deposits of 1 and 2, and block 2 with one of 3.
func (r *rig) threeDeposits() []string {
	r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 1}), r.sign(1, ledger.Payment{To: shop, Amount: 2}))
	r.Seal(r.sign(2, ledger.Payment{To: shop, Amount: 3}))
	return []string{"0 payment.received 1", "0 payment.received 2", "0 payment.received 3"}
}

func lackingBlockOne(onlyTransfers bool) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Path != "/v1/blocks/1" || onlyTransfers && !request.URL.Query().Has("transfers") {
			return false
		}
		problem := api.NewProblem(api.CodeUnavailable, "a hole")
		problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1000, Lost: true}
		clienttest.Reply(w, problem)
		return true
	}
}

func TestNoGatewayCanMakeTheFeedOfBlocksOmitAPayment(t *testing.T) {
	for name, trick := range map[string]clienttest.Trick{
		"drops one":       clienttest.Editing("/blocks/1", func(b *api.Block) { b.Transfers = b.Transfers[:1] }),
		"repeats one":     clienttest.Editing("/blocks/1", func(b *api.Block) { b.Transfers[1] = b.Transfers[0] }),
		"denies a block":  clienttest.Saying(map[string]any{"/blocks/2": api.NewProblem(api.CodeNotFound, "not yet")}),
		"claims a hole":   lackingBlockOne(false),
		"hides transfers": lackingBlockOne(true),
		"empties a header": clienttest.Editing("/blocks/1", func(b *api.Block) {
			if b.Proof != "" {
				proof := must(fromHex(b.Proof, ledger.ParseHeaderProof))
				proof.Header.Count = 0
				b.Proof = toHex(proof)
			}
		}),
		"gives the next block": func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			request.URL.Path = strings.Replace(request.URL.Path, "/blocks/1", "/blocks/2", 1)
			honest.ServeHTTP(w, request)
			return true
		},
	} {
		onPaper(t, func(r *rig) {
			want, liar := r.threeDeposits(), r.Gateway(trick)
			told, _, err := r.activity(r.connect(liar, r.honest), client.BlockCursor{}, shop)
			require.ErrorIs(r, err, context.DeadlineExceeded, name)
			require.Equal(r, want, told, name)
			told, _, _ = r.activity(r.connect(liar), client.BlockCursor{}, shop)
			require.NotContains(r, told, want[2], "%s: alone, it can only hold the feed up", name)
		})
	}
}

func TestTheFeedOfBlocksStopsAtAHoleOnlyIfEveryGatewayHasIt(t *testing.T) {
	for _, onlyTransfers := range []bool{false, true} {
		onPaper(t, func(r *rig) {
			want, holed := r.threeDeposits(), r.Gateway(lackingBlockOne(onlyTransfers))
			down := r.Gateway(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
				w.WriteHeader(http.StatusBadGateway)
				return true
			})
			time.AfterFunc(30*time.Second, func() { down.Play(nil) })
			told, _, _ := r.activity(r.connect(holed, down), client.BlockCursor{}, shop)
			require.Equal(r, want, told)

			c := r.connect(holed, r.Gateway(lackingBlockOne(onlyTransfers)))
			told, _, err := r.activity(c, client.BlockCursor{}, shop)
			var hole *client.HoleError
			require.ErrorAs(r, err, &hole)
			require.Empty(r, told)
			told, _, _ = r.activity(c, client.BlockCursor{Height: hole.Next().Height}, shop)
			require.Equal(r, want[2:], told, "no more is given up than the one block")
		})
	}
}

func TestTheFeedOfBlocksFollowsSwitchesAndRefusesRetiredKeys(t *testing.T) {
	onPaper(t, func(r *rig) {
		want := r.threeDeposits()
		r.Age(1, 3, 1)
		r.Seal(r.sign(3, ledger.Payment{To: shop, Amount: 4}))
		fork := r.Fork(1)
		for nonce := range uint64(10) {
			fork.Seal(r.sign(5, ledger.Payment{To: shop, Amount: 999, Nonce: nonce}))
		}
		forger := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			fork.ServeHTTP(w, request)
			return true
		})
		told, _, _ := r.activity(r.connect(forger, r.honest), client.BlockCursor{}, shop)
		require.Equal(r, append(want, "0 payment.received 4"), told)
	})
}

func TestTheFeedOfBlocksGoesOnFromItsCursorAndOnlyOnItsOwnChain(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.threeDeposits()
		c := r.connect(r.honest)
		tip := must(c.Tip(r.minute()))
		_, next, _ := r.activity(c, client.BlockCursor{}, shop)
		time.AfterFunc(time.Second, func() { r.Seal(r.sign(3, ledger.Payment{To: shop, Amount: 4})) })
		for _, from := range []client.BlockCursor{next, tip} {
			told, _, _ := r.activity(r.connect(r.honest), from, shop)
			require.Equal(r, []string{"0 payment.received 4"}, told)
		}
		next.Parent[0]++
		told, _, err := r.activity(c, next, shop)
		require.ErrorIs(r, err, client.ErrOtherChain)
		require.Empty(r, told)
	})
}

func TestTheFeedOfBlocksCatchesUpOverALongLinkAndLeavesAGatewayThatCrawls(t *testing.T) {
	onPaper(t, func(r *rig) {
		for nonce := range uint64(200) {
			r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 1, Nonce: nonce}))
		}
		time.Sleep(time.Hour)
		told, _, _ := r.activity(r.connect(r.Gateway(delayed(time.Second))), client.BlockCursor{}, shop)
		require.Len(r, told, 200)
		told, _, _ = r.activity(r.connect(r.Gateway(delayed(3*time.Second)), r.honest), client.BlockCursor{}, shop)
		require.Len(r, told, 200)
	})
}

// A minute of blocks is read in under a minute, though a group's two round trips take as long as 20 blocks.
func TestAFeedKeepsUpWithQuickBlocksFromAfar(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) {
			s.RuleVersion = ledger.NewestRuleVersion
			s.SetPace(ledger.Pace{IntervalMillis: 100})
		})
		for nonce := range uint64(600) {
			r.Seal(r.sign(0, ledger.Payment{To: shop, Amount: 1, Nonce: nonce}))
		}
		time.Sleep(time.Hour)
		told, _, _ := r.activity(r.connect(r.Gateway(delayed(time.Second))), client.BlockCursor{}, shop)
		require.Len(r, told, 600)
	})
}

func TestTheFeedOfBlocksDoesNotKeepGoingBackToAGatewayThatHangs(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) {
			s.RuleVersion = ledger.NewestRuleVersion
			s.SetPace(ledger.Pace{IntervalMillis: 100})
		})
		for range 300 {
			r.Seal()
		}
		want := r.threeDeposits()
		r.Stalled = true
		time.Sleep(time.Hour)
		slowOnce := r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.URL.Path == "/v1/blocks/20" {
				time.Sleep(2 * time.Second)
			}
			return false
		})
		told, _, _ := r.activity(r.connect(slowOnce, r.Gateway(always(hanging))), client.BlockCursor{}, shop)
		require.Equal(r, want, told)
	})
}

func TestOnlyAPaymentFromAnotherInTheAccountsCurrencyIsADeposit(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.Seal(r.sign(0, ledger.Payment{To: court.Address(), Amount: 777})) // before pesos exist
		r.listPesos()
		r.pays(r.walletOf(ana), client.Payment{To: ana.Address(), Amount: 1})
		r.pays(r.walletOf(ana), client.Payment{To: bo.Address(), Amount: 5})
		r.set(ledger.Freeze, court)
		r.set(ledger.Freeze, ana)
		r.Seal(r.seizure(ana, 70))
		r.set(ledger.Unfreeze, ana)
		r.change(pesos, func(c *ledger.Currency) { c.Supply += 9 })
		told, _, _ := r.activity(r.connect(r.honest), client.BlockCursor{}, ana.Address(), court.Address(), issuer.Address())
		require.Equal(r, []string{
			"2 supply.raised 1000000", "2 payment.sent 1000", "2 payment.sent 1000", "0 payment.received 1000", "2 payment.sent 1000",
			"0 fee.paid 0", "0 payment.sent 5", "1 account.frozen 10", "0 account.frozen 0", "0 account.seized 70", "1 seizure.received 70",
			"0 account.unfrozen 0", "2 supply.raised 9",
		}, told)
	})
}

func TestOnlyAPaymentFromAnotherIsADepositEvenWithNoFee(t *testing.T) {
	underPrices(t, ledger.NewestRuleVersion, 0, 0, func(r *rig) {
		own := ledger.KeyOf(ledger.DevKey(0))
		r.Seal(r.sign(0, ledger.Payment{To: own, Amount: 7}), r.sign(0, ledger.Payment{To: shop, Amount: 1, Nonce: 1}))
		told, _, _ := r.activity(r.connect(r.honest), client.BlockCursor{}, own)
		require.Equal(r, []string{"0 payment.sent 1"}, told)
	})
}

func TestAllThatLeavesAnAccountIsInItsActivity(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.listPesos()
		books := map[ledger.Key]uint64{ana.Address(): r.balance(ana), freezer.Address(): r.balance(freezer)}
		from := client.BlockCursor{Height: r.Seal() + 1}
		r.pays(r.walletOf(ana), client.Payment{To: ana.Address(), Amount: 1, Fee: 500})
		r.set(ledger.Freeze, court)
		r.set(ledger.Unfreeze, court)
		for block, err := range r.connect(r.honest).Blocks(r.minute(), from, client.Confirmed) {
			if err != nil {
				break
			}
			for a := range block.Activity(func(k ledger.Key) bool { return books[k] > 0 }) {
				require.NotEqual(r, client.PaymentReceived, a.Type)
				books[a.Account] -= a.Amount + a.Transfer.Fee()
			}
		}
		require.Equal(r, map[ledger.Key]uint64{ana.Address(): r.balance(ana), freezer.Address(): r.balance(freezer)}, books)
	})
}

type emptyBase struct{}

func (emptyBase) Holds(context.Context, ledger.Hash) (bool, error) { return false, nil }

func TestTheFeedOfBlocksGivesNoneAsFinalThatTheBaseChainDoesNotHold(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.threeDeposits()
		config := r.config(r.honest)
		for base, want := range map[ledger.BaseChain]error{nil: client.ErrNoBase, emptyBase{}: context.DeadlineExceeded} {
			config.Base = base
			for _, err := range must(client.New(config)).Blocks(r.minute(), client.BlockCursor{}, client.Final) {
				require.ErrorIs(r, err, want)
			}
		}
	})
}
