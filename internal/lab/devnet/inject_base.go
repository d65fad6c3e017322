package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/lab/control"
	"github.com/tallyport/quillway/internal/lab/regtest"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/ledger"
)

// untilLifted outlasts any fault.
const untilLifted = 24 * time.Hour

// ControlBase gives the caller the use of the base chain's controls.
func (d *Devnet) ControlBase(use func(simchain.Controller) error) error {
	return use(d.baseControl())
}

func (d *Devnet) baseControl() *simchain.Control {
	return simchain.NewControl(control.Transport(rig.Socket(RigFolder(d.Dir, "base"))))
}

// BaseClient reads the simulated base chain, and posts to it, under a name.
func (d *Devnet) BaseClient(name string) *simchain.Client {
	return simchain.NewClient(d.Manifest().Base, name).Via(wan.Loopback().Dial)
}

// BaseTip asks the base chain itself for its tip, which nodes may not have read yet.
func (d *Devnet) BaseTip(ctx context.Context) (tip ledger.Hash, err error) {
	manifest := d.Manifest()
	if !manifest.Bitcoin {
		_, tip, err = d.BaseClient("lab").Tip(ctx, ledger.Hash{})
		return tip, err
	}
	node, err := bitcoin.New(bitcoin.Config{URL: manifest.Base})
	if err == nil {
		_, tip, err = node.Tip(ctx, ledger.Hash{})
	}
	return tip, err
}

func (d *Devnet) summarise(f *injection, format string, values ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f.Summary = fmt.Sprintf(format, values...)
}

func (d *Devnet) count(f *injection, what string, n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f.count(what, n)
}

func (d *Devnet) reorg(ctx context.Context, f *injection) error {
	return d.ControlBase(func(base simchain.Controller) error {
		reorg, err := base.Reorg(ctx, f.Spec.Depth)
		if err != nil {
			return err
		}
		d.describeReorg(f, reorg)
		return nil
	})
}

func (d *Devnet) describeReorg(f *injection, reorg simchain.Reorg) {
	anchors := 0
	for _, block := range reorg.Orphaned {
		anchors += block.Anchors
	}
	d.count(f, "base_blocks_orphaned", len(reorg.Orphaned))
	d.count(f, "anchors_dropped", anchors)
	tip := reorg.Fork[len(reorg.Fork)-1]
	d.summarise(f, "base blocks %d to %d and their %d anchors gave way to a fork of %d, whose tip %s won",
		reorg.Orphaned[0].Height, tip.Height-1, anchors, len(reorg.Fork), d.NameOf(tip.Winner))
}

func (d *Devnet) controlBitcoin(use func(regtest.Control) error) error {
	if !d.Manifest().Bitcoin {
		return errors.New("it needs a devnet that was started with --base bitcoin")
	}
	return use(regtest.Control{Control: d.baseControl()})
}

func (d *Devnet) breakRPC(ctx context.Context, f *injection) error {
	return d.controlBitcoin(func(node regtest.Control) error {
		if f.Spec.Depth == 0 {
			d.summarise(f, "every reply of the Bitcoin node is cut short")
			return node.BreakRPC(ctx, untilLifted)
		}
		reorg, err := node.BrokenReorg(ctx, f.Spec.Depth, untilLifted)
		if err == nil {
			d.describeReorg(f, reorg)
		}
		return err
	})
}

func (d *Devnet) mendRPC(ctx context.Context, f *injection) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return d.controlBitcoin(func(node regtest.Control) error {
		cut, err := node.RepliesCut(ctx)
		d.count(f, "replies_cut", cut)
		if err != nil || !d.lastOfItsKind(f) {
			return err
		}
		return node.BreakRPC(ctx, 0)
	})
}

func (d *Devnet) withhold(ctx context.Context, f *injection) error {
	d.summarise(f, "the next %d base blocks will be shown at once", f.Spec.Blocks)
	return d.ControlBase(func(base simchain.Controller) error { return base.Withhold(ctx, f.Spec.Blocks) })
}

func (d *Devnet) lateCommit(ctx context.Context, f *injection) error {
	d.summarise(f, "commitments for the next %d base blocks will land one block late", f.Spec.Blocks)
	return d.ControlBase(func(base simchain.Controller) error { return base.LateCommit(ctx, f.Spec.Blocks) })
}

func (d *Devnet) splitBase(ctx context.Context, f *injection) error {
	sides := make([][]string, len(f.Sides))
	for i, side := range f.Sides {
		for _, name := range side.Nodes {
			sides[i] = append(sides[i], d.member(name).Key) // which is how a node names itself to the base chain
		}
	}
	return d.ControlBase(func(base simchain.Controller) error { return base.Split(ctx, sides, f.Spec.Duration()) })
}

func (d *Devnet) haltBase(ctx context.Context, f *injection) error {
	d.summarise(f, "no base block comes")
	return d.ControlBase(func(base simchain.Controller) error { return base.Halt(ctx, untilLifted) })
}

// loseBase gives the base chain the outages of every such fault that is in force.
func (d *Devnet) loseBase(ctx context.Context, _ *injection) error {
	outages := map[string]simchain.Outage{}
	d.mu.Lock()
	for _, m := range d.members() {
		if f := d.faultOn(m, "lose_base"); f != nil {
			outages[m.Key] = simchain.Outage(f.Spec.Tactic)
		}
	}
	d.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return d.ControlBase(func(base simchain.Controller) error { return base.Fail(ctx, outages) })
}

func (d *Devnet) regainBase(ctx context.Context, f *injection) error {
	d.lastOfItsKind(f)
	return d.loseBase(ctx, f)
}

// lastOfItsKind ends a fault, and reports whether no other like it goes on.
func (d *Devnet) lastOfItsKind(f *injection) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f.inForce = false
	return !slices.ContainsFunc(d.faults, func(other *injection) bool { return other.inForce && other.Spec.Kind == f.Spec.Kind })
}

func (d *Devnet) resumeBase(ctx context.Context, f *injection) error {
	if !d.lastOfItsKind(f) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return d.ControlBase(func(base simchain.Controller) error { return base.Halt(ctx, 0) })
}
