package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// threads is GOMAXPROCS for most jobs. With one for each of 32 cores, idle threads spin for longer than most tests work.
const threads = 4

// A job is one command that must succeed.
type job struct {
	lane    string
	name    string // a package and a test, or a command
	group   string // what it is reported under, such as its package
	dir     string
	command []string
	env     []string

	realTime   bool // it runs servers that have deadlines, so it goes before other jobs on the processor
	allThreads bool // its processes choose how many threads they use
	realDisk   bool // its files must not be in memory

	short                  bool // it is a Go test with -short
	isSubtest, isRemainder bool // of a test that is split

	round          int // of -count
	expected, took cost
	subtests       []string // that it ran
}

// An outcome is how a job ended.
type outcome struct {
	err    error
	output []byte
	log    string // where the output is kept, if the job failed
}

var (
	detectorCrash = regexp.MustCompile(`(?m)^ThreadSanitizer: CHECK failed|(?s:^SIGSEGV: .*^runtime\.\(\*timer\)\.maybeRunChan)`)
	realFailure   = regexp.MustCompile(`(?m)--- FAIL|DATA RACE|^panic: |^fatal error: |during cgo execution`)
	notInFileName = regexp.MustCompile(`[^\w.-]+`)
)

// onlyTheDetectorCrashed reports whether a test has no verdict, because Go 1.26's race detector crashed in
// simulated time (journal/bugs/bug-race-detector-crash.md).
func onlyTheDetectorCrashed(output []byte) bool {
	return detectorCrash.Match(output) && !realFailure.Match(output)
}

// run runs the job. No failed test, race or panic gets a second run.
func (j *job) run(ctx context.Context, f *folders) outcome {
	name := notInFileName.ReplaceAllString(j.name, "-")
	log := filepath.Join(f.logs, j.lane, fmt.Sprintf("%.200s.%d.log", name, j.round))
	output, err := j.attempt(ctx, f, log)
	if err != nil && onlyTheDetectorCrashed(output) {
		fmt.Printf("The race detector crashed in %s, which runs once more.\n", j.name)
		output, err = j.attempt(ctx, f, log)
	}
	if err == nil {
		err = os.Remove(log)
	}
	return outcome{err, output, log}
}

// attempt sends the output to a file. A pipe would stay open for as long as any server that the job has started.
func (j *job) attempt(ctx context.Context, f *folders, log string) ([]byte, error) {
	file, err := os.Create(log)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	words := j.command
	if !j.realTime {
		words = append([]string{"nice", "-n", "15"}, words...)
	}
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir, command.Stdout, command.Stderr = j.dir, file, file
	command.Env = slices.Concat(command.Environ(), f.environment(j.realDisk), j.env)
	if !j.allThreads {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", threads))
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}

	began := time.Now()
	err = command.Run()
	if state := command.ProcessState; state != nil {
		_ = syscall.Kill(-state.Pid(), syscall.SIGKILL) // whatever it has left running; usually nothing
		j.took = cost{wall: time.Since(began).Seconds(), cpu: (state.UserTime() + state.SystemTime()).Seconds()}
	}
	output, readErr := os.ReadFile(log)
	return output, errors.Join(err, readErr)
}
