package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// maxFaults bounds how many faults one run of a devnet remembers.
const maxFaults = 10_000

// An injection is a fault that was asked for. Once it is in Devnet.faults, its
// fields are under Devnet.mu.
type injection struct {
	fault.Report
	inForce bool
	lies    map[string]liar.Lie // for each node that is to lie

	heal  func()        // ends it early
	ended chan struct{} // closed once its last report is written
}

func (f *injection) count(what string, n int) {
	if f.Counts == nil {
		f.Counts = map[string]uint64{}
	}
	f.Counts[what] += uint64(n)
}

func (f *injection) report() fault.Report {
	report := f.Report
	report.Counts = maps.Clone(f.Counts)
	return report
}

// A kind is how the devnet carries out one kind of fault. Any step may be nil.
type kind struct {
	// aim chooses victims, and does whatever must come before the fault.
	aim func(*Devnet, context.Context, *injection, fault.Roster) error
	// strike does any part of the fault that is not just a change in the desired state of the processes.
	// See Devnet.change.
	strike func(*Devnet, context.Context, *injection) error
	// follow runs again and again while the fault lasts.
	follow func(*Devnet, context.Context, *injection)
	// last runs once, and returns when its context ends with the fault.
	last func(*Devnet, context.Context, *injection)
	// lift runs just before the fault ends, and returns an error if the fault never took place.
	lift func(*Devnet, context.Context, *injection) error
	// lasting says that without for_ms it stays until it is healed.
	lasting bool
}

var kinds = map[string]kind{
	"reorg":            {strike: (*Devnet).reorg},
	"withhold":         {strike: (*Devnet).withhold},
	"late_commit":      {strike: (*Devnet).lateCommit},
	"split_base":       {aim: aimSplit, strike: (*Devnet).splitBase},
	"halt_base":        {strike: (*Devnet).haltBase, lift: (*Devnet).resumeBase, lasting: true},
	"lose_base":        {aim: aimVictims, strike: (*Devnet).loseBase, lift: (*Devnet).regainBase, lasting: true},
	"break_rpc":        {strike: (*Devnet).breakRPC, lift: (*Devnet).mendRPC, lasting: true},
	"silence_producer": lyingProducer,
	"equivocate":       lyingProducer,
	"bad_block":        lyingProducer,
	"bad_stripes":      lyingProducer,
	"censor":           lyingProducer,
	"hold_up":          {aim: (*Devnet).aimHoldUp, follow: (*Devnet).followDeeds, lift: (*Devnet).proveLies, lasting: true},
	"omit_switch":      lyingProducer,
	"lying_signers":    {aim: (*Devnet).aimLyingSigners, lift: (*Devnet).reformSigners, lasting: true},
	"mute_signers":     {aim: (*Devnet).aimLyingSigners, follow: (*Devnet).followDeeds, lift: (*Devnet).proveLies, lasting: true},
	"meddle":           {aim: (*Devnet).aimMeddlers, follow: (*Devnet).followDeeds, lasting: true},
	"partition":        {aim: (*Devnet).aimPartition, lasting: true},
	"slow":             {aim: aimVictims, lasting: true},
	"kill":             {aim: aimVictims, lasting: true},
	"stop":             {aim: aimVictims, strike: (*Devnet).stopVictims, lasting: true},
	"roll_back":        {aim: aimVictims, strike: (*Devnet).upgradeVictims},
	"upgrade":          {aim: aimVictims, strike: (*Devnet).upgradeVictims},
	"pause":            {aim: aimVictims, lasting: true},
	"starve":           {aim: aimVictims, last: (*Devnet).starve, lasting: true},
	"one_way":          {aim: aimVictims, lasting: true},
	"fill_disk":        {aim: aimVictims, lasting: true},
	"full_disk":        {aim: aimVictims, lift: (*Devnet).proveFullDisk, lasting: true},
	"failed_sync":      {aim: aimVictims, lasting: true},
	"hung_disk":        {aim: aimVictims, lasting: true},
	"slow_disk":        {aim: aimVictims, lasting: true},
	"hung_log":         {aim: aimVictims, lasting: true},
	"hung_bucket":      {aim: aimVictims, lasting: true},
	"forget":           {aim: aimVictims},
	"wipe":             {aim: aimVictims, strike: (*Devnet).wipe},
	"corrupt":          {aim: aimVictims, strike: (*Devnet).corrupt},
	"restore":          {aim: (*Devnet).aimRestore, strike: (*Devnet).restore},
	"backup":           {aim: (*Devnet).aimBackup},
}

// Inject begins a fault, and ends it when its time is up.
func (d *Devnet) Inject(ctx context.Context, spec fault.Spec) (fault.Report, error) {
	if err := spec.Check(); err != nil {
		return fault.Report{}, err
	}
	if spec.Kind == "heal" {
		return d.heal(ctx, spec)
	}
	lasts, heal := context.WithCancel(d.lifetime)
	f := &injection{Report: fault.Report{Spec: withDefaults(spec)}, heal: sync.OnceFunc(heal), ended: make(chan struct{})}
	if err := d.begin(ctx, f); err != nil {
		heal()
		return fault.Report{}, fmt.Errorf("%s could not be injected: %w", spec.Kind, err)
	}
	if spec.ForMs == 0 && !kinds[spec.Kind].lasting {
		heal()
		d.finish(f)
		return d.Await(ctx, f.ID)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lifetime.Err() != nil {
		return fault.Report{}, errStopped
	}
	d.tasks.Go(func() { d.sustain(lasts, f) })
	return f.report(), nil
}

func withDefaults(spec fault.Spec) fault.Spec {
	spec.Seed = cmp.Or(spec.Seed, uint64(rand.Uint32())+1)
	switch spec.Kind {
	case "reorg":
		spec.Depth = cmp.Or(spec.Depth, 1)
	case "withhold":
		spec.Blocks = cmp.Or(spec.Blocks, 2)
	case "starve":
		spec.StoppedMs, spec.EveryMs = cmp.Or(spec.StoppedMs, 450), cmp.Or(spec.EveryMs, 550)
	case "late_commit":
		spec.Blocks = cmp.Or(spec.Blocks, 1)
	case "partition", "split_base":
		if spec.Split == nil && spec.Nodes == nil {
			spec.Split = []float64{0.5, 0.5}
		}
	}
	return spec
}

func (d *Devnet) begin(ctx context.Context, f *injection) error {
	k := kinds[f.Spec.Kind]
	d.mu.Lock()
	d.lastID++
	f.ID = d.lastID
	d.mu.Unlock()
	if k.aim != nil {
		roster := d.roster(ctx)
		if err := k.aim(d, ctx, f, roster); err != nil {
			return err
		}
		f.WeightShare = roster.Share(f.Victims)
	}
	err := d.change(func() error {
		if len(d.faults) >= maxFaults {
			return errors.New("this devnet has had too many faults; start it again")
		}
		f.inForce, d.faults = true, append(d.faults, f)
		return nil
	})
	if err == nil && k.strike != nil {
		err = k.strike(d, ctx, f)
	}
	if err != nil {
		defer close(f.ended)
		return errors.Join(err, d.change(func() error {
			d.faults = slices.DeleteFunc(d.faults, func(other *injection) bool { return other == f })
			return nil
		}))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	f.BeganMs, f.Summary = time.Now().UnixMilli(), cmp.Or(f.Summary, describe(f))
	d.log.Info("fault began", "id", f.ID, "fault", f.Spec.Kind, "what", f.Summary)
	return d.record(f)
}

// sustain keeps a fault going until its time is up, or lasts ends.
func (d *Devnet) sustain(lasts context.Context, f *injection) {
	defer f.heal()
	if f.Spec.ForMs > 0 {
		defer time.AfterFunc(f.Spec.Duration(), f.heal).Stop()
	}
	if follow := kinds[f.Spec.Kind].follow; follow != nil {
		for wait.For(lasts, 2*pollInterval) {
			follow(d, lasts, f)
		}
	}
	if last := kinds[f.Spec.Kind].last; last != nil {
		last(d, lasts, f)
	}
	<-lasts.Done()
	d.finish(f)
}

func (d *Devnet) finish(f *injection) {
	defer close(f.ended)
	var err error
	if lift := kinds[f.Spec.Kind].lift; lift != nil {
		err = lift(d, context.WithoutCancel(d.lifetime), f)
	}
	changeErr := d.change(func() error {
		f.inForce = false
		for _, name := range f.Victims {
			d.member(name).died = false
		}
		return nil
	})
	if !errors.Is(changeErr, errStopped) {
		err = errors.Join(err, changeErr)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	f.EndedMs = time.Now().UnixMilli()
	if err != nil {
		f.Error = err.Error()
		d.log.Error("fault failed", "id", f.ID, "fault", f.Spec.Kind, "error", err)
	} else if f.Spec.ForMs > 0 || kinds[f.Spec.Kind].lasting {
		d.log.Info("fault ended", "id", f.ID, "fault", f.Spec.Kind)
	}
	if err := d.record(f); err != nil {
		d.log.Error("the log of faults is incomplete", "error", err)
	}
}

// Await returns a fault's last report, once it has ended. It is an error if
// the fault turned out not to take place, as when a liar had no chance to lie.
func (d *Devnet) Await(ctx context.Context, id int) (fault.Report, error) {
	faults := d.faultsWith(id)
	if len(faults) != 1 || id == 0 {
		return fault.Report{}, fmt.Errorf("this run of the devnet has had no fault %d", id)
	}
	f := faults[0]
	select {
	case <-f.ended:
	case <-ctx.Done():
		return fault.Report{}, ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.Error != "" {
		return f.report(), fmt.Errorf("%s: %s", f.Spec.Kind, f.Error)
	}
	return f.report(), nil
}

// Latest brings a fault's report up to date. A producer's lie may have passed to another victim.
func (d *Devnet) Latest(report fault.Report) fault.Report {
	faults := d.faultsWith(report.ID)
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(faults) == 1 {
		return faults[0].report()
	}
	return report
}

// faultsWith gives the fault with this id, or for zero all that are in force.
func (d *Devnet) faultsWith(id int) []*injection {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.faults), func(f *injection) bool { return f.ID != id && (id != 0 || !f.inForce) })
}

// heal ends one fault; or ends all, and starts the nodes that died.
func (d *Devnet) heal(ctx context.Context, spec fault.Spec) (fault.Report, error) {
	faults := d.faultsWith(spec.ID)
	if spec.ID != 0 && len(faults) == 0 {
		return fault.Report{}, fmt.Errorf("this run of the devnet has had no fault %d", spec.ID)
	}
	for _, f := range faults {
		if f.Spec.Kind != "split_base" { // which the base chain ends by its own clock
			f.heal()
		}
	}
	for _, f := range faults {
		select {
		case <-f.ended:
		case <-ctx.Done():
			return fault.Report{}, ctx.Err()
		}
	}
	now := time.Now().UnixMilli()
	return fault.Report{Spec: spec, BeganMs: now, EndedMs: now, Summary: fmt.Sprintf("faults ended: %d", len(faults))},
		d.change(func() error {
			for _, m := range d.members() {
				m.died = m.died && spec.ID != 0
			}
			return nil
		})
}

// record appends to the log of faults. The caller holds d.mu.
func (d *Devnet) record(f *injection) error {
	file, err := os.OpenFile(fault.LogFile(d.Dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(f.Report), file.Close())
}

func aimVictims(_ *Devnet, _ context.Context, f *injection, roster fault.Roster) (err error) {
	f.Victims, err = roster.Victims(f.Spec)
	if slices.Contains(f.Victims, "base") && f.Spec.Kind != "kill" && f.Spec.Kind != "pause" {
		return errors.New("the base chain is the outside world; it can only be killed or paused")
	}
	return err
}

func aimSplit(_ *Devnet, _ context.Context, f *injection, roster fault.Roster) (err error) {
	f.Sides, err = roster.Split(f.Spec.Split)
	return err
}

func (d *Devnet) aimPartition(_ context.Context, f *injection, roster fault.Roster) (err error) {
	divided := roster
	if f.Spec.Liars == "all" {
		d.mu.Lock()
		divided.Nodes = slices.DeleteFunc(slices.Clone(roster.Nodes), func(n fault.Node) bool {
			return d.faultOn(d.member(n.Name), "lying_signers") != nil
		})
		d.mu.Unlock()
	}
	f.Sides, err = divided.Partition(f.Spec)
	for i, side := range f.Sides {
		f.Sides[i].WeightShare = roster.Share(side.Nodes)
	}
	return err
}

// describe says whom a fault fell on.
func describe(f *injection) string {
	var parts []string
	if len(f.Victims) > 0 {
		parts = append(parts, group(f.Victims, f.WeightShare))
	}
	for i, side := range f.Sides {
		parts = append(parts, fmt.Sprintf("side %d: %s", i, group(side.Nodes, side.WeightShare)))
	}
	return strings.Join(parts, "; ")
}

func group(names []string, weightShare float64) string {
	const maxNames = 8
	text := strings.Join(names[:min(len(names), maxNames)], ", ")
	if len(names) > maxNames {
		text += fmt.Sprintf(" and %d more", len(names)-maxNames)
	}
	if weightShare > 0 {
		text += fmt.Sprintf(" (%.1f%% of the weight)", 100*weightShare)
	}
	return text
}
