package simchain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
)

// Bounds on a fault.
const (
	maxFaultBlocks = 1000
	maxSides       = 16
)

// Controller makes a base chain misbehave. Each method returns once its fault has begun.
// A *Chain is one, and a *Control reaches one in another process.
type Controller interface {
	Reorg(ctx context.Context, depth int) (Reorg, error)
	Withhold(ctx context.Context, blocks int) error
	LateCommit(ctx context.Context, blocks int) error
	Split(ctx context.Context, sides [][]string, d time.Duration) error
	Halt(ctx context.Context, d time.Duration) error
	Fail(ctx context.Context, outages map[string]Outage) error
	Mine(ctx context.Context) error
}

// faults is the state of those under way. They end with the process.
type faults struct {
	hidden         []*block // mined on the tip but not shown, oldest first
	withholdBlocks int      // how many of them there will be
	lateFrom       uint64   // commitments meant for lateFrom up to lateTo, both included, land late
	lateTo         uint64
	sides          []*side // of a split, apart from the best fork's
	splitUntil     time.Time
	haltUntil      time.Time
	outages        map[string]outage // by client
}

type side struct {
	clients []string
	tip     *block
}

// Reorg says what a reorg did. Both lists start with the lowest block.
type Reorg struct {
	Orphaned []Summary `json:"orphaned"`
	Fork     []Summary `json:"fork"`
}

// Summary describes a base block.
type Summary struct {
	Height         uint64      `json:"height"`
	Hash           ledger.Hash `json:"hash"`
	Winner         ledger.Key  `json:"winner"`
	Commitments    int         `json:"commitments"`
	Anchors        int         `json:"anchors"`
	AnchoredHeight uint64      `json:"anchored_height"` // the highest that its anchors claim
}

func summarise(blocks []*block) (summaries []Summary) {
	for _, b := range blocks {
		s := Summary{Height: b.Height, Hash: b.Hash, Winner: b.Ranking[0].Key, Commitments: len(b.Commitments), Anchors: len(b.Anchors)}
		for _, anchor := range b.Anchors {
			s.AnchoredHeight = max(s.AnchoredHeight, anchor.Height)
		}
		summaries = append(summaries, s)
	}
	return summaries
}

// Reorg replaces the top blocks with a fork that is one longer. The fork has no anchors, and no
// commitment of the tip's winner or of the winner that each block replaces, so others win if anyone
// else has bid. Withheld blocks are shown first, and a split ends.
func (c *Chain) Reorg(ctx context.Context, depth int) (Reorg, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if depth < 1 || depth > maxFaultBlocks {
		return Reorg{}, fmt.Errorf("cannot reorg %d deep: give a depth of 1 to %d", depth, maxFaultBlocks)
	}
	if height := len(c.best) - 1 + len(c.hidden); depth > height {
		return Reorg{}, fmt.Errorf("cannot reorg %d deep at base height %d: wait for more base blocks", depth, height)
	}
	if err := c.reveal(ctx); err != nil {
		return Reorg{}, err
	}
	waiting, err := c.backend.Waiting(ctx)
	if err != nil {
		return Reorg{}, err
	}
	orphaned := slices.Clone(c.best[len(c.best)-depth:])
	fork, err := c.mineFork(orphaned, waiting)
	if err != nil {
		return Reorg{}, err
	}
	c.sides = nil
	return Reorg{Orphaned: summarise(orphaned), Fork: summarise(fork)}, c.show(ctx, fork)
}

func (c *Chain) mineFork(orphaned []*block, waiting []*wire.MsgTx) (fork []*block, err error) {
	parent, sieve := orphaned[0].parent, c.newSieve()
	for i := range len(orphaned) + 1 {
		offered, losers := waiting, []ledger.Key{c.tip().Ranking[0].Key}
		if i < len(orphaned) {
			offered, losers = transactionsOf(orphaned[i].raw), append(losers, orphaned[i].Ranking[0].Key)
		}
		if parent, err = c.mine(parent, sieve.pass(offered, bidsOf(losers...), isAnchor)); err != nil {
			return nil, err
		}
		fork = append(fork, parent)
	}
	return fork, nil
}

// Withhold hides the next blocks from everyone, and shows them together when the last is mined.
func (c *Chain) Withhold(_ context.Context, blocks int) error {
	if blocks < 1 || blocks > maxFaultBlocks {
		return fmt.Errorf("withhold 1 to %d blocks", maxFaultBlocks)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.withholdBlocks = max(c.withholdBlocks, len(c.hidden)+blocks)
	return nil
}

// LateCommit makes the commitments for the next blocks land one block late.
func (c *Chain) LateCommit(_ context.Context, blocks int) error {
	if blocks < 1 || blocks > maxFaultBlocks {
		return fmt.Errorf("delay the commitments of 1 to %d blocks", maxFaultBlocks)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	mined := c.tip().Height + uint64(len(c.hidden))
	c.lateFrom, c.lateTo = mined+1, max(c.lateTo, mined+uint64(blocks))
	return nil
}

// Split mines a block for each side at once, with different winners where it can, and shows each
// only to that side's clients. The first side is also that of every client not named. The forks
// grow level until d has passed, and then the first gains a block. It replaces an earlier split.
func (c *Chain) Split(ctx context.Context, sides [][]string, d time.Duration) error {
	if c.mempool == nil {
		return errors.New("one Bitcoin node shows one tip to all its clients; use the simulated base chain for a split")
	}
	if len(sides) < 2 || len(sides) > maxSides || d <= 0 {
		return fmt.Errorf("a split needs 2 to %d sides and a duration", maxSides)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.reveal(ctx); err != nil {
		return err
	}
	c.sides, c.splitUntil = nil, time.Now().Add(d)
	for _, clients := range sides[1:] {
		c.sides = append(c.sides, &side{clients: slices.Clone(clients), tip: c.tip()})
	}
	return c.mineNext(ctx)
}

func (c *Chain) endSplit() {
	c.sides = nil
	c.notify()
}

// Halt mines nothing of its own accord for d. A new call replaces the last, so 0 ends a halt.
func (c *Chain) Halt(_ context.Context, d time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.haltUntil = time.Now().Add(d)
	return nil
}

// sieve leaves transactions out of blocks, and with them all that spend their outputs.
type sieve struct {
	chainID ledger.Hash
	leftOut map[chainhash.Hash]bool
}

func (c *Chain) newSieve() sieve { return sieve{c.genesis.ChainID(), make(map[chainhash.Hash]bool)} }

// pass leaves out the commitments that match bid, and the operations that match op, if there is one.
func (s sieve) pass(offered []*wire.MsgTx, bid func(ledger.Commitment) bool, op func([]byte) bool) (passed []*wire.MsgTx) {
	for _, tx := range offered {
		carried, _ := base.OpOf(tx)
		commitment, err := ledger.ParseCommitment(s.chainID, carried)
		orphan := slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return s.leftOut[in.PreviousOutPoint.Hash] })
		if orphan || err == nil && bid(commitment) || op != nil && op(carried) {
			s.leftOut[tx.TxHash()] = true
		} else {
			passed = append(passed, tx)
		}
	}
	return passed
}

func bidsOf(producers ...ledger.Key) func(ledger.Commitment) bool {
	return func(m ledger.Commitment) bool { return slices.Contains(producers, m.Key) }
}

func (c *Chain) delayed(height uint64) func(ledger.Commitment) bool {
	return func(m ledger.Commitment) bool {
		return m.BaseHeight == height && height >= c.lateFrom && height <= c.lateTo
	}
}

func isAnchor(op []byte) bool {
	_, err := ledger.ParseAnchor(op)
	return err == nil
}
