package cli

import (
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// signedByRef returns the transfer that each ref is paid with, if it is paid at all. A store takes one transfer for a ref. So if that
// was rejected, and another machine paid the ref, Reconcile has saved the payment under "instead of" and the rejected transfer's id.
func (p *payer) signedByRef() map[string]ledger.Transfer {
	return withInsteadOf(p.store.ByRef(), p.client)
}

// withInsteadOf changes what a store has by ref to what signedByRef returns.
func withInsteadOf(signed map[string]ledger.Transfer, c *client.Client) map[string]ledger.Transfer {
	instead := map[string]ledger.Transfer{}
	for ref, t := range signed {
		if id, found := strings.CutPrefix(ref, "instead of "); found {
			instead[id] = t
		}
	}
	if len(instead) == 0 {
		return signed
	}
	for ref, t := range signed {
		if id := t.ID(c.Genesis().ChainID()).String(); instead[id] != nil {
			signed[ref] = instead[id]
			delete(signed, "instead of "+id)
		}
	}
	return signed
}
