package succession

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A teller is a signer that has one switch block, and counts the switches that it is offered.
type teller struct {
	answers
	block         ledger.Signed
	depth, offers atomic.Uint64
	asked         atomic.Uint64
}

func (s *teller) Serve(_ context.Context, _ ledger.Key, request []byte) ([]byte, error) {
	if binary.BigEndian.Uint64(request[len(request)-8:]) != 1 {
		return nil, nil
	}
	defer s.asked.Add(1)
	return codec.Encode(&catchup.SwitchBlock{Signed: s.block, Depth: s.depth.Load()}), nil
}

func (s *teller) Receive(_ ledger.Key, frame []byte) {
	if frame[0] == frames.Switch {
		s.offers.Add(1)
	}
}

func TestTheSignersTellAndTakeSwitchesWithNoGateway(t *testing.T) {
	signers, claim := ledgertest.NewSigners(0, 75, 25), must(ports.Find(2))
	defer claim.Close()
	for i := range signers.Set.Signers {
		signers.Set.Signers[i].Address = claim.Address(i)
	}
	g := signers.Genesis()
	head := signers.Next(g.Tip()).Head
	signers.SwitchTo(g.ChainID(), &head, nil)
	honest, liar := &teller{block: signers.Sign(g.ChainID(), head)}, &teller{block: signers.Sign(ledger.Hash{1}, head)}
	liar.depth.Store(100)
	for i, s := range []*teller{honest, liar} {
		mesh := must(peer.Listen(peer.Config{ChainID: g.ChainID(), Key: signers.Keys[i], Listen: claim.Address(i)}, s))
		defer mesh.Close()
	}
	direct := Direct{Genesis: g}
	switches := must(direct.Switches(t.Context()))
	require.True(t, slices.EqualFunc(switches, []ledger.Signed{honest.block}, func(a, b ledger.Signed) bool {
		return a.Certificate.Signature == b.Certificate.Signature
	}))
	for honest.offers.Load() == 0 {
		require.NoError(t, direct.Offer(t.Context(), head.Switch))
	}

	final, asked := make(chan error), honest.asked.Load()
	go func() { final <- direct.AwaitFinal(t.Context(), 1) }()
	require.Eventually(t, func() bool { return honest.asked.Load() >= asked+3 }, time.Minute, 10*time.Millisecond, "it took the liar's word")
	honest.depth.Store(ledger.FinalDepth + 1)
	require.NoError(t, <-final)
}
