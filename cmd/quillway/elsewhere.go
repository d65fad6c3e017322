package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// signedElsewhere fails if a row is new to this account, but the wallet has signed its ref from another account, or on
// another network. A network that was founded from an earlier one's last balances has another chain id, and what was paid there
// is still paid. Otherwise it returns what those accounts have signed for the new rows' receivers.
func (p *payer) signedElsewhere(rows ...payout.Row) (map[string]ledger.Transfer, error) {
	lines, receivers, signed := map[string]int{}, map[ledger.Key]bool{}, map[string]ledger.Transfer{}
	for _, row := range rows {
		if earlier, _ := p.store.Find(row.Ref); earlier == nil {
			lines[row.Ref], receivers[row.To] = row.Line, true
		}
	}
	if len(lines) == 0 {
		return signed, nil
	}
	others, err := p.folder.Others()
	for _, other := range others {
		where, flag := "from its account "+other.Address(), "--separate-refs"
		if p.separateRefs && other.Address() != p.folder.Address() {
			continue
		}
		if other.Chain() != p.folder.Chain() {
			if p.separateNetwork {
				continue
			}
			where, flag = where+" on the network "+other.Chain(), "--separate-network"
		}
		records, err := client.ReadFileStore(other.StorePath())
		if err != nil {
			return nil, fmt.Errorf("this wallet may have signed the same ref %s: %w. If it has not, add %s", where, err, flag)
		}
		for _, r := range records {
			if line, found := lines[r.Ref]; found {
				err := fmt.Errorf("this wallet has signed the ref %.160q already, %s. Nothing was sent. Check --from and the receiver's currency, and leave out "+
					"what was paid there. If this is another payment, or that one can never be paid, add %s", r.Ref, where, flag)
				if line > 0 {
					err = &sheet.RowError{Line: line, Err: err}
				}
				return nil, err
			} else if r.Ref != "" && receivers[r.Transfer.To()] {
				signed[r.Ref] = r.Transfer
			}
		}
	}
	return signed, err
}

// A guardedStore is the store as the payer's wallet sees it.
type guardedStore struct {
	*client.FileStore
	guard func(save func()) error // if set, it makes each save of refs, or refuses it
}

func (s *guardedStore) Save(records []client.Record) (err error) {
	if s.guard == nil || !slices.ContainsFunc(records, func(r client.Record) bool { return r.Ref != "" }) {
		return s.FileStore.Save(records)
	}
	refusal := s.guard(func() { err = s.FileStore.Save(records) })
	return errors.Join(refusal, err)
}

// exclusively runs a function that signs these rows. Just before they are saved it looks at the other stores again, under a lock of the
// whole wallet, since another account may have started at the same time. The lock is never held while a gateway is asked.
func (p *payer) exclusively(ctx context.Context, rows []payout.Row, sign func() error) error {
	if len(rows) == 0 {
		return sign()
	}
	var refusal error
	p.guarded.guard = func(save func()) error {
		refusal = p.folder.Alone(ctx, func() error {
			_, err := p.signedElsewhere(rows...)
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
