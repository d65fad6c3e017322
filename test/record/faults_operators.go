package main

// The episodes of settings, buckets and operators. Several end only when an operator does what docs/operate says.

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var operatorsDeck = []string{"pace", "pace", "prices", "prices", "stall", "cold_start", "lost_votes", "dead_keeper", "lost_bucket", "rolling", "relist", "sponsors", "signers_only", "partner", "standing", "no_buckets", "hole", "quiet", "lost_data", "lost_data", "stops", "stops", "torn_switches"}

// addPartner makes a gateway that the settings do not list, as docs/operate/partners.md says.
func (c *cluster) addPartner() {
	n := &node{name: "partner", role: "gateway", ip: "10.9.0.40", dir: filepath.Join(c.dir, "net", "partner"), borrows: !c.options.PartnerHistory}
	history := map[bool]string{true: "none", false: filepath.Join(c.dir, "buckets", n.name)}[n.borrows]
	fatal(os.MkdirAll(filepath.Join(c.dir, "buckets", n.name), 0o755))
	fatal(run(c.tool(), "init", "gateway", "--dir", n.dir, "--history", history, "--address", n.ip+":7001", "--api", "0.0.0.0:7000", "--admin", "0.0.0.0:7002", "--base-url", "http://"+c.baseAddress()+":7000"))
	fatal(run("cp", filepath.Join(c.dir, "net", "genesis.json"), n.dir))
	path := filepath.Join(n.dir, "config.toml")
	fatal(run("sed", "-i", "/^admin =/d; /^balances =/d", path))
	config, _ := os.ReadFile(path)
	for _, g := range c.gateways {
		peer, err := os.ReadFile(filepath.Join(g.dir, "gateway.toml"))
		fatal(err)
		config = slices.Concat(config, []byte("\n"), peer)
	}
	fatal(os.WriteFile(path, config, 0o600))
	c.install(n)
	c.all, c.front, c.partner = append(c.all, n), append(c.front, n), n
}

func (c *cluster) version2() bool { r := c.rules.Load(); return r != nil && r.version >= 2 }

func currencyFlags() []string {
	return []string{
		"--currency", fmt.Sprintf("TAL,decimals=0,issuer=%s,freezer=%s", issuer.in(0), freezers[0].in(0)),
		"--currency", fmt.Sprintf("MXN,decimals=2,min-fee=0.20,reserve=20.00,supply=100000000.00,issuer=%s,freezer=%s,seizer=%s", issuer.in(1), freezers[0].in(1), seizer.in(1)),
		"--currency", fmt.Sprintf("PHP,decimals=0,min-fee=5,reserve=500,supply=10000000000,issuer=%s,freezer=%s,closed=yes", issuer.in(2), freezers[0].in(2))}
}

// changeAmidFaults puts a change of the settings through while some nodes fail.
func (e *episode) changeAmidFaults(args ...string) {
	at := e.ms(500, 1500)
	e.change(at, func() {}, append([]string{"settings", "propose"}, args...)...)
	for _, n := range e.shuffled(e.others())[:e.IntN(7)] {
		e.hit(n, one(e, "power", "power", "pause", "stutter", "wipe", "old_data"), at+e.ms(0, 900), e.ms(100, 3000))
	}
	e.later(at+2*time.Second, func() {})
}

func (c *cluster) operate(n *node, args ...string) (string, error) {
	var out []byte
	var err error
	n.inside(func() {
		out, err = exec.Command(n.program, append(args, "--config", filepath.Join(n.dir, "config.toml"))...).CombinedOutput()
	})
	return string(out), err
}

func (e *episode) powerOff(list []*node) {
	e.each(list, "power", func(n *node) { e.kill(n); n.loseUnsynced() })
}

func (e *episode) healed(list ...*node) {
	for _, n := range list {
		e.note("healed", n.name, "")
	}
}

func (e *episode) untilBlocks(limit int64) int64 {
	height := e.tip.Load() + e.window() + 1 // as many may have been signed already
	return within(limit, func() bool { return e.tip.Load() > height })
}

func (e *episode) emptyBucket(g *node) {
	bucket := filepath.Join(e.dir, "buckets", g.name)
	os.RemoveAll(bucket)
	fatal(os.MkdirAll(bucket, 0o755))
	fatal(os.WriteFile(filepath.Join(bucket, "quillway-history"), nil, 0o644))
}

// rollBack puts every founding member back on a disk from before some confirmed blocks. The partner starts late.
func (e *episode) rollBack(between func()) {
	e.base.with(func() { e.base.halted++ })
	defer e.base.with(func() { e.base.halted--; e.base.waiting = nil })
	members := e.others(e.partner)
	each(members, func(n *node) { n.cmd.Process.Signal(syscall.SIGSTOP) })
	each(members, func(n *node) { n.copies = nil; e.backUp(n, false) })
	each(members, func(n *node) { n.cmd.Process.Signal(syscall.SIGCONT) })
	between()
	e.untilBlocks(resumeLimit)
	time.Sleep(time.Second)
	e.each(e.others(), "kill", e.kill)
	for _, n := range members { // old_disk puts back only the journal and its guard
		files, _ := filepath.Glob(filepath.Join(n.disk, "votes", "*"))
		for _, path := range files {
			if name := filepath.Base(path); name != "journal" && name != "guard" {
				os.RemoveAll(path)
				run("cp", "-a", filepath.Join(n.copies[0], "votes", name), path)
			}
		}
	}
	each(members, func(n *node) { e.apply(n, "old_disk", 0, rand.New(rand.NewPCG(0, 0))) })
	time.Sleep(15 * time.Second)
	e.start(e.partner)
	e.healed(e.others()...)
}

var operatorsEpisodes = map[string]func(*episode){
	// Not in the draw, but played first: the currencies are listed, if need be with the switch to rule version 2.
	"money": func(e *episode) {
		if r := e.rules.Load(); r != nil && len(r.money) == currencies {
			return
		} else if e.options.Version == 2 {
			e.changeAmidFaults(append(currencyFlags(), "--rule-version", "3")...)
			return
		} else if e.options.Version >= 2 {
			e.change(0, func() {}, append([]string{"settings", "propose"}, currencyFlags()...)...)
			e.later(6*time.Second, func() {})
			return
		}
		e.changeAmidFaults(append(currencyFlags(), "--rule-version", "2", "--keepers", "gateway-0,gateway-1")...)
	},
	"pace": func(e *episode) {
		ms := one(e, 50, 100, 150, 250, 400, 700, 1100, 2000) + e.IntN(30)
		args := []string{"--block-interval", fmt.Sprint(ms, "ms"), "--slack", one(e, "1s", "1500ms", "2s")}
		if e.options.SmallBlocks {
			args = append(args, "--max-block-bytes", fmt.Sprint(2*175*ms))
		}
		if e.version2() {
			e.changeAmidFaults(args...)
		}
		if e.version2() && e.options.Quick { // and back, so that most of the run is quick
			e.wg.Wait()
			e.recover("the pace changed")
			e.switching.Wait()
			e.changeAmidFaults("--block-interval", quickInterval.String(), "--slack", "1s")
		}
	},
	// New supply, prices and roles.
	"prices": func(e *episode) {
		if !e.version2() {
			return
		}
		m := e.rules.Load().money
		if len(m) < currencies {
			return
		}
		yes := func() string { return one(e, "yes", "no") }
		e.changeAmidFaults("--min-fee", fmt.Sprint(e.IntN(3)), "--reserve", fmt.Sprint(one(e, 0, 3, 100, 900)),
			"--currency", fmt.Sprintf("TAL,supply=%d,freezer=%s", m[0].supply+1000*e.Uint64N(1000), one(e, freezers...).in(0)),
			"--currency", fmt.Sprintf("MXN,supply=%d.00,min-fee=0.%d,reserve=%d.00,freezer=%s,closed=%s", m[1].supply/100+1+e.Uint64N(1000), 18+e.IntN(6), e.IntN(2)*(10+e.IntN(20)), one(e, freezers...).in(1), yes())+someOpeners(e),
			"--currency", fmt.Sprintf("PHP,min-fee=%d,reserve=%d,freezer=%s,closed=%s", 3+e.IntN(5), 100+e.IntN(900), one(e, freezers...).in(2), yes()))
	},
	// Over 30% of the weight is away, and nothing else is wrong.
	"stall": func(e *episode) {
		away := e.blocking()
		killed := away[:e.IntN(len(away)+1)]
		e.each(away, "away", func(n *node) {
			if n.cmd.Process.Signal(syscall.SIGSTOP); slices.Contains(killed, n) {
				e.kill(n)
			}
		})
		time.Sleep(100 * time.Millisecond)
		e.note("stalled", "", "")
		time.Sleep(4 * time.Second)
		each(e.front, func(g *node) {
			cl := e.client(fmt.Sprint("stalled-", g.name, now()))
			t, id := cl.sign(keyedAccounts-int(lastPayer.Add(1)), 0, 0)
			cl.call(g, "submit", "/v1/transfers", map[string]any{"transfer": hexBytes(t)}, 2*time.Second, id)
		})
		time.Sleep(e.ms(3000, 5000))
		e.note("unstalled", "", "")
		each(away[len(killed):], func(n *node) { n.cmd.Process.Signal(syscall.SIGCONT) })
		each(killed, e.start)
		e.healed(away...)
	},
	// All lose power, and one member does not come back. Operators end the wait, or give that member an empty disk.
	"cold_start": func(e *episode) {
		dead := one(e, e.minority()[0], one(e, e.gateways...))
		e.powerOff(e.others())
		each(e.others(dead), e.start)
		e.healed(e.others(dead)...)
		took := e.untilBlocks(resumeLimit + 2000)
		e.add(Note{Kind: "by_itself", Detail: "ms with no blocks after a power cut, with all back but " + dead.name, Value: took, Limit: resumeLimit + 2000})
		if took > resumeLimit+2000 {
			alive := slices.DeleteFunc(e.shuffled(e.signers), func(n *node) bool { return n == dead })
			said, err := e.operate(alive[0], "doctor")
			e.add(Note{Kind: "cold_start", Detail: fmt.Sprintf("whether the doctor fails to name %s: %.400q", dead.name, said), Value: map[bool]int64{false: 2}[err != nil && strings.Contains(said, dead.name)], Limit: 1})
			way := one(e, "stop-waiting", "stop-waiting", "an empty disk")
			for i := 0; way == "stop-waiting" && e.weigh(alive[:i]) <= 0.3; i++ {
				said, err := e.operate(alive[i], "signer", "stop-waiting")
				e.note("operator", alive[i].name, fmt.Sprintf("stop-waiting: %v %.200q", err, said))
			}
			if way != "stop-waiting" {
				e.apply(dead, "wipe", 0, e.Rand)
			}
			e.add(Note{Kind: "cold_start", Detail: "ms until blocks came, after " + way, Value: e.untilBlocks(rejoinLimit), Limit: 2 * resumeLimit})
		}
		if !dead.running() {
			e.apply(dead, one(e, "kill", "wipe", "old_data"), e.ms(0, 2000), e.Rand)
		}
		e.healed(dead)
	},
	// Over 30% are restored, with their votes deleted. The least weight that completes a quorum accepts the loss.
	"lost_votes": func(e *episode) {
		lost := e.blocking()
		e.each(lost, "restored, without its votes", e.kill)
		for _, n := range lost {
			os.RemoveAll(filepath.Join(n.disk, "votes"))
			e.apply(n, one(e, "old_data", "wipe_data", "kill"), 0, e.Rand)
		}
		time.Sleep(2 * time.Second)
		height := e.tip.Load()
		time.Sleep(4 * time.Second)
		e.add(Note{Kind: "sits_out", Detail: "blocks that appeared while over 30% had lost their votes", Value: int64(e.tip.Load() - height), Limit: 1})
		slices.SortFunc(lost, func(a, b *node) int { return int(a.weight) - int(b.weight) })
		n := lost[slices.IndexFunc(lost, func(n *node) bool { return e.weigh(lost)-e.weigh([]*node{n}) <= 0.3+1e-9 })]
		e.kill(n)
		e.note("rolled_back", n.name, n.key.String())
		said, err := e.operate(n, "signer", "accept-lost-votes")
		e.note("operator", n.name, fmt.Sprintf("accept-lost-votes: %v %.200q", err, said))
		e.start(n)
		e.add(Note{Kind: "way_out", Detail: "ms until blocks came, once " + n.name + " of " + names(lost) + " had accepted its lost votes", Value: e.untilBlocks(rejoinLimit), Limit: 3 * resumeLimit})
		e.healed(lost...)
	},
	// One keeper is dead. Gateways with no history are asked for old things, which the other has.
	"dead_keeper": func(e *episode) {
		keeper := one(e, e.gateways[:2]...)
		e.hit(keeper, one(e, "kill", "pause"), 0, 11*time.Second)
		time.Sleep(500 * time.Millisecond)
		e.borrow(keeper.name + " was dead")
	},
	// Not in the draw. The same questions, with both keepers up.
	"live_keepers": func(e *episode) { e.borrow("both keepers were up") },
	// One keeper is away while the chain goes on. Then the other loses its disk and its bucket.
	"lost_bucket": func(e *episode) {
		keepers := e.shuffled(e.gateways[:2])
		if e.rotted.Load() { // the first one's bucket may be unsound, so it must be the one to go
			keepers = []*node{e.gateways[1], e.gateways[0]}
		}
		e.powerOff(keepers[:1])
		time.Sleep(e.ms(2000, 16000))
		e.powerOff(keepers[1:])
		e.emptyBucket(keepers[1])
		e.apply(keepers[1], one(e, "wipe", "wipe", "old_data", "kill"), 0, e.Rand)
		e.start(keepers[0])
		e.healed(keepers...)
		var said string
		took := within(5*rejoinLimit, func() bool { // the documents promise no speed here
			var err error
			time.Sleep(2 * time.Second)
			said, err = e.operate(keepers[1], "doctor")
			return err == nil
		})
		e.add(Note{Kind: "refilled", Node: keepers[1].name, Detail: fmt.Sprintf("ms until its doctor passed, with an empty bucket: %.400q", said), Value: took, Limit: 5 * rejoinLimit})
	},
	// The documented rolling restart.
	"rolling": func(e *episode) {
		acting, began := e.acting(), now()
		list := append(e.shuffled(e.others(acting)), acting)
		for _, n := range list {
			e.restart(n)
		}
		e.add(Note{Kind: "rolling", Detail: "longest ms with no payment in a rolling restart", Value: e.longestUnpaid(began), Limit: handOffLimit})
	},
	// The partner is listed, and perhaps made a keeper; and then it is unlisted again.
	"relist": func(e *episode) {
		args := []string{"--add-gateway", "partner=" + filepath.Join(e.partner.dir, "gateway.toml")}
		if e.version2() {
			args = append(args, "--keepers", "gateway-0,gateway-1"+map[bool]string{false: ",partner"}[e.partner.borrows])
		}
		e.changeAmidFaults(args...)
		e.wg.Wait()
		e.recover("a gateway was listed")
		e.switching.Wait()
		e.changeAmidFaults("--remove-gateway", "partner")
	},
	// The unlisted gateway loses every listed one but one.
	"sponsors": func(e *episode) {
		length := 9 * time.Second
		for _, g := range e.shuffled(e.gateways)[1:] {
			if how := one(e, "power", "pause", "cut", "stranded"); how == "cut" {
				e.cut([]*node{g}, []*node{e.partner}, e.someCut(), e.ms(0, 1000), length)
			} else if how == "stranded" {
				e.cut([]*node{g}, e.others(g, e.partner), e.someCut(), e.ms(0, 1000), length)
			} else {
				e.hit(g, how, e.ms(0, 1000), length)
			}
		}
		var longest int64
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
			longest = max(longest, e.payThrough(e.partner, false))
		}
		e.add(Note{Kind: "unlisted", Node: "partner", Detail: "longest ms for a payment, with one listed gateway left", Value: longest, Limit: resumeLimit + 2*3500})
	},
	// A gateway reaches the signers, and nobody else.
	"signers_only": func(e *episode) {
		g := one(e, e.front...)
		e.cut([]*node{g}, e.others(append(slices.Clone(e.signers), g)...), e.someCut(), 0, e.ms(8000, 12000))
	},
	// The unlisted gateway takes a flood while listed ones fail, and then loses its own disk.
	"partner": func(e *episode) {
		for i := range e.floodNonces[:2] {
			e.later(0, func() { e.flood(i, e.partner, 5*time.Second) })
		}
		for _, g := range e.shuffled(e.gateways)[e.IntN(2):] {
			e.hit(g, one(e, "power", "pause", "reset", "term", "old_data"), e.ms(1000, 5000), e.ms(200, 3000))
		}
		if e.wg.Wait(); e.IntN(3) == 0 {
			e.hit(e.partner, one(e, damages...), 0, e.ms(0, 1000))
		}
	},
	// A standing producer leaves, and comes back.
	"standing": func(e *episode) {
		p := one(e, e.acting(), one(e, e.producers...))
		e.changeAmidFaults("--remove-standing", p.name)
		e.wg.Wait()
		e.recover("a producer left")
		e.switching.Wait()
		e.changeAmidFaults("--add-standing", p.name+"="+filepath.Join(p.dir, "producer.json"))
	},
	// Every bucket fails for a while.
	"no_buckets": func(e *episode) {
		began := now()
		for _, g := range e.front {
			if bucket := filepath.Join(e.dir, "buckets", g.name); !g.borrows && os.Rename(bucket, bucket+".away") == nil {
				e.note("fault", g.name, "its bucket fails")
				os.Symlink(bucket, bucket) // a loop
				e.later(e.ms(6000, 14000), func() {
					os.RemoveAll(bucket)
					os.Rename(bucket+".away", bucket)
					e.healed(g)
				})
			}
		}
		e.wg.Wait()
		e.add(Note{Kind: "no_buckets", Detail: "longest ms with no payment while every bucket failed", Value: e.longestUnpaid(began), Limit: handOffLimit})
	},
	// Every bucket loses the same segment, and gateways lose their disks. Later one copy turns up.
	"hole": func(e *episode) {
		segments, _ := filepath.Glob(filepath.Join(e.dir, "buckets", e.gateways[1].name, "segments", "*"))
		if len(segments) < 2 {
			return
		}
		segment, aside := one(e, segments[:len(segments)-1]...), filepath.Join(e.dir, fmt.Sprint("segment-", now()))
		e.each(e.front, "a hole at "+filepath.Base(segment), e.kill)
		fatal(os.Rename(segment, aside))
		for _, g := range e.front {
			os.RemoveAll(filepath.Join(e.dir, "buckets", g.name, "segments", filepath.Base(segment)))
			if e.IntN(2) == 0 {
				os.RemoveAll(filepath.Join(e.dir, "buckets", g.name, "indexes"))
			}
			e.apply(g, "wipe_data", 0, e.Rand)
		}
		time.Sleep(e.ms(8000, 14000))
		fatal(run("cp", "-aT", aside, segment))
		e.note("operator", e.gateways[1].name, "the segment is copied back")
		e.healed(e.front...)
	},
	// Not in the draw. A reorg drops anchors that were six deep.
	"deep_reorg": func(e *episode) {
		time.Sleep(10 * e.options.BaseInterval)
		if e.base == nil {
			return
		}
		e.note("deep_reorg", "", "")
		within(rejoinLimit, func() bool { return e.base.reorg(9, "lost") })
		each(e.gateways, func(g *node) {
			took := within(resumeLimit, func() bool {
				a, _ := e.client(fmt.Sprint("watchman-", g.name, now())).call(g, "status", "/v1/status", nil, 2*time.Second)
				return slices.ContainsFunc(a.Alarms, func(alarm struct{ Kind, Detail string }) bool { return alarm.Kind == "final_dropped" })
			})
			e.add(Note{Kind: "final_dropped", Node: g.name, Detail: "ms until it raised final_dropped", Value: took, Limit: resumeLimit})
		})
	},
	// No fault, so no producer may be blamed.
	"quiet": func(e *episode) {
		time.Sleep(3 * time.Second)
		e.note("quiet", "", "")
		time.Sleep(7 * time.Second)
		e.note("unquiet", "", "")
	},
	// Not in the draw. Every member goes back to an old disk.
	"all_old_disks": func(e *episode) { e.rollBack(func() {}) },
	// Not in the draw. The same, but a gateway that was listed since remembers.
	"newcomer": func(e *episode) {
		e.rollBack(func() {
			e.change(0, func() { e.note("listed", "partner", "") }, "settings", "propose", "--add-gateway", "partner="+filepath.Join(e.partner.dir, "gateway.toml"), "--keepers", "gateway-0,gateway-1")
			e.switching.Wait()
		})
	},
}

func (e *episode) borrow(while string) {
	settled.Lock()
	t := settled.paid[0]
	settled.Unlock()
	id := t.id(e.chain)
	each(e.front, func(g *node) {
		for kind, path := range map[string]string{"receipt": "/v1/transfers/" + id.String() + "/receipt", "history": "/v1/accounts/" + t.from().String() + "/transfers?limit=2&order=oldest"} {
			if !g.borrows {
				return
			}
			e.later(0, func() {
				var said string
				took := within(9000, func() bool {
					time.Sleep(200 * time.Millisecond)
					a, code := e.client(fmt.Sprint("borrower-", kind, g.name, now())).call(g, kind, path, nil, 5*time.Second, map[string][]hash{"receipt": {id}}[kind]...)
					said = a.Code + " " + a.Detail
					return code == 200
				})
				e.add(Note{Kind: "borrowed", Node: g.name, Detail: fmt.Sprintf("ms without an old %s while %s (%.200s)", kind, while, said), Value: took, Limit: 9000})
			})
		}
	})
}

func init() { maps.Copy(episodes, operatorsEpisodes) }
