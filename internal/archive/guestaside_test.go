package archive

import (
	"errors"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAGuestsSparesDoNotMakeVerifyDemandANoteOfTheEnd(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := signedBucket(t)
		guest, spare := ledger.KeyOf(ledgertest.Key("guest")), span{1, 1}.spareName()
		data, err := in.Get(t.Context(), spare, 0, 1<<20)
		require.NoError(t, err)
		require.NoError(t, in.Put(t.Context(), path.Join(guestFolder(guest), spare), data))
		require.NoError(t, errors.Join(in.DeleteAll(t.Context(), sparesFolder), in.Delete(t.Context(), endObject)))
		for _, as := range []ledger.Key{{}, guest} {
			report, err := Verify(t.Context(), Options{Bucket: in}, as, s.Genesis, false)
			require.NoError(t, err)
			require.Empty(t, report.Faults)
		}
	})
}

func TestAGuestThatKnowsNoRivalAnswersOnlyForItsOwnBlocks(t *testing.T) {
	far(t, func(t *testing.T) {
		const fork = SegmentBlocks + 10
		s, in, guest := tell(4, 1).listing("a"), newBucket(), ledger.KeyOf(ledgertest.Key("b"))
		upTo := func(segments int) *story { return &story{s.genesis, s.blocks[:segments*SegmentBlocks+1]} }
		upTo(1).open(t, in, "a").settle()
		upTo(2).open(t, guarded(t, in), "b").settle()
		s.open(t, in, "a").settle()
		mayHoldLoser := func(rivals ...ledger.Anchor) bool {
			holds, err := MayHoldLoser(t.Context(), in, guest, s.genesis, 0, rivals)
			require.NoError(t, err)
			return holds
		}
		require.True(t, mayHoldLoser())

		moved, err := SetAside(t.Context(), in, guest, s.genesis, fork)
		require.NoError(t, err)
		require.EqualValues(t, 2*SegmentBlocks-1, moved.Last)
		require.False(t, mayHoldLoser())
		require.True(t, mayHoldLoser(ledger.Anchor{Height: fork, Hash: ledger.Hash{1}}), "the keeper's blocks are not the winner's")
	})
}

func TestAGuestThatHasWrittenNothingLeavesItsKeepersBlocksAlone(t *testing.T) {
	if knownbug.Expect(t, "it moved the keeper's blocks") {
		return
	}
	far(t, func(t *testing.T) {
		s, in := tell(2, 1).listing("a"), newBucket()
		s.open(t, in, "a").settle()
		s.open(t, guarded(t, in), "b").settle()
		_, _ = SetAside(t.Context(), in, ledger.KeyOf(ledgertest.Key("b")), s.genesis, 10) // a refusal would do
		require.Equal(t, s.last(), s.restored(t, in).Top(), "it moved the keeper's blocks")
	})
}
