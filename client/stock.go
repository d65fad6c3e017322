package client

import "github.com/tallyport/quillway/ledger"

// A stock spares Incoming a second reading of a backlog that has the status waited for already. The audit's feed asks for
// such receipts, with their anchors, until a gateway has no more of them, and they are kept here. It decides nothing: the
// base chain is asked about each just before it is given, and any that is lacking is fetched. The zero value keeps none.
type stock struct {
	status   Status
	room     int // 0 once the feed has gone back to confirmed receipts
	receipts map[ledger.Hash]*Receipt
}

func (s *stock) keep(receipts []*Receipt, account ledger.Key) {
	for _, r := range receipts {
		if s.room > 0 && r.Transfer.To() == account {
			s.receipts[r.ID] = r
			s.room--
		}
	}
}

// take removes and returns the receipts of as many of the first payments as it has, up to a bundle's worth.
func (s *stock) take(due []Movement) (receipts []*Receipt) {
	for _, m := range due[:min(len(due), bundleTransfers)] {
		r := s.receipts[m.ID]
		if r == nil || r.Next().compare(m.next) != 0 {
			break
		}
		delete(s.receipts, m.ID)
		receipts = append(receipts, r)
	}
	return receipts
}
