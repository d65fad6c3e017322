package devnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/tallyport/quillway/internal/lab/child"
)

// A process is one run of a node.
type process struct {
	pid    int
	send   func(os.Signal) error
	exited chan struct{}
	// Once exited is closed, these say how.
	status int
	how    string

	freezing sync.Mutex
	frozenBy int // faults, which may overlap
}

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// startProcess runs a command that cannot outlive this process. Its standard
// input ends when this process does, which tells a running node to exit; where
// the kernel offers it, a frozen one is killed too.
func startProcess(command *exec.Cmd, logPath string) (*process, error) {
	log, err := openLog(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	// In a group of its own it does not see the terminal's Ctrl-C, so that the
	// devnet can tell a stop from a crash.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := child.Start(command); err != nil {
		return nil, err
	}
	send := func(signal os.Signal) error {
		if signal == syscall.SIGSTOP {
			return child.Freeze(command.Process)
		}
		return command.Process.Signal(signal)
	}
	p := &process{pid: command.Process.Pid, send: send, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // the state tells all
		p.status, p.how = command.ProcessState.ExitCode(), command.ProcessState.String()
		close(p.exited)
	}()
	return p, nil
}

// signal ignores that the process may have exited, which its watcher reports.
func (p *process) signal(signal syscall.Signal) { _ = p.send(signal) }

// freeze stops a process until each call of it has had its thaw.
func (p *process) freeze() error {
	p.freezing.Lock()
	defer p.freezing.Unlock()
	p.frozenBy++
	return p.send(syscall.SIGSTOP)
}

func (p *process) thaw() error {
	p.freezing.Lock()
	defer p.freezing.Unlock()
	if p.frozenBy--; p.frozenBy > 0 {
		return nil
	}
	return p.send(syscall.SIGCONT)
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// exitsBefore reports whether the process exits before ctx ends. One that has dropped a connection may
// just be on its way out.
func (p *process) exitsBefore(ctx context.Context) bool {
	select {
	case <-p.exited:
		return true
	case <-ctx.Done():
		return !p.running()
	}
}

// logTail returns the last lines of a log, for an error message.
func logTail(path string, lines int) string {
	const maxBytes = 8 << 10
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	tail := make([]byte, min(size, maxBytes))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil && !errors.Is(err, io.EOF) {
		return err.Error()
	}
	all := bytes.Split(bytes.TrimSpace(tail), []byte("\n"))
	return string(bytes.Join(all[max(len(all)-lines, 0):], []byte("\n")))
}
