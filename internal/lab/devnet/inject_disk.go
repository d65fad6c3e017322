package devnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// onDisks changes the disk of each victim, and counts the files that this touched.
func (d *Devnet) onDisks(f *injection, counter string, change func(*member) (files int, err error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range f.Victims {
		files, err := change(d.member(name))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		f.count(counter, files)
	}
	return nil
}

func (d *Devnet) wipe(_ context.Context, f *injection) error {
	return d.onDisks(f, "files_erased", func(m *member) (int, error) { return wipeDisk(m.Dir) })
}

func (d *Devnet) corrupt(_ context.Context, f *injection) error {
	random := rand.New(rand.NewPCG(f.Spec.Seed, 1))
	return d.onDisks(f, "files_damaged", func(m *member) (int, error) {
		files, err := corruptDisk(m.Dir, random)
		if err == nil && files == 0 {
			err = errors.New("it has no file to damage")
		}
		return files, err
	})
}

func (d *Devnet) backupFolder(name string) string {
	return filepath.Join(RigFolder(d.Dir, name), "backup")
}

// backUp copies a node's disk as a power loss would leave it, freezing the
// node for as long as that takes.
func (d *Devnet) backUp(m *member) (int, error) {
	if m.process != nil && !m.paused {
		_ = m.process.freeze() // it may have exited
		defer func() { _ = m.process.thaw() }()
	}
	return copyDisk(d.backupFolder(m.Name), m.Dir)
}

func (d *Devnet) aimBackup(ctx context.Context, f *injection, roster fault.Roster) error {
	if err := aimVictims(d, ctx, f, roster); err != nil {
		return err
	}
	return d.onDisks(f, "files_copied", d.backUp)
}

// aimRestore makes sure that each victim has an old copy to go back to. One
// that has had no backup gets it now, and then runs on for two blocks.
func (d *Devnet) aimRestore(ctx context.Context, f *injection, roster fault.Roster) error {
	if err := aimVictims(d, ctx, f, roster); err != nil {
		return err
	}
	// The protocol promises nothing if 40% of the weight goes back to old vote journals without noticing.
	if f.Spec.Journal == "" {
		f.Spec.Journal = "hidden"
		if roster.Share(f.Victims) >= 0.4 {
			f.Spec.Journal = "visible"
		}
	}
	err := d.onDisks(f, "files_copied", func(m *member) (int, error) {
		if _, err := os.Stat(d.backupFolder(m.Name)); err == nil {
			return 0, nil
		}
		return d.backUp(m)
	})
	if err != nil || f.Counts["files_copied"] == 0 {
		return err
	}
	// Another fault may have stopped the chain.
	ageing, cancel := context.WithTimeout(ctx, 3*d.Genesis.BlockInterval()+time.Second)
	defer cancel()
	for old := d.newest(ctx).Height; d.newest(ageing).Height < old+2 && wait.For(ageing, pollInterval); {
	}
	return ctx.Err()
}

func (d *Devnet) restore(_ context.Context, f *injection) error {
	return d.onDisks(f, "files_restored", func(m *member) (int, error) {
		if f.Spec.Journal == "visible" {
			if _, err := wipeDisk(m.Dir); err != nil {
				return 0, err
			}
		}
		return copyDisk(m.Dir, d.backupFolder(m.Name))
	})
}

func (d *Devnet) proveFullDisk(_ context.Context, f *injection) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	// A signer waits for room.
	if !slices.ContainsFunc(f.Victims, func(name string) bool { return d.member(name).died || d.member(name).Role == "signer" }) {
		return errors.New("no victim stopped; either none tried to write, or one ignored a failed write")
	}
	return nil
}
