package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// listing has the story's settings list some gateways.
func (s *story) listing(names ...string) *story {
	for _, name := range names {
		s.genesis.Settings.Gateways = append(s.genesis.Settings.Gateways, ledger.Member{Name: name, Key: ledger.KeyOf(ledgertest.Key(name))})
	}
	return s
}

// forge signs another index in place of a span's. The lie is given the true entries, and returns those of each part.
func (x *site) forge(s span, lie func([]runs.Entry) [][]runs.Entry) {
	m, err := x.readManifest(x.t.Context(), s, 0)
	require.NoError(x.t, err)
	entries, err := x.collect(x.t.Context(), m, runs.Entry{}, runs.End, runs.Unlimited, false)
	require.NoError(x.t, err)
	m.parts, m.sound = nil, true
	for _, part := range lie(entries) {
		p, err := x.indexes.WritePart(x.t.Context(), m.index(), part)
		require.NoError(x.t, err)
		m.parts = append(m.parts, p)
	}
	require.NoError(x.t, x.writeManifest(x.t.Context(), m))
}

// hidden is the transfer that liars leave out.
var hidden = chain.At(7, 3)

func withoutHidden(entries []runs.Entry) [][]runs.Entry {
	return [][]runs.Entry{slices.DeleteFunc(slices.Clone(entries), func(e runs.Entry) bool { return e.Place == hidden })}
}

// tellsOfHidden reports whether the archive gives the hidden transfer and its sender's history. It fails if the
// archive denies the transfer, or leaves it out.
func (x *site) tellsOfHidden() bool {
	x.t.Helper()
	found, findErr := x.find(x.disk.id(hidden))
	require.False(x.t, found == nil && findErr == nil, "it denies a transfer that was paid")
	sender := x.disk.blocks[hidden.Height()].Transfers[hidden.Position()].From()
	places, err := x.pageThrough(chain.Query{Account: sender, Low: chain.At(1, 0), High: chain.At(x.disk.last()+1, 0), Limit: 1000})
	require.True(x.t, err != nil || slices.Contains(places, hidden), "it leaves a transfer out of a history")
	return findErr == nil && err == nil
}

func (x *site) logged() *strings.Builder {
	log := new(strings.Builder)
	x.log = slog.New(slog.NewTextHandler(log, nil))
	return log
}

// outlivesTheLie looks at the archive's answers after each step that it takes, until it has made the index again.
func (x *site) outlivesTheLie() {
	x.t.Helper()
	log := x.logged()
	require.NoError(x.t, x.drain(x.sealer.step))
	for range 3 {
		for worked := true; worked; {
			require.NoError(x.t, x.drain(x.merger.step))
			x.tellsOfHidden()
			worked, _ = x.auditor.step(x.t.Context())
		}
		x.repair(noPeers{})
	}
	require.True(x.t, x.tellsOfHidden())
	require.Contains(x.t, log.String(), "does not match its blocks")
	require.Equal(x.t, 1, x.Indexes())
	require.Empty(x.t, x.config.Alarms.List())
}

func TestAListedGatewaysFalseIndexNeverHidesATransferAndIsMadeAgain(t *testing.T) {
	for name, lie := range map[string]func([]runs.Entry) [][]runs.Entry{
		"left out": withoutHidden,
		"no index": func([]runs.Entry) [][]runs.Entry { return nil },
		"given another place": func(entries []runs.Entry) [][]runs.Entry {
			for i := range entries {
				if entries[i].Place == hidden {
					entries[i].Place = chain.At(7, 520)
				}
			}
			slices.SortFunc(entries, runs.Compare)
			return [][]runs.Entry{slices.Compact(entries)}
		},
		"parts out of order": func(entries []runs.Entry) [][]runs.Entry {
			return append(withoutHidden(entries), slices.DeleteFunc(entries, func(e runs.Entry) bool { return e.Place != hidden }))
		},
		"entries out of order": func(entries []runs.Entry) [][]runs.Entry {
			return [][]runs.Entry{append(withoutHidden(entries)[0], slices.DeleteFunc(entries, func(e runs.Entry) bool { return e.Place != hidden })...)}
		},
	} {
		for _, forged := range []span{{0, 1}, {0, 4}} {
			t.Run(name+" in "+forged.folder(), func(t *testing.T) {
				far(t, func(t *testing.T) {
					s, in := tell(4, 1).listing("honest", "liar"), newBucket()
					liar := s.open(t, in, "liar")
					require.NoError(t, liar.drain(liar.sealer.step))
					if forged.count > 1 {
						liar.settle()
					}
					liar.forge(forged, lie)
					s.open(t, in, "honest").emptied().outlivesTheLie()
				})
			})
		}
	}
}

func TestAManifestCannotHideTheStartOfATrueIndex(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1).listing("honest", "liar"), newBucket()
		liar := s.open(t, in, "liar").settle()
		liar.forge(span{0, 4}, func(entries []runs.Entry) [][]runs.Entry { return [][]runs.Entry{entries} })
		m, err := liar.readManifest(t.Context(), span{0, 4}, 0)
		require.NoError(t, err)
		m.parts[0].First.Key = runs.AnyTenure
		require.NoError(t, liar.writeManifest(t.Context(), m))
		s.open(t, in, "honest").emptied().outlivesTheLie()
	})
}

func TestAnEndorsementHoldsOnlyForTheIndexThatWasEndorsed(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1).listing("honest", "liar"), newBucket()
		honest := s.open(t, in, "honest").settle()
		s.open(t, in, "liar").forge(span{0, 4}, withoutHidden)
		require.True(t, honest.tellsOfHidden())
		honest.emptied().outlivesTheLie()
	})
}

// Earlier releases merged and signed whatever a listed gateway had written.
func TestAGatewaysOwnSignatureDoesNotMakeAMergedIndexSound(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(4, 1).open(t, newBucket(), "honest").settle()
		x.forge(span{0, 4}, withoutHidden)
		require.NoError(t, x.withdraw(t.Context(), span{0, 4}))
		x.emptied().outlivesTheLie()
	})
}

func TestAnotherGatewaysIndexFindsTransfersAtOnceAndIsAuditedOnlyOnce(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1).listing("a", "b"), newBucket()
		s.open(t, in, "a").settle()
		x := s.open(t, in, "b").emptied()
		require.NoError(t, x.drain(x.sealer.step))
		require.Empty(t, x.lost())
		_, err := x.find(ledger.Hash{})
		require.ErrorIs(t, err, chain.NotAudited)
		require.Equal(t, chain.Coverage{{First: 0, Last: s.last()}}, x.Unaudited())

		log := x.logged()
		require.True(t, x.settle().tellsOfHidden())
		require.Empty(t, log.String())
		for _, name := range []string{"a", "b"} {
			x = s.open(t, in, name).emptied()
			require.NoError(t, x.drain(x.sealer.step))
			require.True(t, x.tellsOfHidden(), "%s, on an empty disk", name)
		}
	})
}

func TestABucketThatTakesNoWritesIsStillAudited(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 1).listing("a", "b"), newBucket()
		(&story{s.genesis, s.blocks[:4*SegmentBlocks+1]}).open(t, in, "a").settle()
		unmerged := s.open(t, in, "a")
		require.NoError(t, unmerged.drain(unmerged.sealer.step))
		in.onPut = func(string) (bool, error) { return false, errors.New("it is full") }
		x := s.open(t, in, "b").emptied().run(noPeers{})
		time.Sleep(time.Minute)
		require.True(t, x.tellsOfHidden())
	})
}

func TestAnIndexOverAHoleThatCannotBeAuditedCostsOnlyTheHole(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1).listing("a", "b"), newBucket()
		writer := s.open(t, in, "a").settle()
		require.NoError(t, in.DeleteAll(t.Context(), span{2, 1}.folder()))
		x := s.open(t, in, "b").emptied().run(noPeers{})
		time.Sleep(time.Minute)
		places, err := x.pageThrough(chain.Query{Account: account(0), Low: chain.At(1, 0), High: chain.At(s.last()+1, 0), Limit: 1000})
		require.Equal(t, &chain.Missing{Span: span{2, 1}.heights(), Cause: chain.Sought}, err)
		require.NotEmpty(t, places)
		require.Equal(t, []uint64{2}, x.lost())
		require.Equal(t, []uint64{2}, writer.lost(), "the index is still there for the gateway that made it")
	})
}

func TestAGatewayKeepsItsSoundIndexesUntilItHasMergedThemItself(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(16, 1).listing("slow", "quick"), newBucket()
		slow := (&story{s.genesis, s.blocks[:12*SegmentBlocks+1]}).open(t, in, "slow").settle()
		sweep := func(x *site) (left int) {
			x.merger.swept = time.Time{}
			names, err := x.settle().bucket.List(t.Context(), indexesFolder)
			require.NoError(t, err)
			return len(names)
		}
		require.Equal(t, 1+3, sweep(s.open(t, in, "quick").settle()))

		slow.disk.story, slow.sealer.discovered = s, time.Time{}
		require.NoError(t, slow.drain(slow.sealer.step))
		for _, step := range []func(context.Context) (bool, error){slow.auditor.step, slow.merger.step} {
			for worked := true; worked; worked, _ = step(t.Context()) {
				_, err := slow.Find(t.Context(), ledger.Hash{0x80}, 0, 12*SegmentBlocks-1)
				require.NoError(t, err)
			}
		}
		require.Equal(t, 1, sweep(slow), "the last to leave an index deletes it")
	})
}

func TestSegmentsThatAreLostUnderAMergedIndexAreNoticedWithoutTheScrub(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(20, 1), newBucket()
		x := s.open(t, in, "a").settle().emptied().settle()
		require.NoError(t, in.DeleteAll(t.Context(), span{17, 1}.folder()))
		require.True(t, x.Verdict().Checking)
		for x.run(noPeers{}); x.Verdict().Checking; {
			time.Sleep(time.Millisecond)
		}
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveDamaged))

		require.NoError(t, in.DeleteAll(t.Context(), span{5, 1}.folder()))
		time.Sleep(scrubInterval / 2)
		require.ElementsMatch(t, []item{segmentItem(5), segmentItem(17)}, x.damaged(), "while it runs")
	})
}

// BenchmarkAudit times the audit of a merged index against blocks that only the bucket has. The bucket is in memory.
func BenchmarkAudit(b *testing.B) {
	const blockTransfers = 4000
	s, in := tellWith(4, 1, blockTransfers).listing("a", "b"), bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}
	s.open(b, in, "a", func(c *Config) { c.NoParquet = true }).withFullPages().settle()
	for b.Loop() {
		x := s.open(b, in, "b").emptied().withFullPages().settle()
		require.Empty(b, x.Unaudited())
		require.NoError(b, x.withdraw(b.Context(), span{0, 4}))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(s.places(nil))), "ns/transfer")
}

func (x *site) withFullPages() *site {
	x.indexes.Sizes = indexSizes
	return x
}
