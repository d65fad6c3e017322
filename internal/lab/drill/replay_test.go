package drill

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// fixChance does, under internal/lab/replay, what that program's runtime cannot: it seeds keys and tags, and collects
// garbage only at moments of simulated time in which nothing else happens.
func fixChance(t *testing.T, seed uint64) {
	if os.Getenv("QUILLWAY_REPLAY") == "" {
		return
	}
	cryptotest.SetGlobalRandom(t, seed)
	debug.SetMemoryLimit(math.MaxInt64)
	debug.SetGCPercent(-1)
	go func() {
		for wait.For(t.Context(), 4*time.Second+7) {
			runtime.GC()
		}
	}()
}
