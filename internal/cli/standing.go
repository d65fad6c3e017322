package cli

import (
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// A standing is what is proven of one account. All that was ordered from it may take effect, unless something here shows otherwise.
type standing struct {
	genesis   *ledger.Genesis
	account   ledger.Key
	book      *sentBook       // or nil
	decided   map[string]bool // by paymentOf
	neverPaid keyring.Roster
	// The chain has reached this height and date, and the account this nonce.
	height, timeMillis, nonce uint64
	isBeforeRefs              bool
}

func newStanding(genesis *ledger.Genesis, account ledger.Key, book *sentBook, neverPaid keyring.Roster) *standing {
	s := &standing{genesis: genesis, account: account, book: book, decided: map[string]bool{}, neverPaid: neverPaid}
	if book != nil {
		s.height, s.timeMillis, s.nonce = book.Height, book.TimeMillis, book.Nonce
	}
	return s
}

// standing goes by the book as it was last read.
func (p *payer) standing() *standing {
	return newStanding(p.client.Genesis(), p.Key(), p.book, p.guarded.neverPaid)
}

func (s *standing) takeAccount(account client.Account) {
	header := &account.Proof.Header
	s.height, s.timeMillis, s.nonce = max(s.height, header.Height), max(s.timeMillis, header.TimeMillis), max(s.nonce, account.Nonce)
	s.isBeforeRefs = s.book == nil && !header.Epoch.Has(ledger.RefTransfers)
}

func (s *standing) takeOutcomes(outcomes []client.Outcome) {
	for _, o := range outcomes {
		if o.Transfer != nil && !isPending(o) {
			s.decided[paymentOf(o.Transfer)] = true
		}
	}
}

// paymentOf is the same for all the transfers that were signed for one payment.
func paymentOf(t ledger.Transfer) string {
	if t.HasRef() {
		return t.Ref().String()
	}
	return fmt.Sprint(t.SignedNonce(), t.Tag())
}

func (s *standing) isUsed(ref ledger.Ref) bool {
	return !ref.IsZero() && (s.book != nil && s.book.ByRef[ref].Transfer != nil || s.decided[ref.String()])
}

func (s *standing) hasExpired(t ledger.Transfer) bool {
	return s.height > 0 && t.ExpiredAfter(&ledger.Header{Height: s.height, TimeMillis: s.timeMillis})
}

// hasEnded reports whether no later block can have these very bytes.
func (s *standing) hasEnded(t ledger.Transfer) bool {
	return s.isUsed(t.Ref()) || s.hasExpired(t) || t.Since() == 0 && t.SignedNonce() < s.nonce
}

// refOf is the ref that a record of the store's is paid under. One from below rule version 4 has only its text.
func (s *standing) refOf(r client.Record) ledger.Ref {
	if r.Ref != "" {
		return ledger.NamedRef(s.account, r.Ref)
	}
	return r.Transfer.Ref()
}

func (s *standing) isInherited(t ledger.Transfer) bool {
	return s.genesis.Settings.Additions().Earlier.ChainID != ledger.Hash{} && !t.IsSignedFor(s.genesis.ChainID())
}

// mayPay reports whether a record of the store's may yet take effect, by its bytes or by its command's being run again.
func (s *standing) mayPay(r client.Record) bool {
	t, ref := r.Transfer, s.refOf(r)
	isFiller := !t.HasRef() && t.Kind() == ledger.Pay && t.To() == t.From()
	switch nonce := t.SignedNonce(); {
	case t.IsClose() || isFiller || s.isUsed(ref) || s.decided[paymentOf(t)]:
		return false
	case s.isInherited(t):
		return r.Ref != "" && s.maySignAnew(r)
	case t.HasRef():
		return ref.IsNamed() || !s.hasEnded(t)
	case s.book == nil:
		return !s.isBeforeRefs || !s.hasEnded(t)
	case s.book.withNoRef[nonce] || nonce < s.book.Unread || t.ExpiredAt(s.book.Height+1):
		return false
	default:
		return r.Ref != "" || !s.book.Fenced && nonce >= s.book.Nonce
	}
}

// maySignAnew is for a payment that was signed on the network before a refounding, and whose ref is unused.
func (s *standing) maySignAnew(r client.Record) bool {
	t, nonce := r.Transfer, r.Transfer.SignedNonce()
	switch {
	case t.HasRef():
		return t.Ref() == s.refOf(r)
	case s.book == nil:
		return !s.isBeforeRefs
	}
	// It is from below rule version 4, so its nonce and its last height are the earlier network's.
	return !s.book.takenEarlier[nonce] && (nonce >= s.book.Unread || s.neverPaid.MayHave(r.Ref)) && !t.ExpiredAt(s.genesis.Settings.Additions().Earlier.Height+1)
}

// mayConfirm reports whether a block may yet have an order whose first transfer is the account's. One leg's end is an exchange's.
func (s *standing) mayConfirm(o keptOrder) bool {
	switch {
	case o.transfers == nil:
		return o.nonce >= s.nonce
	case !s.hasEnded(o.transfers[0]):
		return true
	}
	return len(s.openRows(o)) > 0
}

// openRows returns those of a payout's later parts that may yet be paid. They outlive its nonce if its first part is confirmed.
func (s *standing) openRows(o keptOrder) (refs []ledger.Ref) {
	isNeverBegun := s.book != nil && s.book.Unread <= o.nonce && o.nonce < s.book.Nonce && !s.hasBegun(o)
	for _, part := range o.transfers {
		if isNeverBegun || !part.Follows() || s.hasEnded(part) {
			continue
		}
		for _, row := range part.Rows() {
			refs = append(refs, row.Ref)
		}
	}
	return slices.DeleteFunc(refs, s.isUsed)
}

func (s *standing) hasBegun(o keptOrder) bool {
	return len(o.transfers) > 1 && o.transfers[0].Leads() && s.isUsed(o.transfers[0].Ref())
}
