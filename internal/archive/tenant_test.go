package archive

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewayThatIsNotListedArchivesIntoACopyOfAListedOnesBucket(t *testing.T) {
	far(t, func(t *testing.T) {
		s, copied := tell(8, 1).listing("a"), newBucket()
		(&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, copied, "a").settle()
		partner := s.open(t, copied, "b")
		partner.disk.notFinal.Store(2 * SegmentBlocks)
		partner.run(noPeers{})
		for second := range 120 {
			if second == 60 { // its operator copies the bucket again
				require.NoError(t, copied.Put(t.Context(), listedObject, []byte{claimMade}))
			}
			time.Sleep(time.Second)
			require.Empty(t, partner.config.Alarms.List())
		}
		partner.disk.notFinal.Store(0)
		time.Sleep(time.Minute)
		require.Equal(t, s.last(), partner.Through())
		require.Empty(t, partner.lost())
	})
}

func TestAGatewayThatIsNotListedKeepsOutOfASharedBucketEvenWhileTheListedOneIsAway(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 1).listing("a"), newBucket()
		listed := (&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, in, "a").settle()
		running, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		go func() { _ = listed.Run(running, noPeers{}) }()
		time.Sleep(30 * time.Second)
		for range 2 {
			unlisted := s.open(t, in, "b").run(noPeers{})
			time.Sleep(5 * time.Minute)
			require.Equal(t, listed.Through(), unlisted.Through())
			require.Contains(t, unlisted.config.Alarms.List()[0].Detail, "have it listed")
		}
	})
}
