package client_test

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// inRegions has a prepared wallet among quick blocks, and three gateways at each of some distances in ms. The first are its own.
func inRegions(t *testing.T, distances []time.Duration, test func(*rig, *client.Client, *client.Wallet, []*clienttest.Gateway)) {
	t.Helper()
	onPaper(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) { s.SetPace(ledger.Pace{IntervalMillis: 50}) })
		var gateways []*clienttest.Gateway
		for i := range 3 * len(distances) {
			gateways = append(gateways, r.Gateway(r.away(distances[i/3]*time.Millisecond)))
		}
		c := r.connect(gateways...)
		wallet := c.NewWallet(ledger.DevKey(0), nil)
		require.NoError(r, wallet.Prepare(r.minute()))
		test(r, c, wallet, gateways)
	})
}

var fiveRegions = []time.Duration{4, 70, 95, 190, 215}

func freeze(gateways []*clienttest.Gateway) {
	for _, g := range gateways {
		g.Play(always(hanging))
	}
}

func postsByRegion(gateways []*clienttest.Gateway) (counts []int) {
	for region := range slices.Chunk(postsTo(gateways), 3) {
		counts = append(counts, region[0]+region[1]+region[2])
	}
	return counts
}

func TestAPaymentLeavesALostRegionAtItsSecondTry(t *testing.T) {
	const late, there = 712500 * time.Microsecond, votes + 70*time.Millisecond
	chosen := map[int]bool{}
	for len(chosen) < 2 { // so not all wallets go to one gateway
		inRegions(t, fiveRegions, func(r *rig, _ *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
			freeze(gateways[:3])
			require.Equal(r, late+there, timed(func() { r.pays(wallet, five) }))
			require.Equal(r, there, timed(func() { r.pays(wallet, five) }))
			require.Equal(r, []int{1, 2, 0, 0, 0}, postsByRegion(gateways))
			chosen[slices.Index(postsTo(gateways), 2)] = true

			freeze(gateways[3:6])
			require.Less(r, timed(func() { r.pays(wallet, five) }), 1400*time.Millisecond, "it does not go back to the first region")
			require.EqualValues(r, 15, r.received())
		})
	}
}

func TestAPaymentStaysInItsRegionIfOnlyItsGatewayIsLost(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, _ *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:1])
		require.Equal(r, 716500*time.Microsecond+votes, timed(func() { r.pays(wallet, five) }))
		require.Equal(r, []int{2, 0, 0, 0, 0}, postsByRegion(gateways))
	})
}

func TestARequestGetsPastLostGatewaysThatDistanceDoesNotTellFromTheRest(t *testing.T) {
	inRegions(t, []time.Duration{4, 4}, func(r *rig, _ *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		require.Less(r, timed(func() { r.pays(wallet, five) }), 1700*time.Millisecond)
		require.Equal(r, []int{1, 0, 0, 1, 0, 0}, postsTo(gateways))
	})
	inRegions(t, []time.Duration{4, 4}, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		require.Less(r, timed(func() { must(c.Account(r.minute(), shop)) }), 2*time.Second)
	})
}

func TestReadsLeaveALostRegion(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		require.Equal(r, 720*time.Millisecond, timed(func() { must(c.Account(r.minute(), shop)) }))
		require.Equal(r, 70*time.Millisecond, timed(func() { must(c.Account(r.minute(), shop)) }))
	})
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		paid := must(wallet.Send(r.minute(), five, client.Options{}))
		freeze(gateways[:3])
		require.Less(r, timed(func() { must(c.Check(r.minute(), paid.Transfer)) }), time.Second)
	})
	inRegions(t, fiveRegions, func(r *rig, _ *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		require.Equal(r, time.Second, timed(func() { must(r.connect(gateways...).Account(r.minute(), shop)) }), "a new client waits for its survey alone")
	})
}

func TestANewWalletIsPreparedThoughARegionIsLostAndTheRestStall(t *testing.T) {
	for _, trouble := range []clienttest.Trick{inAStall(atOne), always(refusing(api.CodeOverloaded, ""))} {
		inRegions(t, fiveRegions, func(r *rig, _ *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
			freeze(gateways[:3])
			for _, g := range gateways[3:] {
				g.Play(trouble)
				time.AfterFunc(1500*time.Millisecond, func() { g.Play(nil) })
			}
			require.Less(r, timed(func() { require.NoError(r, r.wallet(gateways...).Prepare(r.minute())) }), 3*time.Second)
		})
	}
}

func TestLostGatewaysHaveTheirChanceToKnowAnAccountSideBySide(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, _ *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		c := r.surveyed(gateways...)
		var unknown *client.UnknownAccountError
		require.Less(r, timed(func() {
			_, err := c.Account(r.minute(), dev(1<<30))
			require.ErrorAs(r, err, &unknown)
		}), 4500*time.Millisecond)
		require.Len(r, unknown.Unanswered, 3)

		for _, g := range gateways[3:] {
			g.Play(clienttest.Saying(map[string]any{shop.String(): api.Account{Height: 1 << 30}}))
		}
		gateways[1].Play(delayed(3 * time.Second))
		require.EqualValues(r, clienttest.Opening, must(c.Account(r.minute(), shop)).Balance, "the only honest one is slow")
	})
}

func TestAllOfABusyClientsRequestsLeaveALostGateway(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		require.Less(r, timed(func() {
			var calls sync.WaitGroup
			for i := range uint64(30) {
				calls.Go(func() { r.submit(c, r.sign(i+1, ledger.Payment{To: dev(60), Amount: 1})) })
				calls.Go(func() { must(c.Account(r.minute(), shop)) })
			}
			calls.Wait()
		}), 1700*time.Millisecond)
	})
}

func TestAPaymentAtALostGatewayIsHedgedOnceAShortStallEnds(t *testing.T) {
	stalled := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
		w.Header().Set(api.StaleHeader, api.Stale{Height: 1}.String())
		clienttest.Reply(w, api.Status{})
		return true
	}
	for _, trouble := range []clienttest.Trick{stalled, always(refusing(api.CodeCatchingUp, ""))} {
		inRegions(t, fiveRegions, func(r *rig, _ *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
			freeze(gateways[:3])
			for _, g := range gateways[3:] {
				g.Play(trouble)
				time.AfterFunc(time.Second, func() { g.Play(nil) })
			}
			require.Less(r, timed(func() { r.pays(wallet, five) }), 2*time.Second)
		})
	}
}

// slowBy plays a gateway whose payments all take so long, and which says so.
func slowBy(wait time.Duration) clienttest.Trick {
	says := clienttest.Saying(map[string]any{"status": api.Status{BacklogMs: uint64(wait.Milliseconds())}})
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		if request.Method == http.MethodPost {
			return delayed(wait)(w, request, honest)
		}
		return says(w, request, honest)
	}
}

func TestOnASlowNetworkOnlyAPaymentAtALostGatewayIsSentTwice(t *testing.T) {
	for wait, own := range map[time.Duration]time.Duration{800: 3500, 3500: 3500} {
		inRegions(t, fiveRegions, func(r *rig, _ *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
			for _, g := range gateways {
				g.Play(slowBy(wait * time.Millisecond))
			}
			gateways[0].Play(slowBy(own * time.Millisecond))
			before := heardBy(gateways)
			r.pays(wallet, five)
			require.Equal(r, []int{1, 0, 0, 0, 0}, postsByRegion(gateways))
			require.LessOrEqual(r, heardBy(gateways)-before, 6, "with the questions about it")
		})
	}
	inRegions(t, fiveRegions, func(r *rig, _ *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		for _, g := range gateways {
			g.Play(slowBy(800 * time.Millisecond))
		}
		freeze(gateways[:3])
		require.Less(r, timed(func() { r.pays(wallet, five) }), 2*time.Second)
	})
}

func TestGatewaysThatHaveOnlyJustFrozenHoldUpAnUnknownAccountOnce(t *testing.T) {
	for region := range fiveRegions {
		inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
			freeze(gateways[3*region:][:3])
			var unknown *client.UnknownAccountError
			require.Less(r, timed(func() {
				_, err := c.Account(r.minute(), dev(1<<30))
				require.ErrorAs(r, err, &unknown)
			}), 5900*time.Millisecond)
			require.Len(r, unknown.Unanswered, 3)
		})
	}
}

func TestASecondGatewayThatDeniesAnAccountLeavesTheFirstItsChance(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		for _, g := range gateways[1:] {
			g.Play(clienttest.Saying(map[string]any{shop.String(): api.Account{Height: 1 << 30}}))
		}
		gateways[0].Play(delayed(3 * time.Second))
		require.EqualValues(r, clienttest.Opening, must(c.Account(r.minute(), shop)).Balance)
	})
}

// but plays a trick on every request except those for the status.
func but(trick clienttest.Trick) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		return request.URL.Path != "/v1/status" && trick(w, request, honest)
	}
}

func TestARequestThatItsSecondGatewayRefusesGoesToAThird(t *testing.T) {
	for name, request := range map[string]func(*rig, *client.Client, *client.Wallet){
		"a read":    func(r *rig, c *client.Client, _ *client.Wallet) { must(c.Account(r.minute(), shop)) },
		"a payment": func(r *rig, _ *client.Client, wallet *client.Wallet) { r.pays(wallet, five) },
	} {
		for _, code := range []string{api.CodeOverloaded, api.CodeCatchingUp} {
			inRegions(t, fiveRegions, func(r *rig, c *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
				freeze(gateways[:3])
				for _, g := range gateways[3:6] {
					g.Play(but(always(refusing(code, "1"))))
				}
				require.Less(r, timed(func() { request(r, c, wallet) }), 2*time.Second, name)
			})
		}
	}
}

func TestAReadIsHedgedAfterItsFirstGatewayHasFailed(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[1:3])
		gateways[0].Play(always(refusing(api.CodeCatchingUp, "1")))
		require.Equal(r, 720*time.Millisecond, timed(func() { must(c.Account(r.minute(), shop)) }))
	})
}

func TestAReadAtALostGatewayIsAnsweredSoonAfterTheRestRecover(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		freeze(gateways[:3])
		for _, g := range gateways[3:] {
			g.Play(always(refusing(api.CodeOverloaded, "1")))
			time.AfterFunc(1500*time.Millisecond, func() { g.Play(nil) })
		}
		require.Less(r, timed(func() { must(c.Account(r.minute(), shop)) }), 2200*time.Millisecond)
	})
}

// A gateway asks the signers before it answers a request that has no token, which takes long across the world.
func TestARefusedRequestGoesNoFurtherWhileItsFirstGatewayIsOnlyBusy(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, wallet *client.Wallet, gateways []*clienttest.Gateway) {
		gateways[0].Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			isProbe := request.URL.Path == "/v1/status" && request.Header.Get(api.SeenHeader) != ""
			return !isProbe && delayed(3*time.Second)(w, request, honest)
		})
		var refused atomic.Int64
		for _, g := range gateways[1:] {
			g.Play(but(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				refused.Add(1)
				refusing(api.CodeOverloaded, "1")(w, request)
				return true
			}))
		}
		r.pays(wallet, five)
		require.EqualValues(r, 1, refused.Load())
		must(c.Account(r.minute(), shop))
		require.EqualValues(r, 2, refused.Load())
	})
}

func TestAReadSitsOutAStallAndLeavesItsWalletWhereItWas(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		for _, g := range gateways {
			g.Play(inAStall(atOne))
			time.AfterFunc(10*time.Second, func() { g.Play(nil) })
		}
		before := heardBy(gateways)
		require.Less(r, timed(func() { must(c.Account(r.minute(), shop)) }), 14*time.Second)
		require.LessOrEqual(r, heardBy(gateways)-before, 8)
		before = len(gateways[0].Heard())
		must(c.Account(r.minute(), shop))
		require.Len(r, gateways[0].Heard(), before+1)
	})
}

func TestAReadGoesPastCutOffGatewaysAtOnce(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		cutOff := api.NewProblem(api.CodeBehind, "no")
		cutOff.CutOff = true
		for _, g := range gateways[:14] {
			g.Play(always(func(w http.ResponseWriter, _ *http.Request) { clienttest.Reply(w, cutOff) }))
		}
		require.Equal(r, 215*time.Millisecond, timed(func() { must(c.Account(r.minute(), shop)) }))
	})
}

func TestAPaymentAsksSeldomAfterALongStall(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		gateways[0].Play(inAStall(atOne))
		for _, g := range gateways[1:] {
			g.Play(always(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(api.StaleHeader, api.Stale{Height: 1, Age: 5 * time.Second}.String())
				clienttest.Reply(w, api.Status{})
			}))
		}
		before := heardBy(gateways[1:])
		must(c.Submit(r.within(7*time.Second), []ledger.Transfer{r.sign(1, ledger.Payment{To: shop, Amount: 1})}, client.Options{}))
		require.LessOrEqual(r, heardBy(gateways[1:])-before, 2)
	})
}

func TestAReadThatHasSatOutAStallIsNotSentTwice(t *testing.T) {
	inRegions(t, fiveRegions, func(r *rig, c *client.Client, _ *client.Wallet, gateways []*clienttest.Gateway) {
		for _, g := range gateways {
			g.Play(inAStall(atOne))
			time.AfterFunc(500*time.Millisecond, func() { g.Play(delayed(3 * time.Second)) })
		}
		before := heardBy(gateways)
		must(c.Account(r.minute(), shop))
		require.Equal(r, 3, heardBy(gateways)-before)
	})
}
