package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheWideCheckIsNeverUsedAgainOnceTheLibraryHasOverruledIt(t *testing.T) {
	defer SetWideCheck(true)
	require.False(t, overrule(false))
	require.False(t, wideOff.Load(), "a forgery must not turn it off")
	require.True(t, overrule(true))
	require.True(t, wideOff.Load())
	require.False(t, UsesWideCheck())
}
