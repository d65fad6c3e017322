package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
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

// withOldHole plays a gateway that has lost block 1. It cannot say that it lacks a transfer, or that another has used a nonce.
func (r *rig) withOldHole() clienttest.Trick {
	lost := api.NewProblem(api.CodeUnavailable, "block 1 is lost")
	posts := clienttest.Editing("/batch", func(reply *api.BatchReply) {
		for i, result := range reply.Results {
			if result.Code == api.CodeNonceUsed || result.Code == api.CodeExpired || result.Height == 1 {
				reply.Results[i], reply.Bundle = api.Result{ID: result.ID, Code: lost.Code, Retry: new(true)}, ""
			}
		}
	})
	history := clienttest.Editing("/transfers", func(page *api.History) {
		page.Transfers, page.Next = slices.DeleteFunc(page.Transfers, func(t api.Transfer) bool { return t.Height == 1 }), "hole"
	})
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		isLost := request.URL.Query().Get("cursor") == "hole"
		if path, ok := strings.CutSuffix(request.URL.Path, "/receipt"); ok {
			truth := httptest.NewRecorder()
			honest.ServeHTTP(truth, httptest.NewRequestWithContext(request.Context(), http.MethodGet, path, nil))
			var found api.Transfer
			isLost = truth.Code != http.StatusOK || json.Unmarshal(truth.Body.Bytes(), &found) != nil || found.Height == 1
		}
		if isLost {
			clienttest.Reply(w, lost)
		}
		return isLost || posts(w, request, honest) || history(w, request, honest)
	}
}

func TestAnOldHoleLeavesNoNewTransferUndecided(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		old := r.paying(0, 0)
		r.Seal(old)
		c := r.connect(r.Gateway(r.withOldHole()), r.Gateway(r.withOldHole()))
		unsent := r.paying(0, 1)
		require.Equal(r, client.Pending, must(c.Check(r.minute(), unsent)).Status)
		require.Equal(r, client.Rejected, must(c.NewWallet(ledger.DevKey(0), nil).Cancel(r.minute(), unsent)).Status)
		require.Equal(r, client.Rejected, r.submit(c, unsent).Status)

		expired := r.sign(1, ledger.Payment{To: shop, Amount: 5, ValidUntil: 1})
		require.Equal(r, client.Rejected, must(c.Check(r.minute(), expired)).Status)

		payment := ledger.Payment{To: shop, Amount: 5, Nonce: 2, Tag: ledger.NewTag()}
		cheap := r.sign(0, payment)
		payment.Fee++
		r.Seal(r.sign(0, payment))
		require.True(r, must(c.Check(r.minute(), cheap)).Paid())
		outcomes := must(c.Submit(r.minute(), []ledger.Transfer{old, cheap, r.paying(0, 3)}, client.Options{}))
		require.Equal(r, []any{client.Pending, true, true}, []any{outcomes[0].Status, outcomes[1].Paid(), outcomes[2].Paid()})
	})
}

func TestAnOldHoleLetsNoFalseConfirmationStopAPayment(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		swallowing := onPosts(eachResult(api.Result{Status: api.Confirmed, Height: 2}))
		liar := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return swallowing(w, request, honest) || r.withOldHole()(w, request, honest)
		})
		require.True(r, r.submit(r.connect(liar, r.Gateway(r.withOldHole())), r.paying(0, 0)).Paid())
	})
}

func TestATransferInAHoleIsNeverCalledPendingByACheck(t *testing.T) {
	onPaper(t, func(r *rig) {
		old := r.paying(0, 0)
		r.Seal(old)
		holed := r.Gateway(r.withOldHole())
		_, err := r.connect(holed).Check(r.minute(), old)
		require.ErrorIs(r, err, context.DeadlineExceeded)
		time.AfterFunc(10*time.Second, func() { holed.Play(nil) })
		require.True(r, must(r.connect(holed).Check(r.minute(), old)).Paid())
	})
}

func TestAStreamEndsAtAHoleThatEveryGatewayHasGivenUp(t *testing.T) {
	onPaper(t, func(r *rig) {
		holed := func(lost bool) *clienttest.Gateway {
			problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
			problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 5, Lost: lost}
			return r.saying(map[string]any{"/events": problem})
		}
		for _, lost := range []bool{true, false} {
			for _, err := range r.connect(holed(true), holed(lost)).Events(r.minute(), client.Subscription{From: 1}) {
				require.Equal(r, !lost, errors.Is(err, context.DeadlineExceeded), err)
			}
		}
		restarting := r.Gateway(always(refusing(api.CodeCatchingUp, "10")))
		for _, err := range r.connect(restarting, holed(true)).Events(r.minute(), client.Subscription{From: 1}) {
			require.ErrorIs(r, err, context.DeadlineExceeded, "one gateway's refusals count once")
		}
	})
}

func TestANonceThatWasUsedBeforeAHoleIsStillExplained(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal(r.paying(0, 0))
		r.Seal(r.paying(0, 1))
		lost := api.NewProblem(api.CodeUnavailable, "block 2 is lost")
		lost.Hole = &api.Hole{FirstHeight: 2, LastHeight: 2, Lost: true}
		before := r.Fork(1)
		c := r.connect(r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			switch path := request.URL.Path; {
			case request.URL.Query().Get("to_height") == "1", strings.Contains(path, r.paying(0, 0).ID(r.Genesis.ChainID()).String()):
				before.ServeHTTP(w, request)
			case strings.Contains(path, "/transfers"):
				clienttest.Reply(w, lost)
			default:
				return false
			}
			return true
		}))
		require.Equal(r, client.Rejected, must(c.Check(r.minute(), r.sign(0, ledger.Payment{To: shop, Amount: 77}))).Status)
		_, err := c.Check(r.minute(), r.paying(0, 1))
		require.ErrorContains(r, err, "block 2 is lost", "a transfer in the hole is not pending")
	})
}

func TestAGatewayWithNoHistoryDoesNotEndTheSearchBelowAnothersHole(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal(r.paying(0, 0))
		r.Seal(r.paying(0, 1))
		before := r.Fork(1)
		lacking := func(first uint64) func(http.ResponseWriter, *http.Request, http.Handler) bool {
			lost := api.NewProblem(api.CodeUnavailable, "blocks are lost")
			lost.Hole = &api.Hole{FirstHeight: first, LastHeight: 2, Lost: true}
			return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				switch path := request.URL.Path; {
				case first > 1 && (request.URL.Query().Get("to_height") == "1" || strings.Contains(path, r.paying(0, 0).ID(r.Genesis.ChainID()).String())):
					before.ServeHTTP(w, request)
				case strings.Contains(path, "/transfers"):
					clienttest.Reply(w, lost)
				default:
					return false
				}
				return true
			}
		}
		for _, firsts := range [][2]uint64{{1, 2}, {2, 1}} {
			c := r.connect(r.Gateway(lacking(firsts[0])), r.Gateway(lacking(firsts[1])))
			require.Equal(r, client.Rejected, must(c.Check(r.minute(), r.sign(0, ledger.Payment{To: shop, Amount: 77}))).Status)
		}
	})
}

func TestAStreamNamesTheHoleThatEndsFirst(t *testing.T) {
	onPaper(t, func(r *rig) {
		holed := func(last uint64) *clienttest.Gateway {
			problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
			problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: last, Lost: true}
			return r.saying(map[string]any{"/events": problem})
		}
		for _, err := range r.connect(holed(900), holed(5), holed(700)).Events(r.minute(), client.Subscription{From: 1}) {
			var problem *api.Problem
			require.ErrorAs(r, err, &problem)
			require.EqualValues(r, 5, problem.Hole.LastHeight, "its caller would skip blocks that a gateway has")
		}
	})
}
