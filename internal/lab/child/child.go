// Package child starts processes that end with the lab, even if it is killed outright.
package child

import (
	"cmp"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// Start starts a command and, where the kernel offers it, has it killed when this process dies.
func Start(command *exec.Cmd) error {
	command.SysProcAttr = cmp.Or(command.SysProcAttr, new(syscall.SysProcAttr))
	dieWithParent(command.SysProcAttr)
	started := make(chan error)
	lastingThread() <- func() { started <- command.Start() }
	return <-started
}

// Freeze stops a child, until SIGCONT, and returns once it has stopped. SIGSTOP alone only wakes one of its threads, which must
// get a processor before it stops the others. On a busy machine those go on answering requests meanwhile.
func Freeze(process *os.Process) error {
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return awaitStop(process.Pid)
}

// lastingThread runs functions on a thread that never exits. Linux takes a
// child's parent to be the thread that started it.
var lastingThread = sync.OnceValue(func() chan<- func() {
	calls := make(chan func())
	go func() {
		runtime.LockOSThread()
		for call := range calls {
			call()
		}
	}()
	return calls
})
