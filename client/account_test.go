package client_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// customer is the number of an account that is not in the genesis.
const customer = 100

var (
	denyingCustomer = clienttest.Saying(map[string]any{dev(customer).String(): api.Account{Height: 99}})
	beingDown       = always(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
)

// unvouched plays an honest gateway that has a chain, and that too few signers vouch for.
func unvouched(chain http.Handler) clienttest.Trick {
	return always(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && !request.URL.Query().Has(api.AllowStale) {
			refusing(api.CodeBehind, "")(w, request)
			return
		}
		w.Header().Set(api.StaleHeader, api.Stale{Height: 1, Age: 3 * time.Second}.String())
		chain.ServeHTTP(w, request)
	})
}

// timed returns how long some work takes.
func timed(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}

func TestAnAccountThatGatewaysDoNotKnowIsNoBalanceOfZero(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.Seal(r.sign(0, ledger.Payment{To: dev(customer), Amount: 500}))
		c := r.connect(r.Gateway(denyingCustomer))
		_, accountErr := c.Account(r.minute(), dev(customer))
		_, _, staleErr := c.LastKnownAccount(r.minute(), dev(customer))
		_, statementErr := c.Statement(r.minute(), dev(customer), client.Period{})
		storeErr := c.NewWallet(ledger.DevKey(customer), r.store()).CheckStore(r.minute())
		for _, err := range []error{accountErr, staleErr, statementErr, storeErr} {
			require.ErrorIs(r, err, client.ErrUnknownAccount)
		}
	})
}

func TestAStaleGatewayCannotSayThatAnAccountWasNeverPaid(t *testing.T) {
	onPaper(t, func(r *rig) {
		old := r.Gateway(unvouched(r.Fork(r.Seal())))
		r.Seal(r.sign(0, ledger.Payment{To: dev(customer), Amount: 500}))
		_, _, err := r.connect(old).LastKnownAccount(r.minute(), dev(customer))
		require.Equal(r, &client.UnknownAccountError{Unanswered: []string{old.URL}}, err)
	})
}

func TestAnUnknownAccountIsReportedPromptlyWithTheGatewayThatDidNotSaySo(t *testing.T) {
	for _, c := range []struct {
		trick  clienttest.Trick
		within time.Duration
	}{{beingDown, 0}, {always(hanging), 5 * time.Second}, {always(refusing(api.CodeCatchingUp, "30")), 6 * time.Second}} {
		onPaper(t, func(r *rig) {
			third, began := r.Gateway(c.trick), time.Now()
			_, err := r.connect(r.honest, third, r.Gateway(nil)).Account(r.minute(), dev(customer))
			require.Equal(r, &client.UnknownAccountError{Unanswered: []string{third.URL}}, err)
			require.LessOrEqual(r, time.Since(began), c.within)
		})
	}
}

func TestLiarsHideNoAccountThatAnHonestGatewayHas(t *testing.T) {
	for _, atFirst := range []clienttest.Trick{nil, always(refusing(api.CodeOverloaded, "1")), always(refusing(api.CodeOverloaded, "3")), always(refusing(api.CodeBehind, ""))} {
		onPaper(t, func(r *rig) {
			r.Seal(r.sign(0, ledger.Payment{To: dev(customer), Amount: 500}))
			r.honest.Play(atFirst)
			defer time.AfterFunc(3*time.Second, func() { r.honest.Play(nil) }).Stop()
			c := r.connect(r.Gateway(denyingCustomer), r.Gateway(denyingCustomer), r.honest)
			require.EqualValues(r, 500, must(c.Account(r.minute(), dev(customer))).Balance)
		})
	}
}

func TestABusyGatewayIsAskedOnceMoreBeforeAnAccountIsCalledUnknown(t *testing.T) {
	for _, retryAfter := range slices.Repeat([]string{"1", "2", "3"}, 20) { // since pauses are random
		onPaper(t, func(r *rig) {
			r.Seal(r.sign(0, ledger.Payment{To: dev(customer), Amount: 500}))
			r.honest.Play(always(refusing(api.CodeOverloaded, retryAfter)))
			defer time.AfterFunc(3999*time.Millisecond, func() { r.honest.Play(nil) }).Stop()
			c := r.connect(r.Gateway(denyingCustomer), r.Gateway(denyingCustomer), r.honest)
			require.EqualValues(r, 500, must(c.Account(r.minute(), dev(customer))).Balance)
		})
	}
}

func TestADenialCountsForNothingAgainstAProof(t *testing.T) {
	onPaper(t, func(r *rig) {
		before := r.Fork(r.Seal())
		r.Seal(r.sign(0, ledger.Payment{To: dev(customer), Amount: 500}))
		_, err := r.turncoat(always(before.ServeHTTP)).Account(r.minute(), dev(customer))
		require.ErrorIs(r, err, context.DeadlineExceeded, "the gateway has not reached a block that was proven")

		c := r.connect(r.honest)
		must(c.Account(r.minute(), dev(customer)))
		r.honest.Play(denyingCustomer)
		_, err = c.Account(r.minute(), dev(customer))
		require.ErrorIs(r, err, context.DeadlineExceeded, "the account has been proven")
	})
}

func TestANewWalletWaitsForFundsAndPays(t *testing.T) {
	for _, third := range []clienttest.Trick{nil, beingDown} {
		onBothPapers(t, func(r *rig) {
			c := r.connect(r.honest, r.Gateway(third), r.Gateway(nil))
			wallet := c.NewWallet(ledger.DevKey(customer), nil)
			require.NoError(r, wallet.Prepare(r.minute()))
			_, err := wallet.Send(r.minute(), five, client.Options{})
			require.ErrorIs(r, err, client.ErrUnknownAccount)
			if third == nil {
				require.ErrorIs(r, err, client.ErrInsufficientFunds)
			} else {
				require.NotErrorIs(r, err, client.ErrInsufficientFunds, "the gateway that is down may know of funds")
			}
			time.AfterFunc(5*time.Second, func() { r.Seal(r.sign(0, ledger.Payment{To: dev(customer), Amount: 500})) })
			for _, err := range c.Incoming(r.minute(), dev(customer), client.Cursor{}, client.Confirmed) {
				require.NoError(r, err)
				break
			}
			r.pays(wallet, five)
		})
	}
}

// replaying returns a gateway that stays at the present block. A while later the shop is paid 5.
func (r *rig) replaying(while time.Duration) *clienttest.Gateway {
	liar := r.showing(r.Fork(r.Seal()))
	time.Sleep(while)
	r.Seal(r.paying(0, 0))
	return liar
}

func TestALiarThatIsListedFirstGivesANewClientNoOldBalance(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} { // whatever the client's clock says
		onPaper(t, func(r *rig) {
			r.Skew = skew
			c := r.connect(r.replaying(time.Second), r.honest)
			require.EqualValues(r, clienttest.Opening+5, must(c.Account(r.minute(), shop)).Balance)
		})
	}
}

func TestAProofWithAnOldDateHasTheOtherGatewaysAsked(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		liar := r.showing(r.Fork(r.Seal()))
		reader, payer := r.connect(liar, r.honest), r.connect(liar, r.honest)
		must(reader.Account(r.minute(), shop))
		must(payer.Account(r.minute(), shop))
		time.Sleep(11 * time.Second)
		r.Seal(r.sign(1, ledger.Payment{To: dev(0), Amount: 5}))
		require.EqualValues(r, clienttest.Opening+5, must(reader.Account(r.minute(), dev(0))).Balance)
		r.pays(payer.NewWallet(ledger.DevKey(0), nil), client.Payment{To: shop, Amount: spendable + 5})
	})
}

func TestOfSeveralOldProofsTheNewestIsTaken(t *testing.T) {
	onPaper(t, func(r *rig) {
		liar := r.replaying(0)
		r.Stalled = true
		time.Sleep(30 * time.Second)
		quiet := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return isSurvey(request) && beingDown(w, request, honest)
		})
		require.EqualValues(r, clienttest.Opening+5, must(r.connect(quiet, liar).Account(r.minute(), shop)).Balance)
	})
}

func TestAProofThatIsOverHalfAMinuteOldIsGivenOnlyOnRequest(t *testing.T) {
	onPaper(t, func(r *rig) {
		c := r.connect(r.replaying(31*time.Second), r.Gateway(beingDown))
		account, stale, err := c.LastKnownAccount(r.minute(), shop)
		require.Equal(r, []any{uint64(clienttest.Opening), &api.Stale{Height: 1, Age: 31 * time.Second}, nil}, []any{account.Balance, stale, err})
		_, accountErr := c.Account(r.minute(), shop)
		_, settingsErr := c.Settings(r.minute())
		require.ErrorContains(r, accountErr, "out of date")
		require.ErrorContains(r, settingsErr, "out of date")
	})
}

func TestAnUnvouchedAnswerIsGivenOnlyOnRequestAndIfThereIsNoBetter(t *testing.T) {
	onPaper(t, func(r *rig) {
		older, old := r.Gateway(unvouched(r.Fork(r.Seal()))), r.Gateway(unvouched(r.Fork(r.Seal())))
		r.Seal()
		for height, c := range map[uint64]*client.Client{2: r.connect(old, older), 3: r.connect(old, older, r.honest)} {
			status, stale, err := c.LastKnownStatus(r.minute())
			require.NoError(r, err)
			require.Equal(r, []any{height, height == 2}, []any{status.Height, stale != nil})
			account, stale, err := c.LastKnownAccount(r.minute(), shop)
			require.Equal(r, []any{height, height == 2, nil}, []any{account.Height, stale != nil, err})
		}
		_, err := r.connect(old).Status(r.minute())
		require.ErrorIs(r, err, context.DeadlineExceeded)
	})
}
