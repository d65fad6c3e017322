package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger/codec"
)

const (
	receiptMark = "QWr1"

	maxPathHashes = 64
)

// Receipt proves, to anyone who has the genesis, that a transfer is in a signed block. Its size
// grows only with the logarithms of the block and of the chain: under 5 KB, besides switches, any policy and a bulk transfer's rows.
type Receipt struct {
	Transfer    Transfer
	Position    uint32 // in its block
	Path        []Hash // to the header's transfer root
	Header      Header
	Certificate Certificate
	Settlement  *Settlement // once an anchor covers the block
	// Retirement is the path from the receipt's top block to the history root of the switch block in which
	// that block's signers retired. It is empty while they are in office, and for that switch block itself.
	Retirement []Hash
	// Switches are what Lineage.For gives for the top block, but for those that the reader knows.
	Switches Lineage
}

// Top returns the anchored block, or else the receipt's own.
func (r *Receipt) Top() *Header { return topOf(&r.Header, r.Settlement) }

// topOf returns the highest block that a receipt names.
func topOf(header *Header, s *Settlement) *Header {
	if s != nil && s.Anchored != nil {
		return s.Anchored
	}
	return header
}

// Settlement links a block to an anchor, and the anchor to the base blocks that bury it.
type Settlement struct {
	Anchored    *Header // the anchor's block; nil if that is the receipt's own
	HistoryPath []Hash  // from the receipt's block to Anchored.History
	Transaction []byte  // the base transaction that holds the anchor
	Position    uint32  // of the transaction in its base block
	Path        []Hash  // to the root in the first base header
	BaseHeaders []BaseHeader
	BaseTip     Hash // of the last base header: the one thing to compare with the base chain
}

// Proven is what a receipt proves.
type Proven struct {
	ID        Hash
	Transfer  Transfer
	Height    uint64
	BlockHash Hash
	Time      time.Time  // when the producer sealed the block, by its own clock
	Signers   *SignerSet // that signed the block
	Weight    uint64     // of those who did
	Epoch     Epoch      // under which the block was made
	// Switches are all that the receipt rests on. With these in it, a receipt holds from the genesis alone.
	Switches Lineage
	// BaseBlocks are the hashes of the receipt's base headers, the anchor's block first. They are
	// only a claim: anyone can make such headers.
	BaseBlocks []Hash
	// Depth is how deep CheckBase has found the anchor on the base chain, up to the number of BaseBlocks.
	Depth uint64
	// DeepAt is the base block that gives it that depth. After a reorg it may be none of BaseBlocks.
	DeepAt Hash
}

// CheckBase sets Depth and DeepAt. A base block vouches for those below it, so the highest is asked for first.
// If a reorg has replaced the upper ones, a LinkedBaseChain gives the blocks that bury the anchor now.
func (p *Proven) CheckBase(ctx context.Context, trusted BaseChain) error {
	p.Depth, p.DeepAt = 0, Hash{}
	for i, block := range slices.Backward(p.BaseBlocks) {
		held, err := trusted.Holds(ctx, block)
		if err != nil {
			return err
		}
		if held {
			p.Depth, p.DeepAt = uint64(i+1), block
			break
		}
	}
	linked, isLinked := trusted.(LinkedBaseChain)
	if !isLinked || p.Depth == 0 || p.Depth == uint64(len(p.BaseBlocks)) {
		return nil
	}
	burial, err := linked.From(ctx, p.BaseBlocks[0])
	if err != nil {
		return err
	}
	if depth := uint64(min(len(burial), len(p.BaseBlocks))); depth > p.Depth {
		p.Depth, p.DeepAt = depth, burial[depth-1].Hash
	}
	return nil
}

// Status is confirmed, unless CheckBase has shown the transfer to be anchored or final.
func (p *Proven) Status() string { return StatusAtDepth(p.Depth) }

// Claimed is the status that the receipt would prove if all its BaseBlocks were on the base chain.
func (p *Proven) Claimed() string { return StatusAtDepth(uint64(len(p.BaseBlocks))) }

// StatusAtDepth is that of a signed block whose anchor is so deep, or which has none.
func StatusAtDepth(depth uint64) string {
	switch {
	case depth >= FinalDepth:
		return "final"
	case depth > 0:
		return "anchored"
	}
	return "confirmed"
}

// Proves says in plain words what the receipt shows.
func (p *Proven) Proves() []string { return p.ProvesIn(nil) }

// ProvesIn is Proves with amounts as people write them. A receipt gives only the number of its currency, so the codes
// and decimals must come from the genesis, or from proven settings.
func (p *Proven) ProvesIn(currencies Currencies) []string {
	t := p.Transfer
	deed := map[TransferKind]string{
		Pay:      "%s paid %s to %s",
		Freeze:   "The freezer %[1]s froze %[3]s and paid it %[2]s",
		Unfreeze: "The freezer %[1]s unfroze %[3]s and paid it %[2]s",
		Admit:    "The freezer %[1]s admitted %[3]s, which undoes no freeze, and paid it %[2]s",
		Seize:    "The seizer took %[2]s from %[1]s and paid it to %[3]s",
		Hold:     "%s held %s in the pocket %s, which pays nobody until it is taken",
		Take:     "The takers of the pocket %s paid %s from it to %s",
		Return:   "The pocket %s refunded %s to its home, %s",
		Bulk:     "%[1]s signed " + fmt.Sprintf("%d payments at once, of which %d were skipped", t.RowCount(), len(t.SkippedRows())),
		Skipped:  "A row of a bulk transfer from %[1]s was skipped, and paid nobody",
		Exchange: "In an exchange whose other leg is beside it in the block, the pocket %s paid %s to %s",
	}[t.Kind()]
	claims := []string{
		fmt.Sprintf(deed, t.From().Address(), currencies.Format(t.Currency(), t.Amount()), t.To().Address()) +
			fmt.Sprintf(", with fee %s and nonce %d, in transfer %s.", currencies.Format(t.Currency(), t.Fee()), t.SignedNonce(), p.ID),
		fmt.Sprintf("It is in block %d (%s), dated %s and signed by weight %d of %d in signer set %d, which follows from the genesis.", p.Height, p.BlockHash, p.Time.UTC().Format(TimeLayout), p.Weight, p.Signers.Total(), p.Signers.Generation),
	}
	if p.Depth > 0 {
		claims = append(claims, fmt.Sprintf("An anchor that covers the block is %d deep at base block %s, which you trust.", p.Depth, p.DeepAt))
	}
	return claims
}

// Unproven says in plain words what the receipt claims beyond its Status, or is empty.
func (p *Proven) Unproven() string {
	claimed := len(p.BaseBlocks)
	if uint64(claimed) == p.Depth {
		return ""
	}
	tip := p.BaseBlocks[claimed-1]
	return fmt.Sprintf("That an anchor which covers the block is %d deep, and so %s. That holds if base block %s (%s to Bitcoin's tools) "+
		"is on the base chain's heaviest fork, and nothing that you trust has said so.", claimed, p.Claimed(), tip, tip.Reversed())
}

// Assumes says in plain words what no receipt can show.
func (p *Proven) Assumes() []string {
	assumptions := []string{
		"The genesis is that of the network you mean.",
		"Less than 40% of the weight of each signer set signed falsely while it was in office.",
		"No retired keys made this receipt. They can fool a check that starts from the genesis alone, and no check that knows of their retirement.",
	}
	if p.Depth > 0 {
		assumptions = append(assumptions, fmt.Sprintf("Base block %s stays on the base chain's heaviest fork, and no earlier anchor there contradicts this one.", p.DeepAt))
	}
	return assumptions
}

// ParseReceipt reads a receipt's binary form. It does not check it.
func ParseReceipt(data []byte) (*Receipt, error) {
	r := new(Receipt)
	if err := codec.Decode(data, r); err != nil {
		return nil, fmt.Errorf("not a receipt: %w", err)
	}
	return r, nil
}

// Bytes returns the binary form.
func (r *Receipt) Bytes() []byte { return codec.Encode(r) }

// Verify checks every byte of the receipt against the genesis alone. That proves the transfer
// confirmed; Proven.CheckBase can show more.
func (r *Receipt) Verify(genesis *Genesis) (*Proven, error) { return NewVerifier(genesis).Receipt(r) }

// Receipt checks a receipt. Its error is ErrRetired for one that may be true, and has to be renewed.
func (v *Verifier) Receipt(r *Receipt) (*Proven, error) { return v.receipt(r, finality{}) }

// SavedReceipt is Receipt for one that may be older than a change of signers. If the base chain shows that the receipt was
// final before its signers retired, it needs no renewal: they signed it while in office. For its status, call CheckBase.
// Under SignedStatus that takes a NumberedBaseChain.
func (v *Verifier) SavedReceipt(ctx context.Context, r *Receipt, trusted BaseChain) (*Proven, error) {
	p, verdict := v.Receipt(r)
	s := r.Settlement
	if !errors.Is(verdict, ErrRetired) || trusted == nil || s == nil {
		return p, verdict
	}
	final, err := v.finalityOn(ctx, s, trusted)
	if err != nil {
		return nil, fmt.Errorf("%w (the base chain might prove it, but %w)", verdict, err)
	}
	return v.receipt(r, final)
}

// A finality is the base block that made a receipt final. Either field is zero if it is not known.
type finality struct {
	baseHeight uint64
	minedBy    time.Time
}

// precedes reports whether the receipt was final while the signers who retired in a block were in office. Under SignedStatus
// that block says which base block they had read. Before, only its date tells.
func (f finality) precedes(retirement *Signed) bool {
	if retirement.Epoch.Has(SignedStatus) {
		return f.baseHeight > 0 && f.baseHeight <= retirement.Mark.BaseHeight
	}
	return !f.minedBy.IsZero() && !f.minedBy.After(retirement.Time())
}

func (v *Verifier) finalityOn(ctx context.Context, s *Settlement, trusted BaseChain) (f finality, _ error) {
	burial, err := s.burialOn(ctx, trusted)
	if err != nil || len(burial) < FinalDepth {
		return f, err
	}
	f.minedBy = minedBy(burial)
	if numbered, ok := trusted.(NumberedBaseChain); ok {
		landmarks := BaseHeights{v.genesis.Base.Header.Hash(): v.genesis.Base.Height}
		for _, block := range v.Lineage() {
			landmarks[block.Mark.BaseHash] = block.Mark.BaseHeight
		}
		f.baseHeight, err = numbered.HeightOf(ctx, burial[FinalDepth-1].Hash, landmarks)
	}
	return f, err
}

// burialOn returns the anchor's block and those above it, as a base chain bears them out.
func (s *Settlement) burialOn(ctx context.Context, trusted BaseChain) (burial []DatedBlock, _ error) {
	if linked, ok := trusted.(LinkedBaseChain); ok {
		// A header file may begin above the anchor's block, and still hold the tip.
		if now, err := linked.From(ctx, s.BaseHeaders[0].Hash()); err != nil || len(now) == FinalDepth {
			return now, err
		}
	}
	if held, err := trusted.Holds(ctx, s.BaseTip); err != nil || !held {
		return nil, err
	}
	for _, header := range s.BaseHeaders {
		burial = append(burial, DatedBlock{header.Hash(), header.Time()})
	}
	return burial, nil
}

// minedBy returns the latest date of some base blocks. One miner can backdate a block, but to backdate all six takes as much
// work as to undo them.
func minedBy(blocks []DatedBlock) (latest time.Time) {
	for _, block := range blocks {
		if end := block.Time.Add(time.Second); end.After(latest) { // dates are rounded down
			latest = end
		}
	}
	return latest
}

// receipt takes what the base chain has shown of when the receipt became final.
func (v *Verifier) receipt(r *Receipt, final finality) (*Proven, error) {
	chainID := v.genesis.ChainID()
	if _, err := ParseTransfer(r.Transfer); err != nil {
		return nil, err
	}
	if CheckMerklePath(r.Header.TransferRoot, LeafHash(r.Transfer), uint64(r.Position), uint64(r.Header.Count), r.Path) != nil {
		return nil, errors.New("the transfer is not in the block")
	}
	if !r.Transfer.IsRow() && !r.Transfer.Verify(chainID) { // the signers have checked the signature of a row's bulk
		return nil, errors.New("the sender did not sign the transfer for this genesis")
	}
	known, err := v.learn(r.Switches)
	if err != nil {
		return nil, err
	}
	p := &Proven{ID: r.Transfer.ID(chainID), Transfer: r.Transfer, Height: r.Header.Height, BlockHash: r.Header.Hash(), Time: r.Header.Time(), Epoch: r.Header.Epoch}
	if p.Signers, err = v.checkHeader(known, &r.Header, r.Certificate); err != nil {
		return nil, err
	}
	p.Weight = p.Signers.Weight(r.Certificate.Signers)
	if s := r.Settlement; s != nil {
		if err := v.checkAnchor(known, s, &r.Header); err != nil {
			return nil, err
		}
		if p.BaseBlocks, err = s.checkBurial(); err != nil {
			return nil, err
		}
	}
	// The top block's history root vouches for the transfer's block, even if the signers of that have retired.
	if p.Switches, err = v.believe(topOf(&r.Header, r.Settlement), r.Retirement, final); err != nil {
		return nil, err
	}
	if err := CheckRules(r.Header.Epoch.RuleVersion); err != nil {
		return nil, err
	}
	return p, nil
}

// Settlement checks the link from a block to the base chain, where no receipt can: the block may have no transfer. The caller must
// have proven the block, and any later one that is anchored. For the block's status, call CheckBase.
func (v *Verifier) Settlement(block *Header, s *Settlement) (*Proven, error) {
	if err := v.checkAnchor(v.Lineage(), s, block); err != nil {
		return nil, err
	}
	baseBlocks, err := s.checkBurial()
	if err != nil {
		return nil, err
	}
	return &Proven{Height: block.Height, BlockHash: block.Hash(), Time: block.Time(), Epoch: block.Epoch, BaseBlocks: baseBlocks}, nil
}

// checkAnchor checks that the transaction holds a certified anchor of top, which descends from block.
func (v *Verifier) checkAnchor(known Lineage, s *Settlement, block *Header) error {
	hash, top := block.Hash(), topOf(block, s)
	switch {
	case s.Anchored == nil && len(s.HistoryPath) > 0:
		return errors.New("the receipt has a path to an anchored block, but no such block")
	case s.Anchored != nil && CheckMerklePath(top.History, LeafHash(hash[:]), block.Height, top.Height, s.HistoryPath) != nil:
		return errors.New("the anchored block does not descend from the transfer's")
	}
	op, _ := CarriedOp(s.Transaction)
	anchor, err := ParseAnchor(op)
	if err != nil || anchor.Height != top.Height || anchor.Hash != top.Hash() {
		return fmt.Errorf("the base transaction holds no anchor of block %d", top.Height)
	}
	if _, err := v.checkHeader(known, top, anchor.Certificate); err != nil {
		return fmt.Errorf("the anchor of %w", err)
	}
	return nil
}

// checkBurial checks that the base headers are a chain from the transaction's block to BaseTip,
// and returns their hashes. It does not look at their work, which only the base chain can judge.
func (s *Settlement) checkBurial() (blocks []Hash, err error) {
	if len(s.BaseHeaders) == 0 || !s.inBlock(s.BaseHeaders[0].Root()) {
		return nil, errors.New("the anchor's transaction is not in the first base block")
	}
	for i, header := range s.BaseHeaders {
		if i > 0 && header.Parent() != blocks[i-1] {
			return nil, fmt.Errorf("base header %d does not follow the one before it", i)
		}
		blocks = append(blocks, header.Hash())
	}
	if blocks[len(blocks)-1] != s.BaseTip {
		return nil, errors.New("the base headers do not end at the base tip")
	}
	return blocks, nil
}

// inBlock accepts only one position for a transaction, though Bitcoin's tree pairs the last node
// of an odd level with itself, and a path ignores the position's higher bits.
func (s *Settlement) inBlock(root Hash) bool {
	hash, position := BaseHash(s.Transaction), s.Position
	for i, sibling := range s.Path {
		left, right := hash, sibling
		if position%2 == 1 {
			left, right = sibling, hash
		}
		if position%2 == 1 && sibling == hash || isBaseTransaction([64]byte(append(left[:], right[:]...))) {
			return false
		}
		hash, position = BaseRootFromPath(hash, position, s.Path[i:i+1]), position/2
	}
	return position == 0 && hash == root
}

// isBaseTransaction reports whether an inner node of a base block's tree could be a transaction instead. A miner could
// hang a forged anchor below such a transaction, as BIP 53 describes. One true inner node in 2^58 looks like one.
//
// Only one input and one output fit in 64 bytes, and their scripts then have 4 bytes in all.
func isBaseTransaction(node [64]byte) bool {
	const (
		inputsAt, indexAt, scriptAt = 4, 37, 41
		scriptBytes                 = 4
		mostOutputs                 = 1 << 17 // of the transaction that it spends, since each takes 9 bytes of a block
		mostSatoshis                = 21e14
	)
	index, inputScript := binary.LittleEndian.Uint32(node[indexAt:]), node[scriptAt]
	if node[inputsAt] != 1 || index >= mostOutputs && index != math.MaxUint32 || inputScript > scriptBytes {
		return false
	}
	outputs := node[scriptAt+1+inputScript+4:] // after the input's sequence
	return outputs[0] == 1 && binary.LittleEndian.Uint64(outputs[1:]) <= mostSatoshis && outputs[9] == scriptBytes-inputScript
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Codec) {
	codeMark(c, receiptMark)
	c.Bytes((*[]byte)(&r.Transfer), MaxBulkBytes)
	c.U32(&r.Position)
	codec.List(c, &r.Path, maxPathHashes)
	r.Header.Code(c)
	r.Certificate.Code(c)
	codec.Optional(c, &r.Settlement)
	codec.List(c, &r.Retirement, maxPathHashes)
	r.Switches.Code(c)
}

// Code implements codec.Value.
func (s *Settlement) Code(c *codec.Codec) {
	codec.Optional(c, &s.Anchored)
	codec.List(c, &s.HistoryPath, maxPathHashes)
	c.Bytes(&s.Transaction, MaxCarrierBytes)
	c.U32(&s.Position)
	codec.List(c, &s.Path, maxPathHashes)
	codec.List(c, &s.BaseHeaders, FinalDepth)
	s.BaseTip.Code(c)
}

func codeMark(c *codec.Codec, mark string) {
	found := []byte(mark)
	c.Fixed(found)
	if string(found) != mark {
		c.Fail("it does not start with %s", mark)
	}
}
