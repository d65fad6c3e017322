package client_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) approvedPayout(clerk *client.Wallet, payments []client.Payment) *ledger.Payout {
	payout := must(clerk.DraftPayout(r.minute(), payments))
	require.NoError(r, payout.Sign(ledger.DevKey(0)))
	return payout
}

func (r *rig) clerk() (*client.Client, *client.Wallet) {
	r.Seal()
	c := r.connect(r.honest)
	return c, c.NewKeylessWallet(ledger.KeyOf(ledger.DevKey(0)), ledger.Policy{}, nil)
}

func (r *rig) submitPayout(c *client.Client, payout *ledger.Payout) (statuses []client.Status) {
	for _, o := range must(c.SubmitPayout(r.minute(), payout, client.Options{})) {
		statuses = append(statuses, o.Status)
	}
	return statuses
}

// The row is paid in another way, and the window forgets it, before whoever holds the signed file sends that.
func TestAnOvertakenPayoutPaysNoRowAgain(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, clerk := r.clerk()
		payments := wages(0, 960)
		overtaken := r.approvedPayout(clerk, payments)
		r.pays(r.wallet(r.honest), payments[959])
		r.turnWindow()

		parts := must(overtaken.Finish())
		require.Contains(r, r.submit(c, parts[1]).Reason, "lapsed")
		require.Equal(r, client.Rejected, r.submit(c, parts[0]).Status)
		require.Equal(r, []client.Status{client.Rejected, client.Rejected}, r.submitPayout(c, overtaken))
		require.EqualValues(r, 1, r.kinds()[ledger.Pay])
		r.submitPayout(c, r.approvedPayout(clerk, payments))
		require.EqualValues(r, len(payments), r.kinds()[ledger.Pay])

		_, err := clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrAllPaid)
		payments[3].Amount++
		_, err = clerk.DraftPayout(r.minute(), payments)
		require.ErrorIs(r, err, client.ErrRefReused)
		_, err = clerk.Send(r.minute(), invoice(1), client.Options{})
		require.ErrorContains(r, err, "no keys")
	})
}

func TestAPayoutThatIsLeftHalfDoneLapsesAndItsNextDraftHasTheRest(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, clerk := r.clerk()
		payments := wages(0, 960)
		payout := r.approvedPayout(clerk, payments)
		r.turnWindow()
		require.True(r, r.submit(c, must(payout.Finish())[0]).Paid())
		r.turnWindow()
		require.Equal(r, []client.Status{client.Confirmed, client.Pending}, r.submitPayout(c, payout))
		require.Equal(r, []client.Status{client.Confirmed}, r.submitPayout(c, r.approvedPayout(clerk, payments)))
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 960, ledger.Bulk: 2}, r.kinds())
	})
}

func TestAPayoutGoesOnOnlyWhileTheBalanceCoversWhatIsLeft(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{}) })
		c, clerk := r.clerk()
		payout, other := r.approvedPayout(clerk, wages(0, 2000)), r.connect(r.honest).NewWallet(ledger.DevKey(1), nil)
		parts := must(payout.Finish())
		must(c.Submit(r.minute(), parts[:2], client.Options{}))
		balance, _ := r.Account(ledger.KeyOf(ledger.DevKey(0)))
		r.pays(r.wallet(r.honest), client.Payment{To: shop, Amount: balance - (5+leastFee)*uint64(parts[2].RowCount()) - leastFee - leastReserve + 1})

		outcomes, err := c.SubmitPayout(r.minute(), payout, client.Options{})
		require.ErrorIs(r, err, client.ErrInsufficientFunds)
		require.Equal(r, []bool{true, true, false}, []bool{outcomes[0].Paid(), outcomes[1].Paid(), outcomes[2].Paid()})
		r.pays(other, client.Payment{To: ledger.KeyOf(ledger.DevKey(0)), Amount: 1})
		for range 2 {
			require.Equal(r, []client.Status{client.Confirmed, client.Confirmed, client.Confirmed}, r.submitPayout(c, payout))
		}
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 2001, ledger.Bulk: 3}, r.kinds())
	})
}

// Three receivers have 340 rows each, and more than the first part holds. Another machine takes a number of the first later step.
func TestRowsInTurnAreSentOnlyAfterTheOnesBeforeThemWerePaid(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		withRefs(t, func(r *rig) {
			r.SetSettings(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{}) })
			c, clerk := r.clerk()
			payments := wages(0, 1020)
			for i := range payments {
				payments[i].To = dev(uint64(1 + i%3))
			}
			inTurn := make([]int, 1000)
			for i := range inTurn {
				inTurn[i] = i
			}
			payout := must(clerk.DraftPayoutInTurn(r.minute(), payments, inTurn))
			require.NoError(r, payout.Sign(ledger.DevKey(0)))
			parts, places := must(payout.Finish()), map[ledger.Ref]int{}
			for i, p := range payments {
				places[ledger.NamedRef(dev(0), p.Ref)] = i
			}
			last, firstOfStep := map[ledger.Key]int{}, map[int]int{}
			for n, part := range parts {
				require.True(r, n == 0 || part.BeginsStep(parts[n-1]))
				isInStep := map[ledger.Key]bool{}
				for i, row := range part.Rows() {
					if place := places[row.Ref]; place < 1000 {
						require.False(r, n > 0 && isInStep[row.To], "a step has two rows for one receiver")
						require.GreaterOrEqual(r, place, last[row.To])
						if isInStep[row.To], last[row.To] = true, place; i == 0 {
							firstOfStep[n] = place
						}
					}
				}
			}
			if !isOvertaken {
				require.NotContains(r, r.submitPayout(c, payout), client.Pending)
				require.Equal(r, len(payments), r.kinds()[ledger.Pay])
				return
			}
			r.submit(c, parts[0])
			rival := payments[firstOfStep[2]]
			rival.Amount++
			r.pays(r.wallet(r.honest), rival)
			for range 2 {
				outcomes := must(c.SubmitPayout(r.minute(), payout, client.Options{}))
				require.Equal(r, []int{0}, outcomes[2].Transfer.SkippedRows())
				for _, o := range outcomes[3:] {
					require.Equal(r, []string{string(client.Pending), client.ReasonOutOfTurn}, []string{string(o.Status), o.Reason})
				}
				require.Equal(r, 3, r.kinds()[ledger.Bulk])
			}
		})
	}
}

// The reserve is 100. A long line for somebody else fills the first part, so that each of the new receiver's rows is in a later step.
func TestANewReceiverIsOpenedBeforeItsSmallRowsWhicheverAreInTurn(t *testing.T) {
	for name, c := range map[string]struct {
		amounts []uint64
		inTurn  []int
		refusal string
	}{
		"the opener is not in turn":         {[]uint64{500, 1, 2, 3}, []int{1, 2, 3}, ""},
		"a later row in turn would open it": {[]uint64{500, 1, 600}, []int{1, 2}, ""},
		"only the opener is in turn":        {[]uint64{500, 1}, []int{0}, ""},
		"all are in turn":                   {[]uint64{500, 1}, []int{0, 1}, ""},
		"the opener's turn is too late":     {[]uint64{500, 1}, []int{1, 0}, "payment 2: " + client.ErrBelowReserve.Error()},
		"an index comes twice":              {[]uint64{500, 1}, []int{0, 0}, "comes twice"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, more := range []int{0, 1000} {
				withRefs(t, func(r *rig) {
					r.SetSettings(func(s *ledger.Settings) { s.SetRefWindow(ledger.RefWindow{}); s.Reserve = 100 })
					submitter, clerk := r.clerk()
					payments, inTurn, newcomer := wages(0, len(c.amounts)+more), slices.Clone(c.inTurn), ledger.Key{1}
					var total uint64
					for i := range payments {
						if i < len(c.amounts) {
							payments[i].To, payments[i].Amount, total = newcomer, c.amounts[i], total+c.amounts[i]
						} else {
							payments[i].To, inTurn = dev(1), append(inTurn, i)
						}
					}
					payout, err := clerk.DraftPayoutInTurn(r.minute(), payments, inTurn)
					if c.refusal != "" {
						require.ErrorContains(r, err, c.refusal)
						return
					}
					require.NoError(r, err)
					require.NoError(r, payout.Sign(ledger.DevKey(0)))
					for _, part := range payout.Preview()[1:] {
						rows := slices.DeleteFunc(rowsOf(part), func(row ledger.Row) bool { return row.To != newcomer })
						require.False(r, len(rows) > 1 && rows[0].Amount == 500, "the opener shares a step with a small row")
					}
					r.submitPayout(submitter, payout)
					balance, _ := r.Account(newcomer)
					require.Equal(r, total, balance)
				})
			}
		})
	}
}

func rowsOf(part ledger.Transfer) (rows []ledger.Row) {
	for _, row := range part.Rows() {
		rows = append(rows, row)
	}
	return rows
}

// denyingIDs plays a gateway that finds a transfer only by its ref.
func denyingIDs(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
	if request.Method == http.MethodPost {
		eachResult(api.Result{Status: api.Rejected, Reason: api.CodeRefUsed})(w, request)
		return true
	}
	return strings.HasPrefix(request.URL.Path, "/v1/transfers/") && always(refusing(api.CodeNotFound, ""))(w, request, nil)
}

func TestAPartThatIsFoundByItsRefShowsItsSkippedRows(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, clerk := r.clerk()
		payments := wages(0, 961)
		payout := r.approvedPayout(clerk, payments)
		parts := must(payout.Finish())
		r.submit(c, parts[0])
		r.pays(r.wallet(r.honest), payments[960])
		require.Equal(r, []int{1}, r.submit(c, parts[1]).Transfer.SkippedRows())

		again := r.connect(r.Gateway(denyingIDs))
		require.Equal(r, []int{1}, must(again.SubmitPayout(r.minute(), payout, client.Options{}))[1].Transfer.SkippedRows())
	})
}

func TestABulkTransferIsNotPaidByOneWithItsRefAndOtherRows(t *testing.T) {
	withRefs(t, func(r *rig) {
		c, _ := r.clerk()
		bulk := func(amount uint64) ledger.Transfer {
			terms := ledger.Payment{Ref: ledger.NamedRef(dev(0), "May"), Since: 1}
			return r.sign(0, must(terms.InBulk(r.Genesis.ChainID(), dev(0), []ledger.Row{{To: shop, Amount: amount}})))
		}
		paid := r.submit(c, bulk(5))
		require.Equal(r, paid.ID, r.submit(c, bulk(5)).ID, "the same rows, signed again")
		other := r.submit(c, bulk(6))
		require.Equal(r, []any{client.Rejected, paid.ID}, []any{other.Status, other.Rival})
		require.EqualValues(r, 5, r.received())
	})
}

func TestNoPartOfAPayoutNeedsAnotherButTheFirstToOpenItsReceiver(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetPrices(1, 5)
		c, clerk := r.clerk()
		newcomer, payments := ledger.Key{7}, wages(0, 2100)
		for i := range payments {
			payments[i].To, payments[i].Amount = shop, 1
		}
		payments[1000].To, payments[1000].Amount, payments[2099].To = newcomer, 5, newcomer
		parts := must(r.approvedPayout(clerk, payments).Finish())
		require.Len(r, parts, 3)
		for _, n := range []int{0, 2, 1} {
			require.Empty(r, r.submit(c, parts[n]).Transfer.SkippedRows())
		}
	})
}
