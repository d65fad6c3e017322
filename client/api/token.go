package api

import (
	"strconv"
	"strings"
)

// TokenOf returns the token in an event's id. A client that keeps it is never
// answered from a state older than the event.
func TokenOf(eventID string) string {
	token, _, _ := strings.Cut(eventID, ".")
	return token
}

// HeightOf returns the last block that a stream had come to when it gave an event's id, or 0 if the id is not understood.
func HeightOf(eventID string) uint64 {
	// After the token comes the stream's next place, in hex: a height, and then a position in that block.
	const positionBits = 24
	_, rest, _ := strings.Cut(eventID, ".")
	place, _, _ := strings.Cut(rest, ".")
	next, err := strconv.ParseUint(place, 16, 64)
	if err != nil || next == 0 {
		return 0
	}
	return (next - 1) >> positionBits
}

// Newer returns the token to keep of two that gateways gave. Replies to
// concurrent requests can arrive out of order, and one may be ahead in height
// while the other is ahead in base work, so the result takes the greater of each.
// A token that is empty or not understood counts as the oldest.
func Newer(a, b string) string {
	// A token is the height in 16 hex digits, a dash, and the base work in hex
	// with no leading zeros. A saved token may have one, which means nothing.
	const split = 17
	switch {
	case len(b) < split:
		return a
	case len(a) < split:
		return b
	case a[split:] == b[split:]:
		return max(a, b)
	}
	work, other := strings.TrimPrefix(a[split:], "0"), strings.TrimPrefix(b[split:], "0")
	if len(other) > len(work) || len(other) == len(work) && other > work {
		work = other
	}
	return max(a[:split], b[:split]) + work
}
