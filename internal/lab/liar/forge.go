package liar

import (
	"errors"
	"slices"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var errTooLate = errors.New("the chain has moved on")

// twins makes a valid block for each side. The first is the host's own; each
// of the others leaves out one more transfer, and is a millisecond younger.
func (l *Liar) twins(lie *Lie, p *tenure.Proposal, honest *ledger.Block) ([]version, error) {
	versions := []version{newVersion(honest)}
	versions[0].proposal = tenure.Encode(p)
	for side := 1; side < len(lie.Sides); side++ {
		twin, draft, err := l.rebuild(p, honest.Transfers[:max(len(honest.Transfers)-side, 0)])
		if err != nil {
			return nil, err
		}
		twin.TimeMillis += uint64(side)
		twin.StateRoot, err = draft.Finish(l.self)
		if err != nil {
			return nil, err
		}
		versions = append(versions, l.propose(p, twin, nil))
	}
	return versions, nil
}

// spoil makes a block that has the lie's flaw and, as far as can be, no other.
func (l *Liar) spoil(lie *Lie, p *tenure.Proposal, honest *ledger.Block) ([]version, error) {
	if lie.Flaw == "replay" {
		return l.replay(p, l.chain().BlockByHash(p.Head.Parent))
	}
	if lie.Flaw == "omit_orphaned" {
		block, err := l.omitOrphaned(p)
		if err != nil {
			return nil, err
		}
		return []version{l.propose(p, block, nil)}, nil
	}
	block, draft, err := l.rebuild(p, honest.Transfers)
	if err != nil {
		return nil, err
	}
	var chunk []byte
	if lie.Flaw != "bad_root" {
		added := l.flawedTransfer(lie.Flaw, draft, &block.Head, l.chain().Tip().TimeMillis)
		chunk = blocks.Payload(false, []ledger.Transfer{added})
		_ = draft.Apply(added) // which takes a bad signature, and refuses an overdraft
		block.Transfers = append(slices.Clip(block.Transfers), added)
	}
	block.StateRoot, err = draft.Finish(l.self)
	if err != nil {
		return nil, err
	}
	if lie.Flaw == "bad_root" {
		block.StateRoot[0] ^= 1
	}
	return []version{l.propose(p, block, chunk)}, nil
}

// purse is the devnet account that a liar spends from. A load beside it should begin at account 8, as drills' loads do.
var purse = ledger.DevKey(7)

// ownTransfers returns the purse's next transfers, in which it pays itself. They are valid, and cost the least fee.
func (l *Liar) ownTransfers(count int) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	account, _ := l.chain().Account(ledger.KeyOf(purse))
	for i := range transfers {
		payment := ledger.Payment{To: ledger.KeyOf(purse), Amount: 1, Fee: l.chain().Tip().Settings.MinFee, Nonce: account.Nonce + uint64(i)}
		transfers[i] = payment.Sign(l.chainID(), purse)
	}
	return transfers
}

// RepeatedRef names the ref that the flaw repeated_ref pays. The last of the devnet's accounts must have used it already.
const RepeatedRef = "repeated"

// flawedTransfer pays the liar from the last of the devnet's accounts. For a late payment it dates the block back too.
func (l *Liar) flawedTransfer(flaw string, draft *accounts.Draft, head *ledger.Head, parentMillis uint64) ledger.Transfer {
	genesis, victim := l.chain().Tip().Genesis, l.Key
	if dev := genesis.Opening.Dev; dev != nil && dev.Keyed > 0 {
		victim = ledger.DevKey(dev.Keyed - 1)
	}
	account := draft.Account(ledger.KeyOf(victim))
	payment := ledger.Payment{To: l.self, Amount: 1, Fee: l.chain().Tip().Settings.MinFee, Nonce: account.Nonce}
	switch flaw {
	case "overdraft":
		payment.Amount = account.Balance + 1
	case "repeated_ref":
		payment.Ref = ledger.NamedRef(ledger.KeyOf(victim), RepeatedRef)
	case "late_payment":
		head.TimeMillis, payment.DeadlineMillis = parentMillis+1, parentMillis+1
	default:
		return payment.Sign(ledger.Hash{}, victim) // well formed, so only checking it can tell
	}
	return payment.Sign(l.chainID(), victim)
}

// rebuild starts a block that is new in the proposal's turn, and applies its transfers.
func (l *Liar) rebuild(p *tenure.Proposal, transfers []ledger.Transfer) (*ledger.Block, *accounts.Draft, error) {
	tip, _, draft := l.chain().Next()
	if tip.Hash != p.Head.Parent {
		return nil, nil, errTooLate
	}
	for _, t := range transfers {
		if err := draft.Apply(t); err != nil {
			return nil, nil, err
		}
	}
	block := &ledger.Block{Head: p.Head, Transfers: transfers}
	block.Mandate = nil
	if tip.NeedsMandate(p.Mandate.Turn) {
		block.Mandate = &p.Mandate
	}
	return block, draft, nil
}

// omitOrphaned builds on the last block before the orphaned tenures, as if
// theirs had never been signed. With no reorg, it leaves out the newest block.
func (l *Liar) omitOrphaned(p *tenure.Proposal) (*ledger.Block, error) {
	const maxLookBack = 1000
	c, fork := l.chain(), l.fork()
	first := &c.Tip().Signed // to be left out
	for height, tipHeight := first.Height, first.Height; height > 0 && tipHeight-height < maxLookBack; height-- {
		signed, err := c.Signed(height)
		if err != nil {
			return nil, err
		}
		if !signed.Turn.NamesBase() {
			continue
		}
		if !fork.Contains(signed.Turn.Base) {
			first = signed
		} else if signed.Turn.Base != p.Mandate.Turn.Base {
			break
		}
	}
	if first.Height == 0 {
		return nil, errors.New("there is no block to leave out")
	}
	parent, err := c.Signed(first.Height - 1)
	if err != nil {
		return nil, err
	}
	block := &ledger.Block{Head: ledger.Head{Header: first.Header, Mandate: &p.Mandate, Mark: parent.Mark}}
	block.TimeMillis, block.StateRoot, block.NextSigners = p.Head.TimeMillis, parent.StateRoot, parent.NextSigners
	block.NextSettings = parent.NextSettings
	return block, nil
}

// propose seals a forged block, and signs it as the proposal's turn. A chunk
// that makes the host's stream add up to the block goes out at the end of that stream.
// Without one, those who cannot put the block together will fetch it.
func (l *Liar) propose(honest *tenure.Proposal, block *ledger.Block, chunk []byte) version {
	block.Turn, block.Producer = honest.Mandate.Turn, l.self
	block.Count, block.TransferRoot = uint32(len(block.Transfers)), ledger.TransferRoot(block.Transfers)
	block.Extras = block.HashExtras()

	v := newVersion(block)
	p := &tenure.Proposal{Mandate: honest.Mandate, Head: block.Head, Chunks: honest.Chunks}
	if chunk != nil {
		id := relay.Stream{Turn: block.Turn, Height: block.Height}
		v.stripe = relay.CodeOf(l.chain().Tip().Signers).Stripe(id, p.Chunks, chunk)
		v.stripe.Sign(l.chainID(), l.Key)
		p.Chunks++
	}
	v.proposal = l.signed(p)
	return v
}

// signed returns the frame of a proposal.
func (l *Liar) signed(p *tenure.Proposal) []byte {
	p.Signature = ledger.Sign(l.Key, p.Statement().Message(l.chainID()))
	return tenure.Encode(p)
}
