package base_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/ledger"
)

func TestATipThatIsDatedAheadIsAsOldAsTheNodeHasKnownIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		f, _ := w.follow(vfs.NewMem())
		time.Sleep(time.Second)
		raw := simchain.Template{Parent: last(w.origin()), Time: time.Now().Add(24 * time.Hour), Bits: easyBits}.Mine()
		fork := append(w.origin(), ledger.BaseHash(raw[:80]))
		w.with(func() { w.blocks[last(fork)] = raw })
		reaches(t, f, w.show(fork))
		time.Sleep(2 * time.Second)
		require.Equal(t, 2*time.Second, f.TipAge())
	})
}
