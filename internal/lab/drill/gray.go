package drill

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/doctor"
	"github.com/tallyport/quillway/ledger"
)

// diagnosisTarget is how soon after a fault the doctor should name it.
const diagnosisTarget = 30 * time.Second

// A grayFault is one that the doctor must name, at its victim and at a healthy signer.
type grayFault struct {
	name, fault         string
	targets             Targets
	atVictim, elsewhere string // what the doctor must say there, if anything
	unready             bool   // the victim must fail /readyz
}

var grayFaults = []grayFault{
	{"a signer's disk hangs", "hung_disk weight_share=0.3", Unnoticed, "This node's disk hangs", "has a disk that hangs", true},
	{"the producer's disk hangs", "hung_disk role=producer pick=current", HandOff, "This node's disk hangs", "VICTIM has a disk that hangs", true},
	{"a gateway's disk hangs", "hung_disk role=gateway", GatewayLost, "This node's disk hangs", "", true},
	{"a signer's disk crawls", "slow_disk weight_share=0.3 delay_ms=3000", Unnoticed, "this node takes", "VICTIM takes", false},
	{"the producer's disk crawls", "slow_disk role=producer pick=current delay_ms=3000", HandOff, "this node takes", "VICTIM takes", false},
	{"a gateway's disk crawls", "slow_disk role=gateway delay_ms=3000", GatewayLost, "this node takes", "", false},
	{"a signer freezes", "pause weight_share=0.3", Unnoticed, "", "70.0% of the weight is ready", false},
	{"the producer freezes", "pause role=producer pick=current", HandOff, "", "VICTIM cannot be reached", false},
	{"a signer's link crawls", "slow weight_share=0.3 delay_ms=1200", Unnoticed, "", "VICTIM answers in", false},
	{"the producer's link crawls", "slow role=producer pick=current delay_ms=1200", HandOff, "", "VICTIM answers in", false},
	{"a gateway's link crawls", "slow role=gateway delay_ms=1200", GatewayLost, "Some peers are slow", "", false},
	{"the base node hangs", "pause role=base", Unnoticed, "", "cannot follow the base chain", false},
	{"half of the disks crawl", "slow_disk weight_share=0.5 delay_ms=2000", Outage, "", "wait for slow disks", false},
	{"half of the disks hang", "hung_disk weight_share=0.5", Outage, "This node's disk hangs", "50.0% of the weight is ready", true},
}

func init() {
	register(&Drill{
		Name: "gray", About: "Each thing that a role relies on hangs or crawls, and the doctor must name it",
		Weights: quarters, MinSigners: 4,
		Script: func(r *Run) {
			r.openGatewaysToTheDoctor()
			r.Scene("no log is read", HandOff, r.hungLogs)
			r.Scene("every bucket hangs", GatewayLost, r.hungBuckets)
			r.Scene("every gateway's syncs take 800 ms", Outage, func() { r.slowDisks(r.all("gateway"), 800, 5*time.Second) })
			for _, f := range grayFaults {
				r.Scene(f.name, f.targets, func() { r.diagnose(f) })
			}
		},
	})
}

// openGatewaysToTheDoctor restarts each gateway with an admin address, which a devnet's lack.
func (r *Run) openGatewaysToTheDoctor() {
	claim, err := ports.Find(r.Network.Gateways)
	r.Must(err)
	r.atEnd(claim.Close)
	for i, name := range r.named("gateway") {
		config := r.configOf(name)
		config.Admin = claim.Address(i)
		r.Must(config.Write(r.node(name).ConfigFile()))
		r.Restart(r.Inject("stop nodes=%s", name))
	}
}

func (r *Run) diagnose(f grayFault) {
	r.SleepUntil(time.Now().Add(time.Duration(r.Random.Int64N(int64(r.Net.Genesis.BlockInterval()))))) // a scene begins just after a block
	end, injected := time.Now().Add(r.Window), r.Inject("%s", f.fault)
	victim := injected.Victims[0]
	if f.atVictim != "" {
		r.awaitDiagnosis(victim, f.atVictim)
	}
	if f.elsewhere != "" {
		healthy := slices.DeleteFunc(r.named("signer"), func(name string) bool { return slices.Contains(injected.Victims, name) })
		known := victim
		if node := r.node(victim); node.Role == "producer" { // which the chain gives no name
			known = node.Address
		}
		r.awaitDiagnosis(healthy[0], strings.ReplaceAll(f.elsewhere, "VICTIM", known))
	}
	r.Require(!f.unready || r.page(victim, "/readyz") == "", "%s says that it is ready", victim)
	r.SleepUntil(end)
	r.Heal(injected)
}

// awaitDiagnosis waits until the doctor, run at a node, says all of some phrases.
func (r *Run) awaitDiagnosis(at string, phrases ...string) {
	began, said := time.Now(), ""
	defer func() { r.Say("the doctor at %s says:\n%s", at, said) }()
	r.Await("the doctor at "+at+" to say: "+strings.Join(phrases, "; "), func() bool {
		r.SleepUntil(time.Now().Add(time.Second))
		var checkup service.Checkup
		var report strings.Builder
		if call(r.ctx, "http://"+r.configOf(at).Admin+"/checkup", nil, &checkup) != nil {
			return false
		}
		doctor.Diagnose(&checkup).Print(&report)
		said = report.String()
		for _, phrase := range phrases {
			if !strings.Contains(said, phrase) {
				return false
			}
		}
		return true
	})
	r.Time("diagnosed_at_"+at, time.Since(began), diagnosisTarget)
}

// all names every node of some roles, as a fault's nodes.
func (r *Run) all(roles ...string) string {
	var names []string
	for _, role := range roles {
		names = append(names, r.named(role)...)
	}
	return strings.Join(names, ",")
}

// hungLogs has every node log a hand-off, and one its start.
func (r *Run) hungLogs() {
	hung := r.Inject("hung_log nodes=%s", r.all("signer", "producer", "gateway"))
	dead := r.Inject("kill role=producer pick=current")
	r.AwaitHandOff(dead.Victims[0])
	r.Restart(dead)
	r.Heal(hung)
}

// hungBuckets also has a gateway start beside its hung bucket.
func (r *Run) hungBuckets() {
	r.Prove(r.Network.Bucket == "" && !r.Network.BucketsInData, "the drill hangs the devnet's own buckets; give it no others")
	hung := r.Inject("hung_bucket nodes=%s", r.all("gateway"))
	dead := r.Inject("kill role=gateway")
	r.Restart(dead)
	r.awaitDiagnosis(dead.Victims[0], "Blocks are flowing", "archive_failing")
	r.Heal(hung)
}

// slowDisks lasts long enough for a node that loses time on every block to fall well behind.
func (r *Run) slowDisks(nodes string, syncMs int, target time.Duration) {
	slow := r.Inject("slow_disk nodes=%s delay_ms=%d", nodes, syncMs)
	var longest time.Duration
	for end := time.Now().Add(15 * r.Net.Genesis.BlockInterval()); time.Now().Before(end); r.SleepUntil(time.Now().Add(700 * time.Millisecond)) {
		longest = max(longest, r.readAsNewcomer())
	}
	r.Time("longest_first_read", longest, target)
	began := time.UnixMilli(slow.BeganMs)
	lasted, p99 := time.Since(began), r.Time("p99_throughout", 0, target)
	r.later = append(r.later, func(result *load.Result) { p99.setP99(result.Window(began, lasted)) })
	r.Heal(slow)
}

// readAsNewcomer times the read of an account with which a new wallet must begin.
func (r *Run) readAsNewcomer() time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	_, err := r.newClient().Account(ctx, ledger.KeyOf(ledger.DevKey(0)))
	r.Require(err == nil, "a new wallet could not read its account: %v", err)
	return time.Since(began)
}
