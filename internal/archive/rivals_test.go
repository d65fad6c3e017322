package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

func TestABucketThatIsSetAsideEndsBeforeTheForkAndLosesNoBlock(t *testing.T) {
	for _, fork := range []uint64{130, 3 * SegmentBlocks, 5*SegmentBlocks + 4} {
		t.Run(fmt.Sprint(fork), func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := signedBucket(t)
				_, err := SetAside(t.Context(), in, ledger.Key{}, s.Genesis, 60)
				require.ErrorContains(t, err, "block 60 is final")

				losers := append(in.named(span{fork / SegmentBlocks, 1}.folder()+"/blocks"), in.named(span{4, 1}.folder()+"/blocks")...)
				in.onPut = func(name string) (bool, error) {
					if strings.HasPrefix(name, rivalsFolder+"/0") {
						return false, errors.New("the bucket is full")
					}
					return false, nil
				}
				_, err = SetAside(t.Context(), in, ledger.Key{}, s.Genesis, fork)
				require.ErrorContains(t, err, "is full")
				in.onPut = nil
				moved, err := SetAside(t.Context(), in, ledger.Key{}, s.Genesis, fork)
				require.NoError(t, err)
				require.Equal(t, chain.Span{First: fork, Last: s.Height()}, moved)

				report, err := Verify(t.Context(), Options{Bucket: in}, ledger.Key{}, s.Genesis, true)
				require.NoError(t, err)
				require.Empty(t, report.Faults)
				b := NewBackup(in, s.Genesis).refreshed(t)
				require.Equal(t, fork-1, b.Reached())
				for _, snapshot := range b.Snapshots() {
					require.Less(t, snapshot.Height, fork)
				}
				files := 0
				for _, day := range in.list(t, tableFolder) {
					files += len(in.list(t, tableFolder+"/"+day))
				}
				require.EqualValues(t, fork/SegmentBlocks, files)
				require.Equal(t, fork > 4*SegmentBlocks, len(in.list(t, indexesFolder)) > 0)
				for _, name := range losers {
					require.Equal(t, fork < 5*SegmentBlocks, len(in.named(rivalsFolder+"/"+name)) > 0, name)
				}
				require.NotEmpty(t, in.named(rivalsFolder+"/0"), "the loser's tail is kept")
			})
		})
	}
}

// A guardedBucket allows only the deletes that a gateway needs.
type guardedBucket struct{ *testBucket }

func mayDelete(name string) error {
	if top, _, _ := strings.Cut(name, "/"); !slices.Contains([]string{indexesFolder, tailFolder, snapshotsFolder, guestsFolder}, top) {
		return errors.New("access denied")
	}
	return nil
}

func (b guardedBucket) Delete(ctx context.Context, name string) error {
	if err := mayDelete(name); err != nil {
		return err
	}
	return b.testBucket.Delete(ctx, name)
}

func (b guardedBucket) DeleteAll(ctx context.Context, folder string) error {
	if err := mayDelete(folder); err != nil {
		return err
	}
	return b.testBucket.DeleteAll(ctx, folder)
}

func TestAChainIsSetAsideWithTheRightsThatAGatewayHas(t *testing.T) {
	far(t, func(t *testing.T) {
		const fork = 2 * SegmentBlocks
		s, in := signedBucket(t)
		for range 2 {
			_, err := SetAside(t.Context(), guardedBucket{in}, ledger.Key{}, s.Genesis, fork)
			require.NoError(t, err)
		}
		report, err := Verify(t.Context(), Options{Bucket: in}, ledger.Key{}, s.Genesis, true)
		require.NoError(t, err)
		require.Empty(t, report.Faults)
		require.NoError(t, in.DeleteAll(t.Context(), tailFolder))
		b := NewBackup(in, s.Genesis).refreshed(t)
		require.EqualValues(t, fork-1, b.Top())
		require.Equal(t, make([]*ledger.Signed, 3*SegmentBlocks), b.Heads(t.Context(), chain.Span{First: fork, Last: 5*SegmentBlocks - 1}))

		var rows int
		for _, name := range in.named(tableFolder) {
			file, err := in.Get(t.Context(), name, 0, 1<<20)
			require.NoError(t, err)
			found, err := parquet.Read[row](bytes.NewReader(file), int64(len(file)))
			require.NoError(t, err)
			rows += len(found)
		}
		require.Equal(t, fork-1, rows, "each block has one transfer")
	})
}
