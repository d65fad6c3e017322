package child

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func dieWithParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// awaitStop returns once all of a child's threads have stopped, or it has exited. It leaves the exit for the child's owner to collect.
func awaitStop(pid int) error {
	for {
		switch err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); {
		case errors.Is(err, unix.ECHILD): // its owner has collected it
			return nil
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
}
