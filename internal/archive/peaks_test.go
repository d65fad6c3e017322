package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestTheScrubWritesLostPeaksAgain(t *testing.T) {
	far(t, func(t *testing.T) {
		const switchAt = 11
		in := newBucket()
		x := chainOf(1, func(s *story, b *ledger.Block) {
			if b.TransferRoot = ledger.TransferRoot(nil); b.Height == switchAt {
				ledgertest.NewSigners(0, 1).SwitchTo(s.genesis.ChainID(), &b.Head, ledgertest.NewSigners(1, 1).Set)
			}
		}).open(t, in, "a").settle()
		written, err := in.Get(t.Context(), peaksName(switchAt), 0, 1024)
		require.NoError(t, err)
		require.NoError(t, in.DeleteAll(t.Context(), "switches"))
		require.NoError(t, x.scrubber.scrub(t.Context(), x.catalog.Load()))
		mended, err := in.Get(t.Context(), peaksName(switchAt), 0, 1024)
		require.NoError(t, err)
		require.Equal(t, written, mended)
	})
}
