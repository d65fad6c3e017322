package gateway

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (p *parts) Lend(lender node.Lender) { p.lender = lender }

func (p *parts) Keepers() []ledger.Key {
	if p.keeper == nil {
		return nil
	}
	return []ledger.Key{{1}}
}

func (p *parts) AskKeeper(ctx context.Context, _ ledger.Key, call []byte) ([]byte, error) {
	return p.keeper.lender(ctx, ledger.Key{}, call)
}

func (p *parts) FetchBody(_ context.Context, head *ledger.Head) (*ledger.Block, error) {
	return p.keeper.world.chain.Block(head.Height)
}

func (*parts) FetchAncestor(context.Context, uint64, *ledger.Head) (*ledger.Signed, []ledger.Hash, error) {
	return nil, nil, context.Canceled
}

func (s *site) requireProvenFinal(transfer ledger.Transfer) {
	receipt, err := ledger.ParseReceipt(unhex(s.t, as[api.Receipt](s.about(transfer, "/receipt")).Receipt))
	require.NoError(s.t, err)
	proven, err := receipt.Verify(s.genesis)
	require.NoError(s.t, err)
	require.Equal(s.t, api.Final, proven.Claimed())
	require.Equal(s.t, transfer, receipt.Transfer)
}

func TestAGatewayWithNoHistoryProvesFinalWhatWasPaidWhileItWasAway(t *testing.T) {
	t.Parallel()
	const snapshot = 64
	w := newWorld(t)
	keeper := w.openWith(vfs.NewMem(), func(p *parts) {
		options := archive.Options{Bucket: bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}
		p.archive = archive.New(archive.Config{Options: options, Genesis: w.genesis, Chain: p.blocks, Key: ledgertest.Key("gateway"), Alarms: p.alarms})
	})
	var paid []ledger.Transfer
	for nonce := range uint64(snapshot) {
		paid = append(paid, w.pay(0, 1, nonce))
		w.seal(paid[nonce])
	}
	disk := vfs.NewMem()
	away := w.openChain(disk)
	chaintest.Jump(t, away, w.chain, 0, snapshot)
	require.NoError(t, away.Close())
	s := w.openWith(disk, func(p *parts) { p.keeper = keeper.settle() })
	require.False(t, s.blocks.HasBody(1))
	require.Equal(t, api.Confirmed, as[api.Transfer](s.settle().about(paid[0], "")).Status)

	t.Log("It cannot rule an id out of the old blocks, but a wait still finds the transfer in a new one.")
	late := w.pay(2, 3, 0)
	reply := later(func() answer { return s.about(late, longWait) })
	s.awaitWaiters(1)
	for range 10 * s.now().promptBlocks {
		w.seal()
		w.eventually(func() bool { return s.now().tip.Height == w.chain.Tip().Height })
	}
	w.seal(late)
	require.Equal(t, api.Confirmed, as[api.Transfer](reply()).Status)

	w.seal()
	w.anchor(ledger.FinalDepth)
	w.eventually(func() bool { return s.now().view.FinalHeight > snapshot })
	for _, transfer := range paid {
		s.requireProvenFinal(transfer)
	}
}

func TestAGatewayWithNoHistoryAnswersFromAKeepersBucket(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a far bucket")
	}
	t.Parallel()
	keeper, _, paid := windowed(t)
	w, disk := keeper.world, vfs.NewMem()
	fresh := w.openChain(disk)
	chaintest.Jump(t, fresh, w.chain, 0, 3*archive.SegmentBlocks)
	require.NoError(t, fresh.Close())
	s := w.openWith(disk, func(p *parts) { p.keeper = keeper }).settle()
	w.eventually(func() bool { return s.now().view.FinalHeight == w.chain.Tip().Mark.Final })
	for few := range slices.Chunk(paid, 20) {
		s.requireProvenFinal(few[0])
	}
	var proven int
	for from := uint64(1); from <= w.chain.Tip().Mark.Final; {
		reply := as[api.Bundle](s.get(fmt.Sprint("/v1/accounts/", key(1), "/receipts?status=final&from_height=", from)))
		bundle, err := ledger.ParseBundle(unhex(t, reply.Bundle))
		require.NoError(t, err)
		blocks, err := ledger.NewVerifier(s.genesis).Bundle(bundle)
		require.NoError(t, err)
		proven, from = proven+len(blocks), reply.NextHeight
	}
	require.Len(t, paid, proven)
	for _, path := range []string{"/v1/blocks/1?transfers=true", "/v1/accounts/" + key(3).String() + "/transfers"} {
		require.Equal(t, as[map[string]any](keeper.get(path)), as[map[string]any](s.get(path)))
	}
	require.Equal(t, api.CodeUnavailable, s.about(w.pay(9, 8, 0), "").Code, "it denied a transfer on a keeper's word")
}

func TestAKeeperBorrowsAPathThatItsBucketCannotGive(t *testing.T) {
	t.Parallel()
	const snapshot, path = 64, "/v1/blocks/5/path?to=64"
	w := newWorld(t)
	keeps := func(p *parts) {
		options := archive.Options{Bucket: bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}
		p.archive = archive.New(archive.Config{Options: options, Genesis: w.genesis, Chain: p.blocks, Key: ledgertest.Key("gateway"), Alarms: p.alarms})
	}
	other := w.openWith(vfs.NewMem(), keeps)
	for range snapshot - 1 {
		w.seal()
	}
	w.mine(1) // a chain that skips heads needs a mandate among the rest
	w.seal()
	onANewDisk := func(lender *site) *site {
		disk := vfs.NewMem()
		fresh := w.openChain(disk)
		chaintest.Jump(t, fresh, w.chain, snapshot/2, snapshot)
		require.NoError(t, fresh.Close())
		return w.openWith(disk, func(p *parts) { keeps(p); p.keeper = lender }).settle()
	}
	require.Equal(t, api.CodeUnavailable, onANewDisk(nil).get(path).Code)
	s := onANewDisk(other.settle())
	var got answer
	w.eventually(func() bool { got = s.get(path); return got.Code == "" }) // a loan has a time limit
	require.Equal(t, as[api.BlockPath](other.get(path)), as[api.BlockPath](got))
}
