package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// forging has the first signers retire, and returns a longer chain that their keys have signed, with a payment to the shop.
func (r *rig) forging() (clienttest.Trick, ledger.Transfer) {
	fork, forged := r.Fork(r.Seal()), r.sign(1, ledger.Payment{To: shop, Amount: 500})
	r.handOver(1)
	fork.Stalled = false
	for range 20 {
		fork.Seal()
	}
	fork.Seal(forged)
	return always(fork.ServeHTTP), forged
}

// delayed answers truly, after a while.
func delayed(delay time.Duration) clienttest.Trick {
	return func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		select {
		case <-time.After(delay):
		case <-request.Context().Done():
		}
		return false
	}
}

func TestOneHonestGatewayKeepsRetiredKeysFromFoolingANewClient(t *testing.T) {
	for name, isFooled := range map[string]func(*rig, *client.Client, ledger.Transfer) bool{
		"a balance": func(r *rig, c *client.Client, _ ledger.Transfer) bool {
			return must(c.Account(r.minute(), shop)).Balance != clienttest.Opening
		},
		"a receipt": func(r *rig, c *client.Client, forged ledger.Transfer) bool {
			_, err := c.Receipt(r.minute(), r.id(forged), "")
			return !client.IsNotFound(err)
		},
		"a credit": func(r *rig, c *client.Client, _ ledger.Transfer) bool {
			receipt, _ := firstIncoming(r, c)
			return receipt != nil
		},
		"a payment": func(r *rig, c *client.Client, forged ledger.Transfer) bool {
			return r.submit(c, forged).Paid() && r.received() == 0
		},
		"the signers": func(r *rig, c *client.Client, _ ledger.Transfer) bool {
			_, switches, _ := c.Signers(r.minute())
			return len(switches) == 0
		},
	} {
		onPaper(t, func(r *rig) {
			forger, forged := r.forging()
			c := r.connect(r.Gateway(forger), r.Gateway(forger), r.Gateway(delayed(900*time.Millisecond)))
			var calls sync.WaitGroup
			for range 2 {
				calls.Go(func() { assert.False(r, isFooled(r, c, forged), name) })
			}
			calls.Wait()
			require.NoError(r, c.Verifier().Err())
		})
	}
}

// longWinded answers so to a request for a proof that would carry any change of signers.
func (r *rig) longWinded(answer func(http.ResponseWriter, *http.Request)) clienttest.Trick {
	all := r.surveyed(r.honest).Verifier().KnownSigners()
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		query := request.URL.Query()
		return query.Has("proof") && query.Get(api.KnownSignersParam) != all && always(answer)(w, request, honest)
	}
}

func tooLarge(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, strings.Repeat(",", 200_000))
}

func TestRetiredKeysOfAnySetFoolNoNewClientWhoseHonestGatewayCannotSendAWholeProof(t *testing.T) {
	for _, answer := range []func(http.ResponseWriter, *http.Request){tooLarge, hanging} {
		for _, stolen := range []uint64{0, 1, 3} {
			for _, deadline := range []time.Duration{time.Minute, 400 * time.Millisecond} {
				onPaper(t, func(r *rig) {
					for generation := range stolen {
						r.handOver(generation + 1)
					}
					fork := r.Fork(r.Seal())
					fork.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 500}))
					r.handOver(stolen + 1)
					r.handOver(stolen + 2)
					r.Seal()
					c := r.connect(r.showing(fork), r.Gateway(r.longWinded(answer)))
					account, err := c.Account(r.within(deadline), shop)
					for tries := 0; err != nil && tries < 20; tries++ {
						account, err = c.Account(r.within(deadline), shop)
					}
					require.NoError(r, err)
					require.EqualValues(r, clienttest.Opening, account.Balance)
				})
			}
		}
	}
}

func TestAnHonestGatewayThatBeginsEachReplyJustInTimeIsHeardOut(t *testing.T) {
	onPaper(t, func(r *rig) {
		forger, _ := r.forging()
		longWinded := r.longWinded(tooLarge)
		c := r.connect(r.Gateway(forger), r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return delayed(900*time.Millisecond)(w, request, honest) || longWinded(w, request, honest)
		}))
		require.EqualValues(r, clienttest.Opening, must(c.Account(r.minute(), shop)).Balance)
	})
}

func TestAForgedSwitchStopsANewClientWhoseHonestGatewayCannotSendAWholeProof(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		r.Seal()
		fork := r.Fork(0)
		fork.SetSigners(ledgertest.NewSigners(666, 1))
		fork.Seal()
		_, err := r.connect(r.showing(fork), r.Gateway(r.longWinded(tooLarge))).Account(r.minute(), shop)
		require.ErrorIs(r, err, ledger.ErrConflict)
	})
}

func TestAGatewayThatShowsOneTrueChangeAndThenHangsCostsOneSecondMore(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		r.handOver(2)
		r.Seal()
		c := r.connect(r.honest, r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if !request.URL.Query().Has("limit") {
				return always(hanging)(w, request, honest)
			}
			request.URL.RawQuery = "limit=1" // the first change, again and again
			return false
		}))
		require.Equal(r, 2*time.Second, timed(func() { must(c.Account(r.minute(), shop)) }))
	})
}

func TestAForgedSwitchStopsANewClientBeforeItBelievesAnything(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		fork := r.Fork(0)
		fork.SetSigners(ledgertest.NewSigners(666, 1))
		_, err := r.connect(r.showing(fork), r.honest).Account(r.minute(), shop)
		require.ErrorIs(r, err, ledger.ErrConflict)
		outcome := r.submit(r.connect(r.showing(fork), r.honest), r.paying(0, 0))
		require.Contains(r, outcome.Reason, "two histories")
	})
}

func TestEveryGatewayIsAskedAgainAndSoonerIfOneDidNotAnswer(t *testing.T) {
	for after, atFirst := range map[time.Duration]clienttest.Trick{10 * time.Minute: nil, time.Minute: beingDown} {
		onPaper(t, func(r *rig) {
			first, second := r.Gateway(nil), r.Gateway(atFirst)
			c := r.connect(first, second)
			must(c.Account(r.minute(), shop))
			time.Sleep(after - time.Second)
			must(c.Account(r.minute(), shop))
			require.Len(r, second.Heard(), 1)

			time.Sleep(time.Second)
			forger, _ := r.forging()
			first.Play(forger)
			second.Play(nil)
			require.EqualValues(r, clienttest.Opening, must(c.Account(r.minute(), shop)).Balance)
		})
	}
}

func TestAGatewayThatHangsCostsOneCallOfABusyClientOneSecond(t *testing.T) {
	onPaper(t, func(r *rig) {
		c := r.connect(r.honest, r.Gateway(always(hanging)))
		read := func() { must(c.Account(r.minute(), shop)) }
		require.Equal(r, []time.Duration{time.Second, 0}, []time.Duration{timed(read), timed(read)})
		time.Sleep(time.Minute)
		var calls sync.WaitGroup
		var waited atomic.Int64
		for range 5 {
			calls.Go(func() { waited.Add(int64(timed(read))) })
		}
		calls.Wait()
		require.EqualValues(r, time.Second, waited.Load())
	})
}

func TestCallsWithShortDeadlinesShareTheWaitForAGatewayThatHangs(t *testing.T) {
	onPaper(t, func(r *rig) {
		c := r.connect(r.honest, r.Gateway(always(hanging)))
		for range 2 {
			_, err := c.Account(r.within(400*time.Millisecond), shop)
			require.ErrorIs(r, err, context.DeadlineExceeded)
		}
		must(c.Account(r.within(400*time.Millisecond), shop))
	})
}

func TestALiarThatAnswersJustBeforeEachDeadlineCannotUseUpTheSurveysTime(t *testing.T) {
	for _, honestDelay := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		onPaper(t, func(r *rig) {
			forger, _ := r.forging()
			c := r.connect(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return delayed(250*time.Millisecond)(w, request, honest) || forger(w, request, honest)
			}), r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if strings.HasPrefix(request.URL.Path, "/v1/accounts/") { // so only a survey can learn from it
					w.WriteHeader(http.StatusBadGateway)
					return true
				}
				return delayed(honestDelay)(w, request, honest)
			}))
			for range 30 {
				if account, err := c.Account(r.within(300*time.Millisecond), shop); err == nil {
					require.EqualValues(r, clienttest.Opening, account.Balance)
				}
			}
			require.NotEmpty(r, c.Verifier().Lineage())
		})
	}
}

func TestOnASlowLinkTheOtherGatewaysGetLonger(t *testing.T) {
	onPaper(t, func(r *rig) {
		forger, _ := r.forging()
		c := r.connect(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return delayed(time.Second)(w, request, honest) || forger(w, request, honest)
		}), r.Gateway(delayed(2*time.Second)))
		require.EqualValues(r, clienttest.Opening, must(c.Account(r.minute(), shop)).Balance)
	})
}

func TestABlockThatComesDuringASurveyCostsTheFirstGatewayNoClient(t *testing.T) {
	onPaper(t, func(r *rig) {
		second := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			time.Sleep(time.Millisecond) // until the first has answered
			r.Seal()
			return giving("00000000ffffffff-")(w, request, honest)
		})
		c, failures := r.watching(r.honest, second)
		require.EqualValues(r, 1, must(c.Account(r.minute(), shop)).Height)
		require.Empty(r, unsurveyed(second))
		require.Empty(r, failures)
		require.Empty(r, c.Token(), "a gateway that is only surveyed cannot hand out a false token")
	})
}
