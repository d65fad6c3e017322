package drill

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/flood"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// The accounts that these drills keep from the load.
var (
	walletAccounts   = flood.Accounts{First: ownAccounts, Count: 40}
	bulkAccount      = flood.Accounts{First: 50, Count: 1}
	floodAccounts    = flood.Accounts{First: 100, Count: 500}
	strangerAccounts = flood.Accounts{First: 600, Count: 200}
)

// flooded has the target for honest wallets during a flood.
var flooded = Targets{Gap: Unnoticed.Gap, P99: 4 * time.Second}

const (
	calmTarget   = 10 * time.Second // from a flood's end until no wallet is slow
	spreadTarget = 30 * time.Second // from then until a sender whose nonces are spread has been paid
	// none is a target that any count but 0 misses.
	none = 0.5
)

func init() {
	register(&Drill{
		Name: "twins", About: "A wallet sends rival transfers to two gateways, to make one complain of an honest producer",
		Script: twins,
		Tune: func(config *Config) {
			config.Network.Regions = true // so that there is time between a block's seal and its signature
			config.Load.Traffic.FirstAccount = strangerAccounts.First + strangerAccounts.Count
		},
	}, &Drill{
		Name: "overload", About: "Four and ten times what blocks hold, with a throttling producer, and attacks on what a producer owes",
		Script: overload, Tune: smallBlocks, InSimulation: smallerBlocks,
	}, &Drill{
		Name: "owed", About: "Attacks on what a producer owes, and a throttling producer in a flood",
		Script: owed, Tune: smallBlocks, InSimulation: smallerBlocks,
	})
}

// smallBlocks set the chain's capacity, so that it is the same on any machine.
func smallBlocks(config *Config) {
	config.Network.PromisedRate, config.Network.MaxBlockBytes, config.Load.Traffic.Rate = 200, 512<<10, 150
	config.Load.Traffic.FirstAccount = strangerAccounts.First + strangerAccounts.Count
}

func smallerBlocks(config *Config) {
	config.Network.PromisedRate, config.Network.MaxBlockBytes = 60, 96<<10
}

// capacity is how many transfers a second blocks can hold.
func (r *Run) capacity() float64 {
	return float64(r.Net.Genesis.Settings.MaxBlockBytes) / float64(ledger.MinTransferBytes) / r.Net.Genesis.BlockInterval().Seconds()
}

// times is a flood of a multiple of the capacity.
func (r *Run) times(multiple float64, accounts uint64) *flood.Flood {
	rate := int(multiple * r.capacity())
	return &flood.Flood{Rate: rate, Batch: min(rate/20+1, 500), Addresses: 5, Accounts: flood.Accounts{First: floodAccounts.First, Count: accounts}}
}

func twins(r *Run) {
	r.Prove(r.Network.Gateways > 1 && r.Network.Producers > 1, "twins need two gateways, and a standby to hand off to")
	r.Sleep(int(tenure.DefaultTiming.Drain / r.Net.Genesis.BlockInterval())) // in which no gateway would complain
	r.Scene("twins in every block", Unnoticed, func() {
		halt, began := r.Steady(), time.Now()
		stop := r.attack((*flood.Stranger).Twins, strangerAccounts)
		r.SleepUntil(time.Now().Add(r.Window))
		r.Figure("twins_that_won", float64(stop()), "", 0)
		r.Figure("hand_offs", float64(r.blocksSince(began).HandOffs), "", none)
		r.Heal(halt)
	})
}

func overload(r *Run) {
	r.Prove(r.Network.Gateways > 1 && r.Network.Producers > 1, "the attacks need two gateways, and a standby to hand off to")
	target := r.floodTarget()
	capacity := r.capacity()
	honestChain := func(from time.Time) {
		blocks := r.blocksSince(from)
		r.Figure("in_blocks", math.Round(blocks.PerSecond), "a second", 0)
		r.Figure("capacity_unused", math.Round(100*max(1-blocks.PerSecond/capacity, 0)), "%", 10)
		r.Figure("hand_offs", float64(blocks.HandOffs), "", none)
	}
	halt := r.Steady()
	r.Scene("from rest to two thirds of capacity", Unnoticed, func() {
		f := r.times(2./3-float64(r.Load.Traffic.Rate+int(r.Net.Genesis.Settings.PromisedRate))/capacity, 20) // the honest clients offer the rest
		r.amid(flooded, target, func() { r.during(f, target, func() {}) })
		r.Figure("refused", float64(f.Refused.Load()), "", none)
	})
	r.Scene("bulk senders offer four times capacity", flooded, func() {
		r.amid(flooded, target, func() { honestChain(r.overloading(r.times(4, 20), target, func() {})) })
	})
	r.Scene("many accounts offer one gateway ten times capacity", flooded, func() {
		r.amid(flooded, target, func() { honestChain(r.overloading(r.times(10, floodAccounts.Count), target.Only(0), func() {})) })
	})
	r.Heal(halt)
	r.leastInAFlood(target)
	r.attacksOnThePromise(target)
}

// owed plays the attacks of overload on a network that has seen no flood.
func owed(r *Run) {
	r.Prove(r.Network.Gateways > 1 && r.Network.Producers > 1, "the attacks need two gateways, and a standby to hand off to")
	r.Sleep(int(tenure.DefaultTiming.Drain / r.Net.Genesis.BlockInterval())) // in which no gateway would complain
	target := r.floodTarget()
	r.attacksOnThePromise(target)
	r.leastInAFlood(target)
}

func (r *Run) leastInAFlood(target flood.Target) {
	r.Scene("in a flood the producer includes only what it owes", heldUp, func() {
		r.amid(heldUp, target, func() { r.overloading(r.times(4, 20), target.Only(0), func() { r.leastIsOusted(func() {}) }) })
	})
}

func (r *Run) attacksOnThePromise(target flood.Target) {
	accounts := strangerAccounts
	for _, scene := range []struct {
		name   string
		attack func(*flood.Stranger, context.Context) error
	}{
		{"a producer and one key pin a gateway's promise", (*flood.Stranger).Pin},
		{"a producer and many addresses void it", (*flood.Stranger).Void},
	} {
		r.Scene(scene.name, heldUp, func() {
			r.amid(heldUp, target.Only(0), func() {
				var stop func() int64
				r.leastIsOusted(func() { stop = r.attack(scene.attack, accounts) })
				stop()
			})
		})
		accounts.First, accounts.Count = accounts.First+2, accounts.Count-2
	}
	r.Scene("a stranger parks transfers, and spends money twice", Unnoticed, func() {
		halt, began := r.Steady(), time.Now()
		refusals := r.amid(flooded, target.Only(0), func() {
			stop := r.attack((*flood.Stranger).Phantom, accounts)
			r.SleepUntil(began.Add(r.Window))
			stop()
		})
		r.Figure("bulk_refusals", float64(refusals), "", none)
		r.Figure("hand_offs", float64(r.blocksSince(began).HandOffs), "", none)
		r.Heal(halt)
	})
}

// leastIsOusted has the acting producer include only what it owes, and returns once a complaint has ended its turn.
func (r *Run) leastIsOusted(begin func()) {
	halt, lie := r.Steady(), r.Inject("hold_up tactic=%s", liar.Least)
	begin()
	r.ousted(lie)
	r.Heal(lie)
	r.Heal(halt)
}

func (r *Run) floodTarget() flood.Target {
	target, err := flood.Scout(r.ctx, r.Net.Manifest().Gateways)
	r.Must(err)
	return target
}

func (r *Run) blocksSince(from time.Time) flood.Blocks {
	blocks, err := r.floodTarget().BlocksBetween(r.ctx, from, time.Now())
	r.Must(err)
	return blocks
}

// during keeps a flood up while something is played, and for the window at least. It returns when blocks began to show it.
func (r *Run) during(f *flood.Flood, target flood.Target, play func()) (shown time.Time) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	ended, err := f.Start(ctx, target)
	r.Must(err)
	defer func() {
		cancel()
		ended()
	}()
	began := time.Now()
	r.AwaitBlocks(1)
	shown = time.Now()
	play()
	r.AwaitBlocks(3)
	r.SleepUntil(began.Add(r.Window))
	return shown
}

// overloading is during for a flood that must be too much.
func (r *Run) overloading(f *flood.Flood, target flood.Target, play func()) (shown time.Time) {
	return r.during(f, target, func() {
		r.Await("a gateway to refuse the flood", func() bool { return f.Refused.Load() > 0 })
		play()
	})
}

// attack starts a stranger, and returns once it has struck. The function that it returns ends it, and counts its blows.
func (r *Run) attack(attack func(*flood.Stranger, context.Context) error, accounts flood.Accounts) (stop func() int64) {
	genesis := r.Net.Genesis
	s := &flood.Stranger{Target: r.floodTarget(), Accounts: accounts, Interval: genesis.BlockInterval(), Promised: int(genesis.Settings.PromisedRate)}
	ctx, cancel := context.WithCancel(r.ctx)
	var running errgroup.Group
	running.Go(func() error { return attack(s, ctx) })
	end := func() error {
		cancel()
		return running.Wait()
	}
	r.atEnd(end)
	r.Await("the stranger's first blow", func() bool { return s.Blows.Load() > 0 })
	return func() int64 {
		r.Must(end())
		return s.Blows.Load()
	}
}

// amid plays something while honest clients pay who, unlike the load, have no weight at a gateway: wallets at a
// target, and a bulk sender that spreads its nonces over all the gateways. It returns once they have been paid and
// the gateways have caught up, and says how often the bulk sender was refused.
func (r *Run) amid(targets Targets, target flood.Target, play func()) (refusals int) {
	rate := max(int(r.Net.Genesis.Settings.PromisedRate)/12, 1)
	wallets, bulk := &flood.Payers{Rate: rate, Accounts: walletAccounts}, &flood.Payers{Rate: 3, Accounts: bulkAccount, Spread: 3 * rate}
	ctx, cancel := context.WithCancel(r.ctx)
	sending, stop := context.WithCancel(ctx)
	defer wallets.Wait()
	defer bulk.Wait()
	defer cancel()
	defer stop()
	r.Must(wallets.Start(ctx, sending, target))
	r.Must(bulk.Start(ctx, sending, r.floodTarget()))
	play()
	ended := time.Now()
	// What a liar has thrown away may be left at one gateway alone, and would cost that producer a turn in the next scene.
	for _, gateway := range r.Net.Manifest().Gateways {
		r.Await(gateway+" to have no backlog", func() bool {
			r.AwaitBlocks(1)
			var status api.Status
			return call(r.ctx, gateway+"/v1/status", nil, &status) == nil && time.Duration(status.BacklogMs)*time.Millisecond < r.Net.Genesis.BlockInterval()
		})
	}
	stop()
	r.Await("the honest clients to be paid", func() bool { return wallets.Waits(ended, 0).Unpaid+bulk.Waits(ended, 0).Unpaid == 0 })

	waits, spread := wallets.Waits(ended, Unnoticed.P99), bulk.Waits(ended, flooded.P99)
	r.Time("wallets_p99", waits.P99, targets.P99)
	r.Require(waits.Refusals == 0, "wallets with one transfer pending were refused %d times", waits.Refusals)
	r.Time("calm_after", max(waits.LastSlowAt.Sub(ended), 0), calmTarget)
	r.Time("spread_p99", spread.P99, 0)
	r.Time("spread_paid_after", max(spread.LastSlowAt.Sub(ended), 0), spreadTarget)
	return spread.Refusals
}
