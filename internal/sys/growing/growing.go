// Package growing appends to lists that never change, without copying them each time. A chain's lists grow along one line but for
// an occasional rival, so the first list to extend another takes the room behind it, and only the second copies.
package growing

import "sync/atomic"

// A Room goes with one list, and with each copy of that. The zero value has none. Items may be cut from the list's front.
type Room struct {
	left *atomic.Int64 // how much of the array no list has taken
}

// Append returns a longer list and its room. It changes no other list, and is safe for concurrent use.
func Append[T any](list []T, room Room, item T) ([]T, Room) {
	if spare := int64(cap(list) - len(list)); room.left == nil || spare == 0 || !room.left.CompareAndSwap(spare, spare-1) {
		list, room = append(make([]T, 0, len(list)+len(list)/4+1), list...), Room{new(atomic.Int64)}
		room.left.Store(int64(cap(list) - len(list) - 1))
	}
	return append(list, item), room
}
