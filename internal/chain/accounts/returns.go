package accounts

import "github.com/tallyport/quillway/ledger"

// A Round goes round a state's pockets, a few at a time, to find those that are due. It knows them by their positions,
// which every later state of the same chain keeps. So it needs no block and no file. The zero Round is ready for use.
type Round struct {
	pockets []uint32
	scanned uint32 // accounts that it has looked through for pockets
	next    int    // in pockets
}

// roundStep is how many pockets one step looks at, while a commit waits.
const roundStep = 1024

// Returns takes a round one step on, and appends the returns that the next block could have. It reports false at the end
// of the round, and the next step begins another.
func (s *State) Returns(r *Round, returns []ledger.Transfer) (_ []ledger.Transfer, more bool) {
	s.treeMu.RLock()
	defer s.treeMu.RUnlock()
	if s.index == nil || s.count < r.scanned { // the node is being given another state
		return returns, false
	}
	for end := min(s.count, r.scanned+pageAccounts); r.scanned < end; r.scanned++ {
		if s.pages.at(r.scanned).key().IsPocket() {
			r.pockets = append(r.pockets, r.scanned)
		}
	}
	for end := min(len(r.pockets), r.next+roundStep); r.next < end; r.next++ {
		record := s.pages.at(r.pockets[r.next])
		// Under the first rule version such an address can hold money, but has no deadline.
		if held := record.account(); held.Deadline > 0 && held.PocketAt(s.version.height+1) == ledger.PocketDue {
			home := s.pages.at(uint32(s.find(ledger.HomeRecordOf(*record.key())).Nonce - 1))
			returns = append(returns, ledger.NewReturn(*record.key(), *home.key(), held))
		}
	}
	if more = r.next < len(r.pockets) || r.scanned < s.count; !more {
		r.next = 0
	}
	return returns, more
}
