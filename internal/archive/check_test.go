package archive

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/alarm"
)

func (b *testBucket) contents(t *testing.T, name string) []byte {
	data, err := b.Bucket.Get(t.Context(), name, 0, 1<<30)
	require.NoError(t, err)
	return data
}

// A harm returns what is left of an object, or nil if it is gone.
type harm func([]byte) []byte

func gone([]byte) []byte           { return nil }
func blank([]byte) []byte          { return []byte{} }
func halved(b []byte) []byte       { return b[:len(b)/2] }
func lastByteGone(b []byte) []byte { return b[:len(b)-1] }
func flipped(b []byte) []byte      { b[20] ^= 1; return b }

// harm returns what the object was before.
func (b *testBucket) harm(t *testing.T, name string, change harm) (sound []byte) {
	sound = b.contents(t, name)
	if left := change(bytes.Clone(sound)); left != nil {
		require.NoError(t, b.Bucket.Put(t.Context(), name, left))
	} else {
		folder, _ := b.Bucket.(bucket.Folder)
		require.NoError(t, folder.FS.Remove(folder.Dir+"/"+name))
	}
	return sound
}

// alarmLog has the site's alarms written down, since one may end before a test looks.
func (x *site) alarmLog() *bytes.Buffer {
	log := new(bytes.Buffer)
	x.config.Alarms = alarm.NewBoard(slog.New(slog.NewTextHandler(log, nil)), nil)
	return log
}

func TestAStartNoticesEachObjectThatACopyOfTheBucketLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		prefix string
		harm   harm
	}{
		"blocks":                     {span{1, 1}.folder() + "/blocks", gone},
		"blocks that are not merged": {span{4, 1}.folder() + "/blocks", gone},
		"the end of some blocks":     {span{1, 1}.folder() + "/blocks", halved},
		"an index":                   {span{1, 1}.folder() + "/index", gone},
		"the end of an index":        {span{1, 1}.folder() + "/index", lastByteGone},
		"the end of a merged index":  {span{0, 4}.folder() + "/index", lastByteGone},
		"all of a manifest":          {span{1, 1}.folder() + "/manifest", blank},
		"the end of a manifest":      {span{1, 1}.folder() + "/manifest", halved},
		"a file for SQL":             {"transfers/", gone},
	} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := tell(6, 1), newBucket()
				x := s.open(t, in, "a").settle().emptied()
				object, log := in.named(c.prefix)[0], x.alarmLog()
				sound := in.harm(t, object, c.harm)
				for x.run(s).checked(); x.config.Alarms.Raised(alarm.ArchiveDamaged); {
					time.Sleep(time.Millisecond)
				}
				require.Equal(t, sound, in.contents(t, object), "once the doctor passes")
				require.Contains(t, log.String(), alarm.ArchiveDamaged)
			})
		})
	}
}

func TestOneRoundOfTheScrubMendsEachObjectAndRaisesTheAlarmForDamage(t *testing.T) {
	olderRelease := func([]byte) []byte {
		var file bytes.Buffer
		require.NoError(t, parquet.Write(&file, []struct{ Height uint64 }{{1}}))
		return file.Bytes()
	}
	for name, c := range map[string]struct {
		prefix string
		harm   harm
		alarms bool
	}{
		"nothing":                          {"transfers/", bytes.Clone, false},
		"the newest blocks":                {span{5, 1}.folder() + "/blocks", flipped, true},
		"a part of a merged index":         {span{0, 4}.folder() + "/index", flipped, true},
		"a file for SQL that is gone":      {"transfers/", gone, true},
		"a file for SQL that is cut short": {"transfers/", halved, true},
		"a file for SQL that is changed":   {"transfers/", flipped, true},
		"the footer of a file for SQL":     {"transfers/", func(b []byte) []byte { b[len(b)-20] ^= 1; return b }, true},
		"an older release's file for SQL":  {"transfers/", olderRelease, false},
	} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := tell(6, 1), newBucket()
				x := s.open(t, in, "a").settle().emptied().settle()
				object, log := in.named(c.prefix)[0], x.alarmLog()
				sound := in.harm(t, object, c.harm)
				for range 6 {
					_ = x.scrubber.scrub(t.Context(), x.catalog.Load()) // the repairer has what it finds
				}
				x.repair(s)
				require.Equal(t, sound, in.contents(t, object))
				require.Equal(t, c.alarms, log.Len() > 0, "%s", log)
				require.Empty(t, x.config.Alarms.List())
			})
		})
	}
}

func TestABucketIsWholeOnlyAsFarAsItHasBeenLookedAtAndFoundSound(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(4, 1).open(t, in, "a").settle().emptied().settle()
		require.NoError(t, in.Put(t.Context(), in.named(span{2, 1}.folder() + "/blocks")[0], nil))
		require.Zero(t, x.WholeBelow(), "before it has looked")
		require.NoError(t, x.drain((&checker{Archive: x.Archive}).step))
		x.repair(noPeers{})
		require.EqualValues(t, 2*SegmentBlocks, x.WholeBelow())
		x.config.Lost = append(x.config.Lost, span{2, 1}.heights())
		require.EqualValues(t, 4*SegmentBlocks, x.WholeBelow())
		x.config.Lost = nil
		x.repair(x.disk.story)
		require.EqualValues(t, 4*SegmentBlocks, x.WholeBelow())
	})
}

func TestARecountFindsWhatWasLostSinceTheLastRound(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(4, 1).open(t, in, "a").settle().emptied().settle()
		counter := &checker{Archive: x.Archive}
		require.NoError(t, x.drain(counter.step))
		require.True(t, x.Recount())
		reads := in.reads.Load()
		require.NoError(t, x.drain(counter.step))
		require.Equal(t, reads, in.reads.Load(), "a fresh round is not repeated")

		time.Sleep(time.Minute)
		require.NoError(t, in.Put(t.Context(), in.named(span{1, 1}.folder() + "/blocks")[0], nil))
		counter.toured = time.Now() // the tour has passed that segment
		require.False(t, x.Recount())
		require.NoError(t, x.drain(counter.step))
		require.True(t, x.Recount())
		x.repair(noPeers{})
		require.EqualValues(t, SegmentBlocks, x.WholeBelow())
	})
}

func TestTheCheckerFindsAFileForSQLThatIsCutShort(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(4, 1).open(t, in, "a").settle().emptied().settle()
		object := in.named("transfers/")[0]
		sound := in.harm(t, object, halved)
		require.NoError(t, x.drain((&checker{Archive: x.Archive}).step))
		x.repair(noPeers{})
		require.Equal(t, sound, in.contents(t, object))
	})
}

func TestAnOutageDoesNotMakeARecountCountForLonger(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(4, 1).open(t, in, "a").settle().emptied().settle()
		counter := &checker{Archive: x.Archive}
		in.onRead = func(string, []byte) ([]byte, error) { return nil, errNobodyHasIt }
		require.Error(t, x.drain(counter.step))
		time.Sleep(time.Hour)
		in.onRead = nil
		require.NoError(t, x.drain(counter.step))
		require.False(t, x.Recount())
		require.NoError(t, x.drain(counter.step))
		require.True(t, x.Recount())
	})
}

func TestTheCheckerFindsEachLostPartOfAMergedIndex(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		before := tell(fanOut, 1).open(t, in, "a").settle()
		parts := in.named(span{0, fanOut}.folder() + "/index-")
		require.Greater(t, len(parts), 1)
		sound := map[string][]byte{}
		for i, part := range parts {
			sound[part] = in.harm(t, part, []harm{gone, lastByteGone}[i%2])
		}
		x := before.emptied().settle()
		require.NoError(t, x.drain((&checker{Archive: x.Archive}).step))
		require.True(t, x.Verdict().Checking, "the doctor would pass")
		x.repair(noPeers{})
		for _, part := range parts {
			require.Equal(t, sound[part], in.contents(t, part))
		}
		require.False(t, x.Verdict().Checking)
	})
}

func TestTheCheckerAlsoLooksAtWhatTurnsUpBeyondAGap(t *testing.T) {
	far(t, func(t *testing.T) {
		const gap, beyond = fanOut + 1, 2*fanOut + 1
		in := newBucket()
		before := tell(3*fanOut, 1).open(t, in, "a").settle()
		for _, lost := range []span{{fanOut, fanOut}, {gap, 1}, {beyond, 1}} {
			require.NoError(t, in.DeleteAll(t.Context(), lost.folder()))
		}
		x := before.restarted(before.disk.last() + 1)
		counter := &checker{Archive: x.Archive}
		require.NoError(t, x.discover(t.Context()))
		require.NoError(t, x.check())
		require.NoError(t, x.drain(counter.step))
		require.EqualValues(t, gap*SegmentBlocks-1, x.Through())

		x.disk.unsigned.Store(x.disk.last() - (gap+1)*SegmentBlocks) // or many cores would seal all the rest at once, and so check it
		x.settle().disk.unsigned.Store(0)
		x.settle().repair(x.disk.story)
		require.Equal(t, x.disk.last(), x.Through())
		require.True(t, x.Verdict().Checking, "the doctor would pass")
		require.NoError(t, x.drain(counter.step))
		x.repair(x.disk.story)
		require.False(t, x.Verdict().Checking)
		require.Empty(t, x.emptied().settle().lost())
	})
}
