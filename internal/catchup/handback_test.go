package catchup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestASignerThatKeepsFallingBehindStaysWithTheReplayUntilItMayBeNeeded(t *testing.T) {
	for _, trusts := range []bool{true, false} {
		amongQuickBlocks(t, func(t *testing.T, w *world) {
			const interval = ledger.QuickInterval
			n := w.holder(w.honest.Grow(100), 0)
			var sent atomic.Bool
			sent.Store(true)
			n.trusts, n.streamed = trusts, func(h *ledger.Header) []ledger.Transfer {
				if !sent.Load() {
					return nil
				}
				return w.honest.Blocks[h.Height].Transfers
			}
			n.start()
			eventually(t, func() bool { return n.tracker.View().Settled })
			var top uint64
			announce := func(blocks uint64) (stays bool) {
				n.isAnnounced(w.honest, top+1, top+blocks)
				top += blocks
				synctest.Wait()
				n.reaches(top)
				return n.Charge().GoesOn
			}
			for range 1 + freeAttempts {
				require.False(t, announce(fewestLacked))
			}
			require.Equal(t, trusts, announce(fewestLacked))
			if !trusts {
				return
			}
			for _, stay := range []time.Duration{firstStay, 2 * firstStay} {
				for range stay/interval - 1 {
					time.Sleep(interval)
					require.True(t, announce(1))
				}
				time.Sleep(interval)
				synctest.Wait()
				require.Zero(t, n.Charge(), "it may have time again")
				require.True(t, announce(fewestLacked))
			}
			for range 2 { // a hostile producer sends a certificate that cannot be checked yet, and repeats the last
				n.isAnnounced(w.honest, 100, 100)
				n.isAnnounced(w.honest, top, top)
				time.Sleep(interval)
			}
			synctest.Wait()
			require.Zero(t, n.Charge(), "certificates have stopped")

			for _, block := range w.honest.Blocks[top+1:][:fewestLacked] {
				require.NoError(t, n.chain.Hold(block, nil))
			}
			require.False(t, announce(fewestLacked), "the rules have kept up with these")
			time.Sleep(attemptSpan)
			require.False(t, announce(fewestLacked))

			n.link(w.holder(w.honest, 100).respond)
			sent.Store(false)
			for range 2 + freeAttempts {
				n.isAnnounced(w.honest, top+1, top+fewestLacked)
				top += fewestLacked
				n.reaches(top)
				synctest.Wait()
				require.Zero(t, n.Charge(), "it lacked blocks, and not time")
			}
		})
	}
}
