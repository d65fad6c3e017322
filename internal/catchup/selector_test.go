package catchup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeerThatOnlyLackedAnAnswerIsAskedBeforeOneThatWastedTime(t *testing.T) {
	t.Parallel()
	odds := func(rest time.Duration) float64 { return candidate{share: 1, rest: rest}.promise() }
	require.Greater(t, odds(0), 100*odds(restAfterLacking))
	require.Greater(t, odds(restAfterLacking), 100*odds(restAfterFailing))
}

// No block is announced, so the node finds each batch by a probe. Every liar may waste one.
func TestAProvenLiarIsNotProbedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const liars, last = 4, 12
		w := newWorld(t, 2)
		n, honest := w.holder(w.honest.Grow(last), 1), w.holder(w.honest, 1)
		n.link(honest.respond)
		for range liars {
			n.link(babble)
		}
		n.start()
		betweenProbes := time.Second + w.honest.Genesis.BlockInterval()
		for height := uint64(2); height <= last; height++ {
			w.honest.Tell(honest.chain, height)
			n.catchesUp(height, (liars+2)*betweenProbes)
		}
		require.LessOrEqual(t, n.asked(kindHeads), liars+last)
	})
}
