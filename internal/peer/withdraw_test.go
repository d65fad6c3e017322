package peer_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/peer"
)

const junkOutlasts = "junk that was withdrawn has delayed the next turn's frames"

func TestJunkInSmallSocketsDoesNotOutlastItsTurn(t *testing.T) {
	withdrawJunk(t, func() { wan.Simulated().LimitUnsent() })
}

func TestJunkInLargeSocketsDoesNotOutlastItsTurn(t *testing.T) {
	if knownbug.Expect(t, junkOutlasts) {
		return
	}
	withdrawJunk(t, func() {})
}

// withdrawJunk plays a heavy signer with 100 Mbit/s, which passes on its parcels of three full blocks of a hostile
// producer's junk, and withdraws them as the turn ends. The next producer's parcels must then arrive within a second.
func withdrawJunk(t *testing.T, shapeLinks func()) {
	const members, parcels, parcelBytes = 18, 256, 48 << 10
	playStar(t, 100, slices.Repeat([]uint64{1}, members), func(t *testing.T, s *star) {
		shapeLinks()
		junk := make([]byte, parcelBytes)
		binary.BigEndian.PutUint64(junk, math.MaxInt64) // so that it counts as no frame's delay
		for range parcels {
			for _, to := range s.callers {
				s.server.Send(to.key, peer.Bulk, junk)
			}
		}
		time.Sleep(time.Second)
		s.server.Withdraw(peer.Bulk, func([]byte) bool { return true })
		for _, to := range s.callers {
			s.server.Send(to.key, peer.Bulk, binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())))
		}
		time.Sleep(time.Minute)
		for _, to := range s.callers {
			require.Positive(t, to.slowestFrame.Load(), "a frame never came")
			require.Less(t, time.Duration(to.slowestFrame.Load()), time.Second, junkOutlasts)
		}
	})
}
