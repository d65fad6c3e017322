package blocks

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// close seals the open block, and opens the next on top of it. Nothing waits for the disk, or for the parent to be signed. If the
// chain can take no block on that parent at present, the order stands.
func (b *Builder) close(seal *tenure.Seal, change *ledger.Switch) (err error) {
	f := b.open
	parent, history, _ := b.chain.After(f.parent)
	if parent == nil {
		return nil
	} else if f.parent != b.chain.Tip().Hash {
		change = nil // a switch is judged on top of a signed parent
	}
	b.send(parent.Signers)
	block := &ledger.Block{Head: f.head(parent, history, seal.Mark, change), Transfers: f.transfers}
	block.TimeMillis, _ = f.dateOf(seal)
	block.TransferRoot = f.tree.Root(f.transfers)
	block.StateRoot, err = f.draft.FinishAs(&block.Head)
	b.sending.Wait()
	if errors.Is(err, accounts.ErrStale) {
		return nil
	} else if err != nil {
		return fmt.Errorf("sealing block %d: %w", f.height, err)
	}
	after := parent.After(ledger.Signed{Head: block.Head})
	b.mu.Lock()
	b.newest = after.Hash
	b.window.seal(f.height, f.voided+f.weight, budget.After(after).FullBlock(), parent.Slack(), time.Now())
	b.mu.Unlock()
	b.answer(seal, block, f.chunks)
	held := b.chain.BeginHold(block, f.draft, block.TransferRoot)
	b.keeping.Go(func() error { return b.keep(block, held) })

	b.sealed = f.height
	b.dating.sealed(f, parent)
	b.unsigned = append(b.unsigned, unsignedBlock{Block: block, deadlineMillis: f.draft.EarliestDeadline(), sealedAt: time.Now()})
	b.begin(&filling{mandate: f.mandate, height: f.height + 1, parent: after.Hash, draft: f.draft.Next(after.Settings), waits: block.Switch != nil})
	b.open.draft.ReserveAsBefore()
	b.open.transfers = roomLike(len(f.transfers))
	b.open.sentAt = time.Now() // so a block that is shorter than lastChunkPeriod does not begin with a trifle
	b.open.dueAt = b.open.sentAt.Add(after.BlockInterval())
	b.open.parentMillis, b.open.parentAt, b.open.expectedAt = block.TimeMillis, b.open.sentAt, b.open.dueAt
	return nil
}

// answer ends an order to seal.
func (b *Builder) answer(seal *tenure.Seal, block *ledger.Block, chunks uint32) {
	b.mu.Lock()
	if b.seal == seal {
		b.seal = nil
	}
	b.mu.Unlock()
	b.report(tenure.Sealed{Head: block.Head, Chunks: chunks})
}

// keep waits for a sealed block to be written, while the next is being filled.
func (b *Builder) keep(block *ledger.Block, held func() error) error {
	switch err := held(); {
	case err == nil:
		b.report(tenure.Checked{Head: block.Head, Valid: true})
	case !errors.Is(err, chain.ErrStale):
		return fmt.Errorf("keeping own block %d: %w", block.Height, err)
	}
	return nil
}

// head fills in all but the date and the two roots.
func (f *filling) head(parent *ledger.Tip, history ledger.Hash, mark *ledger.CertifiedMark, change *ledger.Switch) ledger.Head {
	head := ledger.Head{Header: ledger.Header{
		Height: f.height, Parent: f.parent, Turn: f.mandate.Turn, Producer: f.mandate.Producer().Key,
		Count: uint32(len(f.transfers)), History: history,
		Epoch: parent.NextEpoch(), NextSigners: parent.Signers.Hash(), NextSettings: parent.Settings.Hash(),
	}}
	if parent.NeedsMandate(head.Turn) {
		head.Mandate = f.mandate
	}
	if change != nil && change.Epoch == head.Epoch.Number+1 {
		head.SetSwitch(change)
	}
	head.SetMark(parent, mark)
	return head
}
