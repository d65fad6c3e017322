package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

type caughtUp struct{ *chain.Chain }

func (caughtUp) CaughtUp() bool                    { return true }
func (caughtUp) LinkBatch(uint64) ([]byte, uint64) { return nil, 0 }

// signedBucket has a chain with real certificates and accounts: five segments, a merged index, a snapshot and a tail.
func signedBucket(t *testing.T) (*chaintest.Story, *testBucket) {
	return bucketOf(t, chaintest.New(t, simchain.NewGenesis(time.Minute), 3).Grow(100).Renew().Grow(5*SegmentBlocks+10), 60)
}

// bucketOf has links up to a last final block.
func bucketOf(t *testing.T, s *chaintest.Story, final uint64) (*chaintest.Story, *testBucket) {
	blocks, in := s.Open(vfs.NewMem()), newBucket()
	keeper := New(Config{
		Options: Options{Bucket: in, Addresses: peer.NewAddressBook(s.Genesis.ChainID())}, Genesis: s.Genesis, Chain: blocks, Node: caughtUp{blocks}, Key: ledgertest.Key("a"), Alarms: alarm.NewBoard(nil, nil),
	})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = blocks.Run(ctx) })
	s.Tell(blocks, 5*SegmentBlocks-1)
	running.Go(func() { _ = keeper.Run(ctx, noPeers{}) })
	time.Sleep(time.Minute)
	s.Tell(blocks, 5*SegmentBlocks)
	time.Sleep(3 * tailInterval) // so that this block has an object of the tail to itself
	s.Tell(blocks, s.Height())
	time.Sleep(time.Minute)
	stop()
	running.Wait()
	time.Sleep(time.Minute) // for the requests that were left behind
	for batch, heights := range [][]uint64{{0, 10, 20}, {20, 30, 40}, {40, 50, final}} {
		var links linkBatch
		for i, height := range heights[1:] {
			link, err := finality.NewLink(blocks, height, heights[i])
			require.NoError(t, err)
			links = append(links, *link)
		}
		require.NoError(t, in.Put(t.Context(), batchName(uint64(batch)), codec.Encode(&links)))
	}
	return s, in
}

func TestVerifyNamesWhateverACopyLeftOutOrChanged(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := signedBucket(t)
		verify := func(deep bool, lost ...chain.Span) *Report {
			report, err := Verify(t.Context(), Options{Bucket: in, Lost: lost}, ledger.Key{}, s.Genesis, deep)
			require.NoError(t, err)
			return report
		}
		whole := verify(true)
		require.Empty(t, whole.Faults)
		require.Empty(t, whole.Notes)
		require.Equal(t, s.Height(), whole.Through)
		require.NotEmpty(t, whole.Snapshots)

		newestSnapshot := path.Join(snapshotsFolder, slices.Max(in.list(t, snapshotsFolder)))
		for _, c := range []struct {
			prefix   string
			harm     harm
			onlyDeep bool
			fault    string
		}{
			{span{1, 1}.folder() + "/manifest", gone, false, "lacks blocks 64 to 127"},
			{span{4, 1}.folder() + "/manifest", halved, false, "lacks blocks 256 to 319"},
			{span{2, 1}.folder() + "/blocks", lastByteGone, false, "lacks blocks 128 to 191"},
			{span{2, 1}.folder() + "/blocks", flipped, true, "lacks blocks 128 to 191"},
			{span{0, 1}.folder() + "/index", lastByteGone, false, "/index-"},
			{span{0, 4}.folder() + "/index", lastByteGone, false, "indexes/"},
			{span{0, 4}.folder() + "/index", func(b []byte) []byte { b[len(b)-1] ^= 1; return b }, true, "indexes/"},
			{span{0, 4}.folder() + "/manifest", gone, false, "indexes/"},
			{span{0, 4}.folder() + "/manifest", flipped, false, "indexes/"},
			{genesisObject, gone, false, genesisObject},
			{endObject, gone, false, "end is missing"},
			{endObject, halved, false, "end is missing"},
			{endObject, func(b []byte) []byte { b[0] ^= 1; return b }, false, "end is missing"},
			{addressesObject, halved, false, addressesObject},
			{tailFolder, gone, false, " to 330"},
			{tailFolder + "/000000000320", gone, false, "lacks blocks 320 to 320"},
			{tailFolder + "/000000000320", lastByteGone, false, "lacks blocks 320 to 320"},
			{tailFolder, func([]byte) []byte { return []byte{} }, false, tailFolder + "/"},
			{snapshotsFolder, halved, false, "snapshots/"},
			{newestSnapshot + "/manifest", halved, false, "/manifest"},
			{tableFolder, gone, false, ".parquet"},
			{tableFolder, lastByteGone, false, ".parquet"},
			{tableFolder, flipped, true, ".parquet"},
			{linksFolder, halved, false, "links/"},
			{linksFolder, func(b []byte) []byte { b[len(b)-1] ^= 1; return b }, false, "links/"},
		} {
			names := in.named(c.prefix)
			require.NotEmpty(t, names, c.prefix)
			name := names[len(names)-1]
			sound := in.harm(t, name, c.harm)
			require.Equal(t, c.onlyDeep, len(verify(false).Faults) == 0, name)
			require.Contains(t, strings.Join(verify(c.onlyDeep).Faults, "\n"), c.fault, name)
			require.NoError(t, in.Bucket.Put(t.Context(), name, sound))
		}

		require.NoError(t, errors.Join(in.DeleteAll(t.Context(), tableFolder), in.Delete(t.Context(), batchName(1))))
		require.Regexp(t, "links are missing.*no files for SQL", strings.Join(verify(true).Notes, " "))

		in.lose(t, 1)
		require.Empty(t, verify(true, span{1, 1}.heights()).Faults, "what has been given up is no fault")
		require.NoError(t, in.DeleteAll(t.Context(), sparesFolder))
		require.Contains(t, strings.Join(verify(false, span{1, 1}.heights()).Faults, ""), "nothing leads past the lost heads of blocks 64 to 127")
		require.Contains(t, strings.Join(verify(false, span{1, 1}.heights()).Faults, ""), "no final anchor between the lost head of block 127 and a snapshot")
		require.NoError(t, in.DeleteAll(t.Context(), snapshotsFolder))
		require.Contains(t, strings.Join(verify(false, span{1, 1}.heights()).Faults, ""), "no snapshot lies above block 127")
		require.NoError(t, in.DeleteAll(t.Context(), tailFolder))
		require.Contains(t, verify(false).Faults[0], "no tail")
		_, err := Verify(t.Context(), Options{Bucket: newBucket()}, ledger.Key{}, s.Genesis, false)
		require.ErrorIs(t, err, ErrEmpty)
	})
}

func TestVerifyDemandsTheOpeningBalancesOfANetworkThatWasFoundedOnAFile(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		s.genesis.Opening.Dev = nil
		s.live(t, in, SegmentBlocks)
		for _, harm := range []harm{gone, func([]byte) []byte { return []byte{} }} {
			sound := in.harm(t, balancesObject, harm)
			report, err := Verify(t.Context(), Options{Bucket: in}, ledger.Key{}, s.genesis, false)
			require.NoError(t, err)
			require.Contains(t, strings.Join(report.Faults, ""), balancesObject+" is missing or empty")
			require.NoError(t, in.Bucket.Put(t.Context(), balancesObject, sound))
		}
	})
}

func TestVerifyAndSetAsideSeeWhatAGuestHasWritten(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := signedBucket(t)
		guest := ledger.KeyOf(ledgertest.Key("guest"))
		blocks := s.Grow(7 * SegmentBlocks).Open(vfs.NewMem())
		s.Tell(blocks, s.Height())
		visitor := New(Config{Options: Options{Bucket: in, Trust: []ledger.Key{ledger.KeyOf(ledgertest.Key("a"))}}, Genesis: s.Genesis, Chain: blocks, Key: ledgertest.Key("guest")})
		visitor.bucket.isGuest = func() bool { return true }
		for sealing, worked := (&sealer{Archive: visitor}), true; worked; {
			var err error
			worked, err = sealing.step(t.Context())
			require.NoError(t, err)
		}
		verify := func(as ledger.Key) *Report {
			report, err := Verify(t.Context(), Options{Bucket: in}, as, s.Genesis, false)
			require.NoError(t, err)
			return report
		}
		require.Empty(t, verify(guest).Faults)
		require.EqualValues(t, 7*SegmentBlocks-1, verify(guest).Through)

		restored := New(Config{Options: Options{Bucket: in}, Genesis: s.Genesis, Chain: s.Open(vfs.NewMem()), Key: ledgertest.Key("guest"), Alarms: alarm.NewBoard(nil, nil)})
		require.NoError(t, (&tailWriter{Archive: restored}).relist(t.Context()))
		require.EqualValues(t, 7*SegmentBlocks-1, restored.Backup().Top(), "a guest that has lost its data helps a restore")

		in.harm(t, in.named(path.Join(guestFolder(guest), span{6, 1}.folder(), "blocks"))[0], gone)
		require.Contains(t, strings.Join(verify(guest).Faults, ""), "lacks blocks 384 to 447")
		require.Contains(t, strings.Join(verify(ledger.Key{}).Faults, ""), guestFolder(guest))
		require.Empty(t, verify(ledger.KeyOf(ledgertest.Key("a"))).Faults, "the host needs nothing of its guest's")

		_, err := SetAside(t.Context(), in, guest, s.Genesis, 4*SegmentBlocks)
		require.NoError(t, err)
		require.Empty(t, in.list(t, path.Join(guestFolder(guest), "segments")))
		require.Empty(t, verify(ledger.KeyOf(ledgertest.Key("a"))).Faults)
	})
}

func TestVerifyOnlyNotesThatAnEarlierReleasesBucketHasNoNoteOfItsEnd(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := signedBucket(t)
		require.NoError(t, errors.Join(in.DeleteAll(t.Context(), sparesFolder), in.Delete(t.Context(), endObject)))
		report, err := Verify(t.Context(), Options{Bucket: in}, ledger.Key{}, s.Genesis, false)
		require.NoError(t, err)
		require.Empty(t, report.Faults)
		require.Contains(t, strings.Join(report.Notes, ""), "a copy that broke off looks the same")
	})
}

func TestVerifyPassesLostHeadsOnlyIfNoSwitchWasAmongThemAndAFinalAnchorFollows(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := bucketOf(t, chaintest.New(t, simchain.NewGenesis(time.Minute), 3).Grow(100).Renew().Grow(5*SegmentBlocks+10), 200)
		faultsWithout := func(segment uint64) string {
			lost := span{segment, 1}
			for _, name := range []string{lost.manifestName(0), lost.spareName()} {
				sound := in.harm(t, name, gone)
				defer func() { require.NoError(t, in.Bucket.Put(t.Context(), name, sound)) }()
			}
			report, err := Verify(t.Context(), Options{Bucket: in, Lost: []chain.Span{lost.heights()}}, ledger.Key{}, s.Genesis, false)
			require.NoError(t, err)
			return strings.Join(report.Faults, "")
		}
		require.Empty(t, faultsWithout(2))
		require.Contains(t, faultsWithout(3), "no final anchor between the lost head of block 255")
		require.Contains(t, faultsWithout(1), "a change of signers or settings is among the lost heads of blocks 64 to 127")
	})
}
