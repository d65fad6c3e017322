package salvage

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"sort"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// A Tip is what one stopped node's disk says about the end of the chain. Its file form is JSON. It is not signed, since
// a false one can only cause a refusal, or hide what its own node knows.
type Tip struct {
	ChainID ledger.Hash  `json:"chain_id"`
	Role    service.Role `json:"role"`
	Node    ledger.Key   `json:"node"` // zero if its key is lost

	// Height and Hash name the last certified block after which the disk has the accounts.
	Height uint64      `json:"height"`
	Hash   ledger.Hash `json:"hash"`
	// CertifiedHeight is the highest that the disk knows to have a certificate, from its heads, anchors and votes.
	CertifiedHeight uint64 `json:"certified_height"`
	// SignedHeight is the last at which a signer has signed. HoldsSigned says that this block follows Height, and is on the disk.
	SignedHeight uint64      `json:"signed_height"`
	SignedHash   ledger.Hash `json:"signed_hash"`
	HoldsSigned  bool        `json:"holds_signed"`
	VotesLost    bool        `json:"votes_lost,omitempty"`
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
	signed     *ledger.Block // if tip.HoldsSigned
	anchors    *finality.View
	allAnchors bool // none is left that could not be matched with the chain
}

// TipOf reads a stopped node's disk. It uses no network.
func TipOf(node *service.Stopped) (Tip, error) {
	d, err := examine(node)
	if err != nil {
		return Tip{}, err
	}
	return d.tip, nil
}

func examine(node *service.Stopped) (*disk, error) {
	d, last := &disk{Stopped: node}, node.Chain.Tip()
	var following []ledger.Head
	if node.Signed.Height == last.Height+1 {
		if d.signed = node.Chain.Held(node.Signed.Hash); d.signed != nil {
			following = append(following, d.signed.Head)
		}
	}
	reached, err := node.Chain.Reached()
	if err != nil {
		return nil, err
	}
	if d.anchors, d.allAnchors, err = node.JudgeAnchors(following); err != nil {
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
	if reached != nil {
		certified = max(certified, reached.Height)
	}
	d.tip = Tip{
		ChainID: last.Genesis.ChainID(), Role: node.Role, Node: node.Key, Height: last.Height, Hash: last.Hash, CertifiedHeight: certified,
		SignedHeight: node.Signed.Height, SignedHash: node.Signed.Hash, HoldsSigned: d.signed != nil, VotesLost: node.VotesLost,
	}
	return d, nil
}
