package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// countingPresents returns an honest gateway, and how often it has been asked to prove the present.
func (r *rig) countingPresents() (*clienttest.Gateway, *atomic.Int64) {
	asked := new(atomic.Int64)
	return r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Path == "/v1/present" {
			asked.Add(1)
		}
		return false
	}), asked
}

// To the client, a clock of its own that is an hour fast looks just the same.
func TestDatesThatAreAnHourOldStopNoReadAndNoPayout(t *testing.T) {
	fromGenesisOfBoth(t, func(r *rig) {
		r.Skew = -time.Hour
		r.Seal()
		gateway, asked := r.countingPresents()
		c := r.connect(gateway)
		must(c.Settings(r.minute()))
		require.NotZero(r, must(c.Account(r.minute(), dev(0))).Balance)
		_, stale, err := c.LastKnownAccount(r.minute(), dev(0))
		require.NoError(r, err)
		require.Nil(r, stale)
		require.EqualValues(r, 1, asked.Load(), "one proof serves for a while")

		time.Sleep(time.Minute)
		for _, o := range must(c.NewWallet(ledger.DevKey(0), r.store()).SendAll(r.minute(), []client.Payment{order("bread", 4), order("rent", 250)}, client.Options{})) {
			require.True(r, o.Paid())
		}
		require.EqualValues(r, 254, r.received())
	})
}

func TestWithRightClocksNobodyIsAskedToProveThePresent(t *testing.T) {
	onPaper(t, func(r *rig) {
		gateway, asked := r.countingPresents()
		r.pays(r.wallet(gateway), five)
		must(r.connect(gateway).Account(r.minute(), dev(0)))
		require.Zero(r, asked.Load())
	})
}

func TestNoGatewayCanPassAnOldBlockOffAsThePresent(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal()
		var account api.Account
		var present api.Present
		recording := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return clienttest.Editing("/v1/present", func(reply *api.Present) { present = *reply })(w, request, honest) ||
				clienttest.Editing(dev(0).String(), func(reply *api.Account) { account = *reply })(w, request, honest)
		})
		require.EqualValues(r, 1, must(r.connect(recording).Present(r.minute())).Height)
		must(r.connect(recording).Account(r.minute(), dev(0)))
		time.Sleep(time.Hour)
		newest := r.Seal(r.paying(0, 0))

		replaying := r.saying(map[string]any{dev(0).String(): account, "/v1/present": present})
		_, err := r.connect(replaying).Present(r.minute())
		require.ErrorContains(r, err, "not to this nonce")
		for _, liar := range []*clienttest.Gateway{replaying, r.saying(map[string]any{dev(0).String(): account})} {
			_, err = r.connect(liar).Account(r.minute(), dev(0))
			require.ErrorContains(r, err, "out of date")
		}
		require.LessOrEqual(r, newest, must(r.connect(replaying, r.honest).Present(r.minute())).Height)
	})
}

func TestAProofOfThePresentSoonStopsCounting(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Skew = -time.Hour
		r.Seal()
		c := r.connect(r.honest)
		must(c.Account(r.minute(), dev(0)))
		r.Stalled = true
		time.Sleep(31 * time.Second)
		_, err := c.Account(r.minute(), dev(0))
		require.ErrorContains(r, err, "out of date")
	})
}

// From rule version 4, a gateway gives no status in a stall to a client that has no token.
func TestAReceiptCanBeHadInAStall(t *testing.T) {
	onPaper(t, func(r *rig) {
		paid := r.paying(0, 0)
		r.Seal(paid)
		c := r.connect(r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.URL.Query().Has(api.AllowStale) {
				w.Header().Set(api.StaleHeader, api.Stale{Height: 1, Age: time.Minute}.String())
				return false
			}
			clienttest.Reply(w, api.NewProblem(api.CodeBehind, "too few signers vouch"))
			return true
		}))
		require.EqualValues(r, 1, must(c.Receipt(r.minute(), r.id(paid), "")).Height)
		_, err := c.Receipt(r.minute(), ledger.Hash{1}, "")
		require.Error(r, err)
		require.False(r, client.IsNotFound(err), "an old denial was believed")
	})
}

// The client has restarted with no cache and no token, and its base node is down.
func TestARepeatedPaymentThatSignersCallFinalIsNeverCalledConfirmed(t *testing.T) {
	onPaper(t, func(r *rig) {
		old := r.paying(0, 0)
		r.SealMark(ledger.Mark{BaseHeight: 6, Anchored: r.Seal(old), Final: 1})
		withholding := func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			refuses := strings.HasSuffix(request.URL.Path, "/receipt")
			if refuses {
				clienttest.Reply(w, api.NewProblem(api.CodeOverloaded, "later"))
			}
			return refuses
		}
		config := r.config(r.Gateway(withholding))
		config.Base = ledger.Checkpoints{}
		c := must(client.New(config))
		outcome := r.submit(c, old)
		require.Equal(r, client.Pending, outcome.Status)
		require.Contains(r, outcome.Reason, "call it final")
		require.Equal(r, client.Confirmed, r.submit(c, r.paying(0, 1)).Status, "a new payment waited for the base node")

		config.Base = nil
		require.Equal(r, client.Confirmed, r.submit(must(client.New(config)), old).Status, "this client never shows more")
	})
}

func TestOneSlowReadDoesNotLeaveARepeatedPaymentPending(t *testing.T) {
	onPaper(t, func(r *rig) {
		old := r.paying(0, 0)
		r.SealMark(ledger.Mark{BaseHeight: 6, Anchored: r.Seal(old), Final: 1})
		until := time.Now().Add(5 * time.Second)
		config := r.config(r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			return strings.HasSuffix(request.URL.Path, "/receipt") && time.Now().Before(until) && always(hanging)(w, request, nil)
		}))
		config.Base = ledger.Checkpoints{}
		require.True(r, r.submit(must(client.New(config)), old).Paid())
	})
}

func TestNoGatewayCanHoldAPaymentUpByCallingItFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		paid := r.paying(0, 0)
		r.Seal(paid)
		r.Seal()
		forge := func(b *api.Block) {
			head := must(ledger.ParseSwitches([]string{b.Signed}))[0]
			head.Mark = ledger.Mark{BaseHeight: 6, Anchored: 1, Final: 1}
			head.Extras = head.HashExtras()
			b.Signed = toHex(&head)
		}
		config := r.config(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return clienttest.Saying(map[string]any{"/receipt": api.NewProblem(api.CodeOverloaded, "later")})(w, request, honest) ||
				clienttest.Editing("/v1/blocks/2", forge)(w, request, honest)
		}))
		config.Base = ledger.Checkpoints{}
		require.Equal(r, client.Confirmed, r.submit(must(client.New(config)), paid).Status)
	})
}
