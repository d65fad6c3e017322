package liar

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A Lie is one way in which a node is to misbehave.
type Lie struct {
	ID   int    `json:"id"`   // under which its deeds are counted
	Kind string `json:"kind"` // silence_producer, equivocate, bad_block, bad_stripes, censor, hold_up, abet, miss_elections, meddle, lying_signers or mute_signers

	// Sides say who gets which version of a block; anyone else gets the first.
	// Lying signers that are given them back each version before its own side.
	Sides [][]ledger.Key `json:"sides,omitempty"`
	// Quiet has a lying signer lie low, as it does once it has Sides.
	Quiet bool `json:"quiet,omitempty"`
	// Accomplices are lying signers, who get every version; or the producers that a helper abets.
	Accomplices []ledger.Key `json:"accomplices,omitempty"`

	Tactic  string     `json:"tactic,omitempty"`  // of hold_up, abet, bad_stripes and mute_signers
	Padding int        `json:"padding,omitempty"` // the transfers that SlowServe adds to one block
	Seed    uint64     `json:"seed,omitempty"`    // of meddle
	Flaw    string     `json:"flaw,omitempty"`
	Account ledger.Key `json:"account,omitzero"` // to censor
	// OnlyAfterReorg holds the lie back but in a tenure that a base reorg gave.
	OnlyAfterReorg bool `json:"only_after_reorg,omitempty"`
}

func (l *Lie) sideOf(key ledger.Key) int {
	return max(slices.IndexFunc(l.Sides, func(side []ledger.Key) bool { return slices.Contains(side, key) }), 0)
}

// Deeds counts what a liar did, by the lie's ID and the deed's name.
type Deeds map[int]map[string]uint64
