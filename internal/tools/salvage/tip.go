package salvage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A Tip is what one stopped node's disk says about the end of the chain. Its file form is JSON. It is not signed, since
// a false one can only cause a refusal, hide what its own node knows, or add valid blocks of transfers that their payers signed.
type Tip struct {
	ChainID ledger.Hash  `json:"chain_id"`
	Role    service.Role `json:"role"`
	Node    ledger.Key   `json:"node"` // zero if its key is lost

	// Height and Hash name the last certified block after which the disk has the accounts.
	Height uint64      `json:"height"`
	Hash   ledger.Hash `json:"hash"`
	// CertifiedHeight is the highest that the disk knows to have a certificate, from its heads, anchors and votes.
	CertifiedHeight uint64 `json:"certified_height"`
	// SignedHeight is the last at which a signer has signed. HoldsSigned says that the disk has the block after Height, and
	// that a signer has signed it or an anchor names it.
	SignedHeight uint64      `json:"signed_height"`
	SignedHash   ledger.Hash `json:"signed_hash"`
	HoldsSigned  bool        `json:"holds_signed"`
	MoreSigned   uint64      `json:"more_signed,omitempty"` // how many such blocks follow that one
	VotesLost    bool        `json:"votes_lost,omitempty"`
	// WentBack says that a gateway's disk was behind its bucket, and so may not be the one that it last ran on.
	WentBack bool `json:"went_back,omitempty"`
	// BucketEnd is the height after the last block in the node's own bucket, which may have holes, and BucketName tells that bucket
	// from others. BucketUnread says that it could not be read, and so may go further.
	BucketEnd    uint64      `json:"bucket_end,omitempty"`
	BucketName   ledger.Hash `json:"bucket_name,omitzero"`
	BucketUnread bool        `json:"bucket_unread,omitempty"`

	// Later has the newest certified blocks that the disk or the votes have above Height. Another node may have the accounts before them.
	Later []carriedBlock `json:"later,omitempty"`
	// SignedParent is the parent of SignedBlock, if that is in the votes and not among those.
	SignedParent []byte `json:"signed_parent,omitempty"`
	// SignedAncestors are the blocks before that, likewise, newest first.
	SignedAncestors [][]byte `json:"signed_ancestors,omitempty"`
	// SignedBlock is the block at SignedHeight, if the votes have it and the disk lacks the accounts before it. Another disk may have those.
	SignedBlock []byte `json:"signed_block,omitempty"`
}

// ParseTip reads what Bytes wrote.
func ParseTip(data []byte) (tip Tip, err error) {
	if err := codec.DecodeJSON(data, &tip); err != nil || tip.Hash == (ledger.Hash{}) {
		return tip, errors.New("it is not one whole file from `quillway last-balances tip`")
	}
	return tip, nil
}

// Bytes is the tip's file.
func (t Tip) Bytes() []byte {
	data, _ := json.MarshalIndent(t, "", "  ") // every field can be encoded
	return append(data, '\n')
}

// A disk is a stopped node with all that has been worked out from it.
type disk struct {
	*service.Stopped
	tip        Tip
	signed     []*ledger.Block // those after the tip, each of which some signer has signed
	buckets    []*openBucket
	anchors    *finality.View
	allAnchors bool // none is left that could not be matched with the chain
}

// TipOf reads a stopped node's disk, once that has every block of the node's buckets. It talks to no other node.
func TipOf(ctx context.Context, node *service.Stopped) (Tip, error) {
	d, err := examine(ctx, node, nil)
	if err != nil {
		return Tip{}, err
	}
	return d.tip, nil
}

// findSigned looks for the signed blocks that follow the disk's last, and whose certificates nobody has.
func (d *disk) findSigned(ctx context.Context, others []Tip) (err error) {
	if d.anchors, d.allAnchors, err = d.JudgeAnchors(nil, d.links(ctx)); err != nil {
		return err
	}
	if err := d.carry(); err != nil {
		return err
	}
	tips := append([]Tip{d.tip}, others...)
	var carried []*ledger.Block
	named := make([]ledger.Hash, 0, len(tips))
	for _, t := range tips {
		blocks, err := t.signedBlocks(d.tip.ChainID)
		if err != nil {
			return fmt.Errorf("the block in the tip of signer %s: %w", t.Node.Short(), err)
		}
		carried, named = append(carried, blocks...), append(named, t.SignedHash)
		for _, block := range blocks {
			named = append(named, block.Parent)
		}
	}
	for _, want := range d.anchors.Wanted {
		named = append(named, want.Hash)
	}
	for _, hash := range named {
		if branch := d.Chain.Branch(hash); len(branch) > len(d.signed) { // a block is signed only after its ancestors
			d.signed, d.tip.HoldsSigned, d.tip.MoreSigned = branch, true, uint64(len(branch)-1)
		}
	}
	for isNext := func(b *ledger.Block) bool { return b.Height == d.end()+1 }; slices.ContainsFunc(carried, isNext) && !d.Chain.NeedsSnapshot(); {
		d.signed = append(d.signed, carried[slices.IndexFunc(carried, isNext)])
	}
	return nil
}

// end is the height of the last block that has been found.
func (d *disk) end() uint64 { return d.tip.Height + uint64(len(d.signed)) }

// judgeSigned judges the anchors again, since they may name blocks that have been found.
func (d *disk) judgeSigned(ctx context.Context) (err error) {
	var heads []ledger.Head
	for _, block := range d.signed {
		heads = append(heads, block.Head)
	}
	if len(heads) > 0 {
		d.anchors, d.allAnchors, err = d.JudgeAnchors(heads, d.links(ctx))
	}
	return err
}

func examine(ctx context.Context, node *service.Stopped, others []Tip) (*disk, error) {
	d := &disk{Stopped: node, tip: Tip{
		ChainID: node.Chain.Tip().Genesis.ChainID(), Role: node.Role, Node: node.Key,
		SignedHeight: node.Signed.Height, SignedHash: node.Signed.Hash, VotesLost: node.VotesLost,
	}}
	if err := d.walk(ctx, others); err != nil {
		return nil, err
	}
	last := node.Chain.Tip()
	d.tip.Height, d.tip.Hash = last.Height, last.Hash
	if err := d.findSigned(ctx, others); err != nil {
		return nil, err
	}
	reached, err := node.Chain.Reached()
	if err != nil {
		return nil, err
	}
	if err := d.judgeSigned(ctx); err != nil {
		return nil, err
	}
	anchored := sort.Search(math.MaxInt, func(height int) bool { return !d.anchors.HasAnchorAbove(uint64(height)) })
	// A signer signs a block only once its parent has a certificate.
	certified := max(last.Height, uint64(anchored), d.anchors.FinalHeight, max(node.Signed.Height, 1)-1)
	unjudged, err := node.HighestAnchor(d.anchors.Fork.Tip().Height) // judging stops at the first anchor whose heads are missing
	if err != nil {
		return nil, err
	}
	certified = max(certified, unjudged)
	for _, b := range d.buckets {
		certified = max(certified, b.Reached())
	}
	if node.Recent != nil {
		certified = max(certified, node.Recent.Top())
	}
	if reached != nil {
		certified = max(certified, reached.Height)
	}
	d.tip.CertifiedHeight = certified
	return d, nil
}
