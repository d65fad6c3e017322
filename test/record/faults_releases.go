package main

// The episodes of upgrades, graceful stops and lost data.

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"
)

// tool is the program that wallets, services and operators run.
func (w *world) tool() string {
	if w.renewed.Load() {
		return w.program
	}
	return w.options.Earlier
}

// release picks the program of a node's next start. So until the switch, any fault may roll a node forward or back.
func (w *world) release(n *node) string {
	if n.program = w.program; w.mixed.Load() && (n.starts.Load() == 0 || rand.IntN(3) == 0) {
		n.program = w.options.Earlier
	}
	return n.program
}

func (e *episode) restart(n *node) {
	e.hit(n, "term", 0, 0)
	e.wg.Wait()
	e.untilReady(n)
}

func (c *cluster) untilReady(n *node) {
	within(rejoinLimit, func() bool {
		response, err := plainHTTP.Get(n.admin() + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (c *cluster) verifyBucket(g *node) {
	// Damage that was planted is found only by the scrub, which takes longer than a run.
	if g.borrows || g == c.partner || c.options.BucketsInData || g == c.gateways[0] && c.rotted.Load() || g.program != c.program {
		return
	}
	var err error
	took := within(rejoinLimit, func() bool {
		err = run(c.program, "bucket", "verify", filepath.Join(c.dir, "buckets", g.name), "--deep")
		if err != nil {
			time.Sleep(2 * time.Second)
		}
		return err == nil
	})
	if err == nil { // however long it read
		took = 0
	}
	c.add(Note{Kind: "whole_bucket", Node: g.name, Detail: fmt.Sprintf("ms for which its bucket failed: %.600v", err), Value: took, Limit: rejoinLimit})
}

var releaseEpisodes = map[string]func(*episode){
	// Not in the draw, but played early on an older network: every node is upgraded, and the rules switch amid faults.
	"new_rules": func(e *episode) {
		if e.hasRefs() {
			return
		}
		e.mixed.Store(false)
		for _, n := range e.shuffled(e.others()) {
			if n.program != e.program {
				e.restart(n)
			}
		}
		e.renewed.Store(true)
		e.changeAmidFaults("--rule-version", fmt.Sprint(newestRules))
	},
	// Every node loses its data at one moment. The votes and the buckets stay.
	"lost_data": func(e *episode) {
		if e.mixed.Load() || e.options.BucketsInData {
			return
		}
		if e.IntN(3) == 0 {
			e.change(0, func() {})
			time.Sleep(e.ms(0, 600))
		}
		e.powerOff(e.others())
		each(e.others(), func(n *node) { e.apply(n, "wipe_data", 0, rand.New(rand.NewPCG(0, 0))) })
		e.healed(e.others()...)
		e.add(Note{Kind: "lost_data", Detail: "ms until blocks came, after every node lost its data", Value: e.untilBlocks(2 * rejoinLimit), Limit: rejoinLimit})
	},
	// Switches come one after another, and each meets a producer that fails with blocks in flight, and signers that lose power or data.
	"torn_switches": func(e *episode) {
		for range 3 {
			at, acting := e.ms(300, 600), e.acting()
			e.change(at, func() {})
			if how := one(e, "power", "pause", "term", "from_most"); how == "from_most" {
				e.cut([]*node{acting}, e.blocking(), e.someCut(), at+e.ms(100, 900), e.ms(500, 2000))
			} else {
				e.hit(acting, how, at+e.ms(100, 900), e.ms(300, 2000))
			}
			for _, n := range e.shuffled(e.signers)[:1+e.IntN(len(e.signers))] {
				e.hit(n, one(e, "power", "pause", "pause", "term", "wipe_data"), at+e.ms(100, 1500), e.ms(100, 1500))
			}
			if e.wg.Wait(); !e.recover("a torn switch") {
				return
			}
			e.switching.Wait()
		}
	},
	// Producers, a minority of the signers and a gateway are told to stop at once, among elections and perhaps a switch.
	"stops": func(e *episode) {
		began := now()
		for range 3 {
			if e.switching.Wait(); e.IntN(2) == 0 {
				e.change(e.ms(0, 500), func() {})
			}
			acting := e.acting()
			list := append(e.minority(), acting, one(e, e.gateways...))
			if p := one(e, e.producers...); p != acting {
				list = append(list, p)
			}
			for _, n := range list {
				e.hit(n, "term", e.ms(0, 700), 0)
			}
			e.wg.Wait()
			each(list, e.untilReady)
		}
		e.add(Note{Kind: "stops", Detail: "longest ms with no payment while nodes stopped", Value: e.longestUnpaid(began), Limit: handOffLimit})
	},
}

func init() { maps.Copy(episodes, releaseEpisodes) }
