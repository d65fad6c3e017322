package drill

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/intruder"
	"github.com/tallyport/quillway/internal/lab/wan"
)

func init() {
	register(&Drill{
		Name: "intruders", About: "Non-members, and then a listed gateway, try to use up the nodes' links, memory, checks and history",
		Script: intruders, Tune: func(config *Config) { config.Network.Gateways = 3 },
	})
}

func intruders(r *Run) {
	r.Prove(r.Network.Gateways > 2, "one gateway turns hostile and one restarts; give --gateways 3")
	r.Scene("strangers", Unnoticed, func() { r.withstand(r.strangers("junk-batches", "history", "forged-frames", "crowd")) })
	r.Scene("a gateway restarts among strangers", GatewayLost, func() {
		stop := r.strangers("history")
		kill := r.Inject("kill nodes=gateway-0")
		r.AwaitBlocks(3)
		r.Restart(kill)
		r.Await("the gateway to be at the tip", r.atTip(r.Status().Height))
		r.Must(stop())
	})

	hostile := r.Net.Manifest().Nodes[len(r.Net.Manifest().Nodes)-1]
	keys, err := hostile.Keys()
	r.Must(err)
	kill := r.Inject("kill nodes=%s", hostile.Name)
	r.AwaitBlocks(2)
	for i, attack := range []intruder.Attack{intruder.JunkBatches, intruder.History, intruder.ForgedFrames} { // a key has one link, so they cannot go on together
		r.Scene(fmt.Sprintf("a listed gateway, attack %d", i+1), Unnoticed, func() {
			r.withstand(r.intrude(intruder.Target{Genesis: r.Net.Genesis, Member: keys.Node}, attack))
		})
	}
	r.Restart(kill)

	r.Scene("strangers leave replies unfinished", Unnoticed, func() {
		r.withstand(r.strangers("unfinished-replies"))
	})
	r.wipeAmongDeniers()
}

// wipeAmongDeniers has a signer come back empty, and requires that it finds a snapshot.
func (r *Run) wipeAmongDeniers() {
	signers := r.named("signer")
	r.Await("a snapshot", func() bool { return r.counter(r.node(signers[0]).URL, "quillway_chain_snapshot_height") > 0 })
	taken := uint64(r.counter(r.node(signers[0]).URL, "quillway_chain_snapshot_height"))
	r.Await("an anchor above that snapshot", func() bool { return r.Status().AnchoredHeight > taken })
	r.Scene("a signer is wiped among strangers that have no snapshot", Unnoticed, func() {
		stop := r.strangers("no-snapshots")
		r.Restart(r.Inject("wipe nodes=%s %s", signers[1], untilHealed))
		r.Require(r.counter(r.node(signers[1]).URL, "quillway_catchup_snapshots_total") > 0, "%s came back without a snapshot", signers[1])
		r.Must(stop())
	})
}

// withstand lets attacks that have begun go on for the window, and for some blocks at least.
func (r *Run) withstand(stop func() error) {
	const least = 3 * time.Second
	began := time.Now()
	r.AwaitBlocks(5)
	r.SleepUntil(began.Add(max(r.Window, least)))
	r.Must(stop())
}

// strangers is intrude for the attacks of many keys, by name. Among real processes they have one of their own, at
// a low priority. In the drill's process they would make the load late, and its waits would not be the nodes' doing.
func (r *Run) strangers(names ...string) (stop func() error) {
	if wan.Simulated() != nil {
		var attacks []intruder.Attack
		for _, name := range names {
			attacks = append(attacks, intruder.Attacks[name])
		}
		return r.intrude(intruder.Target{Genesis: r.Net.Genesis}, attacks...)
	}
	a := r.startAbuser(append([]string{"intrude", "--genesis", devnet.GenesisFile(r.Net.Dir)}, names...))
	r.Await("a node to answer each attack", a.begun.Load)
	return func() error {
		_ = a.Process.Signal(os.Interrupt) // if it has ended, Wait says why
		if err := a.Wait(); err != nil {
			return fmt.Errorf("the strangers ended with %w: %s", err, &a.complaint)
		}
		return nil
	}
}

// intrude starts attacks on the nodes' peer addresses, and returns once each has been answered: on a busy
// machine, preparing one can take longer than a scene. The function that it returns ends them.
func (r *Run) intrude(target intruder.Target, attacks ...intruder.Attack) (stop func() error) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running errgroup.Group
	answers := make([]atomic.Int64, len(attacks))
	for i, attack := range attacks {
		// In simulated time each address has a narrow link, on which an attack would starve the others, and later ones.
		r.intrusions++
		group := r.intrusions
		running.Go(func() error {
			return attack(ctx, intruder.Target{Genesis: target.Genesis, Member: target.Member, Group: group, Answers: &answers[i]})
		})
	}
	stop = func() error {
		cancel()
		return running.Wait()
	}
	r.closers = append(r.closers, stop)
	for i := range answers {
		r.Await(fmt.Sprintf("a node to answer attack %d", i+1), func() bool { return answers[i].Load() > 0 })
	}
	return stop
}
