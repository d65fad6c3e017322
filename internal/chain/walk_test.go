package chain

import (
	"errors"
	"flag"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var walks = flag.Uint64("walks", 3, "how many seeds of snapshots, installs and faults to play")

// fetchSome takes each piece by chance, after a garbled reply, and finishes if that leaves none missing.
func (s *story) fetchSome(t *testing.T, c, peer *Chain, height uint64, random *rand.Rand) error {
	if err := c.AddHeads(s.signed[c.Tip().Height+1 : height+1]); err != nil {
		return err
	}
	in, err := c.BeginInstall(height)
	if err != nil {
		return err
	}
	defer in.Abort()
	for _, index := range random.Perm(2)[:random.IntN(3)] {
		for _, garbled := range []bool{true, false} {
			reply, err := peer.SnapshotDifference(height, uint32(index), in.Summary(uint32(index)))
			require.NoError(t, err)
			if garbled {
				reply[random.IntN(len(reply))>>random.IntN(20)] ^= 1 << random.IntN(8)
			}
			if err = in.Put(uint32(index), reply); err != nil && (!garbled || !errors.Is(err, ErrInvalid)) {
				return err
			}
		}
	}
	if len(in.Missing()) > 0 {
		return nil
	}
	return in.Finish()
}

// Snapshots and unfinished installs share one file of keys, so each could spoil what another relies on.
func TestNoMixOfSnapshotsInstallsAndPowerCutsLosesABlock(t *testing.T) {
	if testing.Short() {
		t.Skip("loads many snapshots")
	}
	s := wideStory(t)
	early, late := s.tell(t, s.open(t, vfs.NewMem()), 2*wideEvery), s.tell(t, s.open(t, vfs.NewMem()), 3*wideEvery)
	for seed := range *walks {
		random, disk := rand.New(rand.NewPCG(seed, 8)), vfs.NewCrashableMem()
		for shown := uint64(0); shown < 3*wideEvery; {
			var writesLeft atomic.Int64
			writesLeft.Store(1 << 30)
			c := s.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writesLeft.Add(-1) < 0 {
					return syscall.ENOSPC
				}
				return nil
			})))
			require.GreaterOrEqual(t, c.Tip().Height, shown, "seed %d", seed)
			require.Equal(t, s.accounts[c.Tip().Height], watchedAccounts(c), "seed %d", seed)
			var err error
			for tip := c.Tip().Height; !errors.Is(err, syscall.ENOSPC) && tip < 3*wideEvery; tip = c.Tip().Height {
				c.SetFinal(tip)
				writesLeft.Store(1 << 30)
				next, peer := tip/wideEvery*wideEvery+wideEvery, []*Chain{early, early, late}[random.IntN(3)]
				offered := peer.Snapshots()[random.IntN(2)].Height
				if offered <= tip || random.IntN(3) == 0 {
					s.tell(t, c, next-1)
					writesLeft.Store(random.Int64N(40))
					err = s.step(c)
				} else {
					writesLeft.Store(random.Int64N(50))
					err = s.fetchSome(t, c, peer, offered, random)
				}
				require.True(t, err == nil || errors.Is(err, syscall.ENOSPC), "seed %d: %v", seed, err)
			}
			shown = c.Tip().Height
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			_ = c.Close() // its disk is full
		}
		c := s.open(t, disk)
		require.Equal(t, s.accounts[3*wideEvery], watchedAccounts(c), "seed %d", seed)
		require.NoError(t, c.Close())
	}
}
