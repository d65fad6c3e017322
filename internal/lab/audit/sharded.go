package audit

import (
	"iter"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
)

const shards = 64

type shardedKey interface {
	comparable
	shard() int
}

// A sharded is a map that every core can fill at once. Its zero value is empty.
type sharded[K shardedKey, V any] [shards]map[K]V

func (m *sharded[K, V]) get(key K) (V, bool) {
	value, ok := m[key.shard()][key]
	return value, ok
}

func (m *sharded[K, V]) set(key K, value V) {
	if m[key.shard()] == nil {
		m[key.shard()] = map[K]V{}
	}
	m[key.shard()][key] = value
}

// update calls do with each number below n, on every core. It may get and set that number's key, and no other. The calls
// for one key come in order.
func (*sharded[K, V]) update(n int, key func(i int) K, do func(i int)) {
	var numbers [shards][]int32
	for i := range n {
		shard := &numbers[key(i).shard()]
		*shard = append(*shard, int32(i))
	}
	inShares(shards, max(shards*usualShare/max(n, 1), 1), func(shard int) {
		for _, i := range numbers[shard] {
			do(int(i))
		}
	})
}

func (m *sharded[K, V]) size() (n int) {
	for _, shard := range m {
		n += len(shard)
	}
	return n
}

// all yields the entries in a new random order each time.
func (m *sharded[K, V]) all() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, shard := range rand.Perm(shards) {
			for key, value := range m[shard] {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// usualShare is enough small steps to be worth a goroutine.
const usualShare = 256

// inParallel calls do with each number below n, on every core if there are many.
func inParallel(n int, do func(i int)) { inShares(n, usualShare, do) }

// inShares has the cores take the numbers below n, so many at a time. The caller takes them too, and waits for no core that has
// taken none: a quick block needs dozens of calls, and a busy virtual machine can take milliseconds to wake a core.
func inShares(n, share int, do func(i int)) {
	var taken atomic.Int64
	var undone sync.WaitGroup
	shares := (n + share - 1) / share
	undone.Add(shares)
	work := func() {
		for next := int(taken.Add(1)) - 1; next < shares; next = int(taken.Add(1)) - 1 {
			for i := next * share; i < min((next+1)*share, n); i++ {
				do(i)
			}
			undone.Done()
		}
	}
	for range min(runtime.GOMAXPROCS(0), shares) - 1 {
		go work()
	}
	work()
	undone.Wait()
}
