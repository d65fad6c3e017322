package pool

import "slices"

// A link lives inside the value that it links, so joining a list allocates nothing.
type link[T any] struct {
	previous, next *link[T]
	owner          *T // nil while in no list
}

func (k *link[T]) linked() bool { return k.owner != nil }

// A list is doubly linked. Its zero value is empty.
type list[T any] struct {
	first, last *link[T]
	length      int // in which an entry counts by its weight
	cursors     []*cursor[T]
}

// A cursor is a place in a list that stays good while the list changes. One that has reached the end
// goes on with the next value to be added.
type cursor[T any] struct {
	list *list[T]
	at   *link[T] // nil at the end
}

// newCursor starts at the front. Each open cursor adds a step to every change of the list.
func (l *list[T]) newCursor() *cursor[T] {
	c := &cursor[T]{l, l.first}
	l.cursors = append(l.cursors, c)
	return c
}

func (c *cursor[T]) close() {
	c.list.cursors = slices.DeleteFunc(c.list.cursors, func(other *cursor[T]) bool { return other == c })
}

func (c *cursor[T]) rewind() { c.at = c.list.first }

// peek returns nil at the end.
func (c *cursor[T]) peek() *T {
	if c.at == nil {
		return nil
	}
	return c.at.owner
}

// next returns the value that peek would, and moves past it.
func (c *cursor[T]) next() *T {
	value := c.peek()
	if value != nil {
		c.at = c.at.next
	}
	return value
}

func (l *list[T]) front() *T {
	if l.first == nil {
		return nil
	}
	return l.first.owner
}

// pushBack leaves a value that is already in the list where it is.
func (l *list[T]) pushBack(k *link[T], owner *T) {
	if k.linked() {
		return
	}
	*k = link[T]{previous: l.last, owner: owner}
	*l.after(l.last) = k
	l.last = k
	l.length += weightOf(owner)
	for _, c := range l.cursors {
		if c.at == nil {
			c.at = k
		}
	}
}

// pushFront takes a value that is in no list. Cursors do not come back for it.
func (l *list[T]) pushFront(k *link[T], owner *T) {
	*k = link[T]{next: l.first, owner: owner}
	*l.before(l.first) = k
	l.first = k
	l.length += weightOf(owner)
}

// remove does nothing to a value that is not in the list.
func (l *list[T]) remove(k *link[T]) {
	if !k.linked() {
		return
	}
	for _, c := range l.cursors {
		if c.at == k {
			c.at = k.next
		}
	}
	*l.after(k.previous), *l.before(k.next) = k.next, k.previous
	l.length -= weightOf(k.owner)
	*k = link[T]{}
}

// replace has a link that is in no list take over another's place, if that has one.
func (l *list[T]) replace(old, k *link[T]) {
	if *k, *old = *old, (link[T]{}); !k.linked() {
		return
	}
	*l.after(k.previous), *l.before(k.next) = k, k
	for _, c := range l.cursors {
		if c.at == old {
			c.at = k
		}
	}
}

func weightOf(value any) int {
	if e, ok := value.(*entry); ok {
		return e.weight()
	}
	return 1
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
