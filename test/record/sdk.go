package main

// With --sdk: programs on the TypeScript wallet and on the replicas, which are killed and restored at random, and their checks.

import (
	"bufio"
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

//go:embed machine.mjs
var machineSource []byte

const (
	scripted   = 52            // the key of two TypeScript wallets
	replicated = firstShop + 9 // the key of two replicas, which other clients pay
	nobody     = 65534
)

func init() {
	checks = append(checks, []struct{ name, promises, says string }{
		{"typescript", "E220 E221", "TypeScript wallets that are killed and restored pay each order once, and say so truly"},
		{"replicas", "E235 E236 E237 E238", "so do replicas whose database crashes and goes back, and they never stop for a person"},
		{"credits", "E130", "those replicas credit each deposit once"},
	}...)
}

// packages is the folder of the release on which machines should run.
func (c *cluster) packages() string {
	if c.options.EarlierSDK != "" && !c.renewed.Load() {
		return c.options.EarlierSDK
	}
	return c.options.SDK
}

func (c *cluster) machine(name, role, packages string, key int) *exec.Cmd {
	cmd := c.command(filepath.Join(c.dir, "machines", name))
	node := exec.Command("node", filepath.Join(c.dir, "machines", "machine.mjs"), role, packages, strconv.Itoa(key))
	node.Dir, node.Env = cmd.Dir, cmd.Env
	return node
}

func (c *cluster) askMachine(role string) []byte {
	cmd := c.machine("setup", role, c.packages(), replicated)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	fatal(err)
	return out
}

// runMachine records what a machine prints, until it is killed.
func (c *cluster) runMachine(name, role string, key int, env ...string) {
	log, err := os.OpenFile(filepath.Join(c.dir, "logs", name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	fatal(err)
	defer log.Close()
	packages := c.packages()
	cmd := c.machine(name, role, packages, key)
	cmd.Stderr, cmd.Env = log, append(cmd.Env, env...)
	out, err := cmd.StdoutPipe()
	fatal(err)
	fatal(cmd.Start())
	go func() {
		within(3000+rand.Int64N(50_000), func() bool { return c.packages() != packages })
		cmd.Process.Kill()
	}()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if json.Valid(lines.Bytes()) {
			c.keep(&Call{Kind: "run:" + role, Client: name, Start: now(), End: now(), Body: bytes.Clone(lines.Bytes())})
		}
	}
	cmd.Wait()
}

// keepMachine runs a wallet again and again. Only the one that began below rule version 4 must keep its store.
func (c *cluster) keepMachine(name string, keepsStore bool) {
	home := filepath.Join(c.dir, "machines", name)
	for ; !c.stopped.Load(); time.Sleep(time.Second) {
		fatal(os.RemoveAll(filepath.Join(home, "store.jsonl.lock"))) // which would lapse in 10 s
		if keepsStore {
			c.runMachine(name, "wallet", scripted, "PUBLISH=1")
		} else if c.hasRefs() {
			shuffleCopies(home)
			c.runMachine(name, "wallet", scripted)
		}
	}
}

// keepDatabase crashes PostgreSQL again and again. Under rule version 4 it also puts its files back, and tells nobody.
func (c *cluster) keepDatabase() {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(found) == 0 {
		fatal(errors.New("--sdk needs PostgreSQL"))
	}
	home := filepath.Join(c.dir, "postgres")
	data := filepath.Join(home, "data")
	fatal(os.Mkdir(home, 0o700))
	fatal(os.Chown(home, nobody, nobody))
	server := func(name string, args ...string) {
		cmd := exec.Command(filepath.Join(found[0], name), append(args, "-D", data)...)
		cmd.Dir, cmd.SysProcAttr = home, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		if out, err := cmd.CombinedOutput(); err != nil {
			fatal(fmt.Errorf("%s: %w: %s", name, err, out))
		}
	}
	start := func() { server("pg_ctl", "start", "-l", "log", "-o", "-k "+home) }
	server("initdb", "-U", "record", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync")
	start()
	plan := c.askMachine("plan")
	fatal(os.WriteFile(filepath.Join(c.dir, "machines", "plan"), plan, 0o600))
	go func() {
		for copied := false; ; {
			hadRefs := c.hasRefs()
			if time.Sleep(time.Duration(10+rand.IntN(30)) * time.Second); c.stopped.Load() {
				return
			}
			server("pg_ctl", "stop", "-m", "immediate")
			if copied && rand.IntN(2) == 0 {
				c.note("operator", "postgres", "its files go back")
				fatal(os.RemoveAll(data))
				fatal(run("cp", "-a", data+".copy", data))
			} else if hadRefs && !copied {
				fatal(run("cp", "-a", data, data+".copy"))
				copied = true
			}
			start()
		}
	}()
}

func (c *cluster) startMachines() {
	if c.options.SDK == "" {
		return
	}
	fatal(os.MkdirAll(filepath.Join(c.dir, "machines"), 0o755))
	fatal(os.WriteFile(filepath.Join(c.dir, "machines", "machine.mjs"), machineSource, 0o644))
	c.keepDatabase()
	for i := range 2 {
		go c.keepMachine(fmt.Sprint("machine-", i), i == 0 && c.options.Version < 4)
		go func() {
			for ; ; time.Sleep(time.Second) {
				c.runMachine(fmt.Sprint("pg-replica-", i), "replica", replicated)
			}
		}()
	}
}

// depositLast pays the replicas, so that readCredits can tell a backlog from an end.
func (c *cluster) depositLast() hash {
	cl := c.client("last-depositor")
	t := signTransfer(c.chain, keyedAccounts-int(lastPayer.Add(1)), devAccount(replicated), 1000, 3, 0, 0, nil, nil)
	id := cl.register(t)
	within(rejoinLimit, func() bool { a := cl.submit(t, "confirmed", 2*time.Second); return a.paid() })
	return id
}

// readCredits waits for the credit of a deposit, and then until the credits stand still.
func (c *cluster) readCredits(deposit hash) {
	within(2*rejoinLimit, func() bool {
		time.Sleep(2 * time.Second)
		return bytes.Contains(c.askMachine("credits"), []byte(deposit.String()))
	})
	var last []byte
	for still := 0; still < 3; time.Sleep(4 * time.Second) {
		out := c.askMachine("credits")
		if still++; !bytes.Equal(out, last) {
			last, still = out, 0
		}
		if still == 3 {
			c.keep(&Call{Kind: "run:credits", Client: "setup", Start: now(), End: now(), Body: bytes.TrimSpace(out)})
		}
	}
}

func (v *verdict) machines() {
	v.orderedOnce("typescript", "run:wallet", devAccount(scripted))
	v.orderedOnce("replicas", "run:replica", devAccount(replicated))
	for _, c := range v.Calls {
		if c.Kind != "run:credits" {
			continue
		}
		var got []hash
		json.Unmarshal(c.Body, &got)
		times := map[hash]int{}
		for _, id := range got {
			times[id]++
		}
		deposits := v.deposits(devAccount(replicated))
		for _, at := range deposits {
			n := times[v.at(at).id(v.chain)]
			v.hold("credits", n == 1, nil, "the deposit at %v was credited %d times", at, n)
		}
		v.hold("credits", len(got) <= len(deposits), nil, "%d credits for %d deposits", len(got), len(deposits))
	}
}

func (v *verdict) orderedOnce(check, kind string, account hash) {
	paid := map[string]hash{}
	for _, at := range v.mentions[account] {
		if t := v.at(at); t.from() == account && t.to() != account {
			_, again := paid[string(t.memo())]
			v.hold(check, !again, nil, "%s is paid again at %v", t.memo(), at)
			paid[string(t.memo())] = t.id(v.chain)
		}
	}
	for _, c := range v.Calls {
		var told struct {
			Name, Status, Reason string
			ID                   hash
		}
		if c.Kind != kind || json.Unmarshal(c.Body, &told) != nil || !v.has(v.shown.by(c.End)+1) {
			continue
		}
		id, isPaid := paid[told.Name]
		ok := told.Status != "stopped" && !strings.HasPrefix(told.Reason, "TypeError")
		if rank[told.Status] > 0 {
			ok = isPaid && id == told.ID
		} else if slices.Contains([]string{"rejected", "unsent"}, told.Status) {
			ok = !isPaid
		}
		v.hold(check, ok, c, "it was told %.400s; paid: %v, by %.12s at %v", c.Body, isPaid, id, v.places[id])
	}
}
