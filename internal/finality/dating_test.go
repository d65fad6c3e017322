package finality

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/ledger"
)

// severable is a base chain whose source can go away.
type severable struct {
	*base.Follower
	lostAt time.Time
}

func (s *severable) ReadAt() time.Time {
	if s.lostAt.IsZero() {
		return s.Follower.ReadAt()
	}
	return s.lostAt
}

// putInTipsTenure makes the honest story's next block one of the base tip's winner.
func (w *world) putInTipsTenure(b *ledger.Block) {
	genesis, signers := w.honest.Genesis, w.honest.Signers[0]
	if b.Turn.Base, b.Mandate = w.miner.Tip().Hash, nil; w.honest.Chain().Tip().NeedsMandate(b.Turn) {
		b.Mandate = &ledger.Mandate{Turn: b.Turn, Ranking: genesis.Ranking, Signers: signers.Set.Hash()}
		b.Mandate.Certificate = signers.Certify(genesis.ChainID(), b.Mandate.Statement())
	}
	b.Extras = b.HashExtras()
}

func TestWithoutABaseNodeAFastClockStopsNoBlocksAndExcusesNoneThatAreOld(t *testing.T) {
	const baseInterval, trust, elected, cutOff = 20 * time.Second, 2 * time.Minute, 100, 120
	steady := func(uint64) time.Duration { return time.Hour }
	for name, c := range map[string]struct {
		age     func(height uint64) time.Duration // of each block's date, by the node's clock, when it comes
		minedAt uint64                            // the node's height when it sees the base block of the election
		goesOn  bool
	}{
		"the clock is fast":                             {steady, elected - 1, true},
		"the blocks are delayed":                        {func(uint64) time.Duration { return trust + time.Minute }, 10, false},
		"the clock is fast, and the blocks are delayed": {steady, 10, false},
		"a winner held dates back, and the blocks are delayed": {func(h uint64) time.Duration {
			if h < elected+3 {
				return time.Hour
			}
			return trust + time.Minute
		}, 10, false},
		"the clock is fast, and then blocks fall behind": {func(h uint64) time.Duration {
			return time.Hour + time.Duration(max(h, cutOff)-cutOff)*time.Second
		}, elected - 1, false},
		"a winner held dates back, and then blocks fall behind": {func(h uint64) time.Duration {
			if h < elected+3 {
				return time.Hour
			}
			return time.Duration(h-elected) * time.Second
		}, elected - 1, false},
		"the dates catch up, and then blocks fall behind": {func(h uint64) time.Duration {
			if h < cutOff {
				return time.Hour
			}
			return time.Duration(h-cutOff) * time.Second
		}, elected - 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))) // which is after a test's genesis
			w := newWorldFrom(t, simchain.NewGenesis(baseInterval), nil)
			time.Sleep(time.Hour)
			source, own := &severable{Follower: w.follower}, w.honest.Open(vfs.NewMem())
			tr, err := New(Config{Genesis: w.honest.Genesis, Chain: own, Base: source, FS: vfs.NewMem(), Dir: "finality"})
			require.NoError(t, err)
			admitted := true
			for height := uint64(1); height < cutOff+150 && admitted; height++ {
				time.Sleep(own.Tip().BlockInterval())
				w.honest.Add(0, func(b *ledger.Block) {
					b.TimeMillis = uint64(time.Now().Add(-c.age(height)).UnixMilli())
					if height >= elected {
						w.putInTipsTenure(b)
					}
				})
				require.NoError(t, tr.Show(nil))
				admitted = tr.Admits(height, w.honest.Hash(height))
				require.True(t, admitted || height > cutOff, name)
				w.honest.Tell(own, height)
				require.NoError(t, tr.Show(nil))
				switch height {
				case c.minedAt:
					w.mine()
				case cutOff:
					source.lostAt = source.ReadAt()
				}
			}
			require.Equal(t, c.goesOn, admitted, name)
		})
	}
}
