package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/ledger"
)

const (
	maxCarrierBytes = 1024
	// maxBaseBlocks bounds a walk down a fork that never meets the genesis.
	maxBaseBlocks = 1 << 20
)

// A baseTree is every base block that the audit has had reason to read.
type baseTree struct {
	source  BaseChain
	genesis *ledger.Genesis
	blocks  map[ledger.Hash]*baseBlock
	order   []*baseBlock // parents first
	fork    []*baseBlock // the heaviest, from the genesis's on
}

type baseBlock struct {
	hash       ledger.Hash
	parent     *baseBlock // nil for the genesis's
	height     uint64
	work       *big.Int // of its fork
	seed       ledger.Hash
	dateMillis uint64

	commitments []ledger.Commitment // those that count, in base order
	anchors     []posted            // those that may count, valid or not
	ranking     ledger.Ranking

	anchored   uint64     // the height of the last valid anchor of its fork
	anchoredIn *baseBlock // holds that anchor; nil if there is none
}

// openBase reads the heaviest fork. It returns nil if there is no base chain to read.
func (a *auditor) openBase(ctx context.Context) (*baseTree, error) {
	if a.Base == nil {
		a.skip("rankings, anchors and finality: no base chain was given")
		return nil, nil
	}
	origin := a.Genesis.Base
	first := &baseBlock{hash: origin.Header.Hash(), height: origin.Height, work: origin.Header.Work().Big(), ranking: a.Genesis.Ranking}
	first.seed, first.dateMillis = first.hash, uint64(origin.Header.Time().UnixMilli())
	t := &baseTree{source: persistent{a.Base}, genesis: a.Genesis, blocks: map[ledger.Hash]*baseBlock{first.hash: first}}
	hash, err := t.source.Tip(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the base chain: %w", err)
	}
	tip, err := t.block(ctx, hash)
	for b := tip; b != nil; b = b.parent {
		t.fork = append(t.fork, b)
	}
	slices.Reverse(t.fork)
	return t, err
}

func (t *baseTree) tip() *baseBlock { return t.fork[len(t.fork)-1] }

// orphaned reports whether the heaviest fork has another block in b's place.
func (t *baseTree) orphaned(b *baseBlock) bool {
	for b.height > t.tip().height { // mined since the fork was read
		b = b.parent
	}
	return t.fork[b.height-t.fork[0].height] != b
}

// block returns a block, reading it and its ancestors if need be.
func (t *baseTree) block(ctx context.Context, hash ledger.Hash) (*baseBlock, error) {
	var unread []*carrier
	for t.blocks[hash] == nil {
		if len(unread) == maxBaseBlocks {
			return nil, errors.New("the base chain does not descend from the genesis's base block")
		}
		raw, err := t.source.Block(ctx, hash)
		var c *carrier
		if err == nil {
			c, err = readCarrier(raw, hash)
		}
		if err != nil {
			return nil, fmt.Errorf("base block %s: %w", hash, err)
		}
		unread, hash = append(unread, c), c.header.Parent()
	}
	b := t.blocks[hash]
	for _, c := range slices.Backward(unread) {
		b = b.child(c, t.genesis)
		t.blocks[b.hash], t.order = b, append(t.order, b)
	}
	return b, nil
}

func (b *baseBlock) child(c *carrier, genesis *ledger.Genesis) *baseBlock {
	next := &baseBlock{hash: c.header.Hash(), parent: b, height: b.height + 1, work: new(big.Int).Add(b.work, c.header.Work().Big())}
	next.seed = hashPair(b.seed, next.hash)
	next.anchors, next.dateMillis = postedAnchors(c.ops, genesis.ChainID()), uint64(c.header.Time().UnixMilli())
	for _, op := range c.ops {
		m, err := ledger.ParseCommitment(genesis.ChainID(), op.data)
		if err == nil && m.Burn >= 1 && m.Burn <= op.burnt && m.BaseHeight <= next.height && next.height-m.BaseHeight < window {
			next.commitments = append(next.commitments, m)
		}
	}
	next.ranking = rank(next)
	return next
}

type posted struct {
	ledger.Posting
	open bool // it has an open place
}

// postedAnchors returns, in base order, the newest anchor that each key has signed and all that are unsigned. The
// four that burnt the most have the open places.
func postedAnchors(ops []operation, chainID ledger.Hash) (anchors []posted) {
	const openPlaces = 4
	postings, newest := make([]posted, len(ops)), map[ledger.Key]int{}
	var kept []int
	for i, op := range ops {
		p, err := ledger.ParsePosting(op.data)
		postings[i].Posting = p
		rival, known := newest[p.Producer]
		switch {
		case err != nil:
		case p.Producer == ledger.Key{}:
			kept = append(kept, i)
		case !p.Signed(chainID):
		case !known || cmp.Or(cmp.Compare(p.BaseHeight, postings[rival].BaseHeight), cmp.Compare(p.Height, postings[rival].Height)) > 0:
			newest[p.Producer] = i
		}
	}
	kept = slices.AppendSeq(kept, maps.Values(newest))
	slices.SortFunc(kept, func(a, b int) int { return cmp.Or(cmp.Compare(ops[b].burnt, ops[a].burnt), cmp.Compare(a, b)) })
	seen := map[string]bool{}
	for _, i := range kept {
		if len(seen) < openPlaces && !seen[string(ops[i].data)] {
			postings[i].open, seen[string(ops[i].data)] = true, true
		}
	}
	slices.Sort(kept)
	for _, i := range kept {
		anchors = append(anchors, postings[i])
	}
	return anchors
}

// A carrier is a base block, cut down to its header and operations.
type carrier struct {
	header ledger.BaseHeader
	ops    []operation
}

type operation struct {
	data  []byte
	burnt uint64
}

func readCarrier(raw []byte, hash ledger.Hash) (*carrier, error) {
	var block wire.MsgBlock
	if err := block.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil, err
	}
	c := &carrier{header: ledger.BaseHeader(raw)}
	var hashes []ledger.Hash
	for _, tx := range block.Transactions {
		hashes = append(hashes, ledger.Hash(tx.TxHash()))
		if op, ok := operationOf(tx); ok {
			c.ops = append(c.ops, op)
		}
	}
	if root, _ := ledger.BaseMerkle(hashes, 0); c.header.Hash() != hash || c.header.Root() != root {
		return nil, errors.New("the base chain gave other bytes than those with this hash")
	}
	return c, c.header.CheckWork(c.header.Bits())
}

func operationOf(tx *wire.MsgTx) (operation, bool) {
	if len(tx.TxOut) == 0 || tx.SerializeSizeStripped() > maxCarrierBytes {
		return operation{}, false
	}
	script, ok := bytes.CutPrefix(tx.TxOut[0].PkScript, []byte{txscript.OP_RETURN})
	push := txscript.MakeScriptTokenizer(0, script)
	if !ok || tx.TxOut[0].Value < 0 || !push.Next() || !push.Done() {
		return operation{}, false
	}
	return operation{push.Data(), uint64(tx.TxOut[0].Value)}, true
}
