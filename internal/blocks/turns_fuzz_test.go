package blocks

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
)

// Hostile producers follow one another. Each may carry over any earlier stream, supply the true transfers or the forged,
// restart, and lose its turn while checks are under way.
func FuzzNoRunOfTurnsPassesAForgeryOffAsChecked(f *testing.F) {
	const count = 2*progressStep + 40
	var stories []*chaintest.Story
	for _, pace := range []ledger.Pace{{}, {IntervalMillis: 250}} {
		stories = append(stories, chaintest.New(quiet{f}, ledger.BaseGenesis{}, 2).Amend(func(s *ledger.Settings) {
			s.RuleVersion = ledger.NewestRuleVersion
			s.SetPace(pace)
		}).Add(count, func(*ledger.Block) {}))
	}
	for seed := range uint64(16) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		dice := rand.New(rand.NewPCG(seed, 0))
		story, position := stories[dice.IntN(2)], dice.IntN(count)
		honest := story.Blocks[2]
		versions, proposed := [][]ledger.Transfer{honest.Transfers, withForgery(honest.Transfers, position)}, dice.IntN(2)
		block := &ledger.Block{Head: honest.Head, Transfers: versions[proposed]}
		block.TransferRoot = ledger.TransferRoot(block.Transfers)
		synctest.Test(t, func(t *testing.T) {
			c := &checker{t: t, story: story, disk: vfs.NewMem(), reports: make(chan Progress, 1024)}
			c.restart()
			story.Tell(c.chain, 1)
			var chunks []chunk
			for _, turn := range []ledger.Turn{{Attempt: 71}, {Attempt: 72}, {Attempt: 73}, block.Turn}[dice.IntN(3):] {
				c.Follow(turn, 1)
				for _, v := range c.voided.all() {
					require.False(t, v.signed > position && !v.transfers[position].Verify(c.chain.Tip().Genesis.ChainID()))
				}
				chunks = hostileChunks(dice, c.voided.all(), versions[proposed], versions[1-proposed])
				for i, k := range chunks {
					if c.Deliver(relay.Stream{Turn: turn, Height: 2}, uint32(i), k.payload()); dice.IntN(3) > 0 {
						synctest.Wait()
					}
				}
			}
			require.Equal(t, proposed == 0, c.finds(block, len(chunks)))
		})
	})
}

// hostileChunks returns a stream as long as a block, which is mostly of one version of it.
func hostileChunks(dice *rand.Rand, earlier []voided, mostly, seldom []ledger.Transfer) (chunks []chunk) {
	piece := func(start, end int) []ledger.Transfer {
		return [][]ledger.Transfer{mostly, mostly, mostly, seldom}[dice.IntN(4)][start:end]
	}
	at, carried := 0, 0
	if i := dice.IntN(len(earlier) + 1); i < len(earlier) {
		carried = 1 + dice.IntN(len(mostly))
		at, chunks = carried, []chunk{{kind: chunkCarry, earlier: earlier[i].id, count: uint32(carried)}}
		chunks[0].earlier.since += dice.Uint32N(4) / 3
	}
	for at < len(mostly) {
		if carried > 0 && dice.IntN(2) == 0 {
			start := dice.IntN(2) * dice.IntN(carried)
			chunks = append(chunks, chunk{kind: chunkSupply, count: uint32(start), transfers: piece(start, carried)})
		}
		kind := chunkAppend
		if dice.IntN(10) == 0 {
			kind, at, carried = chunkRestart, 0, 0
		}
		end := min(at+dice.IntN(len(mostly)), len(mostly))
		at, chunks = end, append(chunks, chunk{kind: kind, transfers: piece(at, end)})
	}
	return chunks
}
