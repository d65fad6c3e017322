package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

type headlessPeers struct{ emptyPeers }

func (headlessPeers) FetchHeads(context.Context, uint64, uint64, func([]ledger.Signed) bool) ([]ledger.Signed, error) {
	return nil, chain.ErrPruned
}

// A tendedBucket is one at which an archive's tasks are at work.
type tendedBucket struct {
	*moodyBucket
	stop func()
}

func (b *tendedBucket) tend(s *site) {
	ctx, cancel := context.WithCancel(context.WithValue(s.t.Context(), backgroundKey{}, true))
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(s.t, s.archive.Run(ctx, headlessPeers{})) })
	b.stop = func() {
		cancel()
		running.Wait()
	}
	s.t.Cleanup(b.stop)
}

// skipping replaces the gateway of stillIndexed as an old network's is replaced: the new one skips the old
// heads, takes a snapshot, and has only the bucket for what came before.
func skipping(t *testing.T) (s *site, in *tendedBucket, paid []ledger.Transfer) {
	const skipTo, snapshot = 150, 3 * archive.SegmentBlocks
	old, shared, paid := stillIndexed(t)
	w := old.world
	w.eventually(func() bool {
		return old.archive.Through() == snapshot-1 && slices.ContainsFunc(old.blocks.Snapshots(), func(s chain.Snapshot) bool { return s.Height == snapshot })
	})
	heads := func(heights ...uint64) (list []*ledger.Signed) {
		for _, height := range heights {
			signed, err := w.chain.Signed(height)
			require.NoError(t, err)
			list = append(list, signed)
		}
		return list
	}
	disk := vfs.NewMem()
	c := w.openChain(disk)
	peaks, err := w.chain.ProveHistory(skipTo, skipTo+1)
	require.NoError(t, err)
	slices.Reverse(peaks)
	require.NoError(t, c.SkipTo(heads(append(w.chain.Switches(), skipTo)...), peaks))
	for height := uint64(skipTo + 1); height <= snapshot; height++ {
		require.NoError(t, c.AddHeads(heads(height)))
	}
	install, err := c.BeginInstall(snapshot)
	require.NoError(t, err)
	for missing := install.Missing(); len(missing) > 0; missing = install.Missing() {
		piece, err := old.blocks.SnapshotPiece(snapshot, missing[0])
		require.NoError(t, err)
		require.NoError(t, install.Put(missing[0], piece))
	}
	require.NoError(t, install.Finish())
	skipped, err := w.chain.Block(snapshot)
	require.NoError(t, err)
	require.NoError(t, c.FillGap(skipped))
	require.NoError(t, c.Close())
	shared.stopKeeper() // or it would mend what a test takes from the bucket

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	s = w.openWith(disk, func(p *parts) {
		p.blocks.CloseGap(chain.Span{First: snapshot, Last: snapshot})
		p.archive = archive.New(archive.Config{
			Options: archive.Options{Bucket: shared, WindowBytes: 1}, Genesis: w.genesis, Chain: p.blocks, Key: ledgertest.Key("gateway"), Alarms: p.alarms,
		})
		running.Go(func() { // in place of its peers, who judge old anchors for it by their links
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				for _, want := range p.tracker.View().Wanted {
					assert.NoError(t, p.tracker.ShowLinks(old.tracker.Links(want.BaseHeight, 100, 1<<20)))
				}
			}
		})
	})
	in = &tendedBucket{moodyBucket: shared}
	in.tend(s)
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	w.eventually(func() bool { return s.archive.Through() == snapshot-1 })
	return s.settle(), in, paid
}

// loseSecondSegment loses blocks 64 to 127 with their heads. The signers changed in block 101, and block 90 was anchored.
// Their index stays, as it does once it has been merged.
func (s *site) loseSecondSegment(in *tendedBucket) {
	in.stop() // or a repair might save the heads from the archive's memory
	folder := fmt.Sprintf("segments/%012d", archive.SegmentBlocks)
	names, err := in.List(s.t.Context(), folder)
	require.NoError(s.t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "index-") }) {
		require.NoError(s.t, in.DeleteAll(s.t.Context(), folder+"/"+name))
	}
	s.archive.Forget()
	in.tend(s)
	s.eventually(func() bool { return s.get("/v1/blocks/70?transfers=true").Hole != nil })
	_, err = s.archive.Signed(s.t.Context(), 70)
	require.ErrorAs(s.t, err, new(*chain.Missing), "the heads are lost too")
}

func TestASegmentThatIsLostWithItsHeadsCostsNoProofOfAnEarlierBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a far bucket")
	}
	t.Parallel()
	s, in, paid := skipping(t)
	s.loseSecondSegment(in)
	for _, height := range []int{5, archive.SegmentBlocks - 1} {
		receipt, err := ledger.ParseReceipt(unhex(t, as[api.Receipt](s.about(paid[height-1], "/receipt")).Receipt))
		require.NoError(t, err)
		proven, err := receipt.Verify(s.genesis)
		require.NoError(t, err)
		require.Equal(t, api.Final, proven.Claimed())
		require.NotEmpty(t, as[api.Block](s.get(fmt.Sprint("/v1/blocks/", height, "?proof=true"))).Proof)
	}
	receipts := "/v1/accounts/" + key(1).String() + "/receipts?incoming=true&from_height="
	for _, status := range []string{"&status=confirmed", "&status=final"} {
		var blocks int
		for from := uint64(1); from < archive.SegmentBlocks; {
			reply := as[api.Bundle](s.get(fmt.Sprint(receipts, from, status)))
			bundle, err := ledger.ParseBundle(unhex(t, reply.Bundle))
			require.NoError(t, err)
			proven, err := ledger.NewVerifier(s.genesis).Bundle(bundle)
			require.NoError(t, err)
			blocks, from = blocks+len(proven), reply.NextHeight
		}
		require.Equal(t, archive.SegmentBlocks-1, blocks)
	}
}

// Incoming goes on after a hole that it is told of, so a reply that names one must have nothing to give before it.
func TestABundleNamesNoHoleThatOnlyAProofMeets(t *testing.T) {
	t.Parallel()
	s, in, _ := skipping(t)
	s.loseSecondSegment(in)
	require.NoError(t, in.Put(t.Context(), fmt.Sprintf("switches/%012d", 101), make([]byte, 3*len(ledger.Hash{}))))
	refusal := s.get("/v1/accounts/" + key(1).String() + "/receipts?from_height=1")
	require.Equal(t, api.CodeUnavailable, refusal.Code, "the peaks before the switch are false")
	require.Nil(t, refusal.Hole)
}

func TestASegmentThatIsLostWithItsIndexTooHidesNoPaymentBesideIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a far bucket")
	}
	t.Parallel()
	s, in, paid := skipping(t)
	in.stop()
	require.NoError(t, in.DeleteAll(t.Context(), fmt.Sprintf("segments/%012d", archive.SegmentBlocks)))
	s.loseSecondSegment(in)
	history := "/v1/accounts/" + key(1).String() + "/transfers?limit=1000&order="
	// Block 101 has no payment.
	for order, want := range map[string]int{"oldest": archive.SegmentBlocks - 1, "newest": len(paid) - (2*archive.SegmentBlocks - 2)} {
		var got int
		a := s.get(history + order)
		for ; a.Code == ""; a = s.get(history + order + "&cursor=" + as[api.History](a).Next) {
			require.NotEmpty(t, as[api.History](a).Next)
			got += len(as[api.History](a).Transfers)
		}
		require.Equal(t, want, got, "%s first: %s", order, a.Detail)
		require.Equal(t, &api.Hole{FirstHeight: archive.SegmentBlocks, LastHeight: 2*archive.SegmentBlocks - 1}, a.Hole, a.Detail)
	}
}

func TestAGatewayThatKeepsNoHistoryFindsATimeAmongTheHeadsThatItHas(t *testing.T) {
	s, _, _ := skipping(t)
	bare, err := history.Open(history.Config{Chain: s.blocks, Gap: s.node.Gap, FS: s.disk, Dir: "bare", Log: s.config.Log})
	require.NoError(t, err)
	defer bare.Close()
	signed, err := s.blocks.Signed(160)
	require.NoError(t, err)
	first, err := new(bare.Reader(nil)).FirstSince(signed.TimeMillis, s.blocks.Tip().Height)
	require.NoError(t, err)
	require.EqualValues(t, 160, first)
}

func TestRecentTransfersComeWithTheirProofsThoughASnapshotSkippedTheirHeads(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a far bucket")
	}
	t.Parallel()
	s, _, paid := skipping(t)
	skipped, oldest := 0, len(paid)-history.RecentBlocks
	for _, transfer := range paid[oldest-3 : oldest+5] {
		height := as[api.Transfer](s.about(transfer, "")).Height
		if _, err := s.blocks.Signed(height); err != nil {
			isRecent := height+history.RecentBlocks > s.blocks.Tip().Height
			require.Equal(t, isRecent, as[api.Result](s.send(transfer, "?proof=true")).Receipt != "", "block %d", height)
			if isRecent {
				skipped++
			}
		}
	}
	require.Positive(t, skipped)
}
