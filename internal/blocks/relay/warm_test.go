package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	warmedSigners   = 10
	quickChunkBytes = 100 << 10
)

// withAStandby has the one gateway stand in for a producer that does not lead.
func withAStandby(t *testing.T, interval time.Duration, test func(t *testing.T, f *flow, standby *node)) {
	flowing(t, shape{signers: warmedSigners, gateways: 1, weight: equal, blockInterval: interval}, quickChunkBytes, func(t *testing.T, f *flow) {
		standby := f.nodes[warmedSigners]
		go func() { _ = standby.KeepWarm(t.Context()) }()
		test(t, f, standby)
	})
}

// padsDuring plays blocks for a time, and returns what a node sent meanwhile.
func (f *flow) padsDuring(span time.Duration, n *node) (bytes int) {
	before := n.spent()
	f.play(int(span / f.interval))
	return n.spent() - before
}

func TestAProducerOnStandbyOpensItsLinksOnceForEachLoad(t *testing.T) {
	withAStandby(t, 100*time.Millisecond, func(t *testing.T, f *flow, standby *node) {
		code := CodeOf(f.signers)
		second := 10 * quickChunkBytes * code.pieces() / code.needed
		require.InEpsilon(t, second, f.padsDuring(3*time.Second, standby), 0.25)
		require.Zero(t, f.padsDuring(3*time.Second, standby))

		standby.Cool(f.nodes[0].key)
		require.InEpsilon(t, second/warmedSigners, f.padsDuring(2*time.Second, standby), 0.25)

		f.chunkBytes *= 3
		require.Greater(t, f.padsDuring(4*time.Second, standby), 2*second)
	})
}

func TestNobodyPadsLinksForSlowBlocksOrWhileItLeads(t *testing.T) {
	withAStandby(t, time.Second, func(t *testing.T, f *flow, standby *node) {
		f.chunkBytes *= 3
		require.Zero(t, f.padsDuring(4*time.Second, standby))
	})
	withAStandby(t, 100*time.Millisecond, func(t *testing.T, f *flow, _ *node) {
		f.producer.warm(1 << 20)
		require.Zero(t, f.producer.spent())
	})
}
