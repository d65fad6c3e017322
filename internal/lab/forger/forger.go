// Package forger is someone who has signers' keys and should not. It writes rival
// histories that pass every check of a block, and presses them on a running network.
package forger

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// Shop is the account that every forged block pays.
var Shop = ledger.Key{1}

// A History is true up to some height, and forged above it. It is kept and served
// by the nodes' own code, so nothing but the base chain tells it from the real one.
type History struct {
	genesis *ledger.Genesis
	keys    map[ledger.Key]*service.Keys
	chain   *chain.Chain
	server  *catchup.Syncer
	signers *ledger.SignerSet // the latest set of which the keys are a quorum
	forged  []ledger.Hash
}

// New returns a devnet's history at its genesis. The keys must be a quorum of the first set.
func New(genesis *ledger.Genesis, keys []*service.Keys) (h *History, err error) {
	h = &History{genesis: genesis, keys: map[ledger.Key]*service.Keys{}, signers: genesis.Signers}
	for _, k := range keys {
		h.keys[k.Key()] = k
	}
	if !h.commands(genesis.Signers) {
		return nil, errors.New("the stolen keys are no quorum of the first signer set")
	}
	disk := vfs.NewMem()
	h.chain, err = chain.Open(chain.Config{FS: disk, Dir: "chain", Genesis: genesis, KeepBodies: true})
	if err != nil {
		return nil, err
	}
	// Neither of these is run: a server only looks things up in them.
	follower, err := base.Open(base.Config{FS: disk, Dir: "base", Genesis: genesis})
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	tracker, err := finality.New(finality.Config{FS: disk, Dir: "finality", Genesis: genesis, Chain: h.chain, Base: follower})
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.server = catchup.New(catchup.Config{Genesis: genesis, Chain: h.chain, Tracker: tracker})
	return h, nil
}

// Close frees the history.
func (h *History) Close() error { return h.chain.Close() }

// Tip is the end of the history.
func (h *History) Tip() *ledger.Tip { return h.chain.Tip() }

// Forged lists the blocks that Forge made.
func (h *History) Forged() []ledger.Hash { return h.forged }

// Anchor returns the anchor of one of its blocks.
func (h *History) Anchor(height uint64) (ledger.Anchor, error) {
	signed, err := h.chain.Signed(height)
	if err != nil {
		return ledger.Anchor{}, err
	}
	return signed.Anchor(), nil
}

// Copy adds the real chain's next block.
func (h *History) Copy(block *ledger.Block, certificate ledger.Certificate) error {
	if err := h.chain.Hold(block, nil); err != nil {
		return fmt.Errorf("block %d: %w", block.Height, err)
	}
	if block.ChangesSigners() && h.commands(block.Switch.Signers) {
		h.signers = block.Switch.Signers
	}
	return h.chain.Commit(block.Hash(), certificate)
}

// Forge adds blocks up to a height, in each of which devnet account 0 makes a
// payment that never was. They carry on in the last real block's turn. If the set
// in office is beyond the keys' reach, the last one that was not signs them.
func (h *History) Forge(height uint64) error { return h.forge(height, nil) }

// Usurp adds one more such block, in which the signers hand over to a set of their own choosing.
func (h *History) Usurp() error {
	tip := h.Tip()
	change := &ledger.Switch{
		Epoch: tip.NextEpochNumber() + 1, Settings: tip.Settings,
		Signers: &ledger.SignerSet{Generation: h.signers.Generation + 1, Signers: h.signers.Signers},
	}
	change.Approval = h.certify(change.Statement())
	return h.forge(tip.Height+1, change)
}

func (h *History) forge(height uint64, change *ledger.Switch) error {
	victim := ledger.DevKey(0)
	for h.Tip().Height < height {
		tip, history, draft := h.chain.Next()
		payment := ledger.Payment{To: Shop, Amount: 1, Nonce: draft.Account(ledger.KeyOf(victim)).Nonce, Memo: []byte("forged")}
		block := &ledger.Block{Transfers: []ledger.Transfer{payment.Sign(h.genesis.ChainID(), victim)}}
		if err := draft.Apply(block.Transfers[0]); err != nil {
			return err
		}
		root, err := draft.Finish(tip.Producer)
		if err != nil {
			return err
		}
		date := max(tip.TimeMillis+h.genesis.BlockIntervalMillis, uint64(time.Now().UnixMilli())) // or its age would give it away
		block.Header = ledger.Header{
			Height: tip.Height + 1, Parent: tip.Hash, Turn: tip.Turn, Producer: tip.Producer, TimeMillis: date,
			Count: 1, TransferRoot: ledger.TransferRoot(block.Transfers), StateRoot: root, History: history,
			Epoch: tip.NextEpoch(), NextSigners: tip.Signers.Hash(), NextSettings: tip.Settings.Hash(),
		}
		block.SetMark(tip, nil)
		if change != nil {
			block.SetSwitch(change)
		}
		if err := h.Copy(block, h.certify(ledger.Signing(block.Height, block.Hash()))); err != nil {
			return err
		}
		h.forged = append(h.forged, block.Hash())
	}
	return nil
}

func (h *History) held(set *ledger.SignerSet) ledger.Bitmap {
	held := ledger.NewBitmap(len(set.Signers))
	for i, signer := range set.Signers {
		if h.keys[signer.Key] != nil {
			held.Set(i)
		}
	}
	return held
}

func (h *History) commands(set *ledger.SignerSet) bool { return set.IsQuorum(set.Weight(h.held(set))) }

func (h *History) certify(statement ledger.Statement) ledger.Certificate {
	certificate := ledger.Certificate{Signers: h.held(h.signers)}
	var votes []ledger.VoteSignature
	for _, i := range certificate.Signers.Indexes() {
		votes = append(votes, h.keys[h.signers.Signers[i].Key].Vote.Vote(h.genesis.ChainID(), statement))
	}
	certificate.Signature, _ = ledger.SumVotes(votes) // real votes always add up
	return certificate
}
