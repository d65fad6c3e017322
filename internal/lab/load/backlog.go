package load

import "sync"

// A backlog runs a bounded number of jobs at once, and the others in order as
// those end. Its user bounds how many wait.
type backlog struct {
	mu      sync.Mutex
	room    int
	waiting []func()
}

// run never blocks. The group is done when every job is.
func (b *backlog) run(group *sync.WaitGroup, job func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.room == 0 {
		b.waiting = append(b.waiting, job)
		return
	}
	b.room--
	group.Go(func() {
		for ; job != nil; job = b.next() {
			job()
		}
	})
}

// next takes the oldest waiting job, or gives up the caller's place.
func (b *backlog) next() (job func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		b.room++
		return nil
	}
	job, b.waiting[0] = b.waiting[0], nil
	b.waiting = b.waiting[1:]
	return job
}
