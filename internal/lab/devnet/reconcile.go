package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/lab/control"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/ledger"
)

var errStopped = errors.New("the devnet is stopping")

// change edits the faults in force, and then makes every process match them.
// What a node should be is always worked out afresh from all of them, so they
// may overlap and end in any order, and outlast a restart of their victim.
func (d *Devnet) change(edit func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lifetime.Err() != nil {
		return errStopped
	}
	if err := edit(); err != nil {
		return err
	}
	d.killVictims()
	return errors.Join(d.pauseVictims(), d.applyConditions(), d.launchMissing(), d.publish())
}

// powerCuts are the faults during which a victim is down.
var powerCuts = []string{"kill", "wipe", "restore", "corrupt"}

// faultOn returns a fault in force, of one of these kinds, that m is a victim of.
func (d *Devnet) faultOn(m *member, kinds ...string) *injection {
	for _, f := range d.faults {
		if f.inForce && slices.Contains(kinds, f.Spec.Kind) && slices.Contains(f.Victims, m.Name) {
			return f
		}
	}
	return nil
}

// killVictims signals all before it waits for any, so that they die together.
func (d *Devnet) killVictims() {
	var dying []*process
	for _, m := range d.members() {
		if m.process != nil && !m.process.running() {
			d.noticeExit(m, m.process)
		}
		if f := d.faultOn(m, powerCuts...); f != nil && m.process != nil {
			m.process.signal(syscall.SIGKILL)
			f.count("killed", 1)
			dying, m.process, m.paused = append(dying, m.process), nil, false
		}
	}
	for _, p := range dying {
		<-p.exited
	}
}

// stopVictims asks each victim to stop, as its operator would.
func (d *Devnet) stopVictims(_ context.Context, f *injection) error {
	return d.change(func() error {
		for _, name := range f.Victims {
			m := d.member(name)
			if p := m.process; p != nil {
				m.process, m.paused = nil, false
				d.stopProcess(name, p)
				if p.status == 0 {
					f.count("stopped_cleanly", 1)
				}
			}
		}
		return nil
	})
}

// upgradeVictims stops each victim, and starts it as the lab's stand-in for the next release, or as this one again.
func (d *Devnet) upgradeVictims(ctx context.Context, f *injection) (err error) {
	for _, name := range f.Victims {
		err = errors.Join(err, rig.Upgrade(RigFolder(d.Dir, name), f.Spec.Kind == "upgrade"))
	}
	return errors.Join(err, d.stopVictims(ctx, f))
}

func (d *Devnet) pauseVictims() (err error) {
	for _, m := range d.members() {
		f := d.faultOn(m, "pause")
		switch {
		case m.process == nil || m.paused == (f != nil):
		case f != nil:
			m.paused, err = true, errors.Join(err, m.process.freeze())
			f.count("paused", 1)
		default:
			m.paused, err = false, errors.Join(err, m.process.thaw())
			m.conditions = nil // it could not be told of changes while it was frozen
		}
	}
	return err
}

func (d *Devnet) launchMissing() (err error) {
	for _, m := range d.members() {
		due := m.process == nil && !m.died && !m.waiting && !m.Retired
		if due && d.faultOn(m, powerCuts...) == nil && d.faultOn(m, "pause", "stop") == nil {
			err = errors.Join(err, d.launch(m))
		}
	}
	return err
}

// applyConditions writes down each node's conditions, where it also finds them
// when it starts, and has the running nodes read them.
func (d *Devnet) applyConditions() error {
	network := d.networkConditions()
	var nodes errgroup.Group
	for _, m := range d.members() {
		if m.Role == "base" {
			continue
		}
		conditions := rig.Conditions{Network: network}
		if f := d.faultOn(m, "full_disk"); f != nil {
			conditions.FullDisk, conditions.DiskWarns, m.starved = true, f.Spec.Warns, f
		}
		if f := d.faultOn(m, "fill_disk"); f != nil {
			conditions.FreeBytes, m.starved = new(int64(f.Spec.FreeMiB)<<20), f
		}
		if f := d.faultOn(m, "failed_sync"); f != nil {
			conditions.FailingSyncs, m.unsynced = true, f
		}
		conditions.HungDisk = d.faultOn(m, "hung_disk") != nil
		if f := d.faultOn(m, "slow_disk"); f != nil {
			conditions.SyncDelayMs = f.Spec.DelayMs
		}
		conditions.HungLog, conditions.HungBucket = d.faultOn(m, "hung_log") != nil, d.faultOn(m, "hung_bucket") != nil
		if f := d.faultOn(m, "forget"); f != nil {
			conditions.Network.Forget = f.ID
		}
		for _, f := range d.faults {
			if lie, ok := f.lies[m.Name]; ok && f.inForce {
				conditions.Lies = append(conditions.Lies, d.conspire(lie))
			}
		}
		nodes.Go(func() error { return d.tell(m, conditions) })
	}
	return nodes.Wait()
}

func (d *Devnet) tell(m *member, conditions rig.Conditions) error {
	data, err := json.Marshal(conditions)
	if err != nil || bytes.Equal(data, m.conditions) {
		return err
	}
	folder := RigFolder(d.Dir, m.Name)
	if err := replaceFile(rig.ConditionsFile(folder), data); err != nil {
		return err
	}
	if m.process != nil && !m.paused {
		ctx, cancel := context.WithTimeout(d.lifetime, 4*askTimeout)
		defer cancel()
		// A node listens before it reads the file, so one that does not listen yet misses nothing.
		if err := rig.Reload(ctx, folder); err != nil && !errors.Is(err, control.ErrNobodyListens) && !m.process.exitsBefore(ctx) {
			return fmt.Errorf("%s did not take its conditions: %w", m.Name, err)
		}
	}
	m.conditions = data
	return nil
}

func (d *Devnet) networkConditions() (network wan.Conditions) {
	for _, m := range d.members() {
		if m.Role != "base" && !m.Retired {
			network.Nodes = append(network.Nodes, wan.Node{Name: m.Name, Key: m.key(), Address: m.Address, Region: m.Region})
		}
	}
	for _, f := range d.faults {
		switch {
		case !f.inForce:
		case f.Spec.Kind == "slow":
			network.Slow = append(network.Slow, wan.Slow{Nodes: f.Victims, DelayMS: f.Spec.DelayMs, LossPercent: f.Spec.LossPercent, Mbit: f.Spec.Mbit})
		case f.Spec.Kind == "one_way" && f.Spec.Tactic == "deaf":
			network.Deaf = append(network.Deaf, f.Victims...)
		case f.Spec.Kind == "one_way":
			network.Slow = append(network.Slow, wan.Slow{Nodes: f.Victims, LossPercent: 100})
		case f.Spec.Kind == "partition":
			var partition wan.Partition
			for _, side := range f.Sides {
				partition.Sides = append(partition.Sides, side.Nodes)
			}
			network.Partitions = append(network.Partitions, partition)
		}
	}
	return network
}

func (n *Node) key() (key ledger.Key) {
	_ = key.UnmarshalText([]byte(n.Key)) // Layout wrote it
	return key
}
