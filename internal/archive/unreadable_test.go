package archive

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// errHangs has a checkingServer give no answer for as long as a reader waits.
var errHangs = errors.New("it hangs")

const (
	largeReadBytes = 100
	// verdictDelay is how long a checkingServer takes to say that it cannot read an object.
	verdictDelay = 13 * time.Second
)

// A checkingServer fails to read some objects until they are replaced, and says so only after a reader has given up.
type checkingServer struct {
	*testBucket
	bad          sync.Map // the error, by name
	refusesPuts  atomic.Bool
	refusesProbe atomic.Bool
	crawls       atomic.Bool // no read of largeReadBytes ends in time, of any object
}

func (s *checkingServer) Put(ctx context.Context, name string, data []byte) error {
	if s.refusesPuts.Load() {
		return errors.New("no disk takes it")
	}
	s.bad.Delete(name)
	return s.testBucket.Put(ctx, name, data)
}

func (s *checkingServer) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == probeObject && s.refusesProbe.Load() {
		return nil, bucket.ErrUnreadable
	}
	bad, _ := s.bad.Load(name)
	err, _ := bad.(error)
	if errors.Is(err, errHangs) || s.crawls.Load() && length >= largeReadBytes {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if err != nil {
		time.Sleep(verdictDelay)
		return nil, err
	}
	return s.testBucket.Get(ctx, name, offset, length)
}

func TestAnObjectThatAServerCannotReadIsMended(t *testing.T) {
	t.Run("the newest manifest, at a restart", func(t *testing.T) {
		restartWithBadManifest(t, bucket.ErrUnreadable, 5*time.Minute)
	})
	t.Run("old blocks, after one reader that did not wait", func(t *testing.T) {
		far(t, func(t *testing.T) {
			x, in, name := serverWithBadBlocks(t, bucket.ErrUnreadable)
			x.repairer.peers = x.disk.story
			x.examineFor(time.Minute)
			require.NoError(t, x.drain(x.repairer.step))
			_, bad := in.bad.Load(name)
			require.False(t, bad, "it was not written again")
			require.Empty(t, x.lost())
		})
	})
}

func restartWithBadManifest(t *testing.T, failure error, mendedWithin time.Duration) {
	far(t, func(t *testing.T) {
		s, in := tell(7, 41), &checkingServer{testBucket: newBucket()}
		before := (&story{s.genesis, s.blocks[:5*SegmentBlocks+1]}).open(t, in, "a").settle()
		in.bad.Store(span{4, 1}.manifestName(0), failure)
		before.disk.story = s
		x := before.restarted(5 * SegmentBlocks).run(s)
		time.Sleep(mendedWithin)
		require.Equal(t, s.last(), x.Through())
		require.Empty(t, x.lost())
		require.Empty(t, x.config.Alarms.List())
	})
}

func TestAnObjectOnWhichAServerHangsForEverIsMended(t *testing.T) {
	for name, failure := range map[string]error{"it times out": context.DeadlineExceeded, "it never answers": errHangs, "it cuts its reply short": io.ErrUnexpectedEOF} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				x, in, name := serverWithBadBlocks(t, failure)
				x.run(x.disk.story)
				time.Sleep(10 * time.Minute)
				_, bad := in.bad.Load(name)
				require.False(t, bad, "it was not written again")
			})
		})
	}
	t.Run("the newest manifest, at a restart", func(t *testing.T) { restartWithBadManifest(t, errHangs, 15*time.Minute) })
}

// The checker reads only the end of such a file.
func TestAFileForSQLOnWhichAServerHangsIsMendedThoughOnlyItsEndWasRead(t *testing.T) {
	far(t, func(t *testing.T) {
		in := &checkingServer{testBucket: newBucket()}
		x := tell(fanOut, 42).open(t, in, "a").settle().emptied().settle()
		name := in.named("transfers/")[0]
		in.bad.Store(name, errHangs)
		require.ErrorIs(t, x.drain((&checker{Archive: x.Archive}).step), context.DeadlineExceeded)
		x.examineFor(10 * time.Minute)
		x.repair(noPeers{})
		_, bad := in.bad.Load(name)
		require.False(t, bad, "it was not written again")
	})
}

// A hangingFile keeps every read of one object for good, until that is replaced.
type hangingFile struct {
	*testBucket
	names sync.Map
	reads atomic.Int64
	end   <-chan struct{}
}

func (f *hangingFile) Put(ctx context.Context, name string, data []byte) error {
	f.names.Delete(name)
	return f.testBucket.Put(ctx, name, data)
}

func (f *hangingFile) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if _, hangs := f.names.Load(name); hangs {
		f.reads.Add(1)
		<-f.end
	}
	return f.testBucket.Get(ctx, name, offset, length)
}

func TestOneHangingFileCostsOnlyItsSegmentAndIsWrittenAgain(t *testing.T) {
	far(t, func(t *testing.T) {
		in := &hangingFile{testBucket: newBucket(), end: t.Context().Done()}
		x := tell(2, 42).open(t, in, "a").settle().emptied().settle()
		name := in.named(span{1, 1}.folder() + "/blocks")[0]
		in.names.Store(name, true)
		x.run(x.disk.story)
		for range 1200 {
			go func() { _, _ = x.get(t.Context(), name, 0, 1) }()
		}
		time.Sleep(time.Minute)
		require.Equal(t, []uint64{1}, x.lost())
		time.Sleep(10 * time.Minute)
		require.Empty(t, x.lost())
		require.Empty(t, x.config.Alarms.List())
		require.LessOrEqual(t, in.reads.Load(), int64(32))
	})
}

func TestABucketThatIsTooSlowForLargeReadsIsNotDamaged(t *testing.T) {
	far(t, func(t *testing.T) {
		in := &checkingServer{testBucket: newBucket()}
		x := tell(2, 42).open(t, in, "a").settle().emptied().settle()
		name := in.named(span{1, 1}.folder() + "/blocks")[0]
		in.crawls.Store(true)
		for began := time.Now(); time.Since(began) < time.Hour; x.examineFor(time.Second) {
			_, err := x.get(t.Context(), name, 0, largeReadBytes)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Empty(t, x.table.findings)
	})
}

func TestTheSoundPartOfAnObjectThatCountsAsLostIsStillRead(t *testing.T) {
	far(t, func(t *testing.T) {
		x, in, name := serverWithBadBlocks(t, bucket.ErrUnreadable)
		x.examineFor(time.Minute)
		_, err := x.get(t.Context(), name, 1, 1)
		require.ErrorIs(t, err, ErrDamaged, "the server fails that part too")
		// That read was left behind at its deadline, and no other of the object is made until it has returned.
		time.Sleep(verdictDelay)
		in.bad.Delete(name) // as if it failed only on the first byte
		_, err = x.get(t.Context(), name, 0, 2)
		require.ErrorIs(t, err, ErrDamaged)
		_, err = x.get(t.Context(), name, 1, 1)
		require.NoError(t, err)
	})
}

func TestASlowOrFailingBucketIsNotDamaged(t *testing.T) {
	for name, c := range map[string]struct {
		err                       error
		refusesPuts, refusesProbe bool
		lasts                     time.Duration
	}{
		"too busy for one object":         {err: errors.New("slow down"), lasts: time.Hour},
		"one object hangs for some while": {err: errHangs, lasts: 4 * time.Minute},
		"it hangs, and takes nothing":     {err: errHangs, refusesPuts: true, lasts: time.Hour},
		"down, but for what is cached":    {err: bucket.ErrUnreadable, refusesPuts: true, lasts: time.Hour},
		"every read fails":                {err: bucket.ErrUnreadable, refusesProbe: true, lasts: time.Hour},
		"one object fails for some while": {err: bucket.ErrUnreadable, lasts: 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				x, in, name := serverWithBadBlocks(t, c.err)
				require.True(t, x.bucketWorks(t.Context()))
				in.refusesPuts.Store(c.refusesPuts)
				in.refusesProbe.Store(c.refusesProbe)
				for began := time.Now(); time.Since(began) < c.lasts; {
					x.examineFor(time.Second)
					_, err := x.get(t.Context(), name, 0, 1)
					require.NotErrorIs(t, err, ErrDamaged)
				}
				require.Empty(t, x.table.findings)
			})
		})
	}
}

func TestAnObjectThatIsNeverGivenForWhateverReasonRaisesAnAlarm(t *testing.T) {
	far(t, func(t *testing.T) {
		x, in, name := serverWithBadBlocks(t, errors.New("slow down"))
		x.examineFor(time.Minute)
		require.True(t, x.failedReads.hasDoubt())
		require.Empty(t, x.config.Alarms.List())
		x.examineFor(stalledPatience)
		require.Len(t, x.config.Alarms.List(), 1)
		require.Contains(t, x.config.Alarms.List()[0].Detail, name)
		in.bad.Delete(name)
		x.examineFor(time.Minute)
		require.Empty(t, x.config.Alarms.List())
		require.False(t, x.failedReads.hasDoubt())
	})
}

func TestAnObjectThatCanBeReadAgainIsNoLongerLost(t *testing.T) {
	far(t, func(t *testing.T) {
		x, in, name := serverWithBadBlocks(t, bucket.ErrUnreadable)
		x.examineFor(time.Minute)
		_, err := x.get(t.Context(), name, 0, 1)
		require.ErrorIs(t, err, ErrDamaged)
		in.bad.Delete(name)
		x.examineFor(time.Minute)
		require.Empty(t, x.lost())
	})
}

// serverWithBadBlocks returns a gateway with an empty disk, which has once waited a second for an object in vain.
func serverWithBadBlocks(t *testing.T, failure error) (x *site, in *checkingServer, name string) {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the requests that were left behind
	in = &checkingServer{testBucket: newBucket()}
	x = tell(2, 42).open(t, in, "a").settle().emptied().settle()
	name = in.named(span{1, 1}.folder() + "/blocks")[0]
	in.bad.Store(name, failure)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := x.get(ctx, name, 0, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	return x, in, name
}

func (x *site) examineFor(duration time.Duration) {
	for began := time.Now(); time.Since(began) < duration; time.Sleep(idleInterval) {
		require.NoError(x.t, x.drain(x.examine))
	}
}
