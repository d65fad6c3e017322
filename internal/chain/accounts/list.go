package accounts

import "github.com/tallyport/quillway/ledger"

// At returns the account at a position below Len.
func (s *State) At(position uint64) (ledger.Key, Account) {
	s.treeMu.RLock()
	defer s.treeMu.RUnlock()
	record := s.pages.at(uint32(position))
	return *record.key(), record.account()
}
