package keyring

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// The files in a KeptOrder's folder. Any other is empty, and is named for one of its Keys.
const (
	keptFile       = "order"
	keptPayoutFile = "payout"
	keptEndFile    = "ended"
)

// A KeptOrder is the wallet's copy of an order or a change of keys that it has drafted, signed or submitted. Like a store's record,
// it stays for good. Its files are only ever added, so no lock is needed.
type KeptOrder struct {
	ID       ledger.Hash
	File     []byte       // as the wallet first saw it
	Payout   string       // the name of a payout that was drafted here
	Keys     []ledger.Key // that have signed it here, or have paid to send it
	HasEnded bool         // as a proof has shown
}

func (k Keyring) chainPath(chainID ledger.Hash) string {
	return filepath.Join(string(k), "chains", chainID.String())
}

// KeptPath is the folder of a KeptOrder.
func (k Keyring) KeptPath(chainID, id ledger.Hash) string {
	return filepath.Join(k.chainPath(chainID), "orders", id.String())
}

// Keep durably adds what the wallet's copy of an order lacks. If the order then does not leave after all, undo removes what was added.
func (k Keyring) Keep(chainID ledger.Hash, order KeptOrder) (undo func(), err error) {
	var added []string
	add := func(name string, contents []byte) {
		path := filepath.Join(k.KeptPath(chainID, order.ID), name)
		if failure := durable.CreateSecret(path, contents); failure == nil {
			added = append(added, path)
		} else if !errors.Is(failure, fs.ErrExist) {
			err = failure
		}
	}
	add(keptFile, order.File)
	if order.Payout != "" {
		add(keptPayoutFile, []byte(order.Payout))
	}
	if order.HasEnded {
		add(keptEndFile, nil)
	}
	for _, key := range order.Keys {
		add(key.Address(), nil)
	}
	return func() {
		for _, path := range slices.Backward(added) {
			_ = os.Remove(path) // one that stays only makes a cancellation ask for more
		}
	}, err
}

// KeptOrders returns all of a chain's that can be read.
func (k Keyring) KeptOrders(chainID ledger.Hash) (orders []KeptOrder, unread error) {
	names, unread := namesIn(filepath.Dir(k.KeptPath(chainID, ledger.Hash{})))
	for _, name := range names {
		var order KeptOrder
		if order.ID.UnmarshalText([]byte(name)) != nil {
			continue
		} else if err := order.read(k.KeptPath(chainID, order.ID)); err != nil {
			unread = errors.Join(unread, err)
		} else if order.File != nil {
			orders = append(orders, order)
		}
	}
	return orders, unread
}

func (o *KeptOrder) read(folder string) error {
	names, err := namesIn(folder)
	for i := 0; i < len(names) && err == nil; i++ {
		var payout []byte
		switch key, notKey := ledger.ParseAddress(names[i]); {
		case notKey == nil:
			o.Keys = append(o.Keys, key)
		case names[i] == keptFile:
			o.File, err = os.ReadFile(filepath.Join(folder, keptFile))
		case names[i] == keptEndFile:
			o.HasEnded = true
		case names[i] == keptPayoutFile:
			payout, err = os.ReadFile(filepath.Join(folder, keptPayoutFile))
			o.Payout = string(payout)
		}
	}
	return err
}

// Accounts lists those for which the wallet has any file on a chain.
func (k Keyring) Accounts(chainID ledger.Hash) (accounts []ledger.Key, _ error) {
	names, err := namesIn(k.chainPath(chainID))
	for _, name := range names {
		address, _, _ := strings.Cut(name, ".")
		if key, err := ledger.ParseAddress(address); err == nil {
			accounts = append(accounts, key)
		}
	}
	return slices.Compact(accounts), err
}

// namesIn is sorted, and empty for a folder that does not exist.
func namesIn(folder string) (names []string, _ error) {
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}
