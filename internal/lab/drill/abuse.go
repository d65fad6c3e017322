package drill

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/lab/abuse"
	"github.com/tallyport/quillway/internal/lab/intruder"
	"github.com/tallyport/quillway/internal/lab/proxy"
	"github.com/tallyport/quillway/ledger"
)

const (
	// fullAbuseRate is the honest load from which the attacks have their full size. Below it they
	// shrink with the load, for machines that could not even send them.
	fullAbuseRate = 1000
	abuserAccount = 0

	honestP99, honestReadP99 = 3 * time.Second, 250 * time.Millisecond
	// A gateway's memory is bounded by its accounts, this, and front.ConnectionBytes for each connection.
	gatewayBytes, accountBytes = 1 << 30, 64
)

func init() {
	register(&Drill{
		Name: "abuse", About: "Strangers try to take a gateway from honest wallets: one way at a time and all together, directly and through the proxy",
		Script: abuseGateway,
		Tune: func(config *Config) {
			config.Network.MinFee, config.Network.Reserve, config.Network.MaxConnections = 1, 1000, 2000
			config.Network.TLS, config.Window = true, 6*time.Second
		},
	})
}

func abuseGateway(r *Run) {
	r.Prove(r.Network.Reserve > 1 && r.Network.MaxConnections > 0, "give --reserve above 1, and --max-connections")
	gateways := r.Net.Manifest().Gateways
	target := r.scout(gateways[0])
	visitor := &visitor{genesis: r.Net.Genesis}
	r.abuseInEveryWay("", target, visitor)
	for _, reason := range []front.Reason{front.NoTime, front.NoMemory, front.NoConnection} {
		count := r.counter(gateways[0], fmt.Sprintf(`quillway_gateway_turned_away_total{reason=%q}`, reason))
		r.Figure("turned_away_for_"+string(reason), count, "", 0)
		r.Prove(count > 0 || target.Size < 1, "the gateway never ran short of %s", reason)
	}

	p, err := proxy.Start(r.ctx, r.Net.Dir, gateways, r.Network.MaxConnections)
	if errors.Is(err, proxy.ErrNotInstalled) && !proxy.Required() {
		r.Say("%v, so nothing is played through the proxy", err)
	} else {
		r.Must(err)
		r.atEnd(p.Stop)
		target.URL = p.URL
		r.abuseInEveryWay("through the proxy: ", target, visitor)
	}
	r.requireBoundedMemory(target.Size == 1)
}

// scout finds out what anybody can: an old transfer, and which accounts are busy.
func (r *Run) scout(gateway string) abuse.Target {
	target := abuse.Target{
		URL: gateway, Genesis: r.Net.Genesis, Funded: abuserAccount,
		MaxConnections: r.Network.MaxConnections, Size: min(float64(r.Load.Traffic.Rate)/fullAbuseRate, 1),
	}
	if target.Size < 1 {
		target.Size *= target.Size
	}
	r.AwaitBlocks(4)
	mentions := map[ledger.Key]int{}
	for height := range r.Status().Height {
		var block api.Block
		r.Get(fmt.Sprintf("/v1/blocks/%d?transfers=true", height+1), &block)
		for _, text := range block.Transfers {
			data, err := hex.DecodeString(text)
			r.Must(err)
			target.Old = data
			mentions[target.Old.From()]++
			mentions[target.Old.To()]++
		}
	}
	r.Prove(target.Old != nil, "the load has had nothing confirmed")
	target.Busy = slices.SortedFunc(maps.Keys(mentions), func(a, b ledger.Key) int { return mentions[b] - mentions[a] })
	return target
}

func (r *Run) abuseInEveryWay(prefix string, target abuse.Target, v *visitor) {
	targets := Targets{Gap: Unnoticed.Gap, P99: honestP99}
	for _, attack := range abuse.Attacks {
		r.Scene(prefix+attack.Name, targets, func() { r.endure(target, v, attack) })
	}
	r.Scene(prefix+"all together, and between nodes too", targets, func() {
		stop := r.intrude(intruder.Target{Genesis: r.Net.Genesis}, intruder.JunkBatches, intruder.History, intruder.ForgedFrames)
		r.endure(target, v, abuse.Attacks...)
		r.Must(stop())
	})
}

// endure plays attacks for the window, while a newcomer uses the very address that they are aimed at.
func (r *Run) endure(target abuse.Target, v *visitor, attacks ...abuse.Attack) {
	const least = 2 * time.Second
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	var attackers errgroup.Group
	for _, attack := range attacks {
		attackers.Go(func() error { return attack.Run(ctx, target) })
	}
	seen := v.visit(ctx, target.URL, max(r.Window, least))
	cancel()
	r.Must(attackers.Wait())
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
