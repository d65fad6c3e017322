package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
)

// onOtherNetworks runs a check on what the account has signed on each network that this one may have been founded from.
func (p *payer) onOtherNetworks(check func(keyring.Account, []client.Record) error) error {
	others, err := p.othersThatCount()
	for _, other := range others {
		if other.Address() != p.folder.Address() {
			continue
		}
		records, unread := client.ReadFileStore(other.StorePath())
		if unread != nil {
			return fmt.Errorf("this wallet may have made the same payment on the network %s: %w. If it has not, add %s", other.Chain(), unread, separating(other))
		}
		err = errors.Join(err, check(other, records)) // all are named, since --record-checked answers for all
	}
	return err
}

// refuseUnfinished fails if a payment that is new here was signed on another network, by a run that did not finish.
func (o *unnamedOrder) refuseUnfinished() error {
	if signed, _ := o.payer.store.Find(o.ref); signed != nil {
		return nil
	}
	return o.payer.onOtherNetworks(func(other keyring.Account, records []client.Record) error {
		ref, err := other.GivenRef(o.mark)
		if ref == "" || !slices.ContainsFunc(records, func(r client.Record) bool { return r.Ref == ref }) {
			return err
		}
		return fmt.Errorf("an earlier run signed an equal payment on the network %s, and did not finish. If it was paid there, it is in this network's opening balances. "+
			"Nothing was sent. To pay anew, add a new --ref; or if that network was only a trial, %s", other.Chain(), separating(other))
	})
}

// refuseUnchecked fails before the first ref of an account that has been on another network, until a person has compared the record
// with their books. Nonces begin again on a new network, so nothing here can show that the record is from a backup.
func (p *payer) refuseUnchecked() error {
	if p.isRecordChecked || p.store.CountRefs() > 0 {
		return nil
	}
	return p.onOtherNetworks(func(other keyring.Account, records []client.Record) error {
		end := "has no ref"
		for _, r := range slices.Backward(records) {
			if r.Ref != "" {
				end = fmt.Sprintf("ends with the ref %.160q", r.Ref)
				break
			}
		}
		return fmt.Errorf("this is the account's first payment here, and its record of the network %s %s. If that record is from a backup, later refs would be paid again. "+
			"Nothing was sent. Take any that were paid there out of your files and queues, and then add --record-checked, once. "+
			"If that network was only a trial, add %s", other.Chain(), end, separating(other))
	})
}

// refuseRefounded fails if an equal order may have been paid on another network, until the user has once chosen this one's nonce.
// Nonces begin again on a new network, so here even the same nonce is no protection. The other note stays, since its network may be live.
func (o trackedOrder) refuseRefounded(isNonceChosen bool) error {
	if o.noFolder != nil {
		return nil //nolint:nilerr // nothing can have been noted
	}
	others, err := o.folder.OnOtherChains()
	for _, other := range others {
		notes, err := other.Orders()
		if err != nil {
			return err
		}
		for _, earlier := range notes {
			mark := fmt.Appendf(nil, "passed over order %s", earlier.ID)
			if passed, _ := o.folder.GivenRef(mark); earlier.Terms != o.Terms || passed != "" {
				continue
			}
			if !isNonceChosen {
				return fmt.Errorf("an equal order of %s, with the id %s, may have been paid on the network %s, so no order was written. If it was, it is in this network's opening balances. "+
					"If this is another payment, or that one was never made, %s", earlier.At.UTC().Format(time.DateOnly), earlier.ID, other.Chain(), o.howToInsist())
			}
			_, _ = o.folder.Ref(earlier.ID.String(), mark) // or the next draft asks again
		}
	}
	return err
}
