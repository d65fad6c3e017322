// Package postgres runs the PostgreSQL server that is installed on this machine, on loopback and with a folder of its own.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	startTimeout = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	// nobody runs the server for root, as whom PostgreSQL refuses to run.
	nobody = 65534
)

// ErrNotInstalled is the error of Program, and so of Start, on a machine without PostgreSQL.
var ErrNotInstalled = errors.New("PostgreSQL is not installed; try `apt install postgresql` or `brew install postgresql`")

// Program returns the path of one of PostgreSQL's programs. Debian keeps those of the server off the PATH.
func Program(name string) (string, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // the pattern is well formed
	if path, err := exec.LookPath("initdb"); err == nil {
		found = append(found, path)
	}
	if len(found) == 0 {
		return "", ErrNotInstalled
	}
	initdb, err := filepath.EvalSymlinks(found[len(found)-1])
	return filepath.Join(filepath.Dir(initdb), name), err
}

// A Server has one superuser, with a random password. Its methods are not safe for concurrent use.
type Server struct {
	dir, port, password string
	settings            []string
	process             *os.Process
	exited              chan struct{}
}

// Start serves the databases in a folder, which it makes if need be. Each setting is NAME=VALUE.
func Start(ctx context.Context, dir, port string, settings ...string) (_ *Server, err error) {
	s := &Server{port: port, settings: settings}
	s.dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(s.dir, "data")); errors.Is(err, fs.ErrNotExist) {
		err := s.initialise(ctx, rand.Text(), "initdb", "-D", "data", "-U", "quillway", "--auth=scram-sha-256", "--pwfile=password", "-E", "UTF8", "--no-locale", "--no-sync")
		if err != nil {
			return nil, err
		}
	}
	password, err := os.ReadFile(filepath.Join(s.dir, "password"))
	if err != nil {
		return nil, err
	}
	s.password = string(password)
	return s, s.Restart(ctx)
}

// URL returns what a client needs to reach one of the server's databases. The first is named postgres.
func (s *Server) URL(database string) string {
	return fmt.Sprintf("postgres://quillway:%s@127.0.0.1:%s/%s?sslmode=disable", s.password, s.port, database)
}

func (s *Server) command(ctx context.Context, name string, args ...string) (*exec.Cmd, error) {
	program, err := Program(name)
	return unprivileged(ctx, s.dir, program, args...), err
}

func unprivileged(ctx context.Context, dir, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.Dir = dir
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return command
}

// StartStandby copies the server into a new folder, and runs a standby there that follows it.
func (s *Server) StartStandby(ctx context.Context, dir, port string) (*Server, error) {
	err := (&Server{dir: dir}).initialise(ctx, s.password, "pg_basebackup", "-D", "data", "-d", s.URL("postgres"), "-R", "-c", "fast", "--no-sync")
	if err != nil {
		return nil, err
	}
	return Start(ctx, dir, port, s.settings...)
}

// initialise makes the folder, and runs a program that fills it.
func (s *Server) initialise(ctx context.Context, secret, program string, args ...string) error {
	command, err := s.command(ctx, program, args...)
	if err != nil {
		return err
	}
	password := filepath.Join(s.dir, "password")
	err = errors.Join(os.MkdirAll(s.dir, 0o700), os.WriteFile(password, []byte(secret), 0o600))
	if os.Geteuid() == 0 {
		err = errors.Join(err, os.Chown(s.dir, nobody, nobody), os.Chown(password, nobody, nobody))
	}
	if err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// Restart starts the server after Kill, and waits until it has recovered.
func (s *Server) Restart(ctx context.Context) error {
	args := []string{"-D", "data", "-h", "127.0.0.1", "-p", s.port, "-k", ""}
	for _, setting := range s.settings {
		args = append(args, "-c", setting)
	}
	command, err := s.command(context.Background(), "postgres", args...)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(s.dir, "output.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if err := child.Start(command); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.process, s.exited = command.Process, exited
	go func() {
		defer close(exited)
		_ = command.Wait() // its log says why
	}()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for wait.Unless(ctx, pollInterval, exited) && !s.hasExited() {
		// The last line of this file is the server's state. Asking at the port could find another server.
		state, _ := os.ReadFile(filepath.Join(s.dir, "data", "postmaster.pid"))
		if strings.HasPrefix(string(state), fmt.Sprintln(s.process.Pid)) && strings.HasSuffix(strings.TrimSpace(string(state)), "ready") {
			return nil
		}
	}
	s.Kill()
	return fmt.Errorf("PostgreSQL did not start; see %s", log.Name())
}

func (s *Server) hasExited() bool {
	select {
	case <-s.exited:
		return true
	default:
		return false
	}
}

// Kill ends the server and all its processes at once, as kill -9 does. Signals fail only for those that have ended.
func (s *Server) Kill() {
	if s.hasExited() {
		return
	}
	_ = child.Freeze(s.process) // so that it starts no more
	list, _ := exec.Command("pgrep", "-P", strconv.Itoa(s.process.Pid)).Output()
	var children []int
	for field := range strings.FieldsSeq(string(list)) {
		if pid, err := strconv.Atoi(field); err == nil {
			_ = syscall.Kill(pid, syscall.SIGKILL)
			children = append(children, pid)
		}
	}
	// The server refuses to start again while one of them still has its shared memory.
	for _, pid := range children {
		for isRunning(pid) {
			time.Sleep(time.Millisecond)
		}
	}
	_ = s.process.Kill()
	<-s.exited
}

// isRunning is false for a process that has ended, even if its parent has not yet waited for it.
func isRunning(pid int) bool {
	state, err := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	return err == nil && !strings.HasPrefix(strings.TrimSpace(string(state)), "Z")
}

// Stop shuts the server down cleanly. Its folder stays.
func (s *Server) Stop() {
	_ = s.process.Signal(syscall.SIGINT) // it may have exited
	<-s.exited
}
