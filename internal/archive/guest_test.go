package archive

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// guarded fails the test if the gateway b writes anywhere but in its own folder, or to the bucket's name.
func guarded(t *testing.T, in *testBucket) *testBucket {
	return &testBucket{Bucket: in, onPut: func(name string) (bool, error) {
		if name != nameObject && !strings.HasPrefix(name, "guests/"+ledger.KeyOf(ledgertest.Key("b")).String()+"/") {
			t.Errorf("the guest wrote %s", name)
		}
		return false, nil
	}}
}

func TestAGuestArchivesInItsOwnFolderWithoutHearingFromAnyListedGateway(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 1).listing("a"), newBucket()
		(&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, in, "a").settle()
		guest := s.open(t, guarded(t, in), "b").run(noPeers{})
		time.Sleep(time.Minute)
		require.Equal(t, s.last(), guest.Through())
		require.Empty(t, guest.config.Alarms.List())
		require.Empty(t, guest.emptied().settle().lost())

		require.Empty(t, s.open(t, in, "a").settle().lost(), "the listed gateway goes on as if it were alone")
		choosy := s.open(t, in, "b", func(c *Config) { c.Trust = []ledger.Key{{1}} })
		require.ErrorContains(t, choosy.drain(choosy.sealer.step), "add that key", "being listed is not enough once archive.trust is set")
	})
}

func TestAGatewayThatIsNotListedIsAGuestInTheListedOnesBucketBeforeItsFirstManifest(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 1).listing("a"), newBucket()
		listed, unlisted := s.open(t, in, "a"), s.open(t, guarded(t, in), "b")
		for _, x := range []*site{unlisted, listed} {
			x.disk.unsigned.Store(2 * SegmentBlocks)
			x.settle().disk.unsigned.Store(0)
		}
		require.Equal(t, s.last(), unlisted.settle().Through())
		require.Equal(t, s.last(), listed.settle().Through())
	})
}

func TestAGatewayThatIsNotListedIsAGuestInTheListedOnesBucketOnceItIsEmptied(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 1).listing("a"), newBucket()
		listed := s.open(t, in, "a").settle().emptied()
		emptiedAt := time.Now().Add(5 * time.Second)
		in.onPut = func(name string) (bool, error) {
			if late := time.Since(emptiedAt); name == listedObject && 0 <= late && late < 3*time.Second {
				return false, errors.New("the claim comes late")
			}
			return false, nil
		}
		listed.run(heldPeers{s, make(chan struct{})})
		time.Sleep(time.Until(emptiedAt))
		require.NoError(t, in.DeleteAll(t.Context(), ""))
		unlisted := s.open(t, guarded(t, in), "b")
		require.NoError(t, unlisted.drain(unlisted.namer.step))
		require.Equal(t, s.last(), unlisted.settle().Through())
	})
}

func TestAGatewayThatIsNotListedIsNoGuestInABucketOfItsOwn(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		tell(1, 1).listing("a").open(t, in, "b").settle().emptied().settle()
		require.Empty(t, in.named("guests/"))
	})
}

// A relisted chain lists one more gateway after a switch.
type relisted struct {
	Chain
	mu    sync.Mutex
	added ledger.Members
}

func (c *relisted) Tip() *ledger.Tip {
	c.mu.Lock()
	defer c.mu.Unlock()
	tip := c.Chain.Tip()
	tip.Settings = &ledger.Settings{Gateways: append(c.added, tip.Settings.Gateways...)}
	tip.Epoch.Number += uint64(len(c.added))
	return tip
}

func TestAGuestThatIsListedMovesItsObjectsToWhereARestoreFindsThem(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in, listing := tell(8, 1).listing("a"), newBucket(), new(relisted)
		(&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, in, "a").settle()
		x := s.open(t, in, "b", func(c *Config) { listing.Chain, c.Chain = c.Chain, listing }).run(noPeers{})
		time.Sleep(time.Minute)
		x.disk.first.Store(s.last() + 1)
		listing.mu.Lock()
		listing.added = ledger.Members{{Name: "b", Key: x.self}}
		listing.mu.Unlock()
		for range 120 {
			time.Sleep(time.Second)
			require.Empty(t, x.config.Alarms.List())
		}
		require.Empty(t, in.list(t, "guests"))
		require.Equal(t, s.last(), s.restored(t, in).Top())
		require.Empty(t, x.lost())
	})
}
