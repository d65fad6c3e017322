package history

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
)

func TestOneDeadKeeperStopsNoHistory(t *testing.T) {
	if knownbug.Expect(t, string(chain.NotLent)) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t)
		_, err := wholeHistory(l.readerWith(silent, lending(l.keeper)), false)
		require.NoError(t, err)
	})
}
