package client_test

import (
	"context"
	"encoding/hex"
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

func (r *rig) saying(replies map[string]any) *clienttest.Gateway {
	return r.Gateway(clienttest.Saying(replies))
}

func (r *rig) paying(from, nonce uint64) ledger.Transfer {
	return r.sign(from, ledger.Payment{To: shop, Amount: 5, Nonce: nonce})
}

func (r *rig) id(t ledger.Transfer) ledger.Hash { return t.ID(r.Genesis.ChainID()) }

func results(results ...api.Result) api.BatchReply { return api.BatchReply{Results: results} }

func entry(t ledger.Transfer, height uint64) api.Transfer {
	return api.Transfer{Raw: hex.EncodeToString(t), Height: height}
}

func TestOnlyTheThreeStatusesOfABlockArePaid(t *testing.T) {
	for status, want := range map[client.Status][3]bool{
		client.Pending: {}, client.Rejected: {}, "": {}, client.Confirmed: {true}, client.Anchored: {true, true}, client.Final: {true, true, true},
	} {
		require.Equal(t, want, [3]bool{client.Outcome{Status: status}.Paid(), status.Reached(client.Anchored), status.Reached(client.Final)}, status)
		require.Equal(t, want[0], status.Reached(""))
	}
}

func TestOnlyAWellSignedTransferIsSentOrLookedFor(t *testing.T) {
	onPaper(t, func(r *rig) {
		c, good := r.connect(r.honest), r.paying(0, 0)
		for _, bad := range []ledger.Transfer{r.sign(0, ledger.Payment{To: shop}), good.Payment().Sign(ledger.Hash{1}, ledger.DevKey(0))} {
			_, err := c.Submit(r.minute(), []ledger.Transfer{good, bad}, client.Options{})
			require.ErrorContains(r, err, "transfer 1")
			_, err = c.Check(r.minute(), bad)
			require.Error(r, err)
		}
		_, err := c.Submit(r.minute(), []ledger.Transfer{good}, client.Options{Wait: client.Anchored})
		require.ErrorIs(r, err, client.ErrNoBase)
		require.Empty(r, must(c.Submit(r.minute(), nil, client.Options{})))
		require.Empty(r, r.honest.Heard())
	})
}

func TestTransfersLeaveInTheOrderOfTheirNoncesAndComeBackInTheCallers(t *testing.T) {
	onPaper(t, func(r *rig) {
		transfers := []ledger.Transfer{r.paying(0, 1), r.paying(0, 0)}
		require.Equal(r, transfers[0], must(r.connect(r.honest).Submit(r.minute(), transfers, client.Options{}))[0].Receipt.Transfer)
		require.Equal(r, []uint64{0, 1}, noncesAt(r.honest, time.Time{}))
	})
}

func TestNoncesBehindARefusedTailAreNotSent(t *testing.T) {
	onPaper(t, func(r *rig) {
		g := r.Gateway(onPosts(func(w http.ResponseWriter, _ *http.Request) {
			clienttest.Reply(w, results(append(slices.Repeat([]api.Result{{Status: api.Pending}}, api.MaxBatch-1), api.Result{Code: api.CodeOverloaded})...))
		}))
		transfers := append(slices.Repeat([]ledger.Transfer{r.paying(0, 0)}, api.MaxBatch), r.paying(0, 1))
		must(r.connect(g).Submit(r.within(50*time.Millisecond), transfers, client.Options{}))
		require.NotContains(r, noncesAt(g, time.Time{}), uint64(1))
	})
}

func TestAGatewaysWordDecidesNothing(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Stalled = true // or lastChance would really expire
		paid, rival := r.paying(0, 0), r.sign(0, ledger.Payment{To: shop, Amount: 6})
		height := r.Seal(paid)
		receipt := api.Receipt{Receipt: toHex(must(r.connect(r.honest).Receipt(r.minute(), r.id(paid), "")).Proof)}
		open, lastChance := r.paying(0, 1), r.sign(0, ledger.Payment{To: shop, Amount: 5, Nonce: 1, ValidUntil: height + 1})
		for name, c := range map[string]struct {
			transfer ledger.Transfer
			lies     map[string]any
		}{
			"no proof":                     {open, map[string]any{"/batch": results(api.Result{Status: api.Final, Height: height})}},
			"another's receipt":            {open, map[string]any{"/batch": results(api.Result{Status: api.Final, Height: height}), "/receipt": receipt}},
			"an unused nonce":              {open, map[string]any{"/batch": results(api.Result{Code: api.CodeNonceUsed})}},
			"not yet expired":              {lastChance, map[string]any{"/batch": results(api.Result{Code: api.CodeExpired})}},
			"a rival that is in no block":  {paid, map[string]any{"/batch": results(api.Result{Status: api.Rejected}), "/transfers": api.History{Transfers: []api.Transfer{entry(rival, height)}}}},
			"a used nonce, and no more":    {paid, map[string]any{"/batch": results(api.Result{Status: api.Rejected}), "/transfers": api.History{}}},
			"an account that is not known": {r.sign(100, ledger.Payment{To: shop, Amount: 5, ValidUntil: 1}), map[string]any{"/batch": results(api.Result{Code: api.CodeExpired})}},
		} {
			require.Equal(r, client.Pending, r.submit(r.connect(r.saying(c.lies)), c.transfer).Status, name)
		}
		short := r.saying(map[string]any{"/batch": results(api.Result{Status: api.Pending})})
		require.Contains(r, must(r.connect(short).Submit(r.minute(), []ledger.Transfer{open, rival}, client.Options{}))[0].Reason, "1 results for 2")
	})
}

func TestAPaidTransferIsNeverCalledRejected(t *testing.T) {
	onPaper(t, func(r *rig) {
		expiring, untagged, others := r.sign(0, ledger.Payment{To: shop, Amount: 5, ValidUntil: 1}), r.paying(0, 1), r.paying(1, 0)
		r.Seal(expiring, untagged, others)
		r.Seal()
		rejecting := results(api.Result{Status: api.Rejected})
		for _, paid := range []ledger.Transfer{expiring, untagged} {
			require.True(r, r.submit(r.connect(r.saying(map[string]any{"/batch": rejecting})), paid).Paid())
		}
		anothersNonce := api.History{Transfers: []api.Transfer{{Raw: "junk"}, entry(others, 1)}}
		require.Equal(r, client.Pending, r.submit(r.connect(r.saying(map[string]any{"/batch": rejecting, "/transfers": anothersNonce})), expiring).Status)
	})
}

func TestARejectionIsProven(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		c := r.connect(r.honest)
		must(c.NewWallet(ledger.DevKey(0), nil).SendAll(r.minute(), payout(1001), client.Options{}))
		for reason, loser := range map[string]ledger.Transfer{
			api.CodeNonceUsed: r.sign(0, ledger.Payment{To: shop, Amount: 6}), // its rival is more than a page back
			api.CodeExpired:   r.sign(1, ledger.Payment{To: shop, Amount: 6, ValidUntil: 1}),
		} {
			for _, o := range []client.Outcome{r.submit(c, loser), must(c.Check(r.minute(), loser))} {
				require.Equal(r, []any{client.Rejected, reason}, []any{o.Status, o.Reason})
			}
		}
	})
}

func TestAHistoryWithNoEndDoesNotHoldAClientForEver(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal(r.paying(0, 0))
		endless := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			time.Sleep(time.Millisecond)
			return clienttest.Saying(map[string]any{"/transfers": api.History{Next: "more"}})(w, request, honest)
		})
		require.Equal(r, client.Pending, must(r.connect(endless).Check(r.minute(), r.sign(0, ledger.Payment{To: shop, Amount: 6}))).Status)
	})
}

// Without a bundle, the first transfer's receipt proves the block, and the block's transfers prove the rest.
func TestTransfersThatShareABlockAreEachProvenToBeInIt(t *testing.T) {
	onPaper(t, func(r *rig) {
		first, second, absent := r.paying(0, 0), r.paying(0, 1), r.paying(0, 2)
		claim := api.Result{Status: api.Confirmed, Height: r.Seal(first, second)}
		hexOf := func(transfers ...ledger.Transfer) (block api.Block) {
			for _, t := range transfers {
				block.Transfers = append(block.Transfers, hex.EncodeToString(t))
			}
			return block
		}
		for i, block := range []api.Block{hexOf(first, second), hexOf(first, absent), hexOf(first, second, absent)} {
			liar := r.saying(map[string]any{"/batch": results(claim, claim, claim), "/blocks/1": block})
			outcomes := must(r.connect(liar).Submit(r.minute(), []ledger.Transfer{first, second, absent}, client.Options{}))
			require.Equal(r, []bool{true, i == 0, false}, []bool{outcomes[0].Paid(), outcomes[1].Paid(), outcomes[2].Paid()})
			require.Nil(r, outcomes[1].Receipt, "the first one's receipt is not its own")
		}
	})
}

func TestLookupBelievesOnlyTheTransferThatWasAskedFor(t *testing.T) {
	onPaper(t, func(r *rig) {
		paid, open := r.paying(0, 0), r.paying(0, 1)
		r.Seal(paid)
		require.True(r, must(r.connect(r.honest).Lookup(r.minute(), r.id(paid))).Paid())
		require.Equal(r, client.Pending, must(r.connect(r.honest).Lookup(r.minute(), r.id(open))).Status)
		forged := slices.Concat(open[:len(open)-64], paid[len(paid)-64:])
		for _, lie := range []ledger.Transfer{paid, forged} {
			liar := r.saying(map[string]any{r.id(open).String(): entry(lie, 1)})
			outcome := must(r.connect(liar, r.honest).Lookup(r.minute(), r.id(open)))
			require.Equal(r, []any{client.Pending, true}, []any{outcome.Status, strings.Contains(outcome.Reason, "knows it")})
		}
	})
}

func TestAReceiptIsWaitedForOnlyIfThatIsAskedAndWithoutSpinning(t *testing.T) {
	onPaper(t, func(r *rig) {
		c, transfer := r.connect(r.honest), r.paying(0, 0)
		_, err := c.Receipt(r.minute(), r.id(transfer), "")
		require.True(r, client.IsNotFound(err))
		_, err = c.Receipt(r.minute(), r.id(transfer), client.Final)
		require.ErrorIs(r, err, client.ErrNoBase)
		time.AfterFunc(10*time.Second, func() { r.Seal(transfer) })
		ctx, giveUp := context.WithCancel(r.minute())
		defer giveUp()
		r.honest.Play(func(http.ResponseWriter, *http.Request, http.Handler) bool {
			if len(r.honest.Heard()) >= 20 {
				giveUp() // simulated time stands still while a client spins
			}
			return false
		})
		receipt, err := c.Receipt(ctx, r.id(transfer), client.Confirmed)
		require.Less(r, len(r.honest.Heard()), 20)
		require.NoError(r, err)
		require.Equal(r, transfer, receipt.Transfer)
	})
}

func TestABalanceIsProvenAndNoOlderThanWhatTheClientHasSeen(t *testing.T) {
	for name, see := range map[string]func(*rig, *client.Client, ledger.Transfer){
		"a payment": func(r *rig, c *client.Client, t ledger.Transfer) { r.submit(c, t) },
		"a receipt": func(r *rig, c *client.Client, t ledger.Transfer) { must(c.Receipt(r.minute(), r.id(t), "")) },
		"a balance": func(r *rig, c *client.Client, _ ledger.Transfer) { must(c.Account(r.minute(), shop)) },
		"a credit":  func(r *rig, c *client.Client, _ ledger.Transfer) { r.credits(c, client.Cursor{}, 1) },
	} {
		onPaper(t, func(r *rig) {
			r.Seal()
			stale, transfer := must(r.connect(r.honest).Account(r.minute(), dev(0))), r.paying(0, 0)
			var clients []*client.Client
			for _, lie := range []api.Account{{Proof: toHex(stale.Proof)}, {}} {
				clients = append(clients, r.surveyed(r.saying(map[string]any{dev(0).String(): lie}), r.honest))
			}
			r.Seal(transfer)
			for _, c := range clients {
				see(r, c, transfer)
				require.EqualValues(r, clienttest.Opening-5-leastFee, must(c.Account(r.minute(), dev(0))).Balance, name)
			}
			_, err := r.connect(r.saying(map[string]any{dev(0).String(): api.Account{Balance: 7}})).Account(r.minute(), dev(0))
			require.ErrorContains(r, err, "without a proof")
		})
	}
}

func TestOneLiarsRefusalIsNoAnswerWhileTheHonestGatewayIsBusy(t *testing.T) {
	for name, ask := range map[string]func(*rig, *client.Client) error{
		"the settings": func(r *rig, c *client.Client) error {
			_, err := c.Settings(r.minute())
			return err
		},
		"the signers": func(r *rig, c *client.Client) error {
			_, _, err := c.Signers(r.minute())
			return err
		},
		"the block before a statement": func(r *rig, c *client.Client) error {
			from := client.Cursor{Height: 2, Known: true, Balance: clienttest.Opening + 1}
			_, err := c.StatementFrom(r.minute(), shop, client.Period{Since: time.Now()}, from)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			onPaper(t, func(r *rig) {
				r.payEach(shop, 1)
				time.Sleep(time.Hour)
				liar, busy := r.Gateway(always(refusing(api.CodeNotFound, ""))), r.Gateway(always(refusing(api.CodeOverloaded, "")))
				time.AfterFunc(10*time.Second, func() { busy.Play(nil) })
				require.NoError(r, ask(r, r.connect(liar, busy)))
			})
		})
	}
}
