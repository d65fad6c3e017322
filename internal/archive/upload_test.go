package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var errFull = errors.New("the bucket is full")

func refusing(part string) *testBucket {
	in := newBucket()
	in.onPut = func(name string) (bool, error) {
		if strings.Contains(name, part) {
			return false, errFull
		}
		return false, nil
	}
	return in
}

func TestASegmentHasNoManifestUnlessEveryUploadSucceeded(t *testing.T) {
	far(t, func(t *testing.T) {
		lastDay := tell(1, 1).blocks[SegmentBlocks-1].Time().UTC().Format(time.DateOnly)
		for _, part := range []string{"/blocks-", ".parquet", lastDay} {
			in := refusing(part)
			_, err := tell(1, 1).open(t, in, "a").sealFromDisk(t.Context(), 0)
			require.ErrorIs(t, err, errFull, part)
			time.Sleep(time.Minute)
			require.Empty(t, in.named(span{0, 1}.folder()+"/manifest"), part)
		}
	})
}

func TestNoFileForSQLIsWrittenAfterOneThatFailed(t *testing.T) {
	far(t, func(t *testing.T) {
		in := refusing("first")
		table := tell(1, 1).open(t, in, "a").newParquetWriter()
		require.NoError(t, table.put(t.Context(), "transfers/first", []byte{1}))
		require.ErrorIs(t, table.put(t.Context(), "transfers/last", []byte{1}), errFull)
		require.ErrorIs(t, table.finish(), errFull)
		require.Empty(t, in.named("transfers/"), "the last file would pass for all of them")
	})
}
