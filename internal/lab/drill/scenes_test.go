package drill

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/flood"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// These drills are played only here, and only in simulated time, where a missed target fails the test.
func TestInSimulatedTimeEverySceneMeetsItsTargets(t *testing.T) {
	for _, d := range []*Drill{anySize(), repeatedRival(), slowLinks(), thinLinks(Outage), farGateway(), muteFlood(), hostileStripes(), floodInStall(), handOffInFlood(), minuteAtPeak(false)} {
		for seed, last := seeds(t, d); seed <= last; seed++ {
			t.Run(fmt.Sprintf("%s/%d", d.Name, seed), func(t *testing.T) {
				devnettest.Simulate(t, func(t *testing.T) {
					require.Empty(t, keepsThePromises(t, d, simulated(t, d, seed)).Missed)
				})
			})
		}
	}
}

// A deafPeer ignores all that it is told, and has nothing.
type deafPeer struct{}

func (deafPeer) Up(ledger.Key)                                             {}
func (deafPeer) Down(ledger.Key)                                           {}
func (deafPeer) Receive(ledger.Key, []byte)                                {}
func (deafPeer) Serve(context.Context, ledger.Key, []byte) ([]byte, error) { return nil, nil }

// A dismissed rival's anchor stays on the base chain, where anybody can copy it.
func repeatedRival() *Drill {
	return &Drill{Name: "repeated-rival", RaisesAlarms: true, Script: func(r *Run) {
		r.AwaitBlocks(4)
		awaitFinality(r)
		r.AwaitBlocks(2)
		awaitFinality(r)
		before := r.Status()
		f := r.forge(r.named("signer"), before.FinalHeight-1, before.Height+forgedLead)
		campaign := r.press(f.Press)
		top := f.Tip().Anchor()
		r.anchor(f, top.Height)
		r.awaitVerdict(f, top.Height, finality.ContradictsFinal.String())
		r.Must(campaign.Close())
		r.Prove(r.Status().Height+2 < top.Height, "the forger left too late")

		_, key, err := ed25519.GenerateKey(nil)
		r.Must(err)
		stranger, err := peer.Listen(peer.Config{Key: key, ChainID: r.Net.Genesis.ChainID(), Sockets: wan.Loopback()}, deafPeer{})
		r.Must(err)
		var nodes []peer.Member
		for _, node := range r.serving() {
			nodes = append(nodes, peer.Member{Key: r.keyOf(node.Name), Address: node.Address})
		}
		stranger.Want(nodes)
		for end := time.Now().Add(30 * time.Second); time.Now().Before(end) && wait.For(r.ctx, 250*time.Millisecond); {
			for _, node := range stranger.Connected() {
				stranger.Send(node, peer.Votes, tenure.Encode(&tenure.Status{Tip: top}))
			}
		}
		r.Must(stranger.Close())
		r.Say("the stranger has left, at block %d", r.Status().Height)
		r.Await("the real chain to outgrow the dismissed anchor", func() bool { return r.Status().Height > top.Height })
		r.requireNoAlarm()
	}}
}

// Links that carry the load several times over must also carry the backlog of an outage.
func slowLinks() *Drill {
	return &Drill{
		Name: "slow-links", Weights: quarters, MinSigners: 4,
		InSimulation: func(config *Config) {
			config.Network.Signers, config.Network.Regions, config.Network.LinkMbit = 24, true, 100
			config.Load.Traffic.Rate, config.Load.Traffic.SingleShare, config.Load.CheapSignatures = 1000, 0.02, true
		},
		Script: func(r *Run) {
			halt := r.Steady()
			r.Inject("mute_signers weight_share=0.3 pick=heaviest")
			r.Scene("30 s with no quorum", Outage, func() {
				partition := r.Inject("partition split=0.5,0.5")
				r.Sleep(15)
				healed := time.Now()
				r.Heal(partition)
				r.resumed(healed, 5*time.Second)
			})
			r.Heal(halt)
		},
	}
}

// The links carry a third of one promise, so an outage's backlog lasts for a minute. Blocks must go on throughout.
func thinLinks(targets Targets) *Drill {
	return &Drill{
		Name: "thin-links", Weights: quarters, MinSigners: 4,
		InSimulation: func(config *Config) {
			config.Network.LinkMbit = 20
			config.Load.Traffic.Rate, config.Load.Traffic.SingleShare, config.Load.CheapSignatures = 100, 0.02, true
			config.Load.Traffic.FirstAccount = strangerAccounts.First
		},
		Script: func(r *Run) {
			halt := r.Steady()
			f := &flood.Flood{Rate: 6000, Batch: 250, Addresses: 24, Accounts: floodAccounts}
			ctx, cancel := context.WithTimeout(r.ctx, 14*time.Second)
			defer cancel()
			ended, err := f.Start(ctx, r.floodTarget())
			r.Must(err)
			r.Inject("pause role=signer weight_share=0.5 for_ms=15000")
			ended()
			r.Scene("the backlog is paid", targets, func() {
				r.AwaitBlocks(1)
				var longest time.Duration
				for r.Status().BacklogMs > 5000 {
					began := time.Now()
					r.AwaitBlocks(1)
					longest = max(longest, time.Since(began))
				}
				r.Prove(longest > 0, "the outage left no backlog")
				r.Time("gap_in_backlog", longest, 8*time.Second)
			})
			r.Heal(halt)
		},
	}
}

// The peak and the room in blocks are both a twentieth of a real network's, so the backlog takes as long to pay.
func minuteAtPeak(ownKeys bool) *Drill {
	const rate, transferBytes = 250, 160
	return &Drill{
		Name: "minute-at-peak", Weights: quarters, MinSigners: 4,
		InSimulation: func(config *Config) {
			config.Network.Accounts, config.Network.LinkMbit = 100_000, 1000
			config.Network.PromisedRate, config.Network.MaxBlockBytes = rate, 5*2*rate*transferBytes
			config.Load.Shipped = load.Shipped{On: true, NewShare: 0.1, OwnKeys: ownKeys}
			config.Load.Traffic.Rate, config.Load.CheapSignatures = rate, true
		},
		Script: func(r *Run) {
			r.Scene("a minute with no quorum", Outage, func() {
				partition := r.Inject("partition split=0.5,0.5")
				r.Sleep(30)
				r.Heal(partition)
				r.AwaitBlocks(10)
				longest, refused := r.Time("longest_wait_of_all", 0, 65*time.Second), r.Figure("overloaded", 0, "", 0.5)
				r.later = append(r.later, func(result *load.Result) {
					longest.Value, refused.Value = result.MaxMs, float64(result.Refusals[api.CodeOverloaded])
				})
			})
		},
	}
}

// Below rule version 4, a wallet that opens in the outage signs one payment. The rest come after the outage, and must not go
// behind its backlog.
func TestAfterAMinuteAtPeakWalletsThatCheckTheirStoresArePaidInTimeToo(t *testing.T) {
	if testing.Short() {
		t.Skip("plays a minute at peak")
	}
	d := minuteAtPeak(true)
	for name, version := range map[string]uint32{"before-refs": ledger.RefTransfers.Since() - 1, "newest": ledger.NewestRuleVersion} {
		t.Run(name, func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, 1)
				config.Network.RuleVersion = version
				require.Empty(t, keepsThePromises(t, d, config).Missed)
			})
		})
	}
}

// Before marks, a gateway in a stall gives any block to a new client, and one that is cut off gives it for a token.
func TestInSimulatedTimeGatewaysServeThePastUnderTheRulesBeforeMarks(t *testing.T) {
	for _, d := range All() {
		if d.Name != "long-outage" && d.Name != "cut-off" {
			continue
		}
		t.Run(d.Name, func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, 1)
				config.Network.RuleVersion = ledger.SignedStatus.Since() - 1
				require.Empty(t, keepsThePromises(t, d, config).Missed)
			})
		})
	}
}

// Gateways are promised more than these links carry, and what is owed is paid in order.
func TestOnThinLinksANewPaymentDoesNotWaitBehindAnOutagesBacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("plays a minute of a flood")
	}
	if knownbug.Expect(t, "the backlog is paid: p99") {
		return
	}
	d := thinLinks(Targets{P99: 10 * time.Second})
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Load.PlainTransfers = true      // with refs this scene is just inside its target, though nothing is mended
		defer os.RemoveAll(config.Network.Dir) // which a failure would keep
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}

func (r *Run) signCheaply(account uint64, p ledger.Payment) string {
	key := ledger.DevKey(account)
	p.To, p.Fee = ledger.KeyOf(ledger.DevKey(0)), r.Net.Genesis.Settings.MinFee
	return hex.EncodeToString(load.SignCheaply(r.Net.Genesis.ChainID(), p, [ed25519.SeedSize]byte(key), ledger.KeyOf(key)))
}

// offerBatch sends a batch from an address that is not the load's, and returns how many were taken before the first refusal.
func (r *Run) offerBatch(gateway string, batch []string) (taken int) {
	body, err := json.Marshal(api.BatchRequest{Transfers: batch})
	r.Must(err)
	request, err := http.NewRequestWithContext(r.ctx, http.MethodPost, gateway+"/v1/transfers/batch", bytes.NewReader(body))
	r.Must(err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-Forwarded-For", "10.9.9.9")
	response, err := web.Client().Do(request)
	r.Must(err)
	var reply api.BatchReply
	r.Must(errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close()))
	for taken < len(reply.Results) && reply.Results[taken].Code == "" {
		taken++
	}
	return taken
}

func (r *Run) sendAll(gateway string, transfers ...string) {
	for batch := range slices.Chunk(transfers, 4000) {
		r.Prove(r.offerBatch(gateway, batch) == len(batch), "the gateway refused some of a batch")
	}
}

// Every node is honest. A wallet parks transfers behind a gap at a far gateway, and lets a twin take the missing nonce.
func farGateway() *Drill {
	const parked, payer = 131_000, 3
	parkers := []uint64{1, 2}
	return &Drill{
		Name:         "far-gateway",
		InSimulation: func(config *Config) { config.Network.LinkMbit = 1000 },
		Script: func(r *Run) {
			far, near := r.Net.Manifest().Gateways[0], r.Net.Manifest().Gateways[1]
			halt, slow := r.Steady(), r.Inject("slow nodes=gateway-0 delay_ms=215")
			var fills, twins []string
			for _, account := range parkers {
				var state api.Account
				r.Must(web.Call(r.ctx, near+"/v1/accounts/"+ledger.KeyOf(ledger.DevKey(account)).String(), nil, &state))
				junk := make([]string, parked)
				for i := range junk {
					junk[i] = r.signCheaply(account, ledger.Payment{Amount: 1, Nonce: state.Nonce + 1 + uint64(i)})
				}
				r.sendAll(far, junk...)
				settings := r.Net.Genesis.Settings
				fills = append(fills, r.signCheaply(account, ledger.Payment{Amount: 1, Nonce: state.Nonce}))
				twins = append(twins, r.signCheaply(account, ledger.Payment{Amount: state.Balance - settings.Reserve - settings.MinFee, Nonce: state.Nonce}))
			}
			r.AwaitBlocks(6)
			r.Scene("the gap is filled", Unnoticed, func() {
				began := time.Now()
				r.AwaitBlocks(2)
				r.sendAll(near, twins...)
				r.SleepUntil(time.Now().Add(100 * time.Millisecond))
				r.sendAll(far, fills...)
				r.sendAll(far, r.signCheaply(payer, ledger.Payment{Amount: 1}))
				r.AwaitBlocks(6)
				r.Figure("hand_offs", float64(r.blocksSince(began).HandOffs), "", none)
			})
			r.Heal(slow)
			r.Heal(halt)
		},
	}
}

// The lightest 30% of the weight relay nothing, while a flood offers many times the promised rate.
func muteFlood() *Drill {
	return &Drill{
		Name: "mute-flood", Weights: sevenHeavyManyLight, MinSigners: 24,
		InSimulation: func(config *Config) {
			network := &config.Network
			network.Regions, network.LinkMbit, network.LibraryEvery, network.Producers = true, 1000, 0, 2
			config.Load.Traffic.FirstAccount, config.Window = strangerAccounts.First, 6*time.Second
		},
		Script: func(r *Run) {
			halt, target := r.Steady(), r.floodTarget()
			r.Sleep(3)
			r.Inject("mute_signers weight_share=0.3 pick=lightest")
			r.Scene("a flood", Targets{P99: flooded.P99}, func() {
				began := time.Now()
				f := &flood.Flood{Rate: 50_000, Batch: 100, Addresses: 128, Accounts: floodAccounts}
				ctx, cancel := context.WithTimeout(r.ctx, r.Window)
				defer cancel()
				ended, err := f.Start(ctx, target)
				r.Must(err)
				ended()
				r.AwaitBlocks(2)
				blocks := r.blocksSince(began.Add(-r.Net.Genesis.BlockInterval()))
				r.Figure("in_blocks", math.Round(blocks.PerSecond), "a second", 0)
				r.Figure("hand_offs", float64(blocks.HandOffs), "", none)
			})
			r.Heal(halt)
		},
	}
}

// The network is that of `test/outside/promises SEED floods`. What a gateway takes from a flood, blocks must soon carry.
func floodInStall() *Drill {
	return &Drill{
		Name: "flood-in-stall",
		InSimulation: func(config *Config) {
			network := &config.Network
			network.Regions, network.LinkMbit, network.LibraryEvery, network.Gateways = true, 1000, 0, 3
			network.BlockInterval, network.BaseInterval, network.MaxBlockBytes, network.PromisedRate = 500*time.Millisecond, 2*time.Second, 128<<10, 200
			config.Load.Traffic.FirstAccount, config.Load.Traffic.Rate = strangerAccounts.First, 200
		},
		Script: func(r *Run) {
			r.Sleep(20)
			r.Scene("a flood begins in a stall of 10 s", Outage, func() {
				f := &flood.Flood{Rate: 15_000, Batch: 250, Addresses: 24, Accounts: floodAccounts}
				ctx, cancel := context.WithTimeout(r.ctx, 16*time.Second)
				defer cancel()
				ended, err := f.Start(ctx, r.floodTarget().Only(0))
				r.Must(err)
				r.Inject("pause role=signer weight_share=0.5 for_ms=10000")
				ended()
				over := time.Now()
				r.Figure("accepted", float64(f.Accepted.Load()), "", 0)
				r.Await("the flood to be paid", func() bool {
					var status api.Status
					r.Sleep(1)
					return call(r.ctx, r.Net.Manifest().Gateways[0]+"/v1/status", nil, &status) == nil && status.BacklogMs < 1000
				})
				r.Time("paid_after", time.Since(over), time.Minute)
			})
		},
	}
}

// Blocks are as small as the promises allow, so that a small flood leaves more owed than a hand-off's first block can take.
func handOffInFlood() *Drill {
	const gateways, rate = 3, 100
	return &Drill{
		Name: "hand-off-in-flood", Weights: quarters, MinSigners: 4,
		InSimulation: func(config *Config) {
			network := &config.Network
			network.Regions, network.LinkMbit, network.LibraryEvery, network.Producers, network.Gateways = true, 1000, 0, 3, gateways
			network.PromisedRate, network.MaxBlockBytes = rate, uint64(2*gateways*rate*ledger.WeightBytes)
			config.Load.Traffic.FirstAccount, config.Window = strangerAccounts.First, 20*time.Second
		},
		Script: func(r *Run) {
			halt := r.Steady()
			r.Sleep(int(tenure.DefaultTiming.Drain / r.Net.Genesis.BlockInterval())) // in which no gateway would complain
			r.Scene("a turn fails slowly in a flood", Outage, func() {
				began := time.Now()
				r.overloading(&flood.Flood{Rate: 10 * rate, Batch: 20, Addresses: 24, Accounts: floodAccounts}, r.floodTarget(), func() {
					r.AwaitBlocks(1)
					r.SleepUntil(time.Now().Add(time.Second))
					r.Inject("silence_producer for_ms=4800") // so that its block is lost, and not just late
					r.Inject("pause role=signer weight_share=0.5 for_ms=4800")
				})
				handOffs := r.blocksSince(began).HandOffs
				r.Prove(handOffs > 0, "the producer kept its turn")
				r.Figure("further_hand_offs", float64(handOffs-1), "", none)
			})
			r.Heal(halt)
		},
	}
}
