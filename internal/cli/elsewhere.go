package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// signedElsewhere fails if a row is new to this account, but the wallet has signed or planned its ref, whole or cut short, from another account, or on
// another network. A network that was founded from an earlier one's last balances has another chain id, and what was paid there
// is still paid. Otherwise it returns what those accounts have signed for the new rows' receivers.
// The error names every such row, since the flag that passes one passes all.
func (p *payer) signedElsewhere(rows ...payout.Row) (map[string]ledger.Transfer, error) {
	others, err := p.othersThatCount()
	if len(others) == 0 && err == nil {
		return nil, nil
	}
	lines, receivers, signed := map[string]int{}, map[ledger.Key][]payout.Row{}, map[string]ledger.Transfer{}
	for _, row := range rows {
		if earlier, _ := p.store.Find(row.Ref); earlier == nil {
			lines[row.Ref], receivers[row.To] = row.Line, append(receivers[row.To], row)
		}
	}
	if len(lines) == 0 {
		return signed, nil
	}
	refusals := []error{err}
	for _, other := range others {
		where, flag := "from its account "+other.Address(), "--separate-refs"
		if p.separateRefs && other.Address() != p.folder.Address() {
			continue
		}
		if other.Chain() != p.folder.Chain() {
			where, flag = where+" on the network "+other.Chain(), separating(other)
		}
		records, err := readOrdered(other)
		unended, unread := other.Unended() // after the store, since a ref is noted before it is signed
		if err := cmp.Or(err, unread); err != nil {
			refusals = append(refusals, fmt.Errorf("this wallet may have signed the same ref %s: %w. If it has not, add %s", where, err, flag))
			continue
		}
		repeated := map[string]bool{}
		for _, r := range records {
			if line, found := lines[r.Ref]; found && !repeated[r.Ref] {
				repeated[r.Ref] = true
				refusals = append(refusals, atLine(line, fmt.Errorf("this wallet has signed the ref %.160q already, or drafted it, %s", r.Ref, where)))
			}
			if r.Ref == "" || r.Transfer == nil || receivers[r.Transfer.To()] == nil {
				continue
			}
			if signed[r.Ref] = r.Transfer; !unended.MayHave(r.Ref) {
				continue
			}
			for _, row := range receivers[r.Transfer.To()] {
				if row.Extends(r.Ref, r.Transfer) {
					refusals = append(refusals, atLine(row.Line, cutRefError(r.Ref, where, "add "+flag)))
				}
			}
		}
		if len(repeated) > 0 {
			refusals = append(refusals, fmt.Errorf("so nothing was sent. Check --from and the receiver's currency, and leave out "+
				"what was paid there. If all that are named are other payments, or can never be paid there, add %s", flag))
		}
	}
	return signed, errors.Join(refusals...)
}

// atLine names a row's line. A single payment has none.
func atLine(line int, err error) error {
	if line == 0 {
		return err
	}
	return &sheet.RowError{Line: line, Err: err}
}

func cutRefError(ref, where, otherwise string) error {
	return fmt.Errorf("this may repeat the payment with the ref %.160q, which this wallet signed %s. Its file ended there, and so may have been cut short. "+
		"Nothing was sent. If this is another payment, %s", ref, where, otherwise)
}

// refuseWholeRef fails if this account may have made a new single payment already, from a file that broke off inside its ref.
func (p *payer) refuseWholeRef(row payout.Row) error {
	signed := p.store.ByRef()
	if signed[row.Ref] != nil {
		return nil
	}
	unended, err := p.folder.Unended()
	for ref, t := range signed {
		if unended.MayHave(ref) && row.Extends(ref, t) {
			return cutRefError(ref, "from this account", "give it a ref that begins otherwise")
		}
	}
	return err
}

// checkOne fails if a single payment may repeat one of the wallet's.
func (p *payer) checkOne(payment client.Payment) error {
	row := payout.Row{Payment: payment}
	if payment.Pocket != nil {
		row.To = payment.Pocket.Payee
	}
	if _, err := p.signedElsewhere(row); err != nil {
		return err
	}
	return p.refuseWholeRef(row)
}

// checkAgain fails if a file may repeat what another account has signed since the file was read.
func (p *payer) checkAgain(read payoutFile) (err error) {
	if read.Elsewhere, err = p.signedElsewhere(read.Rows...); err != nil || len(read.Elsewhere) == 0 {
		return err
	}
	return read.Compare(read.Rows, p.amounts.Currency)
}

// A guardedStore is the store as the payer's wallet sees it.
type guardedStore struct {
	*client.FileStore
	guard     func(save func()) error // if set, it makes each save of refs, or refuses it
	neverPaid keyring.Roster
	overruled map[string]ledger.Transfer // as in payout.Past
}

// Find implements client.Store.
func (s *guardedStore) Find(ref string) (ledger.Transfer, error) {
	if t, isOverruled := s.overruled[ref]; isOverruled {
		return t, nil
	}
	return s.FileStore.Find(ref)
}

// NeverPaid implements client.VouchingStore.
func (s *guardedStore) NeverPaid(ref string) bool { return s.neverPaid.MayHave(ref) }

func (s *guardedStore) Save(records []client.Record) (err error) {
	if len(s.overruled) > 0 {
		records = slices.Clone(records)
		for i := range records {
			if _, isOverruled := s.overruled[records[i].Ref]; isOverruled {
				records[i].Ref = "" // the store takes one transfer for a text
			}
		}
	}
	if s.guard == nil || !slices.ContainsFunc(records, func(r client.Record) bool { return r.Ref != "" }) {
		return s.FileStore.Save(records)
	}
	refusal := s.guard(func() { err = s.FileStore.Save(records) })
	return errors.Join(refusal, err)
}

// Note implements client.Journal.
func (s *guardedStore) Note(records []client.Record) error { return s.Save(records) }

// exclusively runs a function that signs payments. Just before they are saved it runs the check, if there is one, under a lock of the
// whole wallet, since another account may have started at the same time. The lock is never held while a gateway is asked.
func (p *payer) exclusively(ctx context.Context, check, sign func() error) error {
	if check == nil {
		return sign()
	}
	var refusal error
	p.guarded.guard = func(save func()) error {
		refusal = p.folder.Alone(ctx, func() error {
			err := check()
			if err == nil {
				save()
			}
			return err
		})
		return refusal
	}
	defer func() { p.guarded.guard = nil }()
	if err := sign(); err == nil || refusal == nil {
		return err
	}
	return refusal // the wallet takes any failed save for one that may have been kept
}
