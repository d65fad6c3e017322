package accounts

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A layer is what one block does to the state. Once its draft is finished it never changes, and later drafts are laid over
// it, committed or not. It points to no other layer, so a chain of them keeps alive only those that are uncommitted.
type layer struct {
	base    version
	changes []change // in order of first touch, which is the order new accounts are placed in
	byKey   touched
	stubs   stubSet

	// Of a finished draft:
	sieve      *sieve // nil if its parent was committed by then
	bit        uint32 // in that
	count      uint32
	patches    []patch
	patchAt    []int32 // for each page, its place in patches plus one, or 0
	topTree    topTree
	nextWindow window
	root       ledger.Hash
}

// patchOf returns nil for a page that the layer leaves alone.
func (l *layer) patchOf(page int) *patch {
	if page >= len(l.patchAt) || l.patchAt[page] == 0 {
		return nil
	}
	return &l.patches[l.patchAt[page]-1]
}

// Next returns an empty draft of the height after d, which can be filled and finished before d is committed. If d is not
// finished, it is stale from the start.
func (d *Draft) Next(settings *ledger.Settings) *Draft {
	next := &Draft{
		state: d.state, layer: &layer{base: version{d.Height(), d.root}, byKey: newTouched(0)},
		genesis: d.genesis, settings: settings, rules: RulesOf(d.genesis, settings),
	}
	if d.finished {
		_, committed := d.state.Window(nil, nil)
		next.below = append(slices.Clone(d.layersAbove(committed)), d.layer)
		next.window, next.changedBefore = d.nextWindow, len(d.changes)
	}
	return next
}

// layersAbove returns those of the draft's ancestors that are above a height, oldest first.
func (d *Draft) layersAbove(height uint64) []*layer {
	below := d.below
	for len(below) > 0 && below[0].base.height < height {
		below = below[1:]
	}
	return below
}

// Follows reports whether the draft is laid over the state that a block leaves.
func (d *Draft) Follows(parent *ledger.Header) bool {
	return d.base == version{parent.Height, parent.StateRoot}
}

// uncommittedUnder returns the layers between the state and a draft, oldest first. It reports false if the draft is stale. It
// needs treeMu.
func (s *State) uncommittedUnder(d *Draft) (layers []*layer, ok bool) {
	layers, lowest := d.layersAbove(s.version.height), d.layer
	if len(layers) > 0 {
		lowest = layers[0]
	}
	return layers, d.state == s && s.index != nil && lowest.base == s.version && len(layers) < MaxDepth
}
