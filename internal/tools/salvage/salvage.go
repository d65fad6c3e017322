// Package salvage gets the last balances of a chain that has stopped for good out of one node's disk.
//
// It needs no quorum, no running node and no old block. What it owns is the question of whether that disk has every block
// that may have been confirmed, which it answers from the other members' tips and from the anchors.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/ledger"
)

// Survey is what the founders have gathered, and what they have decided to do without.
type Survey struct {
	Tips        []Tip
	Lost        []string // the names or keys of members whose disks are gone
	WithoutBase bool     // some or all of the base chain is gone too, so what can be read of it must do
	GiveUpAfter uint64   // unless 0, the block after which they accept the loss of those that no disk has
}

// Write writes the last balances as package closing does, and returns the settings that were last in force. It writes
// nothing if the node's disk may be behind.
func Write(ctx context.Context, node *service.Stopped, survey Survey, out io.Writer) (*ledger.Settings, error) {
	if err := node.ReadBase(ctx); err != nil && (!survey.WithoutBase || ctx.Err() != nil) {
		return nil, fmt.Errorf("the base chain may hold anchors of later blocks, and cannot be read whole: %w; have its node running, and give --without-base only for what is gone for good", err)
	}
	d, err := examine(ctx, node, survey.Tips)
	if err != nil {
		return nil, err
	}
	books := closing.Books{Genesis: node.Chain.Tip().Genesis, Signers: d.signers(), Settings: d.settings()}
	if books.Height, err = d.lastHeight(survey); err != nil {
		return nil, err
	}
	if err := d.checkCertificate(); err != nil {
		return nil, err
	}
	return books.Settings, node.Chain.LastAccounts(d.signed, func(state *accounts.State) error {
		books.Accounts = state
		return books.Write(out)
	})
}

// signers returns those in force after the last block that has been found.
func (d *disk) signers() *ledger.SignerSet {
	for _, block := range slices.Backward(d.signed) {
		if block.Switch != nil && block.Switch.Signers != nil {
			return block.Switch.Signers
		}
	}
	return d.Chain.Tip().Signers
}

// settings returns those in force after the last block that has been found.
func (d *disk) settings() *ledger.Settings {
	for _, block := range slices.Backward(d.signed) {
		if block.Switch != nil {
			return block.Switch.Settings
		}
	}
	return d.Chain.Tip().Settings
}

// lastHeight returns the height of the last block that may have been confirmed, if this disk has that block.
func (d *disk) lastHeight(survey Survey) (uint64, error) {
	all, tips := d.members(), append(slices.Clip(survey.Tips), d.tip)
	lost, err := all.named(survey.Lost)
	if err != nil {
		return 0, err
	}
	if err := d.checkOneChain(all, tips); err != nil {
		return 0, err
	}
	// A block that a signer has signed is the only one that its height can have. Its certificate may have reached no
	// survivor, and yet a gateway that is lost may have confirmed it. Nobody need know of that gateway, if it was unlisted.
	var wanted, certified uint64
	for _, t := range tips {
		wanted = max(wanted, t.CertifiedHeight, t.SignedHeight)
		certified = max(certified, t.CertifiedHeight)
	}
	reach := func(t Tip) uint64 {
		height := t.Height
		if t.HoldsSigned {
			height += 1 + t.MoreSigned
		}
		for t.Height > 0 && carries(tips, height+1) {
			height++
		}
		return height
	}
	best := d.tip
	for _, t := range tips {
		if reach(t) > reach(best) {
			best = t
		}
	}
	last := d.end()
	if reach(best) > last {
		return 0, fmt.Errorf("this disk is behind: it ends at block %d, and that of %s at block %d. Run this command there, or here with --bucket for each keeper's bucket", last, all.of(best), reach(best))
	}
	if err := all.checkHeard(tips, lost); err != nil {
		return 0, err
	}
	if err := d.checkFurther(all, survey.Tips, last); err != nil {
		return 0, err
	}
	owners, isUnseen := d.settings().Keepers(), d.maySignUnseen(tips, lost)
	if isUnseen { // nothing else would tell of a loss, and the chain does not say which other gateways have buckets
		owners = d.settings().Gateways
	}
	if survey.GiveUpAfter == 0 && (wanted > last || isUnseen) { // or else no bucket can have more
		if err := d.checkUnread(all, tips, owners, last); err != nil && wanted > last {
			return 0, fmt.Errorf("%w. That leaves out payments: heads, anchors or votes show blocks up to %d", err, wanted)
		} else if err != nil {
			return 0, err
		}
	}
	const advice = "Look for a disk that has more. If there is none, --give-up-after %d leaves out every payment that this one lacks"
	switch {
	case survey.GiveUpAfter != 0 && survey.GiveUpAfter != last:
		return 0, fmt.Errorf("--give-up-after names block %d, but this disk ends at block %d", survey.GiveUpAfter, last)
	case survey.GiveUpAfter != 0:
	case wanted > max(last, certified):
		return 0, fmt.Errorf("this disk ends at block %d, but a signer's votes show that the chain may have reached block %d. "+advice, last, wanted, last)
	case wanted > last:
		return 0, fmt.Errorf("this disk ends at block %d, but heads, anchors or votes show that the chain reached block %d or more. "+advice, last, wanted, last)
	case !d.allAnchors && !d.anchors.HasAnchorAbove(d.tip.Height):
		return 0, fmt.Errorf("the base chain has an anchor that this disk cannot match with its chain, so the disk is damaged or on a fork. "+advice, last)
	}
	return last, nil
}

// checkOneChain fails if the operators have a fork to settle.
func (d *disk) checkOneChain(all members, tips []Tip) error {
	const advice = `settle that first, as "After a rival chain" in the operators' guide says`
	if d.anchors.Halted {
		return errors.New("this node is halted over a rival chain; " + advice)
	}
	for _, t := range tips {
		if t.ChainID != d.tip.ChainID {
			return fmt.Errorf("the tip of %s is from the network %s, and this node is of %s", all.of(t), t.ChainID.Short(), d.tip.ChainID.Short())
		}
		switch ours, err := d.Chain.HashAt(t.Height); {
		case errors.Is(err, chain.ErrNotFound), errors.Is(err, chain.ErrPruned): // it is ahead, or below a block that is long final
		case err != nil:
			return fmt.Errorf("comparing the tip of %s: %w", all.of(t), err)
		case ours != t.Hash:
			return fmt.Errorf("%s has another block %d than this node; %s", all.of(t), t.Height, advice)
		}
		if slices.ContainsFunc(d.signed, func(b *ledger.Block) bool { return t.SignedHeight == b.Height && t.SignedHash != b.Hash() }) {
			return fmt.Errorf("%s has signed another block %d than this node; %s", all.of(t), t.SignedHeight, advice)
		}
	}
	return nil
}

// checkCertificate completes the proof of the accounts: the chain has checked them against the tip's state root.
func (d *disk) checkCertificate() error {
	tip := d.Chain.Tip()
	if tip.Height == 0 {
		return errors.New("this disk has the accounts after no block; use another node's")
	}
	signers, err := d.Chain.SignersAt(tip.Height)
	if err == nil {
		anchor := tip.Anchor()
		err = anchor.Verify(d.tip.ChainID, signers)
	}
	if err != nil {
		return fmt.Errorf("checking the certificate of block %d: %w; use another node's disk", tip.Height, err)
	}
	return nil
}
