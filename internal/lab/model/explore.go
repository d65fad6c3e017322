package model

import "hash/maphash"

// explore visits every state that moves can reach, until one is bad. It returns how many it has seen.
func explore[S comparable](first S, moves func(S, func(S)), bad func(S) bool) (states int, found bool) {
	// A state is remembered by a 128-bit hash, in a fraction of the room. Among a billion states, the
	// chance that any two collide is under one in 10^20.
	one, other := maphash.MakeSeed(), maphash.MakeSeed()
	seen := map[[2]uint64]struct{}{}
	var stack []S
	visit := func(s S) {
		key := [2]uint64{maphash.Comparable(one, s), maphash.Comparable(other, s)}
		if _, old := seen[key]; !old {
			seen[key], stack = struct{}{}, append(stack, s)
		}
	}
	visit(first)
	for len(stack) > 0 && !found {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		found = bad(s)
		moves(s, visit)
	}
	return len(seen), found
}

// exploreForks is explore for a search whose bad states are forks.
func exploreForks[S comparable](first S, moves func(S, func(S)), isFork func(S) bool) (result Result) {
	result.States, result.Fork = explore(first, moves, isFork)
	return result
}
