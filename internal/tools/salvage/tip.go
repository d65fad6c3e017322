package salvage

import (
	"bytes"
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
// a false one can only cause a refusal, hide what its own node knows, or add one valid block of transfers that their payers signed.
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
	VotesLost    bool        `json:"votes_lost,omitempty"`
	// WentBack says that a gateway's disk was behind its bucket, and so may not be the one that it last ran on.
	WentBack bool `json:"went_back,omitempty"`
	// SignedBlock is the block at SignedHeight, if the votes have it and the disk lacks the accounts before it. Another disk may have those.
	SignedBlock []byte `json:"signed_block,omitempty"`
}

// ParseTip reads what Bytes wrote.
func ParseTip(data []byte) (tip Tip, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&tip); err != nil || decoder.More() || tip.Hash == (ledger.Hash{}) {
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
	signed     *ledger.Block // the one after the tip, if some signer has signed it
	anchors    *finality.View
	allAnchors bool // none is left that could not be matched with the chain
}

// TipOf reads a stopped node's disk, once that has every block of the node's bucket. It talks to no other node.
func TipOf(ctx context.Context, node *service.Stopped) (Tip, error) {
	d, err := examine(ctx, node, nil)
	if err != nil {
		return Tip{}, err
	}
	return d.tip, nil
}

// carrier returns a tip that has the block at a height, or nil.
func carrier(tips []Tip, height uint64) *Tip {
	if i := slices.IndexFunc(tips, func(t Tip) bool { return t.SignedBlock != nil && t.SignedHeight == height }); i >= 0 {
		return &tips[i]
	}
	return nil
}

// findNext looks for a signed block that follows the disk's last: on the disk, in its votes, and then in other tips.
func (d *disk) findNext(others []Tip) error {
	for _, t := range append([]Tip{d.tip}, others...) {
		if d.signed = d.Chain.Held(t.SignedHash); d.signed != nil {
			d.tip.HoldsSigned = true
			return nil
		}
	}
	if d.tip.SignedHeight > d.tip.Height {
		if block := d.SignedCopy(); block != nil {
			d.tip.SignedBlock = codec.Encode(block)
		}
	}
	if from := carrier(append([]Tip{d.tip}, others...), d.tip.Height+1); from != nil && !d.Chain.NeedsSnapshot() {
		if err := d.hold(from); err != nil {
			return fmt.Errorf("the block in the tip of signer %s: %w", from.Node.Short(), err)
		}
	}
	return nil
}

// hold checks a tip's block as a signer would, since anybody may have written that file.
func (d *disk) hold(from *Tip) error {
	block := new(ledger.Block)
	if codec.Decode(from.SignedBlock, block) != nil || block.Hash() != from.SignedHash {
		return errors.New("it is not the one that it signed; make that tip again")
	}
	for _, t := range block.Transfers {
		if !t.Verify(d.tip.ChainID) {
			return errors.New("it has a transfer that its payer did not sign")
		}
	}
	d.signed = block
	return d.Chain.Hold(block, nil)
}

// judgeAnchors also finds a block that the disk holds, and whose only certificate is in an anchor.
func (d *disk) judgeAnchors() (err error) {
	if d.signed != nil {
		d.anchors, d.allAnchors, err = d.JudgeAnchors([]ledger.Head{d.signed.Head})
		return err
	}
	if d.anchors, d.allAnchors, err = d.JudgeAnchors(nil); err != nil {
		return err
	}
	for _, want := range d.anchors.Wanted {
		if d.signed = d.Chain.Held(want.Hash); d.signed != nil {
			d.tip.HoldsSigned = true
			return d.judgeAnchors()
		}
	}
	return nil
}

func examine(ctx context.Context, node *service.Stopped, others []Tip) (*disk, error) {
	if err := node.ReplayBucket(ctx); err != nil {
		return nil, err
	}
	last := node.Chain.Tip()
	d := &disk{Stopped: node, tip: Tip{
		ChainID: last.Genesis.ChainID(), Role: node.Role, Node: node.Key, Height: last.Height, Hash: last.Hash,
		SignedHeight: node.Signed.Height, SignedHash: node.Signed.Hash, VotesLost: node.VotesLost, WentBack: node.WentBack,
	}}
	if err := d.findNext(others); err != nil {
		return nil, err
	}
	reached, err := node.Chain.Reached()
	if err != nil {
		return nil, err
	}
	if err := d.judgeAnchors(); err != nil {
		return nil, err
	}
	anchored := sort.Search(math.MaxInt, func(height int) bool { return !d.anchors.HasAnchorAbove(uint64(height)) })
	// A signer signs a block only once its parent has a certificate.
	certified := max(last.Height, uint64(anchored), d.anchors.FinalHeight, max(node.Signed.Height, 1)-1)
	unjudged, err := node.HighestAnchor(d.anchors.Fork.Tip().Height) // judging stops at the first anchor whose heads are missing
	if err != nil {
		return nil, err
	}
	certified = max(certified, unjudged, node.BucketEnd)
	if reached != nil {
		certified = max(certified, reached.Height)
	}
	d.tip.CertifiedHeight = certified
	return d, nil
}
