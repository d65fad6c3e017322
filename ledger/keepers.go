package ledger

import (
	"errors"
	"fmt"
)

// Copies returns how many keepers must have a block, in separate buckets, before signers that need the room may drop it. The
// other keepers are spares. History is safe while fewer keepers than this lie. If it is 0, every keeper must have the block.
func (s *Settings) Copies() int { return int(s.Additions().Copies) }

// SetCopies changes that number.
func (s *Settings) SetCopies(copies uint8) {
	a := s.Additions()
	a.Copies = copies
	s.setAdditions(a)
}

// SpareSomeKeepers gives a new network its usual Copies, which is more than half of its keepers. Two keepers have no spare,
// but a third that joins them later is one.
func (s *Settings) SpareSomeKeepers() {
	if keepers := len(s.Keepers()); keepers > 0 && s.Has(KeeperQuorum) {
		s.SetCopies(uint8(keepers/2 + 1))
	}
}

// StandIns reports whether a cold start goes on without dead members once more than half of the keepers have read their buckets.
//
// That ends a stop which otherwise takes operators: see journal/buckets-as-witnesses.md for the times. It is off because it can lose
// a block that a dead member alone remembers, if 40% of the weight was rolled back to one moment and the block had reached under
// half of the buckets. Turn it on where signers share no storage, and a stop costs more than that risk.
func (s *Settings) StandIns() bool { return s.Additions().StandIns }

// SetStandIns turns stand-ins on or off.
func (s *Settings) SetStandIns(on bool) {
	a := s.Additions()
	a.StandIns = on
	s.setAdditions(a)
}

func (a *Additions) validateKeepers(keepers int) error {
	if a.Copies != 0 && (a.Copies < MinKeepers || int(a.Copies) > keepers) {
		return fmt.Errorf("copies is %d, and must be from %d to the number of keepers, which is %d", a.Copies, MinKeepers, keepers)
	}
	if a.StandIns && keepers == 0 {
		return errors.New("stand-ins are the keepers' buckets, and there are no keepers")
	}
	return nil
}
