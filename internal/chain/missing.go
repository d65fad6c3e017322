package chain

import (
	"errors"
	"fmt"
)

// Missing is the error of a question that cannot be answered without some blocks. It wraps its Cause.
type Missing struct {
	Span
	Cause Cause
}

// A Cause says why blocks are missing.
type Cause string

// The first five end by themselves. The last two make a hole: blocks whose transfers may be nowhere.
const (
	NotIndexed Cause = "this gateway is still indexing them; try again, or ask another"
	NotRead    Cause = "they are not on this gateway's disk, nor in what it has read of its archive; try again, or ask another"
	NotAudited Cause = "this gateway is still checking its archive's index of them; try again, or ask another"
	NotFetched Cause = "this gateway is still fetching them; try again, or ask another"
	NotLent    Cause = "this gateway keeps no history, and a keeper that it needs has not answered; try again, or ask another"
	Sought     Cause = "this gateway lacks their transfers, and is looking for a copy; try again, or ask another"
	GivenUp    Cause = "their transfers were declared lost, or no archive that this gateway can ask keeps them; ask about other blocks, or ask another gateway"
)

func (c Cause) Error() string { return string(c) }

func (m *Missing) Error() string { return fmt.Sprintf("blocks %d to %d: %s", m.First, m.Last, m.Cause) }

func (m *Missing) Unwrap() error { return m.Cause }

// HoleIn returns the hole that an error names, or nil. A client may go on after a hole, and must wait for other blocks.
func HoleIn(err error) *Missing {
	if m, ok := errors.AsType[*Missing](err); ok && (m.Cause == Sought || m.Cause == GivenUp) {
		return m
	}
	return nil
}
