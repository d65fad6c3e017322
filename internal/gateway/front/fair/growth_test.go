package fair

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/growth"
)

// An opponent chooses how many clients there are: one, or one for each thing.
var owners = map[string]func(i int) Client{
	"one client": func(int) Client { return hog },
	"a crowd":    func(i int) Client { return Client{ID: uint64(i), Weight: 1} },
}

const manyThings = 160_000 // about as many waits as fit in a gateway

func TestAFullLimitsWorkDoesNotGrowWithWhatItHolds(t *testing.T) {
	for name, owner := range owners {
		t.Run(name, func(t *testing.T) {
			growth.RequireLinear(t, manyThings, func(size int) func() {
				l, holdings := NewLimit(size), make([]Holding, size)
				return func() {
					for i := range holdings { // each grows, so the second half evicts the first
						holdings[i] = Holding{Evict: func() {}, Parked: i%2 == 0}
						l.Set(&holdings[i], owner(i), 1, 0)
						l.Set(&holdings[i], owner(i), 2, i%Ranks)
					}
					for i := range holdings {
						l.Release(&holdings[size-1-i])
					}
				}
			})
		})
	}
}

func TestAQueuesWorkDoesNotGrowWithItsLength(t *testing.T) {
	for name, owner := range owners {
		t.Run(name, func(t *testing.T) {
			growth.RequireLinear(t, manyThings, func(size int) func() {
				q, tasks := NewQueue(1, time.Hour), make([]Task, size)
				return func() {
					var ended sync.WaitGroup
					ended.Add(size)
					for i := range tasks {
						tasks[i] = Task{Client: owner(i), Run: func(*Slot) { ended.Done() }, Refuse: ended.Done}
						q.Add(&tasks[i])
					}
					for i := size - 1; i > 0; i -= 2 { // half leave, the last first
						if q.Remove(&tasks[i]) {
							ended.Done()
						}
					}
					q.Dispatch()
					ended.Wait()
				}
			})
		})
	}
}

// A sweep looks at every client, so one for each newcomer would make a crowd's cost quadratic.
func TestIdleClientsAreForgottenManyAtATime(t *testing.T) {
	q, sweeps := NewQueue(1, time.Hour), 0
	for i := range 10_000 {
		before := len(q.flows)
		q.flowOf(owners["a crowd"](i))
		if len(q.flows) <= before {
			sweeps++
		}
	}
	require.Equal(t, 9, sweeps)
}
