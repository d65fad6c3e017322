package fair

// ordered is a heap whose items know their places in it, with the least key first. The keys are kept in the heap
// itself: among thousands of clients, each look at an item would miss the processor's cache.
type ordered[T any] []keyed[T]

type keyed[T any] struct {
	key   int64
	item  T
	index *int // in the item
}

// children is four, which share two lines of the cache and halve the depth.
const children = 4

func (h ordered[T]) first() T { return h[0].item }

func (h *ordered[T]) push(item T, key int64, index *int) {
	*h = append(*h, keyed[T]{})
	h.settle(len(*h)-1, keyed[T]{key, item, index})
}

func (h *ordered[T]) remove(index int) {
	last := len(*h) - 1
	moved := (*h)[last]
	(*h)[last] = keyed[T]{}
	if *h = (*h)[:last]; index < last {
		h.settle(index, moved)
	}
}

func (h ordered[T]) rekey(index int, key int64) {
	changed := h[index]
	changed.key = key
	h.settle(index, changed)
}

// settle fills the hole at an index, and moves items until the heap is in order.
func (h ordered[T]) settle(hole int, k keyed[T]) {
	for hole > 0 && k.key < h[(hole-1)/children].key {
		hole = h.fill(hole, (hole-1)/children)
	}
	for first := children*hole + 1; first < len(h); first = children*hole + 1 {
		least := first
		for child := first + 1; child < min(first+children, len(h)); child++ {
			if h[child].key < h[least].key {
				least = child
			}
		}
		if k.key <= h[least].key {
			break
		}
		hole = h.fill(hole, least)
	}
	h[hole], *k.index = k, hole
}

// fill moves an item into a hole, and returns the hole that it leaves.
func (h ordered[T]) fill(hole, from int) int {
	h[hole], *h[from].index = h[from], hole
	return from
}
