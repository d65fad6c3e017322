package archive

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
)

func TestABucketThatIsSetAsideEndsBeforeTheForkAndLosesNoBlock(t *testing.T) {
	for _, fork := range []uint64{130, 3 * SegmentBlocks, 5*SegmentBlocks + 4} {
		t.Run(fmt.Sprint(fork), func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := signedBucket(t)
				_, err := SetAside(t.Context(), in, s.Genesis, 60)
				require.ErrorContains(t, err, "block 60 is final")

				losers := append(in.named(span{fork / SegmentBlocks, 1}.folder()+"/blocks"), in.named(span{4, 1}.folder()+"/blocks")...)
				in.onPut = func(name string) (bool, error) {
					if strings.HasPrefix(name, rivalsFolder+"/0") {
						return false, errors.New("the bucket is full")
					}
					return false, nil
				}
				_, err = SetAside(t.Context(), in, s.Genesis, fork)
				require.ErrorContains(t, err, "is full")
				in.onPut = nil
				moved, err := SetAside(t.Context(), in, s.Genesis, fork)
				require.NoError(t, err)
				require.Equal(t, chain.Span{First: fork, Last: s.Height()}, moved)

				report, err := Verify(t.Context(), Options{Bucket: in}, s.Genesis, true)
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
