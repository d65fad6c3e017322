package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	for _, d := range []*Drill{
		{Name: "power-loss", About: "Each role loses power, and then every node at once, in the middle of signing", Script: powerLoss},
		{Name: "wipe", About: "Each role comes back with an empty disk", Script: wipe},
		{Name: "restore", About: "Each role comes back with an old copy of its disk", Script: restore},
		{Name: "corrupt", About: "Each role comes back with damaged files, and each fills its disk", Script: corrupt},
	} {
		d.Weights, d.MinSigners = quarters, 4
		d.Tune = func(config *Config) { config.Network.BucketsInData = true }
		register(d)
	}
	register(&Drill{Name: "rolling-restart", About: "Every node is stopped and started again, one after the other", Script: rollingRestart})
}

// roles lists, for each role, as many victims as the network can lose without stopping.
var roles = []struct {
	name, victims string
	targets       Targets
}{
	{"signers", "weight_share=0.25", HandOff},
	{"producer", "role=producer pick=current", HandOff},
	{"gateway", "role=gateway", GatewayLost},
}

const (
	// untilHealed keeps down the victims of faults that would restart them at once.
	untilHealed = "for_ms=86400000"
	// missedBlocks are signed while a victim is down.
	missedBlocks = 3
)

func powerLoss(r *Run) {
	for _, role := range roles {
		r.Scene(role.name, role.targets, func() {
			kill := r.killInSigning(role.victims, r.Random.IntN(signingSteps))
			r.AwaitBlocks(missedBlocks)
			r.Restart(kill)
		})
	}
	r.Scene("base chain", Unnoticed, func() {
		kill := r.Inject("kill role=base")
		r.AwaitBlocks(missedBlocks)
		r.Heal(kill)
		r.AwaitBaseBlocks(1)
	})
	// The kill is timed by the clock, which a busy machine does not keep. If every step was missed, more rounds go by a signer's vote.
	const maxRounds = 5 * signingSteps
	hits := 0
	for round := 0; round < signingSteps || hits == 0 && round < maxRounds; round++ {
		r.Scene(fmt.Sprintf("every node, round %d", round+1), Outage, func() {
			var kill fault.Report
			if round < signingSteps {
				kill = r.killInSigning("role=all", round)
			} else {
				kill = r.killAfterALock("role=all")
			}
			shown := r.Status().Height
			r.Resume(kill, afterRestart)
			if int64(r.Block(shown+1).TimeMs) < kill.BeganMs {
				hits++
			}
		})
	}
	r.Figure("blocks_finished_after_power_loss", float64(hits), "", 0)
	r.Prove(hits > 0, "the power never failed in the middle of signing")
}

// signingSteps are pledge, lock and sign.
const signingSteps = 3

// killInSigning cuts the power while the votes of one step are on their way.
// It slows the signers first, to make each step long enough to aim at.
func (r *Run) killInSigning(victims string, step int) fault.Report {
	interval := r.Net.Genesis.BlockInterval()
	delay := min(150*time.Millisecond, interval/4)
	return r.killSlowed(victims, delay, func() {
		nextSeal := time.UnixMilli(int64(r.Status().TimeMs)).Add(interval)
		r.SleepUntil(nextSeal.Add(time.Duration(step)*delay + delay/2))
	})
}

// killAfterALock cuts the power as soon as a signer is seen to have locked another block.
func (r *Run) killAfterALock(victims string) fault.Report {
	const series, delay = `quillway_block_stage_seconds_count{stage="locked"}`, 300 * time.Millisecond
	return r.killSlowed(victims, delay, func() {
		signer, deadline := r.node(r.named("signer")[0]).URL, time.Now().Add(waitTimeout)
		for before := r.counter(signer, series); r.counter(signer, series) == before; {
			r.Prove(time.Now().Before(deadline), "the slowed signers locked no block")
			r.SleepUntil(time.Now().Add(delay / 30))
		}
	})
}

func (r *Run) killSlowed(victims string, delay time.Duration, aim func()) fault.Report {
	slow := r.Inject("slow count=%d delay_ms=%d", r.Network.Signers, max(delay.Milliseconds(), 1))
	r.AwaitBlocks(2)
	aim()
	kill := r.Inject("kill %s", victims)
	r.Heal(slow)
	r.Prove(kill.Counts["killed"] == uint64(len(kill.Victims)), "only %d of %v were killed", kill.Counts["killed"], kill.Victims)
	return kill
}

func wipe(r *Run) {
	for _, role := range roles {
		r.Scene(role.name, role.targets, func() { r.requireSatOut(r.damage("wipe "+role.victims, "files_erased")) })
	}
}

func restore(r *Run) {
	older := func(victims, journal string) (fault.Report, uint64) {
		backup := r.Inject("backup %s", victims)
		r.AwaitBlocks(missedBlocks)
		return r.damage("restore journal="+journal+" nodes="+strings.Join(backup.Victims, ","), "files_restored")
	}
	for _, role := range roles {
		r.Scene(role.name, role.targets, func() { older(role.victims, "hidden") })
	}
	r.Scene("signers, visibly from a copy", HandOff, func() { r.requireSatOut(older(roles[0].victims, "visible")) })
}

func corrupt(r *Run) {
	for _, role := range roles {
		r.Scene(role.name, role.targets, func() { r.damage("corrupt "+role.victims, "files_damaged") })
	}
	for _, role := range roles {
		r.Scene("full disk: "+role.name, role.targets, func() {
			// The devnet reports a victim that ends in any other way than with an error.
			full := r.Inject("full_disk %s", role.victims)
			if r.node(full.Victims[0]).Role == "signer" {
				r.outlast(full)
				return
			}
			r.Await("the victims to stop", func() bool {
				return !slices.ContainsFunc(full.Victims, func(name string) bool { return r.node(name).PID != 0 })
			})
			r.AwaitBlocks(missedBlocks)
			r.Restart(full)
		})
	}
}

// outlast has signers whose disks refuse every write stand still, and go on in the same processes once that has ended.
func (r *Run) outlast(full fault.Report) {
	processes := func() (ids []int) {
		for _, name := range full.Victims {
			ids = append(ids, r.node(name).PID)
		}
		return ids
	}
	all := func(hold func(rig.Status) bool) bool {
		statuses := r.Net.Statuses(r.ctx, full.Victims...)
		return !slices.ContainsFunc(full.Victims, func(name string) bool { status, up := statuses[name]; return !up || !hold(status) })
	}
	before := processes()
	r.AwaitBlocks(2 * missedBlocks)
	shown := r.Status().Height
	r.Await("the victims to be running, and behind", func() bool { return all(func(s rig.Status) bool { return s.Height < shown }) })
	began := time.Now()
	r.Heal(full)
	r.Await("the victims to catch up", func() bool { return all(func(s rig.Status) bool { return s.CaughtUp && s.Height >= shown }) })
	r.Time("back", time.Since(began), backTarget)
	r.Require(slices.Equal(before, processes()), "a full disk ended a signer")
}

// damage does something to the disks of its victims, and brings them back when
// the chain has gone on without them. It returns the height that they came back to.
func (r *Run) damage(spec, proof string) (fault.Report, uint64) {
	f := r.Inject("%s %s", spec, untilHealed)
	r.Prove(f.Counts[proof] > 0, "there were no %s", proof)
	r.AwaitBlocks(missedBlocks)
	return f, r.Restart(f)
}

// Restart heals a fault whose victims are down, and returns once they are back.
// None may say that it has caught up, or answer a wallet, from below the height
// that wallets had been shown by then, which it returns.
func (r *Run) Restart(f fault.Report) (shown uint64) {
	shown, began := r.Status().Height, time.Now()
	r.Heal(f)
	away := slices.Clone(f.Victims)
	r.Await(fmt.Sprintf("%v to come back", away), func() bool {
		statuses := r.Net.Statuses(r.ctx, away...)
		away = slices.DeleteFunc(away, func(name string) bool {
			height, back := statuses[name].Height, statuses[name].CaughtUp
			if node := r.node(name); node.Role == "gateway" {
				var account api.Account
				back = call(r.ctx, node.URL+"/v1/accounts/"+ledger.Key{}.String(), nil, &account) == nil
				height = account.Height
			}
			r.Require(!back || height >= shown, "%s was back at block %d, though wallets had been shown %d", name, height, shown)
			return back
		})
		return len(away) == 0
	})
	r.Time("back", time.Since(began), backTarget)
	return shown
}

// requireSatOut checks the signers among a fault's victims, who lost their
// votes: they may have voted on the block after the one shown, so must not sign it.
func (r *Run) requireSatOut(f fault.Report, shown uint64) {
	for _, name := range f.Victims {
		signatures, err := rig.ReadSigned(devnet.RigFolder(r.Net.Dir, name))
		r.Must(err)
		for _, s := range signatures {
			r.Require(s.AtMs <= f.BeganMs || s.Height > shown+1, "%s lost its votes and came back to block %d, but signed block %d", name, shown, s.Height)
		}
	}
}

func rollingRestart(r *Run) {
	for _, role := range []struct {
		name    string
		targets Targets
	}{{"signer", Unnoticed}, {"producer", HandOff}, {"gateway", GatewayLost}} {
		r.Scene(role.name+"s", role.targets, func() {
			for _, name := range r.named(role.name) {
				stop := r.Inject("stop nodes=%s", name)
				r.Require(stop.Counts["stopped_cleanly"] == 1, "%s did not stop cleanly when it was asked to", name)
				r.Restart(stop)
				r.AwaitBlocks(1)
			}
		})
	}
}
