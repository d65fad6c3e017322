package seaweed

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

func TestAFolderIsABucket(t *testing.T) {
	checkBucket(t, bucket.Folder{FS: vfs.Default, Dir: t.TempDir()})
}

func TestARealS3ServerIsABucket(t *testing.T) {
	if testing.Short() || os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip("SeaweedFS takes long to build; set QUILLWAY_REQUIRE_TOOLS")
	}
	server, err := Start(t.Context(), t.TempDir(), "")
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Stop()) }()
	b, err := bucket.OpenS3("s3://history/a/prefix" + server.URL[len("s3://history"):])
	require.NoError(t, err)
	checkBucket(t, b)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	b, err = bucket.OpenS3(server.URL)
	require.NoError(t, err)
	_, err = b.Get(t.Context(), "ready", 0, 1)
	require.Error(t, err)
	require.NotErrorIs(t, err, bucket.ErrMissing, "a refusal says nothing of what is there")
}

func checkBucket(t *testing.T, b bucket.Bucket) {
	ctx := t.Context()
	for _, name := range []string{"top/one/x", "top/one/x", "top/one/y", "top/one=two/x"} {
		require.NoError(t, b.Put(ctx, name, []byte("0123456789")))
	}
	for _, c := range []struct {
		offset, length int64
		want           string
	}{{0, 1, "0"}, {2, 3, "234"}, {8, 1 << 30, "89"}, {10, 1, ""}} {
		data, err := b.Get(ctx, "top/one/x", c.offset, c.length)
		require.NoError(t, err)
		require.Equal(t, c.want, string(data))
	}
	names, err := b.List(ctx, "top")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"one", "one=two"}, names)

	require.NoError(t, errors.Join(b.Put(ctx, "top/z", []byte("012")), b.Put(ctx, "top/gone", []byte("0")), b.Delete(ctx, "top/gone"), b.Delete(ctx, "top/never")))
	sizes, err := b.Sizes(ctx, "top")
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"z": 3}, sizes)

	require.NoError(t, b.DeleteAll(ctx, "top/one"))
	_, err = b.Get(ctx, "top/one/y", 0, 1)
	require.ErrorIs(t, err, bucket.ErrMissing)
	_, err = b.Get(ctx, "top/one=two/x", 0, 1)
	require.NoError(t, err)
	names, err = b.List(ctx, "nowhere")
	require.NoError(t, err)
	require.Empty(t, names)
}
