package pool

// A link lives inside the value that it links, so joining a list allocates nothing.
type link[T any] struct {
	previous, next *link[T]
	owner          *T // nil while in no list
}

func (k *link[T]) linked() bool { return k.owner != nil }

// A list is doubly linked. Its zero value is empty.
type list[T any] struct {
	first, last *link[T]
	length      int
}

func (l *list[T]) front() *T {
	if l.first == nil {
		return nil
	}
	return l.first.owner
}

// pushBack leaves a value that is already in the list where it is.
func (l *list[T]) pushBack(k *link[T], owner *T) { l.insert(k, owner, l.last, nil) }

// pushFront leaves a value that is already in the list where it is.
func (l *list[T]) pushFront(k *link[T], owner *T) { l.insert(k, owner, nil, l.first) }

func (l *list[T]) insert(k *link[T], owner *T, previous, next *link[T]) {
	if k.linked() {
		return
	}
	*k = link[T]{previous, next, owner}
	*l.after(previous), *l.before(next) = k, k
	l.length++
}

// remove does nothing to a value that is not in the list.
func (l *list[T]) remove(k *link[T]) {
	if !k.linked() {
		return
	}
	*l.after(k.previous), *l.before(k.next) = k.next, k.previous
	*k = link[T]{}
	l.length--
}

func (l *list[T]) after(k *link[T]) **link[T] {
	if k == nil {
		return &l.first
	}
	return &k.next
}

func (l *list[T]) before(k *link[T]) **link[T] {
	if k == nil {
		return &l.last
	}
	return &k.previous
}

// all yields the values from the front. The list must not change meanwhile.
func (l *list[T]) all(yield func(*T) bool) {
	for k := l.first; k != nil && yield(k.owner); {
		k = k.next
	}
}
