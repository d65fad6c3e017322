package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

const (
	// votes is how long a payment waits at a gateway that is away.
	votes = 450 * time.Millisecond
	// nearTrip is the round trip to the nearest of worldwide's gateways.
	nearTrip = 30 * time.Millisecond
)

// away is an honest gateway at a distance. A block comes before each of its answers, as it does when blocks are quick.
func (r *rig) away(roundTrip time.Duration) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		if delayed(roundTrip/2)(w, request, honest); request.Method == http.MethodPost {
			delayed(votes)(w, request, honest)
		}
		if request.Context().Err() == nil {
			r.Seal()
			honest.ServeHTTP(w, request)
		}
		delayed(roundTrip/2)(w, request, honest)
		return true
	}
}

// worldwide returns five gateways. The third is the nearest, and the fifth the next.
func (r *rig) worldwide() (gateways []*clienttest.Gateway) {
	for _, ms := range []time.Duration{190, 220, 30, 125, 60} {
		gateways = append(gateways, r.Gateway(r.away(ms*time.Millisecond)))
	}
	return gateways
}

func heardBy(gateways []*clienttest.Gateway) (requests int) {
	for _, g := range gateways {
		requests += len(g.Heard())
	}
	return requests
}

func TestAFirstPaymentWaitsForNoGatewayButTheNearest(t *testing.T) {
	for name, start := range map[string]func(*rig, []*clienttest.Gateway) (*client.Wallet, string){
		"with no ref": func(r *rig, gateways []*clienttest.Gateway) (*client.Wallet, string) {
			r.pays(r.empty(), invoice(1))
			return r.empty(gateways...), ""
		},
		"with a new ref, though the account has paid since": func(r *rig, gateways []*clienttest.Gateway) (*client.Wallet, string) {
			ref := must(r.empty().NewRef(r.minute()))
			r.pays(r.empty(), five)
			return r.empty(gateways...), ref
		},
		"with a name, from a new account": func(r *rig, gateways []*clienttest.Gateway) (*client.Wallet, string) {
			return r.empty(gateways...), "rent"
		},
		"with a name, from a saved wallet": func(r *rig, gateways []*clienttest.Gateway) (*client.Wallet, string) {
			device := r.device()
			r.pays(device.start(r.worldwide()...), invoice(1))
			time.Sleep(24 * time.Hour)
			return device.start(gateways...), "rent"
		},
	} {
		for _, founding := range []uint32{ledger.FirstRuleVersion, ledger.NewestRuleVersion} {
			under(t, founding, func(r *rig) {
				r.SetSettings(func(s *ledger.Settings) { s.RuleVersion = ledger.NewestRuleVersion })
				r.Seal()
				gateways := r.worldwide()
				wallet, ref := start(r, gateways)
				took := timed(func() { r.pays(wallet, order(ref, 5)) })
				require.InDelta(r, votes+2*nearTrip, took, float64(10*time.Millisecond), name)
				require.Equal(r, []int{6, 1}, []int{heardBy(gateways), len(posts(gateways[2]))}, name)
				r.pays(wallet, five)
				require.Len(r, posts(gateways[2]), 2, name)
			})
		}
	}
}

func TestAGatewayThatHangsDelaysOnlyTheReceiptOfAFirstPayment(t *testing.T) {
	onPaper(t, func(r *rig) {
		wallet := r.empty(r.Gateway(always(hanging)), r.Gateway(r.away(nearTrip)))
		require.Equal(r, time.Second, timed(func() { r.pays(wallet, five) }))
	})
}

func TestTheFirstGatewayIsKeptIfItIsAboutAsNearOrHasAPartnerKey(t *testing.T) {
	onPaper(t, func(r *rig) {
		for first, second := range map[time.Duration]time.Duration{19: 1, 120: 100, 500: 1} {
			mine, other := r.Gateway(r.away(first*time.Millisecond)), r.Gateway(r.away(second*time.Millisecond))
			config := r.config(mine, other)
			if first == 500 {
				config.PartnerKeys = map[string]string{mine.URL: "key"}
			}
			r.pays(must(client.New(config)).NewWallet(ledger.DevKey(0), nil), five)
			require.Empty(r, posts(other), first)
		}
	})
}

func TestAFirstPaymentIsRefusedAsAnyOther(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetPrices(0, 100)
		gateways := r.worldwide()
		r.refuses(r.empty(gateways...), client.ErrInsufficientFunds.Error(), order("", clienttest.Opening-99))
		r.refuses(r.empty(gateways...), client.ErrBelowReserve.Error(), client.Payment{To: ledger.Key{1}, Amount: 99})

		wallet, refusals := r.empty(gateways...), make(chan error, 2)
		var paying sync.WaitGroup
		for range 2 {
			paying.Go(func() {
				_, err := wallet.Send(r.minute(), order("", clienttest.Opening/2), client.Options{})
				refusals <- err
			})
		}
		paying.Wait()
		first, second := <-refusals, <-refusals
		assert.True(r, (first == nil) != (second == nil), "the early one counts against the funds: %v, %v", first, second)
	})
}

func TestAFirstPaymentThatLosesItsNonceIsPaidOnceAndReadsNoOlderHistory(t *testing.T) {
	withRefs(t, func(r *rig) {
		old := r.pays(r.empty(), five)
		race := sync.OnceFunc(func() { r.pays(r.empty(), five) })
		hider := func(roundTrip time.Duration) *clienttest.Gateway {
			return r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if request.Method == http.MethodPost {
					race()
				}
				return delayed(roundTrip)(w, request, honest) || hiding(old.Height)(w, request, honest)
			})
		}
		require.NotZero(r, r.pays(r.empty(hider(nearTrip), hider(votes)), order("", 100)).Transfer.Since())
		require.EqualValues(r, 110, r.received())
	})
}

func TestARefThatAnotherMachineHasPaidIsNotSignedEarly(t *testing.T) {
	withRefs(t, func(r *rig) {
		device := r.device()
		r.pays(device.start(r.honest), invoice(1))
		minted := order(must(r.empty().NewRef(r.minute())), 7)
		paid := []client.Outcome{r.pays(r.empty(), invoice(2)), r.pays(r.empty(), minted)}
		r.turnWindow()
		for i, payment := range []client.Payment{invoice(2), minted} {
			require.Equal(r, paid[i].ID, r.pays(r.empty(r.worldwide()...), payment).ID)
			require.Equal(r, paid[i].ID, r.pays(device.start(r.worldwide()...), payment).ID)
		}
	})
}

// glimpsing has the first signers retire, and returns a near gateway that proves the account on a chain that their keys have forged.
// It calls every transfer lapsed.
func (r *rig) glimpsing(forge func(fork *clienttest.Network)) *clienttest.Gateway {
	fork := r.Fork(r.Seal())
	r.handOver(1)
	fork.Stalled = false
	forge(fork)
	for range 20 {
		fork.Seal()
	}
	return r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		return request.URL.Query().Has("known_settings") && always(fork.ServeHTTP)(w, request, nil) ||
			onPosts(eachResult(api.Result{Code: api.CodeLapsed}))(w, request, nil)
	})
}

func TestRetiredKeysCannotHaveAFirstPaymentMadeTwiceOrCostMore(t *testing.T) {
	withRefs(t, func(r *rig) { // they hide the payment of a name
		forger := r.glimpsing(func(*clienttest.Network) {})
		first := r.pays(r.empty(), invoice(1))
		r.turnWindow()
		wallet := r.empty(forger, r.Gateway(r.away(nearTrip)))
		require.Equal(r, first.ID, r.pays(wallet, invoice(1)).ID)
		require.Zero(r, carried(posts(forger)[0])[0].Since(), "the early transfer claims nothing of theirs")
	})
	withRefs(t, func(r *rig) { // they raise the fee
		forger := r.glimpsing(func(fork *clienttest.Network) { fork.SetPrices(1000, 0) })
		require.EqualValues(r, leastFee, r.pays(r.empty(forger, r.Gateway(r.away(nearTrip))), five).Transfer.Fee())
	})
	withRefs(t, func(r *rig) { // they raise the nonce, so that the early transfer may be confirmed after the ledger has forgotten another
		forger := r.glimpsing(func(fork *clienttest.Network) { fork.Seal(r.paying(0, 0)) })
		outcome := r.send(r.empty(forger, r.Gateway(r.away(nearTrip))), order("", 100))
		require.Equal(r, client.Pending, outcome.Status)
		_, err := r.empty().Cancel(r.minute(), outcome.Transfer)
		require.ErrorContains(r, err, "nonce 0 comes first")

		r.pays(r.empty(), five)
		require.True(r, r.submit(r.connect(r.honest), outcome.Transfer).Paid())
		require.EqualValues(r, 105, r.received())
	})
}
