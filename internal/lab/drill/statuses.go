package drill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "statuses", About: "Every gateway is polled with no token while base nodes are paused, stranded and cut off; no status may fall but by a reorg",
		Script: statuses, Weights: quarters, MinSigners: 4,
		Tune: func(config *Config) {
			config.Network.RuleVersion, config.Network.Gateways, config.Network.BaseInterval = ledger.NewestRuleVersion, 4, 4*time.Second
			config.Load.Traffic.Rate, config.Window = 200, 10*time.Second
		},
	})
}

func statuses(r *Run) {
	poll := pollStatuses(r)
	defer poll.stop()
	gateway := r.named("gateway")[0]
	// Each scene lasts until a block that was made in it could be final.
	outlast := func(faults ...fault.Report) {
		r.SleepUntil(time.Now().Add((ledger.FinalDepth + 1) * r.Network.BaseInterval))
		for _, f := range faults {
			r.Heal(f)
		}
	}
	scene := func(name string, targets Targets, play func()) {
		r.Scene(name, targets, func() {
			before := poll.newest().Height
			play()
			r.Await("what was confirmed before to be final", func() bool { return poll.newest().FinalHeight >= before })
		})
		answers, falls := poll.tally()
		r.Figure("statuses_read", float64(answers), "", 0)
		r.Prove(answers > 0, "no gateway gave a status")
		r.Require(len(falls) == 0, "%d statuses fell, such as: %v", len(falls), falls[:min(len(falls), 3)])
	}

	scene("no fault", Unnoticed, func() {})
	tactics := []string{"pause", "strand", "refuse"}
	for _, tactic := range tactics {
		scene("a gateway's base node fails: "+tactic, Unnoticed, func() { outlast(r.Inject("lose_base nodes=%s tactic=%s", gateway, tactic)) })
	}
	scene("three gateways' base nodes fail, each in its own way", Unnoticed, func() {
		var faults []fault.Report
		for i, tactic := range tactics {
			faults = append(faults, r.Inject("lose_base nodes=%s tactic=%s", r.named("gateway")[i], tactic))
		}
		outlast(faults...)
	})
	scene("a gateway and a quorum read a stranded base node", HandOff, func() {
		outlast(r.Inject("lose_base nodes=%s tactic=strand", gateway), r.Inject("lose_base role=signer weight_share=0.7 tactic=strand"))
	})
	scene("a quarter of the weight has no base node, and statuses still rise", HandOff, func() {
		f, before := r.Inject("lose_base role=signer weight_share=0.25 tactic=refuse"), poll.newest().Height
		r.Await("finality without them", func() bool { return poll.newest().FinalHeight >= before })
		r.Heal(f)
	})
	scene("a gateway is paused, and wakes with neither peers nor a base node", Targets{}, func() {
		lost, paused := r.Inject("lose_base nodes=%s tactic=strand", gateway), r.Inject("pause nodes=%s", gateway)
		cut := r.Inject("partition nodes=%s", gateway)
		outlast(paused)
		r.Sleep(3)
		r.Heal(cut)
		r.Sleep(3)
		r.Heal(lost)
	})
	scene("a reorg", Unnoticed, func() {
		halt := r.steadyWithAnchor()
		poll.expectReorg(r.Status().Base.Height)
		r.Inject("reorg depth=%d", reorgDepth)
		r.Heal(halt)
	})
}

// A statusPoll asks every gateway again and again, with no token. Each answer must show as much as any that had come before it
// was asked for.
type statusPoll struct {
	stop func()

	mu      sync.Mutex
	shown   api.Status // the one with the highest base block
	reorged uint64     // base blocks up to this height may have been dropped
	answers int
	falls   []string
}

func pollStatuses(r *Run) *statusPoll {
	const every = 20 * time.Millisecond
	ctx, cancel := context.WithCancel(r.ctx)
	var polling sync.WaitGroup
	p := &statusPoll{stop: func() { cancel(); polling.Wait() }}
	for _, gateway := range r.Net.Manifest().Gateways {
		for _, ask := range []func(context.Context, string){p.askStatus, p.askFinal, p.askAnchored} {
			polling.Go(func() {
				for wait.For(ctx, every) {
					ask(ctx, gateway)
				}
			})
		}
	}
	return p
}

func (p *statusPoll) newest() api.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shown
}

func (p *statusPoll) expectReorg(baseTip uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reorged = baseTip
}

// tally returns the count of answers since the last call, and the falls among them.
func (p *statusPoll) tally() (answers int, falls []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	answers, falls, p.answers, p.falls = p.answers, p.falls, 0, nil
	return answers, falls
}

// judge notes an answer that was asked for once before had been shown.
func (p *statusPoll) judge(gateway string, before api.Status, lessFinal, lessAnchored bool, answer any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.answers++; lessFinal || lessAnchored && before.Base.Height > p.reorged {
		p.falls = append(p.falls, fmt.Sprintf("after %d was anchored and %d final, %s said %v", before.AnchoredHeight, before.FinalHeight, gateway, answer))
	}
}

func (p *statusPoll) askStatus(ctx context.Context, gateway string) {
	before, now := p.newest(), api.Status{}
	if call(ctx, gateway+"/v1/status", nil, &now) != nil {
		return
	}
	p.judge(gateway, before, now.FinalHeight < before.FinalHeight, now.AnchoredHeight < before.AnchoredHeight, []uint64{now.AnchoredHeight, now.FinalHeight})
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Base.Height > p.shown.Base.Height || now.Base.Height == p.shown.Base.Height && now.Height > p.shown.Height {
		p.shown = now
	}
}

func (p *statusPoll) askFinal(ctx context.Context, gateway string) {
	before, block := p.newest(), api.Block{}
	if call(ctx, fmt.Sprint(gateway, "/v1/blocks/", before.FinalHeight), nil, &block) == nil {
		p.judge(gateway, before, block.Status != api.Final, false, block.Status)
	}
}

func (p *statusPoll) askAnchored(ctx context.Context, gateway string) {
	before, block := p.newest(), api.Block{}
	if call(ctx, fmt.Sprint(gateway, "/v1/blocks/", before.AnchoredHeight), nil, &block) == nil {
		p.judge(gateway, before, false, block.Status == api.Confirmed, block.Status)
	}
}
