package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallyport/quillway/internal/lab/rig"
)

const (
	logsFolder = "bin/check"

	// memoryFolder is Linux's tmpfs. Devnets that share a disk stall each other's syncs for seconds, and then raise alarms.
	memoryFolder = "/dev/shm"
	// leastMemoryBytes is room for every job of a large machine at once, and for the reserve that signers keep.
	leastMemoryBytes = 32 << 30
	// syncInMemory is how long a node's sync takes on tmpfs, so that a kill can still fall between a write and its sync.
	syncInMemory = rig.SyncTimeVariable + "=2ms"
)

// folders are where a run keeps its files.
type folders struct {
	logs     string
	scratch  string // the jobs' temporary files
	programs string // within scratch
	inMemory bool
	keep     bool // what failed tests have left in scratch
}

// newFolders deletes the logs that earlier runs of the lanes have left.
func newFolders(lanes []string) (f *folders, err error) {
	f = &folders{logs: logsFolder, inMemory: canUse(memoryFolder)}
	parent := os.TempDir()
	if f.inMemory {
		parent = memoryFolder
	}
	f.scratch, err = os.MkdirTemp(parent, "check")
	if err != nil {
		return nil, err
	}
	f.programs = filepath.Join(f.scratch, "programs")
	err = errors.Join(os.Chmod(f.scratch, 0o711), os.Mkdir(f.programs, 0o700)) // root's tests run PostgreSQL as nobody
	for _, lane := range lanes {
		logs := filepath.Join(f.logs, lane)
		err = errors.Join(err, os.RemoveAll(logs), os.MkdirAll(logs, 0o755))
	}
	return f, err
}

// canUse reports whether a folder has room enough, and lets programs run from it, which a container's often does not.
func canUse(folder string) bool {
	var stat unix.Statfs_t
	if unix.Statfs(folder, &stat) != nil || stat.Bavail*uint64(stat.Bsize) < leastMemoryBytes {
		return false
	}
	probe, err := os.MkdirTemp(folder, "check")
	if err != nil {
		return false
	}
	defer os.RemoveAll(probe)
	script := filepath.Join(probe, "script")
	return os.WriteFile(script, []byte("#!/bin/sh\n"), 0o700) == nil && exec.Command(script).Run() == nil
}

// environment tells a job where its temporary files go.
func (f *folders) environment(realDisk bool) []string {
	switch {
	case !f.inMemory:
		return []string{"TMPDIR=" + f.scratch}
	case realDisk:
		return nil
	}
	return []string{"TMPDIR=" + f.scratch, syncInMemory}
}

func (f *folders) tidy() {
	if f.keep {
		_ = os.RemoveAll(f.programs)
		if os.Remove(f.scratch) != nil { // it is not empty
			fmt.Printf("What the failed tests left is in %s. Delete it when you are done.\n", f.scratch)
		}
		return
	}
	if err := os.RemoveAll(f.scratch); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}
