package gateway

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func TestAPathLeadsFromABlockToTheHistoryOfAnyLaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for range 5 {
		w.seal()
	}
	s := w.openOn(vfs.NewMem())
	var hash ledger.Hash
	require.NoError(t, hash.UnmarshalText([]byte(as[api.Block](s.get("/v1/blocks/2")).Hash)))
	path := as[struct{ Path []ledger.Hash }](s.get("/v1/blocks/2/path?to=5")).Path
	require.NoError(t, ledger.CheckMerklePath(w.chain.Tip().History, ledger.LeafHash(hash[:]), 2, 5, path))

	require.Equal(t, api.CodeBehind, s.get("/v1/blocks/2/path?to=6").Code)
	for _, query := range []string{"", "?to=2", "?to=1", "?to=tip"} {
		require.Equal(t, api.CodeMalformed, s.get("/v1/blocks/2/path"+query).Code, query)
	}
}
