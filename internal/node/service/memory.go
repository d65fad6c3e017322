package service

import "github.com/KimMachineGun/automemlimit/memlimit"

// memoryBytes returns the machine's memory, or the limit of the process's cgroup if that is less. It returns 0 if
// the system tells neither.
func memoryBytes() uint64 {
	machine, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil && limit < machine {
		return limit
	}
	return machine
}
