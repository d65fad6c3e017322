package ledger

import "errors"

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
	if a.StandIns && keepers == 0 {
		return errors.New("stand-ins are the keepers' buckets, and there are no keepers")
	}
	return nil
}
