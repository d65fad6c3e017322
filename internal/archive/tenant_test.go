package archive

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// answeringPeers have no blocks, but say which bucket they use.
type answeringPeers struct {
	noPeers
	name func() ledger.Hash
}

func (p answeringPeers) BucketOf(context.Context, ledger.Key) (ledger.Hash, bool) {
	return p.name(), true
}

func TestAGatewayThatIsNotListedArchivesIntoACopyOfAListedOnesBucket(t *testing.T) {
	far(t, func(t *testing.T) {
		s, copied := tell(8, 1).listing("a"), newBucket()
		(&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, copied, "a").settle()
		partner := s.open(t, copied, "b")
		partner.disk.unsigned.Store(2 * SegmentBlocks)
		partner.run(answeringPeers{name: func() ledger.Hash { return ledger.Hash{1} }})
		for second := range 120 {
			if second == 60 { // its operator copies the bucket again
				require.NoError(t, copied.Put(t.Context(), listedObject, []byte{claimMade}))
			}
			time.Sleep(time.Second)
			require.Empty(t, partner.config.Alarms.List())
		}
		partner.disk.unsigned.Store(0)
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

func TestAnUnclaimedBucketIsNoCopyUntilTheListedGatewaysNameOthers(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 1).listing("a"), newBucket()
		listed := (&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, in, "a").settle()
		requireKeepsOut := func(x *site) {
			time.Sleep(2 * time.Minute)
			require.Equal(t, listed.Through(), x.Through())
			require.Contains(t, x.config.Alarms.List()[0].Detail, "the listed gateway a has not said")
		}
		requireKeepsOut(s.open(t, in, "b").run(noPeers{}))

		x, moves := s.open(t, in, "c"), time.Now().Add(3*time.Minute)
		requireKeepsOut(x.run(answeringPeers{name: func() ledger.Hash {
			if time.Now().After(moves) {
				return ledger.Hash{1}
			}
			name, _, _ := x.Custody(s.last(), 0)
			return name
		}}))
		time.Sleep(2 * time.Minute)
		require.Equal(t, s.last(), x.Through())
		require.Empty(t, x.config.Alarms.List())
	})
}
