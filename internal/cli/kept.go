package cli

import (
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// Nothing leaves this machine before its wallet has a record of it, which `cancel` must answer for. An account's own transfers are in
// its store. Every order for co-signers, and every change of keys, is kept here.

// keepOrder takes the parts of the record that the order itself does not give.
func keepOrder(order cosigned, record keyring.KeptOrder) (undo func(), _ error) {
	ring, err := keyring.Default()
	if err != nil {
		return func() {}, err
	}
	record.ID, record.File = order.ID(), encodeOrder(order)
	return ring.Keep(order.ChainID(), record)
}

// keepEnd records that all of an order's transfers are decided, since this machine may not be able to read that again.
func keepEnd(order cosigned, outcomes []client.Outcome) {
	if !slices.ContainsFunc(outcomes, isPending) {
		_, _ = keepOrder(order, keyring.KeptOrder{HasEnded: true}) // without it, a cancellation only asks for more
	}
}

// warnIfUnnoted does not stop the command, since anyone may draft or submit an order, even with no wallet.
func warnIfUnnoted(cmd *cobra.Command, err error) {
	if err != nil {
		cmd.PrintErrf("This machine cannot note the order, and so can neither cancel it nor stop an equal one: %v\n", err)
	}
}

// writeDraft keeps a new order, and writes it to a file. It takes the name of a payout.
func writeDraft(cmd *cobra.Command, file string, order cosigned, payout string) error {
	undo, unkept := keepOrder(order, keyring.KeptOrder{Payout: payout})
	if payout != "" && unkept != nil { // its rows are planned, so the wallet is one that could cancel it
		return unkept
	}
	err := writeDocument(file, encodeOrder(order))
	if err != nil {
		undo()
	} else {
		warnIfUnnoted(cmd, unkept)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and may be an order that is still valid; choose another --order", file)
	}
	return err
}

// signKept keeps an order, and only then signs it.
func signKept(order cosigned, signers []crypto.Signer) error {
	var record keyring.KeptOrder
	for _, signer := range signers {
		key, err := ledger.AccountOf(signer)
		if err != nil {
			return err
		}
		record.Keys = append(record.Keys, key)
	}
	if _, err := keepOrder(order, record); err != nil {
		return fmt.Errorf("nothing was signed, since the wallet cannot keep a record of it; set QUILLWAY_HOME to a folder that can be written: %w", err)
	}
	for _, signer := range signers {
		if err := order.Sign(signer); err != nil {
			return err
		}
	}
	return nil
}

// A keptOrder is what the wallet knows of one that it has drafted, signed or submitted.
type keptOrder struct {
	keyring.KeptOrder
	// from is the account whose keys it changes, or whose nonce its first transfer needs.
	from  ledger.Key
	nonce uint64
	kind  ledger.TransferKind
	// transfers have no signatures. A change of keys has none, and nor has the note of an earlier release.
	transfers  []ledger.Transfer
	generation uint32        // that a change of keys begins
	approver   ledger.Policy // of that change
	path       string
}

// readKept returns all of a chain's that can be read, with those of which an earlier release left only a note.
func readKept(chainID ledger.Hash) (orders []keptOrder, _ error) {
	ring, err := keyring.Default()
	if err != nil {
		return nil, err
	}
	records, unread := ring.KeptOrders(chainID)
	isKept := map[ledger.Hash]bool{}
	for _, record := range records {
		order := keptOrder{KeptOrder: record, path: ring.KeptPath(chainID, record.ID)}
		if isKept[record.ID] = order.parse(); isKept[record.ID] {
			orders = append(orders, order)
		} else {
			unread = errors.Join(unread, fmt.Errorf("%s is damaged; see that order to its end, and remove the folder", order.path))
		}
	}
	accounts, err := ring.Accounts(chainID)
	for _, account := range accounts {
		folder := ring.Account(chainID, account)
		notes, err := folder.Orders()
		unread = errors.Join(unread, err)
		for _, note := range slices.DeleteFunc(notes, func(note keyring.OrderNote) bool { return isKept[note.ID] }) {
			orders = append(orders, keptOrder{KeptOrder: keyring.KeptOrder{ID: note.ID}, from: account, nonce: note.Nonce, kind: kindIn(note.Terms), path: folder.OrderPath(note.ID)})
		}
	}
	return orders, errors.Join(unread, err)
}

// parse reports whether the file is the order that it was kept as.
func (o *keptOrder) parse() bool {
	if order, err := parseOrder(o.File); err == nil {
		o.transfers, o.Keys = order.preview(), append(o.Keys, order.Signers()...)
		o.from, o.nonce, o.kind = o.transfers[0].From(), o.transfers[0].SignedNonce(), o.transfers[0].Kind()
		return order.ID() == o.ID
	}
	order := new(ledger.KeyOrder)
	if order.UnmarshalJSON(o.File) != nil {
		return false
	}
	o.from, o.generation, o.kind = order.Change().Account, order.Change().Generation, ledger.Rekey
	o.approver, o.Keys = order.Approver(), append(o.Keys, order.Signers()...)
	return order.ID() == o.ID
}

// needsNonceOf reports whether the account can end it, by sending something else.
func (o keptOrder) needsNonceOf(account ledger.Key) bool {
	return o.generation == 0 && o.from == account
}

// changesKeysAs reports whether a transfer carries an approval of the same change.
func (o keptOrder) changesKeysAs(t ledger.Transfer) bool {
	return o.generation > 0 && t.Kind() == ledger.Rekey && t.To() == o.from && t.Approval().Change().Generation == o.generation
}
