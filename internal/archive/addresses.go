package archive

import (
	"bytes"
	"context"
	"errors"

	"github.com/tallyport/quillway/internal/peer"
)

// addressesObject is a copy of the gateway's address book, so that nodes which have all moved, and then lost their data, still
// find each other.
const addressesObject = "addresses"

// exchangeAddresses reads before it writes, so that no record is lost, though gateways share the bucket or one is on an old disk.
func (a *Archive) exchangeAddresses(ctx context.Context) error {
	book := a.config.Addresses
	if book == nil {
		return nil
	}
	saved, err := a.get(ctx, addressesObject, 0, peer.MaxAddressBookBytes)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	book.Merge(saved)
	if known := book.Encode(); a.backsUp() && !bytes.Equal(known, saved) {
		return a.put(ctx, addressesObject, known)
	}
	return nil
}
