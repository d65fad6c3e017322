package wait

import "sync"

// A Mutex is for a holder that waits, as for a disk. Simulated time goes on while goroutines queue for one, and would stand
// still for a sync.Mutex. The zero value is unlocked.
type Mutex struct {
	mu    sync.Mutex
	freed sync.Cond

	issued, served uint64 // tickets
}

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.freed.L == nil {
		m.freed.L = &m.mu
	}
	ticket := m.issued
	for m.issued++; m.served != ticket; {
		m.freed.Wait()
	}
}

// Unlock implements sync.Locker. Whoever has waited longest goes next, so that a busy writer starves nobody.
func (m *Mutex) Unlock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.served++
	m.freed.Broadcast()
}
