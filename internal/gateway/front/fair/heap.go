package fair

// ordered is a container/heap whose items know their places in it.
type ordered[T interface {
	Before(T) bool
	MoveTo(index int)
}] []T

func (h ordered[T]) Len() int           { return len(h) }
func (h ordered[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h ordered[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].MoveTo(i)
	h[j].MoveTo(j)
}

func (h *ordered[T]) Push(x any) {
	x.(T).MoveTo(len(*h))
	*h = append(*h, x.(T))
}

func (h *ordered[T]) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	return popped
}
