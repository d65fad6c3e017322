package chaintest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// Jump gives an empty chain the last snapshot that was due at another, which must not be running. Unless skipTo
// is 0, the empty chain skips the heads below it.
func Jump(t testing.TB, empty, from *chain.Chain, skipTo, snapshot uint64) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stopped := make(chan error, 1)
	go func() { stopped <- from.Run(ctx) }()
	require.Eventually(t, func() bool { return len(from.Snapshots()) > 0 }, time.Minute, time.Millisecond)
	stop()
	require.NoError(t, <-stopped)

	heads := func(heights ...uint64) (list []*ledger.Signed) {
		for _, height := range heights {
			signed, err := from.Signed(height)
			require.NoError(t, err)
			list = append(list, signed)
		}
		return list
	}
	if skipTo > 0 {
		peaks, err := from.ProveHistory(skipTo, skipTo+1)
		require.NoError(t, err)
		slices.Reverse(peaks)
		switches := slices.DeleteFunc(from.Switches(), func(height uint64) bool { return height >= skipTo })
		require.NoError(t, empty.SkipTo(heads(append(switches, skipTo)...), peaks))
	}
	for height := skipTo + 1; height <= snapshot; height++ {
		require.NoError(t, empty.AddHeads(heads(height)))
	}
	install, err := empty.BeginInstall(snapshot)
	require.NoError(t, err)
	for missing := install.Missing(); len(missing) > 0; missing = install.Missing() {
		piece, err := from.SnapshotPiece(snapshot, missing[0])
		require.NoError(t, err)
		require.NoError(t, install.Put(missing[0], piece))
	}
	require.NoError(t, install.Finish())
}
