package drill

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/lab/abuse"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/intruder"
	"github.com/tallyport/quillway/internal/lab/proxy"
)

const (
	// fullAbuseRate is the honest load from which the attacks have their full size. Below it they
	// shrink with the load, for machines that could not even send them.
	fullAbuseRate = 1000

	honestP99, honestReadP99 = 3 * time.Second, 250 * time.Millisecond
	// A gateway's memory is bounded by its accounts, this, and front.ConnectionBytes for each connection.
	gatewayBytes, accountBytes = 1 << 30, 64
)

func init() {
	register(&Drill{
		Name: "abuse", About: "Strangers try to take a gateway from honest wallets: one way at a time and all together, directly and through the proxy",
		Script: abuseGateway, RealTime: true,
		Tune: func(config *Config) {
			config.Network.MinFee, config.Network.Reserve, config.Network.MaxConnections = 1, 1000, 2000
			config.Network.TLS, config.Window = true, 6*time.Second
		},
	})
}

func abuseGateway(r *Run) {
	r.Prove(r.Network.Reserve > 1 && r.Network.MaxConnections > 0, "give --reserve above 1, and --max-connections")
	gateways := r.Net.Manifest().Gateways
	r.AwaitBlocks(3)
	visitor := &visitor{genesis: r.Net.Genesis}
	r.abuseInEveryWay("", gateways[0], visitor)
	for _, reason := range []front.Reason{front.NoTime, front.NoMemory, front.NoConnection} {
		count := r.counter(gateways[0], fmt.Sprintf(`quillway_gateway_turned_away_total{reason=%q}`, reason))
		r.Figure("turned_away_for_"+string(reason), count, "", 0)
		r.Prove(count > 0 || r.abuseSize() < 1, "the gateway never ran short of %s", reason)
	}

	p, err := proxy.Start(r.ctx, r.Net.Dir, gateways, r.Network.MaxConnections)
	if errors.Is(err, proxy.ErrNotInstalled) && !proxy.Required() {
		r.Say("%v, so nothing is played through the proxy", err)
	} else {
		r.Must(err)
		r.atEnd(p.Stop)
		r.abuseInEveryWay("through the proxy: ", p.URL, visitor)
	}
	r.requireBoundedMemory(r.abuseSize() == 1)
}

func (r *Run) abuseSize() float64 {
	share := min(float64(r.Load.Traffic.Rate)/fullAbuseRate, 1)
	return share * share
}

func (r *Run) abuseInEveryWay(prefix, url string, v *visitor) {
	targets := Targets{Gap: Unnoticed.Gap, P99: honestP99}
	for _, attack := range abuse.Attacks {
		r.Scene(prefix+attack.Name, targets, func() { r.endure(url, v, attack.Name) })
	}
	r.Scene(prefix+"all together, and between nodes too", targets, func() {
		stop := r.intrude(intruder.Target{Genesis: r.Net.Genesis}, intruder.JunkBatches, intruder.History, intruder.ForgedFrames)
		r.endure(url, v)
		r.Must(stop())
	})
}

// endure plays attacks for the window, while a newcomer uses the very address that they are aimed at.
//
// They have a process of their own, so that their garbage does not make the honest clients late. It has
// a low priority, since a real attacker could not take processor time from the nodes' machines.
func (r *Run) endure(url string, v *visitor, attacks ...string) {
	const onset, least = 250 * time.Millisecond, 2 * time.Second
	attacker := exec.CommandContext(r.ctx, "nice", append([]string{
		r.Net.Program(), "abuse", "--dir", r.Net.Dir, "--url", url, "--duration", "1h",
		"--size", fmt.Sprint(r.abuseSize()), "--max-connections", fmt.Sprint(r.Network.MaxConnections),
	}, attacks...)...)
	var complaint bytes.Buffer
	attacker.Stderr = &complaint
	output, err := attacker.StdoutPipe()
	r.Must(err)
	r.Must(child.Start(attacker))
	var begun atomic.Bool
	go func() {
		_, _ = bufio.NewReader(output).ReadString('\n') // every attack has begun, or Wait says why not
		begun.Store(true)
	}()
	// The newcomer is there from the first attack's onset, until a whole window after the last one's.
	seen := v.visit(r.ctx, url, onset)
	for last := false; !last; {
		last = begun.Load()
		length := onset
		if last {
			length = max(r.Window, least)
		}
		more := v.visit(r.ctx, url, length)
		seen.errs, seen.payments = append(seen.errs, more.errs...), append(seen.payments, more.payments...)
		seen.reads, seen.others = append(seen.reads, more.reads...), append(seen.others, more.others...)
	}
	_ = attacker.Process.Signal(os.Interrupt)
	err = attacker.Wait()
	r.Prove(err == nil, "the attacker ended with %v: %s", err, &complaint)
	r.Require(len(seen.errs) == 0, "an honest newcomer was not served %d times, first with: %v", len(seen.errs), cmp.Or(seen.errs...))
	r.Time("newcomer_longest_payment", slices.Max(seen.payments), honestP99)
	r.Time("newcomer_read_p99", p99(seen.reads), honestReadP99)
	r.Time("newcomer_longest_stream_or_block", slices.Max(seen.others), 0)
}

func p99(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[(len(times)-1)*99/100]
}

// requireBoundedMemory takes each gateway's peak from the kernel, which misses no spike. Attacks that
// could not have filled a gateway show nothing about the bound.
func (r *Run) requireBoundedMemory(fullSize bool) {
	bound := gatewayBytes + uint64(r.Network.MaxConnections)*front.ConnectionBytes + (r.Network.Accounts+r.Network.IdleAccounts)*accountBytes
	for _, name := range r.named("gateway") {
		process, err := procfs.NewProc(r.node(name).PID)
		if err != nil { // only Linux says
			return
		}
		status, err := process.NewStatus()
		r.Must(err)
		r.Figure(name+"_peak_memory", float64(status.VmHWM>>20), "MiB", float64(bound>>20))
		r.Require(status.VmHWM <= bound || !fullSize, "%s took %d MiB, and its bound is %d", name, status.VmHWM>>20, bound>>20)
	}
}
