package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "mishaps", About: "Pauses, failing and hanging disks and forgotten connections meet switches, old disks and new disks, as --seed says",
		Script: mishaps, Weights: quarters, MinSigners: 4,
		Tune: func(config *Config) { config.Network.BucketsInData = true },
		InSimulation: func(config *Config) {
			random := rand.New(rand.NewPCG(config.Load.Traffic.Seed, 2))
			config.Network.Regions, config.Network.BucketsInData = random.IntN(2) == 0, random.IntN(2) == 0
		},
	})
}

func mishaps(r *Run) {
	frail := r.Inject("backup weight_share=0.3").Victims
	defer r.readWithNoToken()()
	r.Scene("overlapping faults, across switches", Outage, func() {
		sleeper := r.Inject("pause %s", oneOf(r.Random, "weight_share=0.25", "role=gateway", "role=producer"))
		r.change(r.drawEdits(frail, sleeper.Victims))()
		await := r.change(r.drawEdits(frail, sleeper.Victims))
		r.Heal(sleeper)
		r.overlapFaults(frail, r.drawMishap)
		await()
	})
	r.Scene("old disks on half of the weight", Outage, r.oldDisksOnMany)
	r.Scene("new disks in turn", Outage, r.newDisksInTurn)
}

// drawMishap is drawFault for every other fault, and otherwise one of the kinds that drawFault lacks.
func (r *Run) drawMishap(frail string) (fault.Spec, time.Duration) {
	spec, gap := r.drawFault(frail)
	if r.Random.IntN(2) == 0 {
		return spec, gap
	}
	anyone := oneOf(r.Random, "weight_share=0.25", "weight_share=0.5", "role=producer pick=current", "role=gateway", "role=all count=3", "role=signer count=4")
	lasts := fmt.Sprintf(" for_ms=%d", (1+r.Random.Int64N(6))*r.Net.Genesis.BlockInterval().Milliseconds())
	hang := "hung_disk "
	if wan.Simulated() != nil {
		hang = "pause "
	}
	words := strings.Fields(oneOf(r.Random, "failed_sync "+anyone+lasts, hang+anyone+lasts, "forget "+anyone))
	mishap, err := fault.Parse(words[0], words[1:]...)
	r.Must(err)
	mishap.Seed = spec.Seed
	return mishap, gap
}

// drawEdits changes a setting, and may replace a signer that is in neither list.
func (r *Run) drawEdits(frail, asleep []string) succession.Edits {
	set := r.signers()
	edits := succession.Edits{Settings: succession.SettingsEdits{PromisedRate: new(uint32(4000 + set.Epoch))}}
	others := slices.DeleteFunc(set.Signers, func(s api.Signer) bool { return slices.Contains(frail, s.Name) || slices.Contains(asleep, s.Name) })
	if r.Random.IntN(3) > 0 {
		heir, err := r.Net.Add(r.ctx, service.Signer)
		r.Must(err)
		edits.Replace = map[string]ledger.Signer{others[r.Random.IntN(len(others))].Name: r.keysOf(heir.Name).Signer(heir.Name, heir.Address, 1)}
	}
	return edits
}

func (r *Run) configOf(name string) *service.Config {
	config, err := service.LoadConfig(r.node(name).ConfigFile())
	r.Must(err)
	return config
}

func (r *Run) keysOf(signer string) *service.Keys {
	keys, err := service.LoadKeys(service.Signer, r.configOf(signer).Key)
	r.Must(err)
	return keys
}

// change has every signer approve some edits, and goes on offering them, beginning within a few intervals. It runs
// no command, so it works in simulated time. What it returns waits until the change is in force.
func (r *Run) change(edits succession.Edits) (await func()) {
	c := r.newClient()
	asking, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	switches, err := c.NewestSwitches(asking)
	r.Must(err)
	proposal, err := succession.Propose(r.Net.Genesis, switches, edits)
	r.Must(err)
	tally := proposal.NewTally()
	for _, signer := range proposal.Current.Signers {
		approval, err := proposal.Approve(signer.Key, r.keysOf(signer.Name).Vote)
		r.Must(err)
		r.Must(tally.Add(approval))
	}
	changes, err := tally.Switches()
	r.Must(err)
	interval := r.Net.Genesis.BlockInterval()
	delay := time.Duration(r.Random.Int64N(int64(8 * interval)))
	stop := r.inBackground(func(ctx context.Context) {
		for pause := delay; wait.For(ctx, pause); pause = interval {
			for _, change := range changes {
				offering, cancel := context.WithTimeout(ctx, askTimeout)
				_ = c.OfferSwitch(offering, change) // a fault may have taken the gateway, and only one of them is next
				cancel()
			}
		}
	})
	return func() {
		r.Await(fmt.Sprintf("epoch %d", proposal.Epoch), func() bool { return r.signers().Epoch >= proposal.Epoch })
		r.Say("epoch %d is in force", proposal.Epoch)
		stop()
	}
}

// inBackground runs a task until it is stopped, or the script ends.
func (r *Run) inBackground(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	r.atEnd(func() error { stop(); return nil })
	return stop
}

// oldDisksOnMany leaves a quorum of signers that know nothing of the newest blocks: some slept through them, and
// half of the weight goes back to before them. Only the gateways remember.
func (r *Run) oldDisksOnMany() {
	var roster fault.Roster
	for _, signer := range r.signers().Signers {
		roster.Nodes = append(roster.Nodes, fault.Node{Name: signer.Name, Role: "signer", Weight: signer.Weight})
	}
	sides, err := roster.Split([]float64{0.5, 0.25, 0.25})
	r.Must(err)
	old := strings.Join(append(sides[0].Nodes, r.named("producer")[:r.Random.IntN(r.Network.Producers+1)]...), ",")
	asleep := r.Inject("%s nodes=%s", oneOf(r.Random, "kill", "pause"), strings.Join(sides[1].Nodes, ","))
	r.Inject("backup nodes=%s", old)
	r.AwaitBlocks(missedBlocks)
	away := r.Inject("%s nodes=%s", oneOf(r.Random, "kill", "pause", "partition"), strings.Join(sides[2].Nodes, ","))
	r.Inject("restore journal=hidden nodes=%s", old)
	r.Heal(asleep)
	r.Sleep(1 + r.Random.IntN(8))
	r.Heal(away)

	// Those that have found their own votes wait for their operators, who do as the guide says.
	height, patience := r.Status().Height, time.Now().Add(10*r.Net.Genesis.BlockInterval())
	r.Await("blocks, or signers that need their operators", func() bool {
		if r.Status().Height > height+1 {
			return true
		}
		for _, name := range sides[0].Nodes {
			if time.Now().After(patience) && strings.Contains(r.page(name, "/metrics"), "\nquillway_votes_lost 1") {
				stop := r.Inject("stop nodes=%s", name)
				if err := service.AcceptLostVotes(r.configOf(name)); errors.Is(err, node.ErrVotesIntact) {
					r.Await("the block that gave "+name+" its vote back just before it stopped", func() bool { return r.Status().Height > height })
				} else {
					r.Must(err)
				}
				r.Heal(stop)
				patience = time.Now().Add(10 * r.Net.Genesis.BlockInterval())
			}
		}
		return false
	})
}

// newDisksInTurn replaces every disk, and waits between them only as the guide says. The audit then needs every block.
func (r *Run) newDisksInTurn() {
	names := slices.Concat(r.named("signer"), r.named("producer"), r.named("gateway"))
	for _, i := range r.Random.Perm(len(names)) {
		r.Inject("wipe nodes=%s", names[i])
		r.SleepUntil(time.Now().Add(time.Duration(r.Random.Int64N(int64(r.Net.Genesis.BlockInterval())))))
		f := r.Inject("%s nodes=%s", oneOf(r.Random, "forget", "pause for_ms=700", "kill for_ms=100", "failed_sync for_ms=700"), names[i])
		_, err := r.Net.Await(r.ctx, f.ID)
		r.Must(err)
		r.Await(names[i]+" to be ready", func() bool { return r.page(names[i], "/readyz") != "" })
	}
}

// page returns what a node serves at a path, or nothing if it refuses.
func (r *Run) page(name, path string) string {
	ctx, cancel := context.WithTimeout(r.ctx, askTimeout)
	defer cancel()
	text, _ := web.Fetch(ctx, r.node(name).URL+path, nil)
	return string(text)
}

// readWithNoToken has a newcomer ask each gateway for a balance, again and again. What it returns ends that, and
// requires that no answer lacked a block which another had shown over an interval and 2.5 s before the question.
func (r *Run) readWithNoToken() (check func()) {
	type read struct {
		gateway         string
		asked, answered time.Time
		height          uint64
	}
	var mu sync.Mutex
	var reads []read // in the order of their answers
	var stops []func()
	for _, name := range r.named("gateway") {
		url := r.node(name).URL + "/v1/accounts/" + ledger.Key{}.String()
		stops = append(stops, r.inBackground(func(ctx context.Context) {
			for wait.For(ctx, 10*pollEvery) {
				var account api.Account
				if asked := time.Now(); call(ctx, url, nil, &account) == nil {
					mu.Lock()
					reads = append(reads, read{name, asked, time.Now(), account.Height})
					mu.Unlock()
				}
			}
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
		r.Figure("reads_with_no_token", float64(len(reads)), "", 0)
		allowed := r.Net.Genesis.BlockInterval() + 2500*time.Millisecond
		for _, later := range reads {
			if i := slices.IndexFunc(reads, func(a read) bool { return a.height > later.height }); i >= 0 && later.asked.Sub(reads[i].answered) > allowed {
				r.Require(false, "at %.1fs %s answered from block %d, though %s had shown block %d %s before", later.asked.Sub(r.began).Seconds(),
					later.gateway, later.height, reads[i].gateway, reads[i].height, later.asked.Sub(reads[i].answered))
				return
			}
		}
	}
}
