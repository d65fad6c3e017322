package cli

import (
	"context"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// An authorship says whose a stored transfer, a leg of an order or an approval is.
type authorship struct {
	sender ledger.Key    // or the account whose keys it changes
	policy ledger.Policy // under which it is signed, or zero
	keys   []ledger.Key  // that have signed it, or have paid to send it
}

// answersFor is the one test of whether a record is within `cancel --from`: the key or policy is its sender, or has signed it.
// A policy has not signed for another that has some of the same keys.
func (a account) answersFor(record authorship) bool {
	policy := a.policy
	if policy.IsZero() {
		policy = ledger.SoleKey(a.address)
	}
	hasSigned := !record.policy.IsZero() && record.policy.Address(0) == policy.Address(0) ||
		slices.Contains(record.keys, a.address) || len(policy.Keys) == 1 && slices.Contains(record.keys, policy.Keys[0])
	return record.sender == a.address || record.sender.Currency() == a.address.Currency() && hasSigned
}

func authorshipOf(signed ledger.Transfer) authorship {
	record := authorship{sender: signed.From(), policy: signed.Policy()}
	for key := range signed.Signatures() {
		record.keys = append(record.keys, key)
	}
	return record
}

// authorshipsOf has one for each leg. No signer is the sender of a take or a seizure, so it counts for all who may sign it.
func (c *lastCheck) authorshipsOf(ctx context.Context, a account, o keptOrder) (records []authorship) {
	for _, leg := range o.transfers {
		record := authorship{leg.From(), leg.Policy(), o.Keys}
		if !leg.Kind().MayHaveRef() {
			record.keys = slices.Concat(o.Keys, leg.Policy().Keys)
		}
		records = append(records, record)
	}
	record := authorship{o.from, o.approver, o.Keys}
	// The note of an earlier release does not say who signs. It counts if that cannot be read.
	switch {
	case o.transfers != nil:
		return records
	case o.from.IsPocket():
		if terms, err := c.client.PocketTerms(ctx, o.from); err != nil {
			record.sender = a.address
		} else {
			record.policy, record.keys = terms.Takers, terms.Takers.Keys
		}
	case o.kind == ledger.Seize:
		if settings, err := c.client.Settings(ctx); err != nil {
			record.sender = a.address
		} else {
			record.keys = []ledger.Key{settings.Currencies().Of(o.from.Currency()).SeizesAs()}
		}
	}
	return []authorship{record}
}

// covers reports whether the command asks an account to end an order. It takes the account's records that are in scope.
func (c *lastCheck) covers(ctx context.Context, a account, records []client.Record, o keptOrder) bool {
	switch {
	case c.id != "": // the close of a change's transfer does not end the approval in it
		return slices.ContainsFunc(records, func(r client.Record) bool { return o.changesKeysAs(r.Transfer) })
	case c.ref != "" && o.Payout != c.ref: // only the machine that drafted a payout knows its name
		isSingle := len(records) > 0 && !slices.ContainsFunc(records, func(r client.Record) bool { return r.Ref != c.ref })
		return o.from == a.address && o.kind == ledger.Bulk && o.Payout == "" && !isSingle
	case c.ref != "" && c.separateRefs:
		return o.from == a.address
	}
	return slices.ContainsFunc(c.authorshipsOf(ctx, a, o), a.answersFor)
}
