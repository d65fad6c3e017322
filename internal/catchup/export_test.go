package catchup

import (
	"testing"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// An OldNetwork lends BenchmarkAge's network to the benchmark of a gateway, whose package imports this one.
type OldNetwork struct {
	Tip          *ledger.Tip
	SegmentRoots []ledger.Hash
	Base         base.Source
	Connect      func() *peer.Mesh
}

func NewOldNetwork(b *testing.B, days uint64) OldNetwork {
	o := newOldNetwork(b, days*blocksPerDay)
	return OldNetwork{o.tip, o.segmentRoots, simchain.NewClient(o.baseURL, "gateway"), o.servers}
}

const PeerRoundTrip = peerRoundTrip

var LiveHeapBytes = liveHeapBytes
