package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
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

// having plays an honest gateway that has a chain up to a height, with read tokens as real gateways have them. Its
// streams give one event, whose id is the token and the next place.
func having(chain *clienttest.Network, height uint64) clienttest.Trick {
	token := fmt.Sprintf("%016x-", height)
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		w.Header().Set(api.SeenHeader, token)
		shown, place, _ := strings.Cut(request.URL.Query().Get("last_event_id"), ".")
		next, _ := strconv.ParseUint(place, 16, 64)
		switch {
		case api.Newer(token, api.Newer(shown, request.Header.Get(api.SeenHeader))) != token || next > (height+1)<<24:
			clienttest.Reply(w, api.NewProblem(api.CodeBehind, "it has not seen that much"))
		case request.URL.Path == "/v1/events":
			_, _ = fmt.Fprintf(w, "id: %s.%x\nevent: block\ndata: {}\n\n", token, (height+1)<<24)
		default:
			chain.ServeHTTP(w, request)
		}
		return true
	}
}

// giving answers truly, with a token of its own choice.
func giving(token string) clienttest.Trick {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
		w.Header().Set(api.SeenHeader, token)
		return false
	}
}

// Both gateways are honest. One is two blocks behind, and the other is overloaded for three seconds.
func TestAGatewayThatLagsCannotUnproveAnything(t *testing.T) {
	const newcomer = 100
	for name, test := range map[string]func(*rig, *client.Client, ledger.Transfer){
		"a balance": func(r *rig, c *client.Client, _ ledger.Transfer) {
			r.pays(c.NewWallet(ledger.DevKey(newcomer), nil), five)
		},
		"a confirmation": func(r *rig, c *client.Client, paid ledger.Transfer) {
			require.Equal(r, client.Confirmed, must(c.Check(r.minute(), paid)).Status)
		},
		"a receipt": func(r *rig, c *client.Client, paid ledger.Transfer) {
			must(c.Receipt(r.minute(), paid.ID(r.Genesis.ChainID()), ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onBothPapers(t, func(r *rig) {
				lagging := r.Gateway(having(r.Fork(r.Seal()), 1))
				r.Seal(r.sign(0, ledger.Payment{To: dev(newcomer), Amount: 500}))
				paid := r.paying(newcomer, 0)
				r.Seal(paid)
				fresh := r.Gateway(nil) // it gives no token, so only its proofs say how far the chain is
				c := r.connect(fresh, lagging)
				require.Equal(r, client.Confirmed, must(c.Check(r.minute(), paid)).Status)

				fresh.Play(always(refusing(api.CodeOverloaded, "1")))
				time.AfterFunc(3*time.Second, func() { fresh.Play(nil) })
				test(r, c, paid)
			})
		})
	}
}

func TestATokenFromTheFutureCostsOneWaitAndEndsNoRead(t *testing.T) {
	for _, token := range []string{"00000000ffffffff-", "00000000ffffffff-ffff"} {
		for _, read := range []func(*rig, *client.Client) error{
			func(r *rig, c *client.Client) error { _, err := c.Account(r.minute(), shop); return err },
			func(r *rig, c *client.Client) error { _, err := c.Status(r.minute()); return err },
		} {
			onPaper(t, func(r *rig) {
				liar := r.Gateway(giving(token))
				c := r.connect(liar, r.Gateway(having(r.Network, r.Seal())))
				require.NoError(r, read(r, c))
				liar.Play(always(hanging))
				began := time.Now()
				require.NoError(r, read(r, c))
				require.WithinRange(r, time.Now(), began.Add(10*time.Second), began.Add(25*time.Second))
				began = time.Now()
				require.NoError(r, read(r, c))
				require.Equal(r, began, time.Now())
			})
		}
	}
}

func TestACheckOfATransferIsHeldToWhatTheClientHasSeen(t *testing.T) {
	onPaper(t, func(r *rig) {
		paid := r.paying(1, 0)
		r.Seal(paid)
		g := r.Gateway(nil)
		config := r.config(g)
		config.Token = "0000000000000001-ff"
		require.True(r, must(must(client.New(config)).Check(r.minute(), paid)).Paid())
		require.Equal(r, config.Token, g.Heard()[0].Header.Get(api.SeenHeader))
	})
}

func TestACheckOfATransferThatWasPaidAtAnotherFeeIsHeldToWhatTheClientHasSeen(t *testing.T) {
	onPaper(t, func(r *rig) {
		payment := ledger.Payment{To: shop, Amount: 5, Tag: ledger.NewTag()}
		first := r.sign(1, payment)
		payment.Fee++
		r.Seal(r.sign(1, payment))
		g := r.Gateway(nil)
		config := r.config(g)
		config.Token = "0000000000000001-ff"
		require.True(r, must(must(client.New(config)).Check(r.minute(), first)).Paid())
		heard := g.Heard()
		require.True(r, strings.HasSuffix(heard[len(heard)-1].URL.Path, "/receipt"))
		require.Equal(r, config.Token, heard[len(heard)-1].Header.Get(api.SeenHeader))
	})
}

func TestASavedHeightIsAFloorAndNoToken(t *testing.T) {
	onPaper(t, func(r *rig) {
		behind := r.Gateway(having(r.Fork(r.Seal()), 1))
		config := r.config(behind, r.Gateway(having(r.Network, r.Seal())))
		config.Height = 2
		require.EqualValues(r, 2, must(must(client.New(config)).Status(r.minute())).Height)
		require.Empty(r, behind.Heard()[0].Header.Get(api.SeenHeader))
	})
}

func TestCallsWithShortDeadlinesGetPastATokenFromTheFuture(t *testing.T) {
	onPaper(t, func(r *rig) {
		config := r.config(r.Gateway(having(r.Network, r.Seal())))
		config.Token = "00000000ffffffff-ff"
		c := must(client.New(config))
		time.Sleep(10 * time.Second)
		must(c.Status(r.within(time.Second)))
		require.Equal(r, "0000000000000001-", c.Token())
	})
}

func TestATrueTokenIsNeverGivenUpForAnOlderState(t *testing.T) {
	onPaper(t, func(r *rig) {
		old := having(r.Fork(r.Seal()), 1)
		cutOff := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if request.Header.Get(api.SeenHeader) == "" && request.URL.Path != "/v1/status" {
				return always(refusing(api.CodeBehind, ""))(w, request, honest)
			}
			return old(w, request, honest)
		})
		fresh := r.Gateway(having(r.Network, r.Seal()))
		shown, proven := r.connect(fresh, cutOff), r.connect(fresh, r.Gateway(old))
		must(shown.Status(r.minute()))
		must(proven.Account(r.minute(), shop))
		fresh.Play(always(hanging))
		for _, c := range []*client.Client{shown, proven} {
			_, err := c.Status(r.minute())
			require.ErrorIs(r, err, context.DeadlineExceeded)
		}
	})
}

// The second gateway has every block, so it answers a read of a balance with no token. But it has lost its base node.
func TestATrueTokenIsNeverGivenUpForLessOfTheBaseChain(t *testing.T) {
	for _, token := range []string{"0000000000000001-9", "00000000ffffffff-9"} { // a liar may have added to its height
		onPaper(t, func(r *rig) {
			fresh := r.Gateway(giving(token))
			c := r.connect(fresh, r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if strings.HasSuffix(request.Header.Get(api.SeenHeader), "-9") {
					return always(refusing(api.CodeBehind, ""))(w, request, honest)
				}
				w.Header().Set(api.SeenHeader, "0000000000000001-5")
				return clienttest.Editing("/status", func(s *api.Status) { s.BaseLags = true })(w, request, honest)
			}))
			must(c.Status(r.minute()))
			fresh.Play(always(hanging))
			_, err := c.Status(r.minute())
			require.ErrorIs(r, err, context.DeadlineExceeded)
		})
	}
}

// reading plays an honest gateway that has block 1, and so much of the base chain.
func reading(r *rig, work int, status string) clienttest.Trick {
	return readingAt(r, 1, work, 1, status)
}

// readingAt is reading for a gateway whose token has any height, and whose blocks have that status up to a given one.
func readingAt(r *rig, height uint64, work int, upTo uint64, status string) clienttest.Trick {
	token := fmt.Sprintf("%016x-%x", height, work)
	chain := api.Status{ChainID: r.Genesis.ChainID().String(), Height: height}
	if status != api.Confirmed {
		chain.AnchoredHeight = upTo
	}
	if status == api.Final {
		chain.FinalHeight = upTo
	}
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		w.Header().Set(api.SeenHeader, token)
		seen := api.Newer(request.Header.Get(api.SeenHeader), api.TokenOf(request.URL.Query().Get("last_event_id")))
		switch path := request.URL.Path; {
		case api.Newer(token, seen) != token:
			clienttest.Reply(w, api.NewProblem(api.CodeBehind, "it has not seen that much"))
		case path == "/v1/events":
			_, _ = fmt.Fprintf(w, "id: %s.2000000\nevent: block\ndata: {\"height\":1,\"status\":%q}\n\n", token, status)
		case strings.HasSuffix(path, "/transfers"):
			clienttest.Reply(w, api.History{Transfers: []api.Transfer{{Height: 1, Status: status}}})
		default:
			clienttest.Reply(w, chain)
		}
		return true
	}
}

// The second gateway's base node answers, and the signers read it too. So it does not know that it lags. A liar may
// have added a false height to the first one's token, which must then not outlast what has been shown.
func TestAGatewayWhoseBaseNodeHasLostItsPeersTakesNoStatusBack(t *testing.T) {
	for name, read := range map[string]func(*rig, *client.Client) error{
		"status": func(r *rig, c *client.Client) error { _, err := c.Status(r.minute()); return err },
		"history": func(r *rig, c *client.Client) error {
			_, err := c.History(r.minute(), shop, client.HistoryQuery{})
			return err
		},
		"events": func(r *rig, c *client.Client) (err error) {
			for _, err = range c.Events(r.minute(), client.Subscription{}) {
				break
			}
			return err
		},
	} {
		for shown, lower := range map[string]string{api.Final: api.Anchored, api.Anchored: api.Confirmed} {
			for height, enoughWork := range map[uint64]int{1: 9, 0xffffffff: 6} {
				onPaper(t, func(r *rig) {
					ahead, behind := r.Gateway(readingAt(r, height, 9, 1, shown)), r.Gateway(reading(r, 5, lower))
					c := r.connect(ahead, behind)
					require.NoError(r, read(r, c))
					ahead.Play(always(hanging))
					require.ErrorIs(r, read(r, c), context.DeadlineExceeded, "%s took %s back", name, shown)
					behind.Play(reading(r, enoughWork, shown))
					require.NoError(r, read(r, c))
				})
			}
		}
	}
}

// The first gateway may be honest and ahead, or lie about the work. Only base blocks that were mined since can tell.
func TestATokensWorkIsGivenUpExactlyWhenAYoungerBlockIsFinal(t *testing.T) {
	onPaper(t, func(r *rig) {
		first, second := r.Gateway(nil), r.Gateway(nil)
		c := r.connect(first, second)
		for _, height := range []uint64{10, 20} { // the first token comes true, and its wait does not count for the next
			work := int(height) * 10
			first.Play(readingAt(r, height-1, work, 1, api.Final))
			second.Play(always(hanging))
			must(c.Status(r.minute()))
			first.Play(always(hanging))
			for _, lagging := range []clienttest.Trick{
				readingAt(r, 0xffffffff, work-9, height-9, api.Final), // a liar that shares its address
				readingAt(r, height, work-9, height-9, api.Final),
				readingAt(r, height+5, work-8, height, api.Final),
				readingAt(r, height+5, work-7, height+1, api.Anchored),
			} {
				second.Play(lagging)
				_, err := c.Status(r.minute())
				require.ErrorIs(r, err, context.DeadlineExceeded, "it was shown less of the base chain")
			}
			time.AfterFunc(20*time.Second, func() { second.Play(readingAt(r, height+5, max(work-6, 100), height+1, api.Final)) })
			must(c.Status(r.within(45 * time.Second)))
		}

		r.Log("The second token was false, so the client knows that a gateway lies.")
		first.Play(readingAt(r, 25, 300, 1, api.Final))
		second.Play(always(hanging))
		must(c.Status(r.minute()))
		first.Play(always(hanging))
		second.Play(readingAt(r, 25, 250, 21, api.Final))
		must(c.Status(r.within(25 * time.Second)))
	})
}

// The liar's replies have a token and nothing else, so every call goes on to the honest gateway, and then back to the liar.
func TestALiarThatRepeatsOrRaisesItsTokenEndsNoReadAndNoStream(t *testing.T) {
	for _, format := range []string{"00000000ffff%04x-", "0000000000000001-ffff%04x"} {
		for _, step := range []int64{0, 1} {
			for _, way := range []string{"a read with no token", "a read with the lie", "a stream"} {
				onPaper(t, func(r *rig) {
					var lies atomic.Int64
					began := time.Now()
					c := r.connect(r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
						w.Header().Set(api.SeenHeader, fmt.Sprintf(format, lies.Add(step)))
					})), r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
						height := 1 + uint64(time.Since(began)/time.Second)
						return readingAt(r, height, 5, height, api.Final)(w, request, honest)
					}))
					if way == "a read with the lie" {
						_, err := c.Status(r.within(time.Second)) // so that the next call begins with the lie
						require.Error(r, err)
					}
					if way != "a stream" {
						must(c.Status(r.minute()))
						must(c.Status(r.within(time.Second))) // the lie has gone from the client, and not only from that call
						return
					}
					for _, err := range c.Events(r.minute(), client.Subscription{}) {
						require.NoError(r, err)
						break
					}
				})
			}
		}
	}
}

// A read gives up the lie that the stream began with, before the stream gets to test it.
func TestALiarThatLowersItsTokenEndsNoStream(t *testing.T) {
	var lies atomic.Int64
	streamPastALiar(t, func(int64) string { return fmt.Sprintf("%016x-", 0xffffffff-lies.Add(1)) })
	streamPastALiar(t, func(int64) string { return fmt.Sprintf("0000000000000001-%x", 0xffffffff-lies.Add(1)) })
	streamPastALiar(t, func(seconds int64) string {
		if seconds < 5 {
			return "00000000ffffffff-"
		}
		return fmt.Sprintf("%016x-", seconds+9)
	})
}

// At every lap of the stream a read gives up the lie first, and the liar then puts in a lower one.
func TestALiarThatLowersItsWorkHoldsNoStreamOfABusyClient(t *testing.T) {
	onPaper(t, func(r *rig) {
		var lies atomic.Int64
		var c *client.Client
		began, reading := time.Now(), false
		liar := r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(api.SeenHeader, fmt.Sprintf("0000000000000001-%x", 0xffffffff-lies.Add(1)))
		}))
		honest := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			height := 1 + uint64(time.Since(began)/time.Second)
			return readingAt(r, height, 5, height, api.Final)(w, request, honest)
		})
		config := r.config(liar, honest)
		config.OnError = func(gateway string, _ error) {
			if gateway == honest.URL && !reading {
				reading = true
				must(c.Status(r.minute()))
				reading = false
			}
		}
		c, reading = must(client.New(config)), true
		_, err := c.Status(r.within(time.Second))
		require.Error(r, err)
		reading = false
		for _, err := range c.Events(r.within(2*time.Minute), client.Subscription{}) {
			require.NoError(r, err)
			break
		}
	})
}

func streamPastALiar(t *testing.T, tokenAt func(seconds int64) string) {
	onPaper(t, func(r *rig) {
		began := time.Now()
		c := r.connect(r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(api.SeenHeader, tokenAt(int64(time.Since(began)/time.Second)))
		})), r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if request.URL.Path == "/v1/events" && time.Since(began) < 20*time.Second {
				refusing(api.CodeOverloaded, "")(w, request)
				return true
			}
			height := 1 + uint64(time.Since(began)/time.Second)
			return readingAt(r, height, 5, height, api.Final)(w, request, honest)
		}))
		_, err := c.Status(r.within(time.Second))
		require.Error(r, err)
		read, ctx := make(chan error, 1), r.minute()
		go func() {
			_, err := c.Status(ctx)
			read <- err
		}()
		for _, err := range c.Events(ctx, client.Subscription{}) {
			require.NoError(r, err)
			break
		}
		require.NoError(r, <-read)
	})
}

func TestASavedTokensWorkIsGivenUpOnlyOnceItsBlocksAreFinal(t *testing.T) {
	const saved = "0000000000000001-9"
	for _, start := range [][2]string{{saved, ""}, {"", saved + ".2000000"}} {
		onPaper(t, func(r *rig) {
			behind := r.Gateway(reading(r, 5, api.Anchored))
			liar := r.Gateway(nil)
			liar.Play(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
				liar.Play(always(hanging))
				w.Header().Set(api.SeenHeader, "00000000ffffffff-") // with a true height, the work would be kept for longer
				_, _ = fmt.Fprint(w, "id: 00000000ffffffff-9.2000000\nevent: tenure\ndata: {}\n\n")
				return true
			})
			config := r.config(liar, behind)
			config.Token = start[0]
			time.AfterFunc(30*time.Second, func() { behind.Play(reading(r, 6, api.Final)) })
			for event, err := range must(client.New(config)).Events(r.minute(), client.Subscription{After: start[1]}) {
				require.NoError(r, err)
				if event.Name == api.EventBlock {
					require.Contains(r, string(event.Data), api.Final)
					break
				}
			}
		})
	}
}

// Each of the liar's tokens has come true by the time that it is tested.
func TestALiarThatKeepsItsTokenALittleAheadEndsNoReadAndNoStream(t *testing.T) {
	for _, ahead := range [][2]uint64{{8, 0}, {0, 8}} {
		onPaper(t, func(r *rig) {
			began := time.Now()
			age := func() uint64 { return 1 + uint64(time.Since(began)/time.Second) }
			c := r.connect(r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(api.SeenHeader, fmt.Sprintf("%016x-%x", age()+ahead[0], age()+ahead[1]))
			})), r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return readingAt(r, age(), int(age()), 1, api.Final)(w, request, honest)
			}))
			for _, err := range c.Events(r.minute(), client.Subscription{}) {
				require.NoError(r, err)
				break
			}
			must(c.Status(r.minute()))
		})
	}
}

// An earlier call was refused for a token that has come true. This call began after more had been shown.
func TestACallIsHeldToAllThatWasShownBeforeItBegan(t *testing.T) {
	for _, newer := range [][2]int{{3, 5}, {2, 9}} {
		onPaper(t, func(r *rig) {
			first, second := r.Gateway(readingAt(r, 2, 5, 0, api.Final)), r.Gateway(readingAt(r, 1, 5, 0, api.Final))
			c := r.connect(first, second)
			must(c.Status(r.minute()))
			first.Play(always(refusing(api.CodeOverloaded, "")))
			_, err := c.Status(r.within(time.Second))
			require.Error(r, err)
			first.Play(readingAt(r, uint64(newer[0]), newer[1], 0, api.Final))
			must(c.Status(r.minute()))
			first.Play(always(refusing(api.CodeOverloaded, "")))
			second.Play(readingAt(r, 2, 5, 0, api.Final))
			time.Sleep(5 * time.Second)
			_, err = c.Status(r.within(9 * time.Second))
			require.ErrorIs(r, err, context.DeadlineExceeded)
		})
	}
}

// The height is true. The work comes from a saved token, a saved event's id, or a status that also has a false final height.
func TestAStreamGetsPastFalseWorkOnceAYoungerBlockIsFinal(t *testing.T) {
	const token = "0000000000000001-9"
	for _, source := range []string{"token", "id", "status"} {
		onPaper(t, func(r *rig) {
			g, from := r.Gateway(readingAt(r, 1, 9, 1<<30, api.Final)), client.Subscription{}
			config := r.config(g)
			switch source {
			case "token":
				config.Token = token
			case "id":
				from.After = token + ".2000000"
			}
			c, began := must(client.New(config)), time.Now()
			if source == "status" {
				must(c.Status(r.minute()))
			}
			g.Play(reading(r, 5, api.Final))
			time.AfterFunc(30*time.Second, func() { g.Play(readingAt(r, 2, 6, 2, api.Final)) })
			for _, err := range c.Events(r.minute(), from) {
				require.NoError(r, err, source)
				break
			}
			require.WithinRange(r, time.Now(), began.Add(30*time.Second), began.Add(45*time.Second), source)
		})
	}
}

func TestAFinalHeightFromTheFutureEndsNoRead(t *testing.T) {
	for _, token := range []string{"00000000ffffffff-5", "00000000ffffffff-ffff"} {
		onPaper(t, func(r *rig) {
			liar := r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(api.SeenHeader, token)
				clienttest.Reply(w, api.Status{ChainID: r.Genesis.ChainID().String(), FinalHeight: 1 << 30})
			}))
			c := r.connect(liar, r.Gateway(reading(r, 5, api.Final)))
			must(c.Status(r.minute()))
			liar.Play(always(hanging))
			require.EqualValues(r, 1, must(c.Status(r.minute())).FinalHeight)
		})
	}
}

// Its balances are served all the while, and each raises the height of its token. Blocks here become final at once.
func TestABusyClientGetsPastFalseWorkInItsToken(t *testing.T) {
	onPaper(t, func(r *rig) {
		liar := r.Gateway(giving("0000000000000001-ffff"))
		c := r.connect(liar, r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			if strings.HasSuffix(request.Header.Get(api.SeenHeader), "-ffff") && request.URL.Path == "/v1/status" {
				return always(refusing(api.CodeBehind, ""))(w, request, honest)
			}
			height := r.Seal()
			if request.URL.Path == "/v1/status" {
				return readingAt(r, height, 5, height, api.Final)(w, request, honest)
			}
			return giving(fmt.Sprintf("%016x-5", height))(w, request, honest)
		}))
		_, err := c.Status(r.minute())
		require.NoError(r, err)
		liar.Play(always(refusing(api.CodeOverloaded, "")))
		for range 15 {
			must(c.Account(r.minute(), shop))
			_, err = c.Status(r.within(time.Second))
		}
		require.NoError(r, err)
	})
}

func TestAnEventFromTheFutureEndsNoStream(t *testing.T) {
	for _, id := range []string{"00000000ffffffff-.2000000", "0000000000000001-.999000000"} {
		onPaper(t, func(r *rig) {
			liar := r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = fmt.Fprintf(w, "id: %s\nevent: block\ndata: {}\n\n", id)
			}))
			for event, err := range r.connect(liar, r.Gateway(having(r.Network, r.Seal()))).Events(r.minute(), client.Subscription{}) {
				require.NoError(r, err)
				liar.Play(always(hanging))
				if event.ID != id {
					break
				}
			}
		})
	}
}

func TestADeadGatewayHoldsUpNoCallAboutAnAccountThatWasNeverPaid(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(0, 3)
		c := r.connect(r.Gateway(always(hanging)), r.honest)
		unfunded := r.sign(101, ledger.Payment{To: shop, Amount: 5, ValidUntil: 1})
		outcome, err := c.Check(r.minute(), unfunded)
		require.Equal(r, []any{client.Pending, nil}, []any{outcome.Status, err})

		time.AfterFunc(10*time.Second, func() { r.Seal(r.paying(1, 0)) })
		outcomes := must(c.Submit(r.minute(), []ledger.Transfer{unfunded, r.paying(1, 1)}, client.Options{}))
		require.True(r, outcomes[1].Paid(), "another sender's transfer in the same call is seen through")

		wallet := c.NewWallet(ledger.DevKey(0), nil)
		_, err = wallet.Send(r.minute(), client.Payment{To: marketStall, Amount: 2}, client.Options{})
		require.ErrorIs(r, err, client.ErrBelowReserve)
		time.AfterFunc(10*time.Second, func() { _, _ = wallet.Send(r.Context(), client.Payment{To: marketStall, Amount: 7}, client.Options{}) })
		amounts, _, err := r.creditAll(c, marketStall, client.Cursor{}, "")
		require.Equal(r, []any{[]uint64{7}, nil}, []any{amounts, err})
		require.True(r, must(c.Statement(r.minute(), marketStall, client.Period{})).Complete)
	})
}

// Both gateways are honest. The second is current, but lacks a block that another call has just been shown.
func TestAStreamKeepsItsPlaceAtAGatewayThatOnlyLacksANewerToken(t *testing.T) {
	onPaper(t, func(r *rig) {
		first, second := r.Gateway(having(r.Network, r.Seal())), r.Gateway(having(r.Network, 1))
		c, events := r.connect(first, second), 0
		for _, err := range c.Events(r.minute(), client.Subscription{}) {
			require.NoError(r, err)
			if events++; events == 2 {
				break
			}
			first.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if request.URL.Path == "/v1/events" {
					return always(refusing(api.CodeOverloaded, ""))(w, request, honest)
				}
				return having(r.Network, 2)(w, request, honest)
			})
			time.AfterFunc(time.Millisecond, func() { must(c.Status(r.Context())) })
			time.AfterFunc(17*time.Second, func() { second.Play(having(r.Network, 2)) })
		}
		heard := second.Heard()
		require.True(r, strings.HasSuffix(heard[len(heard)-1].URL.Query().Get("last_event_id"), ".2000000"), "it resumes after its last event")
	})
}

// Two honest gateways share an address. One is current and gets the reads, and the other is behind and gets the streams.
func TestAStreamKeepsItsPlaceBehindALoadBalancer(t *testing.T) {
	onPaper(t, func(r *rig) {
		current := having(r.Network, r.Seal())
		balancer, events := r.Gateway(current), 0
		for _, err := range r.connect(balancer).Events(r.minute(), client.Subscription{}) {
			require.NoError(r, err)
			if events++; events == 2 {
				break
			}
			balancer.Play(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if request.URL.Path == "/v1/events" {
					return always(refusing(api.CodeBehind, ""))(w, request, honest)
				}
				return current(w, request, honest)
			})
			time.AfterFunc(30*time.Second, func() { balancer.Play(current) })
		}
		heard := balancer.Heard()
		require.True(r, strings.HasSuffix(heard[len(heard)-1].URL.Query().Get("last_event_id"), ".2000000"), "it resumes after its last event")
	})
}

func TestStreamsWithShortDeadlinesGetPastARisingFalseToken(t *testing.T) {
	onPaper(t, func(r *rig) {
		var lies atomic.Int64
		c := r.connect(r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(api.SeenHeader, fmt.Sprintf("00000000ffff%04x-", lies.Add(1)))
		})), r.Gateway(reading(r, 5, api.Final)))
		_, err := c.Status(r.within(time.Second))
		require.Error(r, err)
		for tries := 0; err != nil && tries < 20; tries++ {
			for _, err = range c.Events(r.within(5*time.Second), client.Subscription{}) {
				break
			}
		}
		require.NoError(r, err)
	})
}
