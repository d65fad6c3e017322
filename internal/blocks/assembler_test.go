package blocks

import (
	"bytes"
	"context"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A checker is a node's assembler and chain, with peers that have one block to give.
type checker struct {
	*Assembler
	t        *testing.T
	story    *chaintest.Story
	disk     vfs.FS
	served   *ledger.Block
	fetches  int
	reports  chan Progress
	holdings Holdings // the last
}

func newChecker(t *testing.T, story *chaintest.Story) *checker {
	c := &checker{t: t, story: story, disk: vfs.NewMem(), reports: make(chan Progress, 16)}
	c.restart()
	return c
}

func (c *checker) restart() {
	c.Assembler = NewAssembler(c.story.Open(c.disk), Sources{
		Expect: func(relay.Stream, uint32) {},
		Report: func(r Report) {
			if p, ok := r.(Progress); ok {
				c.reports <- p
			} else {
				c.holdings = r.(Holdings)
			}
		},
		Fetch: func(context.Context, ledger.Hash, *ledger.Head, ledger.Key) (*ledger.Block, error) {
			c.fetches++
			return c.served, nil
		},
	}, slog.New(slog.DiscardHandler))
	c.t.Cleanup(c.Close)
	c.Follow(c.story.Blocks[1].Turn, c.chain.Tip().Height)
}

func (c *checker) stream(block *ledger.Block, payloads ...[]byte) {
	for i, payload := range payloads {
		c.Deliver(relay.Stream{Turn: block.Turn, Height: block.Height}, uint32(i), payload)
	}
}

// finds reports whether a block that is proposed with so many chunks is found valid.
func (c *checker) finds(block *ledger.Block, chunks int) bool {
	c.served = block
	proposal := &tenure.Proposal{Mandate: ledger.Mandate{Turn: block.Turn}, Head: block.Head, Chunks: uint32(chunks)}
	event, err := c.Obtain(c.t.Context(), tenure.Obtain{Height: block.Height, Hash: block.Hash(), Streamed: proposal})
	require.NoError(c.t, err)
	checked := event.(tenure.Checked)
	require.Equal(c.t, block.Hash(), checked.Head.Hash())
	require.Equal(c.t, checked.Valid, c.chain.Held(block.Hash()) != nil)
	return checked.Valid
}

func storyOf(t *testing.T, transfers ...int) *chaintest.Story {
	story := chaintest.New(t, ledger.BaseGenesis{}, 2)
	for _, count := range transfers {
		story.Add(count, func(*ledger.Block) {})
	}
	return story
}

// withForgery returns transfers that execute as these do, but of which one is not signed.
func withForgery(transfers []ledger.Transfer, position int) []ledger.Transfer {
	transfers = slices.Clone(transfers)
	forged := bytes.Clone(transfers[position])
	forged[len(forged)-32] ^= 1
	transfers[position] = forged
	return transfers
}

// Whatever a producer streams, the verdict is about the block that it proposed.
func TestNoStreamChangesTheVerdictOnAValidBlock(t *testing.T) {
	story := storyOf(t, 4)
	block, twin := story.Blocks[1], story.Branch(0).Add(4, func(*ledger.Block) {}).Blocks[1]
	all, forged := block.Transfers, withForgery(block.Transfers, 2)
	more := func(transfers []ledger.Transfer) []byte { return Payload(false, transfers) }
	for name, test := range map[string]struct {
		payloads        [][]byte
		chunks, fetches int
	}{
		"whole":                     {[][]byte{more(all[:1]), more(nil), more(all[1:])}, 3, 0},
		"restarted":                 {[][]byte{more(twin.Transfers), Payload(true, all[:1]), more(all[1:])}, 3, 0},
		"restarted after a forgery": {[][]byte{more(forged), Payload(true, all)}, 2, 0},
		"absent":                    {nil, 1, 1},
		"cut short":                 {[][]byte{more(all[:2])}, 2, 1},
		"counted short":             {[][]byte{more(all[:2])}, 1, 1},
		"malformed":                 {[][]byte{more(all)[:200]}, 1, 1},
		"of another block":          {[][]byte{more(twin.Transfers)}, 1, 1},
		"of a forged copy":          {[][]byte{more(forged)}, 1, 1},
		"that does not execute":     {[][]byte{more(all[2:]), more(all[:2])}, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newChecker(t, story)
				c.stream(block, test.payloads...)
				require.True(t, c.finds(block, test.chunks))
				require.Equal(t, test.fetches, c.fetches)

				c.restart()
				require.Equal(t, all, c.chain.Held(block.Hash()).Transfers)
			})
		})
	}
}

func TestAForgedBlockIsNeverHeldEvenAfterARestart(t *testing.T) {
	const count = ledger.BatchSize + 2 // so that some are checked before the proposal, and some after
	story := storyOf(t, count)
	honest := story.Blocks[1]
	for _, position := range []int{0, count - 1} {
		block := &ledger.Block{Head: honest.Head, Transfers: withForgery(honest.Transfers, position)}
		block.TransferRoot = ledger.TransferRoot(block.Transfers)
		// The last stream has good signatures and the same state root, but is not this block's.
		for _, streamed := range [][]ledger.Transfer{block.Transfers, nil, honest.Transfers} {
			synctest.Test(t, func(t *testing.T) {
				c := newChecker(t, story)
				c.stream(block, Payload(false, streamed))
				synctest.Wait()
				require.False(t, c.finds(block, 1))

				c.restart()
				require.Nil(t, c.chain.Held(block.Hash()))
				require.ErrorIs(t, c.chain.Commit(block.Hash(), ledger.Certificate{}), chain.ErrStale)
			})
		}
	}
}

func TestABlockWithAWrongStateRootIsRefused(t *testing.T) {
	story := storyOf(t, 3)
	block := *story.Blocks[1]
	block.StateRoot[0]++
	c := newChecker(t, story)
	c.stream(&block, Payload(false, block.Transfers))
	require.False(t, c.finds(&block, 1))
	require.Zero(t, c.fetches)
}

func TestAQuickBlockIsCheckedBeforeItsHeightComes(t *testing.T) {
	story := storyOf(t).Amend(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		s.SetPace(ledger.Pace{IntervalMillis: 250})
	}).Grow(3)
	synctest.Test(t, func(t *testing.T) {
		c, block := newChecker(t, story), story.Blocks[3]
		story.Tell(c.chain, 2)
		id := relay.Stream{Turn: c.chain.Tip().Turn, Height: 4}
		c.Follow(id.Turn, 2)
		c.Deliver(id, 0, Payload(false, block.Transfers))
		synctest.Wait()
		_, _, signed := c.Assembler.stream(id).held()
		require.Len(t, block.Transfers, signed)
	})
}

func TestABlockStreamsWhileItsParentIsSigned(t *testing.T) {
	story := storyOf(t, 1, progressStep)
	synctest.Test(t, func(t *testing.T) {
		c, block := newChecker(t, story), story.Blocks[2]
		c.stream(block, Payload(false, block.Transfers))
		require.Equal(t, Progress{relay.Stream{Turn: block.Turn, Height: 2}, progressStep}, <-c.reports)

		story.Tell(c.chain, 1)
		c.Follow(block.Turn, 1)
		require.True(t, c.finds(block, 1))
		require.Zero(t, c.fetches)
	})
}

func TestABlockIsNotFetchedWhileEarlierBlocksChunksAreStillComing(t *testing.T) {
	story := storyOf(t, 4, 1)
	for from, fetches := range map[uint64]int{1: 0, 3: 1} {
		synctest.Test(t, func(t *testing.T) {
			c, block := newChecker(t, story), story.Blocks[2]
			done := make(chan struct{})
			go func() {
				defer close(done)
				for i := range story.Blocks[1].Transfers {
					time.Sleep(chunkTimeout / 2)
					c.Deliver(relay.Stream{Turn: block.Turn, Height: from}, uint32(i), Payload(false, story.Blocks[1].Transfers[i:i+1]))
				}
				c.stream(block, Payload(false, block.Transfers))
			}()
			story.Tell(c.chain, 1)
			require.True(t, c.finds(block, 1))
			require.Equal(t, fetches, c.fetches)
			<-done
		})
	}
}

func TestAStreamThatResumesIsUsedThoughNoPeerHasItsBlock(t *testing.T) {
	story := storyOf(t, 4)
	synctest.Test(t, func(t *testing.T) {
		c, block, fetching := newChecker(t, story), story.Blocks[1], make(chan context.Context, 1)
		c.sources.Fetch = func(ctx context.Context, _ ledger.Hash, _ *ledger.Head, _ ledger.Key) (*ledger.Block, error) {
			fetching <- ctx
			<-ctx.Done()
			return nil, ctx.Err()
		}
		answer := c.begin(t.Context(), block, true)
		time.Sleep(2 * chunkTimeout)
		require.Len(t, fetching, 1)
		c.stream(block, Payload(false, block.Transfers))
		synctest.Wait()
		require.Len(t, answer, 1)
		require.True(t, (<-answer).(tenure.Checked).Valid)
		require.Error(t, (<-fetching).Err())
	})
}

// Checks that have not begun are dropped with their turn. They must not pass for ones that succeeded.
func TestAStreamThatIsAbandonedHalfCheckedCountsForNothing(t *testing.T) {
	story := storyOf(t, 3)
	block := story.Blocks[1]
	s := &assembly{
		chain: story.Open(vfs.NewMem()), id: relay.Stream{Turn: block.Turn, Height: 1},
		body:     new(body),
		proposal: &tenure.Proposal{Head: block.Head, Chunks: 1},
		yield:    func(context.Context, uint64) bool { return true },
	}
	s.add(Payload(false, withForgery(block.Transfers, 1)))
	s.ctx, s.abandon = context.WithCancel(t.Context())
	s.abandon()
	require.Equal(t, outcome{why: turnEnded}, s.run())
}

func FuzzParsePayload(f *testing.F) {
	transfer := ledger.Payment{Amount: 1, Memo: []byte("rent")}.Sign(ledger.Hash{}, ledger.DevKey(0))
	f.Add(Payload(true, nil))
	f.Add(Payload(false, []ledger.Transfer{transfer, transfer}))
	f.Add((&chunk{kind: chunkCarry, count: 7}).payload())
	f.Add((&chunk{kind: chunkSupply, count: 7, transfers: []ledger.Transfer{transfer}}).payload())
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if k := new(chunk); codec.Decode(payload, k) == nil {
			require.Equal(t, payload, k.payload())
		}
	})
}

func TestABlockThatIsNoLongerWantedIsNeitherFetchedNorChecked(t *testing.T) {
	story := storyOf(t, 3)
	c, block := newChecker(t, story), story.Blocks[1]
	c.served = block
	ctx, abandon := context.WithCancel(t.Context())
	abandon()
	proposal := &tenure.Proposal{Mandate: ledger.Mandate{Turn: block.Turn}, Head: block.Head, Chunks: 1}
	for fetches, streamed := range []*tenure.Proposal{proposal, nil} {
		event, err := c.Obtain(ctx, tenure.Obtain{Height: block.Height, Hash: block.Hash(), Streamed: streamed})
		require.NoError(t, err)
		require.Nil(t, event)
		require.Equal(t, fetches, c.fetches)
	}
	require.True(t, c.finds(block, 0), "it can be wanted again")
}

func TestWhatWasStreamedSinceTheLastRestartIsOfferedToAFetch(t *testing.T) {
	story := storyOf(t, 4)
	c, block := newChecker(t, story), story.Blocks[1]
	all := block.Transfers
	c.stream(block, Payload(false, all[3:]), Payload(true, all[:1]), Payload(false, all[1:3]))
	require.Equal(t, all[:3], c.Streamed(&block.Header))
	c.Follow(block.Turn, block.Height)
	c.stream(block, Payload(false, all))
	require.Empty(t, c.Streamed(&block.Header), "a signed block's chunks stay in memory")
}

// A restart is one byte, and a stream may have thousands.
func TestRestartsCostNoRoomForAWholeBlockEach(t *testing.T) {
	story := storyOf(t)
	tip, history, draft := story.Chain().Next()
	transfers := make([]ledger.Transfer, 4096)
	for i := range transfers {
		payment := ledger.Payment{To: ledger.Key{1, byte(i), byte(i >> 8)}, Amount: 1, Nonce: uint64(i)}
		transfers[i] = payment.Sign(story.Genesis.ChainID(), ledger.DevKey(0))
		require.NoError(t, draft.Apply(transfers[i]))
	}
	large := story.Signers[0].Next(tip, transfers...)
	root, err := draft.Finish(large.Producer)
	require.NoError(t, err)
	story.Add(0, func(b *ledger.Block) { *b = *large; b.StateRoot, b.History = root, history })

	s := &assembly{chain: story.Chain(), id: relay.Stream{Height: 2}}
	allocated := func(bodies int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range bodies {
			s.execute(new(body), nil)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	first := allocated(1)
	require.Less(t, allocated(1000), 100*first)
}

func TestABlockWhoseParentHasLostIsForeignAndNotInvalid(t *testing.T) {
	story := storyOf(t, 2)
	lost := story.Branch(0).Add(3, func(*ledger.Block) {}).Add(1, func(*ledger.Block) {})
	synctest.Test(t, func(t *testing.T) {
		c, signed := newChecker(t, story), story.Blocks[1]
		require.NoError(t, c.chain.Hold(signed, nil))
		require.NoError(t, c.chain.Commit(signed.Hash(), story.Signed[1].Certificate))
		c.served = lost.Blocks[2]
		event, err := c.Obtain(t.Context(), tenure.Obtain{Height: 2, Hash: c.served.Hash()})
		require.NoError(t, err)
		require.Equal(t, tenure.Checked{Head: c.served.Head, Foreign: true}, event)
	})
}
