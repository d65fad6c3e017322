package runs

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger/codec"
)

// boundedObjects fails a test that reads more than a directory's worth at once.
type boundedObjects struct {
	bucket.Bucket
	t *testing.T
}

func (o boundedObjects) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	require.LessOrEqual(o.t, length, int64(maxDirectoryBytes))
	return o.Bucket.Get(ctx, name, offset, length)
}

func newStore(t *testing.T) *Store {
	return NewStore(boundedObjects{bucket.Folder{FS: vfs.NewMem(), Dir: "runs"}, t}, Sizes{PageEntries: 4, PartPages: 8}, 4)
}

func TestMergedRunsGiveWhatASortedListWould(t *testing.T) {
	s, random := newStore(t), rand.New(rand.NewPCG(1, 0))
	var all []Entry
	inputs := make([]Run, 4)
	for i := range inputs {
		inputs[i] = Run{Span: chain.Span{First: uint64(10 * i)}, Prefix: string(rune('a' + i))}
		var entries []Entry
		for n := range 200 * i { // a few keys have many places
			key := random.Uint64N(kindsEnd) >> (random.IntN(2) * 49)
			entries = append(entries, Entry{key, chain.At(inputs[i].First+random.Uint64N(10), n)})
		}
		all = append(all, entries...)
		require.NoError(t, s.Write(t.Context(), &inputs[i], sorted(entries[:len(entries)/3]), nil, sorted(entries[len(entries)/3:])))
	}
	slices.SortFunc(all, Compare)
	merged := Merge{Run: Run{Prefix: "merged"}}
	for !merged.Done() {
		require.NoError(t, s.Advance(t.Context(), &merged, inputs))
	}
	for round := range 500 {
		from := random.IntN(len(all))
		to, limit, backward := from+random.IntN(len(all)-from), 1+random.IntN(100), round%2 == 0
		got, err := s.Collect(t.Context(), merged.Run, all[from], all[to], limit, backward)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(got), min(limit, to-from))
		require.Less(t, len(got), limit+4*s.PageEntries)
		if backward {
			from = to - len(got)
		}
		require.True(t, from+len(got) <= to && slices.Equal(all[from:from+len(got)], got))
	}
}

func TestAMergeLeavesNoneOfItsInputsInMemory(t *testing.T) {
	s, inputs, merged := newStore(t), []Run{{Prefix: "a"}, {Prefix: "b"}}, Merge{}
	for i := range inputs {
		require.NoError(t, s.Write(t.Context(), &inputs[i], []Entry{{1, chain.At(1, i)}}))
	}
	for !merged.Done() {
		require.NoError(t, s.Advance(t.Context(), &merged, inputs))
	}
	require.Len(t, merged.Parts, 1)
	require.Zero(t, s.directories.Len())
}

func TestEveryReadIsCheckedAgainstItsRun(t *testing.T) {
	s, run := newStore(t), Run{}
	require.NoError(t, s.Write(t.Context(), &run, []Entry{{1, chain.At(1, 0)}, {2, chain.At(1, 1)}}))
	require.NoError(t, s.Verify(t.Context(), run, 0))
	name := run.Object(run.Parts[0])
	object, err := s.objects.Get(t.Context(), name, 0, 1000)
	require.NoError(t, err)
	flipped := func(at int) []byte {
		changed := slices.Clone(object)
		changed[at] ^= 2
		return changed
	}
	for what, changed := range map[string][]byte{"its directory": flipped(10), "a page": flipped(len(object) - 1), "its end": object[:len(object)-1]} {
		require.NoError(t, s.objects.Put(t.Context(), name, changed))
		require.Equal(t, &DamageError{run, 0}, s.Verify(t.Context(), run, 0), what)
	}
	run.Prefix = "missing"
	require.Equal(t, &DamageError{run, 0}, s.Verify(t.Context(), run, 0))
}

func TestARunThatIsBelievedCannotCauseALargeReadOrAPanic(t *testing.T) {
	s := newStore(t)
	for what, d := range map[string]directory{
		"a huge directory": {}, "a huge page": {{end: 1 << 31}}, "pages that go back": {{end: 2}, {end: 1}},
		"a page that is cut short": {{end: 1, hash: sha256.Sum256([]byte{0x80})}},
	} {
		encoded := codec.Encode(&d)
		run := Run{Parts: []Part{{Directory: sha256.Sum256(encoded), DirectoryBytes: uint32(len(encoded))}}}
		if len(d) == 0 {
			run.Parts[0].DirectoryBytes = 1 << 31
		}
		require.NoError(t, s.objects.Put(t.Context(), run.Object(run.Parts[0]), append(encoded, 0x80, 0)))
		require.Equal(t, &DamageError{run, 0}, s.Verify(t.Context(), run, 0), what)
	}
}

func FuzzPageOfARun(f *testing.F) {
	low, high := Entry{1, 0}, Entry{9, 0}
	f.Add(appendPage(nil, 64, []Entry{{0, chain.At(64, 1)}, {5, chain.At(70, 2)}, {5, chain.At(71, 0)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := readPage(nil, 64, data, low, high)
		for _, e := range entries {
			require.True(t, !e.less(low) && e.less(high))
		}
	})
}

// blocksOfEntries are those of 14 s of a country's quick blocks, which fill an index's memory.
func blocksOfEntries() (lists [][]Entry) {
	for height := range uint64(140) {
		entries := make([]Entry, 15_000)
		for i := range entries {
			entries[i] = Entry{rand.Uint64N(kindsEnd), chain.At(height+1, i)}
		}
		lists = append(lists, sorted(entries))
	}
	return lists
}

type discarded struct{ Objects }

func (discarded) Put(context.Context, string, []byte) error { return nil }

func BenchmarkWrite(b *testing.B) {
	s, lists := NewStore(discarded{}, Sizes{PageEntries: 512, PartPages: 1024}, 1), blocksOfEntries()
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, s.Write(b.Context(), new(Run), lists...))
	}
}

func TestWritingARunMakesLittleGarbage(t *testing.T) {
	const entriesBytes = 140 * 15_000 * 16
	s, lists := NewStore(discarded{}, Sizes{PageEntries: 512, PartPages: 1024}, 1), blocksOfEntries()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, s.Write(t.Context(), new(Run), lists...))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3*entriesBytes))
}
