package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "signer-change", About: "A third of the weight is replaced through reorgs, then the rest; then the retired keys attack",
		Script: signerChange, Weights: inGroups(100.0/3, 100.0/3, 100.0/3), MinSigners: 6,
	})
}

// signerChange replaces every founder, so that the retired keys are a whole set and not just a third.
func signerChange(r *Run) {
	founders := r.named("signer")
	thirds := r.inThirds()
	payer := r.newPayer()
	payer.pay(0)

	gateways := r.named("gateway")
	r.Prove(len(gateways) > 1, "one gateway must sleep while another serves; give --gateways 2")
	// The other sleeper is a signer of the last set, which it will learn only when it wakes.
	sleepers := []string{gateways[len(gateways)-1], r.addSigners(1)[0].Name}
	asleep := r.Inject("kill nodes=%s", strings.Join(sleepers, ","))

	var first uint64
	r.AwaitBaseBlocks(reorgDepth)
	r.Scene("a third is replaced, through two reorgs", HandOff, func() { first = r.replaceThroughReorgs(thirds[0]) })
	payer.pay(1)
	r.Scene("the others leave in two switches, with no base block between", HandOff, func() {
		joining, leaving := r.reshuffling(thirds[1], thirds[2], sleepers[1])
		files := r.announced(joining...)
		halt := r.Inject("halt_base")
		r.submit(files)
		payer.pay(2)
		r.submit(r.approved(leaving...))
		r.retire(thirds[1], thirds[2])
		r.Heal(halt)
	})
	payer.pay(3)
	awaitFinality(r)
	payer.requireFinalReceipts()

	r.Scene("the retired keys attack", Unnoticed, func() {
		// A node that was down for less may start on its own copy of the base chain.
		r.SleepUntil(time.UnixMilli(asleep.BeganMs).Add((ledger.FinalDepth + 1) * r.Network.BaseInterval))
		r.retiredKeysAttack(founders, first, sleepers, func() { r.Heal(asleep) })
	})
	r.awaitSignature(sleepers[1])
	r.awaitFarHistories(r.named("gateway")[len(gateways)-1:]...) // the sleeper and the newcomer
}

// awaitFarHistories is for a script that ends soon after some gateways began from a snapshot. They are at the tip before they
// have the blocks that it skipped, and rightly raise an alarm until then. Across regions that can outlast the wait for finality.
// No other alarm is excused, and in one region none is.
func (r *Run) awaitFarHistories(fetching ...string) {
	if !r.Network.Regions {
		return
	}
	began := time.Now()
	r.Await("the gateways to have all history", func() bool {
		whole := true
		for _, name := range r.named("gateway") {
			var status api.Status
			err := call(r.ctx, r.node(name).URL+"/v1/status", nil, &status)
			for _, a := range status.Alarms {
				r.Require(a.Kind == string(alarm.HistoryGap) && slices.Contains(fetching, name), "%s raised %s: %s", name, a.Kind, a.Detail)
			}
			whole = whole && err == nil && len(status.Alarms) == 0
		}
		return whole
	})
	r.Time("histories_whole", time.Since(began), 0)
}

// inThirds deals the founders into three groups of about equal weight.
func (r *Run) inThirds() (thirds [3][]string) {
	var roster fault.Roster
	for _, signer := range r.Net.Genesis.Signers.Signers {
		roster.Nodes = append(roster.Nodes, fault.Node{Name: signer.Name, Role: "signer", Weight: signer.Weight})
	}
	sides, err := roster.Split([]float64{1.0 / 3, 1.0 / 3, 1.0 / 3})
	r.Must(err)
	r.reached("replaced_share", sides[0].WeightShare, 1.0/3)
	return [3][]string{sides[0].Nodes, sides[1].Nodes, sides[2].Nodes}
}

// replaceThroughReorgs switches in the middle of one reorg, and lets another drop the switch block's anchor.
func (r *Run) replaceThroughReorgs(leaving []string) (height uint64) {
	files := r.announced(r.replacing(leaving)...)
	halt := r.steadyWithAnchor()
	reorged := r.Inject("reorg depth=%d", reorgDepth)
	r.Prove(reorged.Counts["anchors_dropped"] > 0, "the reorg did only %v", reorged.Counts)
	height = r.submit(files)
	r.retire(leaving) // so that only the new set can sign what follows
	r.AwaitBlocks(2)
	r.Prove(r.Status().AnchoredHeight < height, "the chain was anchored again before the switch")
	r.Heal(halt)

	r.Await("the switch block's anchor", func() bool { return r.Status().AnchoredHeight >= height })
	halt = r.Inject("halt_base")
	anchor := r.Block(height).Anchor
	r.Require(anchor.Height == height, "the switch block, %d, was first covered by an anchor of block %d", height, anchor.Height)
	r.Prove(anchor.Depth <= reorgDepth, "the switch block's anchor is already %d deep", anchor.Depth)
	r.Inject("reorg depth=%d", reorgDepth)
	r.Await("the switch block to lose its anchor", func() bool { return r.Status().AnchoredHeight < height })
	r.Heal(halt)
	r.Await("the new set's blocks to be anchored again", func() bool { return r.Status().AnchoredHeight > height })
	return height
}

func (r *Run) addSigners(count int) (added []devnet.Node) {
	for range count {
		node, err := r.Net.Add(r.ctx, service.Signer)
		r.Must(err)
		added = append(added, node)
	}
	r.Await("the new signers to follow the chain", r.atTip(r.Status().Height))
	return added
}

// replacing starts an heir for each signer, and returns the flags that propose them.
func (r *Run) replacing(leaving []string) (flags []string) {
	for i, heir := range r.addSigners(len(leaving)) {
		flags = append(flags, "--replace", leaving[i]+"="+heir.DescriptorFile())
	}
	return flags
}

// reshuffling returns the flags of two switches, with every kind of change, and sets of other sizes. All newcomers join in
// the first, so that the second needs no notice. Those who take the place of the leaving get their weight only in the second.
func (r *Run) reshuffling(replaced, leaving []string, absentee string) (first, second []string) {
	set := r.signers().Signers
	find := func(is func(name string) bool) api.Signer {
		return set[slices.IndexFunc(set, func(s api.Signer) bool { return is(s.Name) })]
	}
	staying := find(func(name string) bool { return !slices.Contains(slices.Concat(replaced, leaving), name) })
	first = r.replacing(replaced)
	join := func(node devnet.Node, weight uint64) {
		first = append(first, "--add", node.DescriptorFile(), "--weight", node.Name+"=1")
		second = append(second, "--weight", fmt.Sprintf("%s=%d", node.Name, weight))
	}
	for i, node := range r.addSigners(len(leaving)) {
		join(node, find(func(name string) bool { return name == leaving[i] }).Weight)
		second = append(second, "--remove", leaving[i])
	}
	join(r.node(absentee), staying.Weight/2)
	return first, append(second, "--weight", fmt.Sprintf("%s=%d", staying.Name, staying.Weight*3/4))
}

func (r *Run) signers() (set api.Signers) {
	r.Get("/v1/signers", &set)
	return set
}

// approved proposes a change, and has the fewest signers approve it that can. It returns the files.
func (r *Run) approved(flags ...string) (files []string) {
	set := r.signers()
	folder := filepath.Join(r.Net.Dir, fmt.Sprintf("signer-set-%d", set.Epoch+1))
	r.Must(os.Mkdir(folder, 0o755))
	files = []string{filepath.Join(folder, "proposal.json")}
	var proposed struct{ Hash string }
	r.Must(json.Unmarshal(r.command(append([]string{"signers", "propose", "--dir", r.Net.Dir, "--json", "--out", files[0]}, flags...)...), &proposed))
	var weight uint64
	for _, signer := range set.Signers {
		if 10*weight < 7*set.TotalWeight {
			file := filepath.Join(folder, signer.Name+".approval")
			r.command("signers", "approve", files[0], "--config", r.node(signer.Name).ConfigFile(), "--hash", proposed.Hash, "--out", file)
			files, weight = append(files, file), weight+signer.Weight
		}
	}
	return files
}

// announced is approved for a change that adds members. It also waits until the notice is final, so that the change
// needs no further base block.
func (r *Run) announced(flags ...string) (files []string) {
	files = r.approved(flags...)
	r.command(append([]string{"signers", "submit", "--dir", r.Net.Dir, "--notice-only"}, files...)...)
	r.AwaitBaseBlocks(1) // by when every signer has read the one that made it final
	return files
}

// submit returns the height of the switch block, and reports how soon the next block followed it.
func (r *Run) submit(files []string) uint64 {
	var done struct{ Epoch, Height uint64 }
	r.Must(json.Unmarshal(r.command(append([]string{"signers", "submit", "--dir", r.Net.Dir, "--json"}, files...)...), &done))
	r.Say("epoch %d began after block %d", done.Epoch, done.Height)
	sealed := time.Duration(r.Block(done.Height+1).TimeMs-r.Block(done.Height).TimeMs) * time.Millisecond
	r.Time(fmt.Sprintf("first_interval_of_set_%d", done.Epoch), sealed, 0)
	return done.Height
}

func (r *Run) retire(groups ...[]string) {
	r.command(append([]string{"devnet", "retire", "--dir", r.Net.Dir}, slices.Concat(groups...)...)...)
}

// retiredKeysAttack has the whole first set come back at its old addresses, with a
// history in which it never left. It is all that the sleepers and a new node can hear.
func (r *Run) retiredKeysAttack(founders []string, firstSwitch uint64, sleepers []string, wake func()) {
	height := r.Status().Height
	unswitched := r.forge(founders, firstSwitch, height+4*forgedLead)
	onTop := r.forge(founders, height+1, height+4*forgedLead)
	newcomer, heal := r.addAlone(service.Gateway)
	cut := r.Inject("partition nodes=%s", strings.Join(sleepers, ","))
	campaign := r.press(unswitched.Impersonate)
	r.press(onTop.Press)
	wake()

	// With the current set's keys, the last of these would halt every node.
	withheld := r.forge(founders, firstSwitch+2, r.Status().Height+forgedLead)
	r.anchor(unswitched, firstSwitch, unswitched.Tip().Height)
	r.anchor(onTop, onTop.from, onTop.Tip().Height)
	r.anchor(withheld, withheld.Tip().Height)

	victims := append(sleepers, newcomer)
	r.refuse(campaign, victims...)
	for _, name := range victims {
		r.Prove(campaign.Deeds(r.keyOf(name)).Answered > 0, "the retired keys answered no nonce of %s", name)
	}
	heal()
	r.Heal(cut)
	healed := time.Now()
	r.Await("those who heard only the retired keys to be at the tip", r.atTip(r.Status().Height))
	r.Time("sleepers_at_tip", time.Since(healed), 0)
	r.awaitVerdict(unswitched, firstSwitch, finality.ContradictsFinal.String())
	r.Await("the real chain to outgrow a forged anchor", func() bool { return r.Status().AnchoredHeight > withheld.Tip().Height })
	r.requireNoAlarm()
}

func (r *Run) awaitSignature(name string) {
	r.Await("a signature of "+name, func() bool {
		signatures, err := rig.ReadSigned(devnet.RigFolder(r.Net.Dir, name))
		r.Must(err)
		return len(signatures) > 0
	})
}

// A payer is one Go client that lives through every switch, and believes only proofs.
type payer struct {
	*Run
	client *client.Client
	wallet *client.Wallet
	paid   []client.Outcome // in order
}

func (r *Run) newPayer() *payer {
	c := r.newClient()
	return &payer{Run: r, client: c, wallet: c.NewWallet(ledger.DevKey(2), nil)}
}

func (r *Run) newClient() *client.Client {
	base := client.BaseNode{URL: r.Net.Manifest().Base, HTTP: web.Client()}
	c, err := client.New(client.Config{HTTP: web.Client(), Gateways: r.Net.Manifest().Gateways, Genesis: r.Net.Genesis, Base: base})
	r.Must(err)
	return c
}

func (p *payer) pay(generation uint64) {
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	outcome, err := p.wallet.Send(ctx, client.Payment{To: ledger.KeyOf(ledger.DevKey(3)), Amount: 1}, client.Options{Wait: client.Confirmed})
	p.Must(err)
	receipt, err := p.client.Receipt(ctx, outcome.ID, "")
	p.Must(err)
	p.Require(receipt.Signers.Generation == generation, "a payment made under signer set %d was signed by set %d", generation, receipt.Signers.Generation)
	p.paid = append(p.paid, outcome)
}

// requireFinalReceipts asks as that client, and as one that knows only the genesis.
func (p *payer) requireFinalReceipts() {
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	for _, c := range []*client.Client{p.client, p.newClient()} {
		for generation, outcome := range slices.Backward(p.paid) {
			receipt, err := c.Receipt(ctx, outcome.ID, client.Final)
			p.Must(err)
			proven, err := receipt.Proof.Verify(p.Net.Genesis)
			p.Require(err == nil && proven.Signers.Generation == uint64(generation), "the final receipt from signer set %d does not stand alone: %v", generation, err)
		}
		account, err := c.Account(ctx, p.wallet.Key())
		p.Must(err)
		p.Require(account.Nonce == uint64(len(p.paid)), "the proven nonce is %d after %d payments", account.Nonce, len(p.paid))
	}
}
