package chain

import (
	"errors"
	"slices"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The disk may lack part of a committed block because it was damaged, or because a snapshot or SkipTo passed over
// it. Either way it is restored by the calls in this file, which check everything that they are given. ErrDamaged
// means that they cannot tell until more has been restored.

// RestoreHeads saves consecutive heads of committed blocks. It knows the last by its hash, and each of the others
// by the parent hash in the one above it, so retired signers' keys cannot forge any.
func (c *Chain) RestoreHeads(heads []ledger.Signed) error {
	hash, err := c.committedHash(heads[len(heads)-1].Height)
	if err != nil {
		return err
	}
	records := make([]store.LogRecord, len(heads))
	for i, head := range slices.Backward(heads) {
		if err := recognise(&head.Head, hash); err != nil {
			return err
		}
		records[i], hash = store.LogRecord{Height: head.Height, Hash: hash, Data: codec.Encode(&head)}, head.Parent
	}
	if err := c.CheckCertificates(heads); err != nil {
		return err
	}
	if err := c.heads.Append(records...); err != nil {
		return err
	}
	c.forgetDamage(func(d Damage) bool {
		return d.Head && heads[0].Height <= d.Height && d.Height <= heads[len(heads)-1].Height
	})
	return nil
}

// RestoreBodies saves the transfers of committed blocks.
func (c *Chain) RestoreBodies(blocks ...*ledger.Block) error {
	for _, b := range blocks {
		hash, err := c.committedHash(b.Height)
		if err != nil {
			return err
		}
		if err := recognise(&b.Head, hash); err != nil {
			return err
		}
		if !b.MatchesRoot() {
			return invalid(b.Height, errWrongBody)
		}
	}
	if err := c.Store(blocks...); err != nil {
		return err
	}
	c.forgetDamage(func(d Damage) bool {
		return !d.Head && slices.ContainsFunc(blocks, func(b *ledger.Block) bool { return b.Height == d.Height })
	})
	return nil
}

// CheckCertificates checks those of consecutive committed heads, a signer set at a time.
func (c *Chain) CheckCertificates(heads []ledger.Signed) error {
	var unchecked []ledger.Anchor
	for i, head := range heads {
		unchecked = append(unchecked, head.Anchor())
		if head.Switch == nil && i < len(heads)-1 {
			continue
		}
		signers, err := c.SignersAt(head.Height)
		if err != nil {
			return err
		}
		if err := signers.VerifyAll(c.config.Genesis.ChainID(), unchecked); err != nil {
			return invalid(head.Height, err)
		}
		unchecked = nil
	}
	return nil
}

// committedHash is HashAt that also knows the highest of the heads that were skipped.
func (c *Chain) committedHash(height uint64) (ledger.Hash, error) {
	hash, err := c.HashAt(height)
	if !errors.Is(err, ErrPruned) {
		return hash, err
	}
	child, err := c.Signed(height + 1)
	if err != nil {
		return hash, err
	}
	return child.Parent, nil
}

func recognise(head *ledger.Head, hash ledger.Hash) error {
	if head.Hash() != hash || head.Extras != head.HashExtras() {
		return invalid(head.Height, errors.New("it is not the block that was committed"))
	}
	return nil
}
