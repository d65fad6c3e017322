package drill

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "upgrade", About: "A rolling upgrade and a change of rule version, with one signer left behind",
		Script: upgrade, RealTime: true, MinSigners: 4,
		Tune: func(config *Config) { config.Network.RuleVersion = ledger.NewestRuleVersion },
	})
}

func upgrade(r *Run) {
	const next = ledger.NewestRuleVersion + 1
	signers := r.named("signer")
	r.Prove(len(signers) >= 4, "the others must be a quorum without the signer that is left behind; give --signers 4")
	straggler := signers[len(signers)-1]
	files := r.approved("--rule-version", fmt.Sprint(next))

	r.Scene("all but one signer upgrade", HandOff, func() {
		r.requireNotSubmitted(files, "until 70% does")
		r.upgradeOne(signers[0]) // with no migration, since it is to go back
		r.upgradeInTurn(signers[1 : len(signers)-1]...)
		r.requireNotSubmitted(files, "no standing producer")
	})
	r.Scene("one goes back, and is upgraded again", Unnoticed, func() {
		r.Inject("roll_back nodes=%s", signers[0])
		height := r.Status().Height
		r.Await("a signature of "+signers[0], func() bool { return r.signedAbove(signers[0], height+1) })
		r.requireNotSubmitted(files, "until 70% does")
		r.upgradeInTurn(signers[0])
	})
	r.Scene("the producers upgrade", HandOff, func() { r.upgradeInTurn(r.named("producer")...) })
	r.Scene("the gateways upgrade", GatewayLost, func() { r.upgradeInTurn(r.named("gateway")...) })
	status := r.Status()
	r.Require(strings.HasSuffix(status.Version, rig.NextSuffix) && status.NewestRuleVersion == next && status.RuleVersion == next-1,
		"an upgraded gateway reports version %q, knowing rules %d, under rules %d", status.Version, status.NewestRuleVersion, status.RuleVersion)

	var switched uint64
	r.Scene("the rule version changes", HandOff, func() {
		switched = r.submit(files)
		r.Await(straggler+" to stop", func() bool { return r.node(straggler).PID == 0 })
		r.AwaitBlocks(3)
		log, err := os.ReadFile(devnet.LogFile(r.Net.Dir, straggler))
		r.Must(err)
		r.Require(strings.Contains(string(log), fmt.Sprintf("after block %d the network follows rule version %d", switched, next)), "%s did not say why it stopped", straggler)
		r.Require(r.Status().RuleVersion == next, "the rule version is %d", r.Status().RuleVersion)
		r.Require(!r.signedAbove(straggler, switched), "%s signed a block under rules that it does not know", straggler)
	})
	r.Scene("the last signer upgrades, and carries on from its own disk", Unnoticed, func() {
		r.upgradeInTurn(straggler)
		r.Await("a signature of "+straggler, func() bool { return r.signedAbove(straggler, switched) })
	})
}

// upgradeInTurn has each node migrate its data too.
func (r *Run) upgradeInTurn(names ...string) {
	for _, name := range names {
		r.Must(rig.AddMigration(devnet.RigFolder(r.Net.Dir, name)))
		r.upgradeOne(name)
		config, err := service.LoadConfig(r.node(name).ConfigFile())
		r.Must(err)
		_, err = os.Stat(filepath.Join(config.Data, rig.MigratedFile))
		r.Require(err == nil, "%s did not migrate its data: %v", name, err)
	}
}

func (r *Run) upgradeOne(name string) {
	r.Inject("upgrade nodes=%s", name)
	r.Await(name+" to be back at the tip", r.atTip(r.Status().Height+1))
}

func (r *Run) requireNotSubmitted(files []string, reason string) {
	epoch := r.Status().SignerEpoch
	output, err := exec.CommandContext(r.ctx, r.Net.Program(), append([]string{"settings", "submit", "--dir", r.Net.Dir}, files...)...).CombinedOutput()
	r.Require(err != nil && strings.Contains(string(output), reason), "submit should have refused with %q, but said: %s", reason, output)
	r.AwaitBlocks(2)
	r.Require(r.Status().SignerEpoch == epoch, "a change that was refused took effect")
}

func (r *Run) signedAbove(name string, height uint64) bool {
	signatures, err := rig.ReadSigned(devnet.RigFolder(r.Net.Dir, name))
	r.Must(err)
	return slices.ContainsFunc(signatures, func(s rig.Signature) bool { return s.Height > height })
}
