package blocks

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func TestAnAssemblyOnlyGathersChunksWhileAReplayComesFirst(t *testing.T) {
	story := storyOf(t, 4)
	block := story.Blocks[1]
	for _, isReplayed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, free, checked := newChecker(t, story), make(chan struct{}), 0
			c.sources.Yield = func(context.Context, uint64) { <-free }
			c.sources.Unchecked = func(all []ledger.Transfer) []ledger.Transfer {
				checked += len(all)
				return all
			}
			c.stream(block, Payload(false, block.Transfers))
			events := make(chan tenure.Event)
			go func() {
				proposal := &tenure.Proposal{Mandate: ledger.Mandate{Turn: block.Turn}, Head: block.Head, Chunks: 1}
				event, _ := c.Obtain(t.Context(), tenure.Obtain{Height: 1, Hash: block.Hash(), Streamed: proposal})
				events <- event
			}()
			time.Sleep(time.Minute)
			require.Equal(t, block.Transfers, c.Streamed(&block.Header))
			if isReplayed {
				story.Tell(c.chain, 1)
			}
			close(free)
			event := <-events
			synctest.Wait()
			require.Equal(t, isReplayed, event == nil)
			require.Equal(t, isReplayed, checked == 0)
			require.Zero(t, c.fetches)
		})
	}
}

func TestAReplayWaitsForAStreamOnlyWhileItsChunksAreOnTheirWay(t *testing.T) {
	story := storyOf(t, 1, 4, 1)
	earlier, block, later := story.Blocks[1], story.Blocks[2], story.Blocks[3]
	const step = streamGrace / 3
	for name, c := range map[string]struct {
		dribbled        *ledger.Block
		queued, wholeAt time.Duration
		waits           time.Duration
	}{
		"nothing comes":          {wholeAt: time.Hour},
		"later blocks come":      {dribbled: later, wholeAt: time.Hour},
		"earlier blocks come":    {dribbled: earlier, wholeAt: 5 * step, waits: 5 * step},
		"a producer dribbles":    {dribbled: block, wholeAt: time.Hour, waits: chunkTimeout},
		"the tip is too low":     {queued: 2 * time.Second, wholeAt: 2 * time.Second, waits: 2 * time.Second},
		"its parcels are let go": {queued: 2*streamGrace - step, wholeAt: time.Hour, waits: 2 * streamGrace},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, began := newChecker(t, story), time.Now()
			n.sources.Queued = func(relay.Stream) bool { return time.Since(began) < c.queued }
			go func() {
				for ; time.Since(began) < c.wholeAt; time.Sleep(step) {
					if t.Context().Err() != nil {
						return
					} else if c.dribbled != nil {
						n.stream(c.dribbled, Payload(false, nil))
					}
				}
				n.stream(block, Payload(false, block.Transfers))
			}()
			t.Cleanup(func() { time.Sleep(step) })
			synctest.Wait()
			n.AwaitStream(t.Context(), &block.Header)
			require.Equal(t, c.waits, time.Since(began), name)
		})
	}
}

func TestChecksThatWaitForAReplayTakeNoSlot(t *testing.T) {
	story := storyOf(t, 3)
	synctest.Test(t, func(t *testing.T) {
		free := make(chan struct{})
		s := &assembly{chain: story.Open(vfs.NewMem()), id: relay.Stream{Height: 1}}
		s.ctx, s.abandon = context.WithCancel(t.Context())
		s.yield = func(context.Context, uint64) bool {
			<-free
			return true
		}
		b := &body{worked: story.Blocks[1].Transfers}
		s.checkUpTo(b, 3, 1, false)
		synctest.Wait()
		taken := len(checkers)
		s.abandon()
		close(free)
		b.checks.Wait()
		require.Zero(t, taken)
	})
}
