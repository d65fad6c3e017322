package chain

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// commitGroup saves the next few blocks ahead, and commits them.
func (s *story) commitGroup(c *Chain, count uint64) error {
	first := c.Tip().Height + 1
	var certificates []ledger.Certificate
	for _, signed := range s.signed[first : first+count] {
		certificates = append(certificates, signed.Certificate)
	}
	err := c.SaveAhead(s.blocks[first:first+count], certificates)
	for height := first; height < first+count && err == nil; height++ {
		err = c.Commit(s.blocks[height].Hash(), s.signed[height].Certificate)
	}
	return err
}

func TestAGroupOfBlocksTakesOneSyncsTime(t *testing.T) {
	s := theStory(t)
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		sync := func() {
			if slow.Load() {
				time.Sleep(time.Second)
			}
		}
		var announced uint64
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
				sync()
			}
			return nil
		}))
		c := s.tell(t, s.open(t, disk, func(config *Config) {
			config.BeforeTip = func(height uint64) error {
				if height > announced {
					announced = height
					sync()
				}
				return nil
			}
		}), 1)
		require.False(t, c.SyncsAreSlow())
		slow.Store(true)
		began := time.Now()
		require.True(t, s.tell(t, c, 2).SyncsAreSlow())
		require.Equal(t, 2*time.Second, time.Since(began), "one block takes a sync for its body, and one for all else")

		began = time.Now()
		require.NoError(t, s.commitGroup(c, 12))
		require.Equal(t, time.Second, time.Since(began))
		require.Equal(t, c.Tip().Height, announced)
		s.requireTrue(t, c)
	})
}

func TestATipWaitsForBothItsHeadAndItsAnnouncement(t *testing.T) {
	s := theStory(t)
	for _, last := range []string{"head", "announcement"} {
		synctest.Test(t, func(t *testing.T) {
			var holds atomic.Bool
			released, saved := make(chan struct{}), vfs.NewCrashableMem()
			release := sync.OnceFunc(func() { close(released) })
			defer release()
			write := func(what string) error {
				if what == last && holds.Load() {
					<-released
				}
				return nil
			}
			disk := errorfs.Wrap(saved, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) && strings.Contains(op.Path, "heads") {
					return write("head")
				}
				return nil
			}))
			c := s.tell(t, s.open(t, disk, func(config *Config) {
				config.BeforeTip = func(uint64) error { return write("announcement") }
			}), 1)
			holds.Store(true)
			committed := make(chan error, 1)
			go func() { committed <- s.step(c) }()
			synctest.Wait()
			require.EqualValues(t, 1, c.Tip().Height, "it was shown before its %s was saved", last)

			release()
			require.NoError(t, <-committed)
			require.EqualValues(t, 2, c.Tip().Height)
			require.EqualValues(t, 2, reached(t, s.open(t, saved.CrashClone(vfs.CrashCloneCfg{}))).Height)
		})
	}
}

func TestATipIsNotShownIfItsAnnouncementFails(t *testing.T) {
	s, full := theStory(t), errors.New("the disk is full")
	c := s.open(t, vfs.NewMem(), func(config *Config) {
		config.BeforeTip = func(height uint64) error { return map[uint64]error{2: full}[height] }
	})
	require.ErrorIs(t, s.step(s.tell(t, c, 1)), full)
	require.EqualValues(t, 1, c.Tip().Height)
}

func TestAPowerLossInAGroupCommitLosesNoCommittedBlock(t *testing.T) {
	s := theStory(t)
	s.atEveryCall(t, vfs.NewCrashableMem(), func(c *Chain) (err error) {
		for c.Tip().Height < 12 && err == nil {
			err = s.commitGroup(c, 4)
		}
		return err
	})
}
