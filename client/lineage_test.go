package client_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (r *rig) handOver(generation uint64) { r.SetSigners(ledgertest.NewSigners(generation, 1)) }

// showing returns a gateway that serves another history.
func (r *rig) showing(fork *clienttest.Network) *clienttest.Gateway {
	return r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		fork.ServeHTTP(w, request)
		return true
	})
}

// turncoat is honest while a new client proves an account, and then plays a trick.
func (r *rig) turncoat(trick clienttest.Trick) *client.Client {
	g := r.Gateway(nil)
	c := r.connect(g)
	must(c.Account(r.minute(), shop))
	g.Play(trick)
	return c
}

func (r *rig) caching(file string, gateway *clienttest.Gateway, trusted []byte) *client.Client {
	config := r.config(gateway)
	config.SignerCache, config.TrustedSigners = client.SignerFile(file), trusted
	return must(client.New(config))
}

func firstIncoming(r *rig, c *client.Client) (receipt *client.Receipt, err error) {
	for receipt, err = range c.Incoming(r.minute(), shop, client.Cursor{}, client.Confirmed) {
		break
	}
	return receipt, err
}

func TestAClientThatSawKeysRetireDoesNotBelieveTheirForger(t *testing.T) {
	for emptyBlocks := range 3 { // so that the forgery lies below, at and above the switch block
		onPaper(t, func(r *rig) {
			r.Seal()
			r.handOver(1)
			fork, forged := r.Fork(0), r.sign(1, ledger.Payment{To: shop, Amount: spendable})
			for range emptyBlocks {
				fork.Seal()
			}
			fork.Seal(forged)
			require.Equal(r, forged, must(firstIncoming(r, r.connect(r.showing(fork)))).Transfer, "the genesis alone is no defence")

			c := r.turncoat(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				fork.ServeHTTP(w, request)
				return true
			})
			_, incomingErr := firstIncoming(r, c)
			_, receiptErr := c.Receipt(r.minute(), forged.ID(r.Genesis.ChainID()), "")
			_, accountErr := c.Account(r.minute(), shop)
			_, settingsErr := c.Settings(r.minute())
			for _, err := range []error{incomingErr, receiptErr, accountErr, settingsErr} {
				require.ErrorContains(r, err, "retired")
			}
			require.Equal(r, client.Pending, r.submit(c, forged).Status)
		})
	}
}

func TestAnyGatewayRenewsAReceiptWhoseSignersHaveRetired(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		c := r.connect(r.honest)
		paid := r.pays(c.NewWallet(ledger.DevKey(0), nil), five)
		r.handOver(1)
		r.handOver(2)
		r.Seal()
		account := must(c.Account(r.minute(), shop))
		_, err := c.Verifier().Receipt(paid.Receipt.Proof)
		require.ErrorIs(r, err, ledger.ErrRetired)

		// Though the gateway leaves the switches out, what the client hands on holds from the genesis alone.
		for _, renewed := range []*client.Receipt{must(c.Receipt(r.minute(), paid.ID, "")), must(firstIncoming(r, c))} {
			must(c.Verifier().Receipt(renewed.Proof))
			must(renewed.Proof.Verify(r.Genesis))
		}
		for _, proof := range []*ledger.BalanceProof{account.Proof, must(c.Account(r.minute(), shop)).Proof} {
			_, _, err = proof.Verify(r.Genesis, shop)
			require.NoError(r, err)
		}
	})
}

func TestANewClientThatMeetsTheForgerFirstStopsAtTheTrueSwitch(t *testing.T) {
	for _, forgesASwitch := range []bool{false, true} {
		onBothPapers(t, func(r *rig) {
			r.handOver(1)
			r.Seal()
			fork := r.Fork(0)
			for range 5 { // which puts the true chain below the floor
				fork.Seal()
			}
			if forgesASwitch {
				fork.SetSigners(ledgertest.NewSigners(666, 1))
			}
			file, gateway := filepath.Join(r.TempDir(), "new", "signers"), r.showing(fork)
			c := r.caching(file, gateway, nil)
			must(c.Account(r.minute(), shop))
			gateway.Play(nil)
			began := time.Now()
			_, err := c.Account(r.minute(), shop)
			require.ErrorIs(r, err, ledger.ErrConflict)

			restarted := r.caching(file, r.showing(fork), nil)
			_, accountErr := restarted.Account(r.minute(), shop)
			_, sendErr := restarted.NewWallet(ledger.DevKey(0), nil).Send(r.minute(), five, client.Options{})
			_, submitErr := restarted.Submit(r.minute(), []ledger.Transfer{r.sign(1, ledger.Payment{To: shop, Amount: 1})}, client.Options{})
			for _, err := range []error{accountErr, sendErr, submitErr} {
				require.ErrorIs(r, err, ledger.ErrConflict)
			}
			require.Zero(r, time.Since(began), "it says so at once")

			shipped := r.turncoat(nil).Verifier().Knowledge()
			_, err = r.caching(file, r.showing(fork), shipped).Account(r.minute(), shop)
			require.ErrorContains(r, err, "forged")
			r.pays(r.caching(file, r.honest, shipped).NewWallet(ledger.DevKey(0), nil), five)
		})
	}
}

func TestAListOfSwitchesIsNotTakenFromAmongRivals(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		fork := r.Fork(0)
		fork.SetSigners(ledgertest.NewSigners(666, 1))
		_, err := r.connect(r.honest, r.showing(fork)).NewestSwitches(r.minute())
		require.ErrorIs(r, err, ledger.ErrConflict)

		r.SetPrices(1, 0)
		require.Len(r, must(r.connect(r.showing(r.Fork(1)), r.honest).NewestSwitches(r.minute())), 2)
		_, _, err = r.turncoat(clienttest.Saying(map[string]any{"/signers": api.Signers{}})).Signers(r.minute())
		require.ErrorContains(r, err, "leaves out")
	})
}

func TestAWalletPaysOnUnderLaterRulesThatKeepItsProofs(t *testing.T) {
	under(t, ledger.NewestRuleVersion, func(r *rig) {
		wallet := r.wallet(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.SetSettings(func(s *ledger.Settings) {
			s.RuleVersion, s.More = ledger.NewestRuleVersion+1, append(s.More, 200, 1, 2)
		})
		require.True(r, r.send(wallet, five).Paid())
		_, err := r.connect(r.honest).Settings(r.minute())
		require.NoError(r, err)
		_, err = r.connect(r.honest).Account(r.minute(), shop)
		require.NoError(r, err)
	})
}

func TestAClientStopsAtOnceAtRulesThatItDoesNotKnow(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet, guesser := r.wallet(r.honest), r.connect(r.honest).NewWallet(ledger.DevKey(1), nil)
		require.NoError(r, errors.Join(wallet.Prepare(r.minute()), guesser.Prepare(r.minute())))
		r.SetSettings(func(s *ledger.Settings) { s.RuleVersion, s.More = 99, ledger.More("more") })
		began := time.Now()
		_, settingsErr := r.connect(r.honest).Settings(r.minute())
		_, sendErr := r.wallet(r.honest).Send(r.minute(), five, client.Options{})
		outcome := r.send(wallet, client.Payment{To: shop, Amount: 5, Fee: leastFee})
		require.Equal(r, client.Pending, outcome.Status)
		require.Contains(r, outcome.Reason, "upgrade")
		_, accountErr := r.connect(r.honest).Account(r.minute(), shop)
		_, incomingErr := firstIncoming(r, r.connect(r.honest))
		for _, err := range []error{settingsErr, sendErr, accountErr, incomingErr} {
			require.ErrorIs(r, err, ledger.ErrUnknownRules)
		}
		require.Zero(r, time.Since(began))

		require.Contains(r, r.send(guesser, five).Reason, "upgrade")
		require.Less(r, time.Since(began), 250*time.Millisecond, "a remembered fee is refused first, which costs one pause")
	})
}

func TestSettingsAreProvenByACurrentHeader(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetPrices(1, 0)
		var first api.Settings
		must(r.connect(r.Gateway(clienttest.Editing("/settings", func(s *api.Settings) { first = *s }))).Settings(r.minute()))
		r.SetPrices(2, 0)
		for name, lie := range map[string]func(*api.Settings){
			"older settings":  func(s *api.Settings) { s.Raw = first.Raw },
			"an older header": func(s *api.Settings) { *s = first },
			"an unsigned header": func(s *api.Settings) {
				proof := must(fromHex(s.Proof, ledger.ParseHeaderProof))
				proof.Header.NextSettings = proof.Header.Epoch.Settings
				s.Raw, s.Proof = first.Raw, toHex(proof)
			},
		} {
			g := r.Gateway(nil)
			c := r.connect(g)
			require.EqualValues(r, 2, must(c.Settings(r.within(time.Second))).MinFee) // before an empty block follows the switch
			g.Play(clienttest.Editing("/settings", lie))
			_, err := c.Settings(r.within(time.Second)) // so that no header is refused only for its date
			require.Error(r, err, name)
		}
	})
}

func TestNothingFromBelowAKnownSwitchIsCurrent(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		behind := r.showing(r.Fork(1))
		r.handOver(2)
		c := r.caching(filepath.Join(r.TempDir(), "signers"), behind, r.turncoat(nil).Verifier().Knowledge())
		_, accountErr := c.Account(r.minute(), shop)
		_, settingsErr := c.Settings(r.minute())
		require.ErrorContains(r, accountErr, "retired")
		require.ErrorContains(r, settingsErr, "retired")
	})
}

func TestAWalletTakesOnlyTheSettingsThatItsHeaderNames(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(3, 0)
		bare := clienttest.Editing(dev(0).String(), func(a *api.Account) { a.Settings = "" })
		with := func(trick clienttest.Trick) *clienttest.Gateway {
			return r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				return bare(w, request, honest) || trick(w, request, honest)
			})
		}
		lying := with(clienttest.Editing("/settings", func(s *api.Settings) { s.Raw = toHex(&r.Genesis.Settings) }))
		require.EqualValues(r, 3, r.pays(r.wallet(lying, r.honest), five).Transfer.Fee())
		behind := with(clienttest.Saying(map[string]any{"/settings": api.NewProblem(api.CodeNotFound, "not yet")}))
		err := r.wallet(behind).Prepare(r.minute())
		require.Error(r, err)
		require.False(r, client.IsNotFound(err))
	})
}

// The producer's share of a fee of 100 is 100 in block 1, and 10 after the least fee has risen to 90.
func TestNoGatewayCanHideAChangeOfFeeFromAStatement(t *testing.T) {
	onPaper(t, func(r *rig) {
		producer := r.Genesis.Settings.Standing[0].Key
		r.Seal(r.sign(0, ledger.Payment{To: producer, Amount: 1000, Fee: 100}))
		r.SetPrices(90, 0)
		r.Seal(r.sign(1, ledger.Payment{To: shop, Amount: 1, Fee: 100}))
		r.handOver(1)
		r.Seal(r.sign(2, ledger.Payment{To: producer, Amount: 1000, Fee: 90}))
		earned := func(gateways ...*clienttest.Gateway) (fees []uint64) {
			for _, m := range must(r.connect(gateways...).Statement(r.minute(), producer, client.Period{})).Movements {
				if m.Kind == client.FeesEarned {
					fees = append(fees, m.In)
				}
			}
			return fees
		}
		for name, trick := range map[string]clienttest.Trick{
			"none":             nil,
			"the old settings": clienttest.Editing("/settings", func(s *api.Settings) { s.Raw = toHex(&r.Genesis.Settings) }),
			"the old epoch": clienttest.Editing("/blocks/3", func(b *api.Block) {
				if proof, err := fromHex(b.Proof, ledger.ParseHeaderProof); err == nil {
					proof.Header.Epoch = r.Genesis.Tip().Epoch
					b.Proof = toHex(proof)
				}
			}),
			"another block": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				request.URL.Path = strings.Replace(request.URL.Path, "/blocks/3", "/blocks/1", 1)
				return false
			},
		} {
			require.Equal(r, []uint64{100 - leastFee, 10}, earned(r.Gateway(trick), r.honest), name)
			_, err := r.connect(r.Gateway(trick)).Statement(r.minute(), producer, client.Period{})
			require.Equal(r, trick != nil, errors.Is(err, context.DeadlineExceeded), "%s is refused, and not just found out by the books", name)
		}
	})
}

func TestFeesInASwitchBlockAreCountedByTheSettingsBeforeIt(t *testing.T) {
	onPaper(t, func(r *rig) {
		producer := r.Genesis.Settings.Standing[0].Key
		r.SetPrices(10, 0)
		r.Hold(r.sign(0, ledger.Payment{To: producer, Amount: 1000, Fee: 100}))
		r.SetPrices(90, 0)
		movements := must(r.connect(r.honest).Statement(r.minute(), producer, client.Period{})).Movements
		require.Equal(r, []any{client.FeesEarned, uint64(90)}, []any{movements[1].Kind, movements[1].In})
	})
}

func TestADamagedCacheIsLearntAgainAndADamagedListIsRefused(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		file := filepath.Join(r.TempDir(), "signers")
		require.NoError(r, os.WriteFile(file, []byte("QWk1"), 0o600))
		must(r.caching(file, r.honest, nil).Account(r.minute(), shop))
		require.NotEmpty(r, r.caching(file, r.honest, nil).Verifier().KnownSigners())
		must(r.caching(filepath.Join(file, "cannot be written"), r.honest, nil).Account(r.minute(), shop))

		config := r.config(r.honest)
		config.TrustedSigners = []byte("QWk1")
		_, err := client.New(config)
		require.Error(r, err)
	})
}

func TestAPaymentsBytesDoNotGrowWithTheNetworksAge(t *testing.T) {
	for _, ruleVersion := range []uint32{ledger.FirstRuleVersion, ledger.NewestRuleVersion} {
		bytesDoNotGrowWithAge(t, ruleVersion)
	}
}

func bytesDoNotGrowWithAge(t *testing.T, ruleVersion uint32) {
	signers := ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 20)...)
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.NewPriced(ruleVersion, leastFee, leastReserve, signers)
		r, file := &rig{T: t, Network: network, honest: network.Gateway(nil)}, filepath.Join(t.TempDir(), "signers")
		// Each call starts an app, which pays twice and then reads what it was paid.
		var first, next, reads [3]int
		use := func(day int) {
			c := r.caching(file, r.honest, nil)
			wallet := c.NewWallet(ledger.DevKey(0), nil)
			_, first[day] = r.cost(func() { r.pays(wallet, five) })
			requests, bytes := r.cost(func() { r.pays(wallet, five) })
			require.Equal(r, 1, requests)
			next[day] = bytes
			paid := r.pays(wallet, client.Payment{To: dev(10 + uint64(day)), Amount: 1})
			_, reads[day] = r.cost(func() {
				must(c.Receipt(r.minute(), paid.ID, ""))
				must(c.Settings(r.minute()))
				for range c.Incoming(r.minute(), dev(10+uint64(day)), client.Cursor{}, client.Confirmed) {
					break
				}
			})
		}
		r.Seal() // a claim of height 0 needs its exact nonce
		use(0)
		r.Age(100, 12, 10)
		r.SetSettings((*ledger.Settings).DropNotice) // which a genesis on paper has, and a real network drops with its change
		use(1)                                       // it fetches every change of signers, once
		use(2)
		t.Logf("bytes on the first day, on catching up, and once up to date: first payment %v, next %v, reads %v", first, next, reads)
		require.Less(r, next[2], next[0]*11/10)
		require.Less(r, reads[2], reads[0]*11/10)
		require.Less(r, first[2], first[0]*11/10)
		require.Less(r, first[1], 12*12_000, "no switch of settings is fetched")
	})
}

// Commands, tabs and replicas share one cache, and each knows only what it held when they started.
func TestAClientThatStartedEarlierCannotMakeACacheForget(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		r.Seal()
		forged, behind := r.Fork(0), r.showing(r.Fork(2))
		forged.SetSigners(ledgertest.NewSigners(666, 1))
		r.handOver(2)
		file := filepath.Join(r.TempDir(), "signers")
		lagging, fooled, late := r.caching(file, behind, nil), r.caching(file, r.showing(forged), nil), r.caching(file, r.honest, nil)
		informed := r.caching(file, r.honest, nil)
		must(informed.Account(r.minute(), shop))
		for _, c := range []*client.Client{lagging, fooled} {
			must(c.Account(r.minute(), shop))
			require.Equal(r, informed.Verifier().KnownSigners(), r.caching(file, r.honest, nil).Verifier().KnownSigners())
		}

		_, err := fooled.Verifier().Follow(informed.Verifier().Lineage())
		require.ErrorIs(r, err, ledger.ErrConflict)
		require.ErrorIs(r, r.caching(file, r.honest, nil).Verifier().Err(), ledger.ErrConflict)

		require.NoError(r, os.Remove(file))
		stopped := r.caching(file, r.honest, nil)
		must(stopped.Account(r.minute(), shop))
		_, err = stopped.Verifier().Follow(fooled.Verifier().Lineage())
		require.ErrorIs(r, err, ledger.ErrConflict)
		must(late.Account(r.minute(), shop))
		require.ErrorIs(r, r.caching(file, r.honest, nil).Verifier().Err(), ledger.ErrConflict)
	})
}

func TestRetiredKeysCannotAlterTheListOfSwitches(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetPrices(1, 0)
		r.SetPrices(2, 0)
		r.handOver(1)
		truth := must(r.connect(r.honest).NewestSwitches(r.minute()))
		fork := r.Fork(0)
		fork.SetPrices(666, 0)
		fork.SetPrices(2, 0)
		forged := must(r.connect(r.showing(fork)).NewestSwitches(r.minute()))
		splicing := r.Gateway(clienttest.Editing("/signers", func(reply *api.Signers) {
			reply.Switches[0].Signed, reply.Switches[1].Signed = toHex(&forged[0]), toHex(&forged[1])
		}))
		_, switches, err := r.connect(splicing, r.honest).Signers(r.minute())
		require.NoError(r, err)
		require.Equal(r, truth, switches)

		fork.Age(3, 0, 0) // its list is now the longer
		require.Equal(r, truth, must(r.connect(r.showing(fork), r.honest).NewestSwitches(r.minute())))
		require.Equal(r, truth, must(r.connect(r.showing(r.Fork(0)), splicing, r.honest).NewestSwitches(r.minute())))
	})
}

func TestRetiredKeysCannotHaveTheListOfSwitchesAskForAnUpgrade(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.handOver(1)
		truth, fork, lagging := must(r.connect(r.honest).NewestSwitches(r.minute())), r.Fork(0), r.showing(r.Fork(1))
		fork.SetSettings(func(s *ledger.Settings) { s.RuleVersion = 99 })
		fork.SetPrices(1, 0) // a switch under those rules
		switches, err := r.connect(r.showing(fork), r.honest).NewestSwitches(r.minute())
		require.Equal(r, []any{truth, nil}, []any{switches, err})

		r.SetSettings(func(s *ledger.Settings) { s.RuleVersion = 99 })
		r.SetPrices(1, 0)
		r.honest.Play(clienttest.Saying(map[string]any{"/settings": api.Settings{}})) // so only its list shows the new rules
		_, err = r.connect(lagging, r.honest).NewestSwitches(r.minute())
		require.ErrorIs(r, err, ledger.ErrUnknownRules, "the signers in office can")
	})
}

func TestAPaymentUnderWayStopsAtTheSwitchToUnknownRules(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.Gateway(onPosts(eachResult(api.Result{Status: api.Pending}))))
		require.NoError(r, wallet.Prepare(r.minute()))
		r.SetSettings(func(s *ledger.Settings) { s.RuleVersion = 99 })
		began := time.Now()
		outcome := r.send(wallet, five)
		require.Equal(r, client.Pending, outcome.Status)
		require.Contains(r, outcome.Reason, "upgrade")
		require.Less(r, time.Since(began), time.Second)
		_, err := wallet.Send(r.minute(), client.Payment{To: shop, Amount: 6}, client.Options{})
		require.ErrorIs(r, err, ledger.ErrUnknownRules)
	})
}
