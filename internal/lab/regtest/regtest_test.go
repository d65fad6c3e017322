package regtest

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const burnSatoshis = 20_000

// rig is a real btcd with three funded producers. Blocks come only when a test mines them.
type rig struct {
	*testing.T
	config  Config
	chain   *Chain
	url     string
	keys    []bitcoin.Key
	sources []*bitcoin.Source
	anchors uint64
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, config: Config{Genesis: ledgertest.NewSigners(0, 1).Genesis(), Dir: t.TempDir()}}
	r.keys = []bitcoin.Key{bitcoin.NewKey(), bitcoin.NewKey(), bitcoin.NewKey()}
	var err error
	r.config.Genesis.Base, err = NewGenesis(r.config.Dir, time.Hour, r.keys)
	require.NoError(t, err)
	r.start()
	return r
}

func (r *rig) start() {
	chain, err := Open(r.Context(), r.config)
	require.NoError(r, err)
	server := httptest.NewServer(chain.Handler())
	r.Cleanup(func() { server.Close(); _ = chain.Close() })
	r.chain, r.url, r.sources = chain, server.URL, nil
	for _, key := range r.keys {
		r.sources = append(r.sources, r.source(&key))
	}
}

func (r *rig) source(key *bitcoin.Key) *bitcoin.Source {
	source, err := bitcoin.New(bitcoin.Config{URL: r.url, Key: key})
	require.NoError(r, err)
	return source
}

func (r *rig) follow() *base.Follower { return r.followFrom(r.source(nil)) }

func (r *rig) followFrom(source base.Source) *base.Follower {
	f, err := base.Open(base.Config{FS: vfs.NewMem(), Dir: "base", Genesis: r.config.Genesis, Source: source})
	require.NoError(r, err)
	done := make(chan error)
	go func() { done <- f.Run(r.Context()) }()
	r.Cleanup(func() { require.NoError(r, <-done) })
	return f
}

func (r *rig) agrees(f *base.Follower) {
	r.Helper()
	require.Eventually(r, func() bool { return f.Fork().Tip().Hash == r.chain.Tip().Hash }, time.Minute, time.Millisecond)
}

func (r *rig) bid(producer int) []byte {
	name := string(rune('a' + producer))
	bid := ledger.NewCommitment(r.config.Genesis.ChainID(), ledgertest.Key(name), name, burnSatoshis, r.chain.Tip().Height+1)
	return bid.Op()
}

func (r *rig) anchor() []byte {
	r.anchors++
	anchor := ledger.Anchor{Height: r.anchors, Certificate: ledger.Certificate{Signers: ledger.NewBitmap(200)}}
	return anchor.Op()
}

func (r *rig) post() {
	for i, source := range r.sources {
		require.NoError(r, source.Post(r.Context(), r.anchor(), 0))
		require.NoError(r, source.Post(r.Context(), r.bid(i), burnSatoshis))
	}
}

func (r *rig) mine() *base.Block {
	require.NoError(r, r.chain.Mine(r.Context()))
	return r.chain.Tip()
}

// landed returns all the anchors in a block, of which only a few count.
func (r *rig) landed(b *base.Block) (anchors []ledger.Anchor) {
	raw, err := r.sources[0].Block(r.Context(), b.Hash)
	require.NoError(r, err)
	var block wire.MsgBlock
	require.NoError(r, block.Deserialize(bytes.NewReader(raw)))
	for _, tx := range block.Transactions {
		op, _ := base.OpOf(tx)
		anchor, err := ledger.ParseAnchor(op)
		if err == nil {
			anchors = append(anchors, anchor)
		}
	}
	return anchors
}

// requireWorking checks that every producer can still get a commitment and an anchor into the next block.
func (r *rig) requireWorking() {
	r.Helper()
	before := r.anchors
	r.post()
	b, onTime, fresh := r.mine(), 0, 0
	for _, m := range b.Commitments {
		if m.BaseHeight == b.Height {
			onTime++
		}
	}
	for _, a := range r.landed(b) {
		if a.Height > before {
			fresh++
		}
	}
	require.Equal(r, len(r.sources), onTime)
	require.Equal(r, len(r.sources), fresh)
}

func TestNodesAndWalletsSurviveAThreeDeepReorgThatBreaksTheRPC(t *testing.T) {
	r := newRig(t)
	f := r.follow()
	for range 5 {
		r.requireWorking()
	}
	r.agrees(f)
	before := f.Fork()
	r.post()

	reorg, err := r.chain.BrokenReorg(t.Context(), 3, time.Hour)
	require.NoError(t, err)
	require.Error(t, r.sources[0].Post(t.Context(), r.bid(0), burnSatoshis))
	require.Eventually(t, func() bool { return f.Failing() != nil }, time.Minute, time.Millisecond)
	require.NotNil(t, f.Lookup(reorg.Fork[0].Hash), "the follower was part of the way through the fork")
	require.Same(t, before, f.Fork())

	require.NoError(t, r.chain.BreakRPC(t.Context(), 0))
	r.agrees(f)
	require.Equal(t, before.Tip().Height-3, f.Fork().Shared(before))
	require.NotEqual(t, before.Tip().Ranking[0], f.Fork().Tip().Ranking[0])
	for _, orphan := range reorg.Orphaned {
		require.Equal(t, 3, orphan.Anchors)
		require.Empty(t, f.Fork().At(orphan.Height).Anchors)
	}

	_, err = r.chain.Reorg(t.Context(), 3)
	require.NoError(t, err)
	r.requireWorking()
	newcomer := r.follow()
	r.agrees(f)
	r.agrees(newcomer)
	require.Equal(t, f.Fork().Tip(), newcomer.Fork().Tip())
}

func TestAWalletLearnsWhichBlocksAreOnTheHeaviestFork(t *testing.T) {
	r := newRig(t)
	kept, orphan := r.mine(), r.mine()
	_, err := r.chain.Reorg(t.Context(), 1)
	require.NoError(t, err)
	for block, want := range map[ledger.Hash]bool{kept.Hash: true, r.chain.Tip().Hash: true, orphan.Hash: false, {1}: false} {
		held, err := client.BaseNode{URL: r.url}.Holds(t.Context(), block)
		require.NoError(t, err)
		require.Equal(t, want, held)
	}
}

func TestACommitmentReallyBurnsAndPaysAFee(t *testing.T) {
	r := newRig(t)
	require.NoError(t, r.sources[0].Post(t.Context(), r.bid(0), burnSatoshis))
	raw, err := r.sources[0].Block(t.Context(), r.mine().Hash)
	require.NoError(t, err)
	var block wire.MsgBlock
	require.NoError(t, block.Deserialize(bytes.NewReader(raw)))
	tx := block.Transactions[1]
	_, burnt := base.OpOf(tx)
	require.EqualValues(t, burnSatoshis, burnt)
	fee := rewardSatoshis/int64(coinsPerWallet*len(r.keys)) - burnSatoshis - tx.TxOut[1].Value
	require.InDelta(t, 10*(3*tx.SerializeSizeStripped()+tx.SerializeSize())/4, fee, 20)
}

func TestPostingAgainAfterALostReplyOrARestartBurnsOnce(t *testing.T) {
	r := newRig(t)
	bid := r.bid(0)
	require.NoError(t, r.sources[0].Post(t.Context(), bid, burnSatoshis))
	require.NoError(t, r.sources[0].Post(t.Context(), bid, burnSatoshis))
	require.NoError(t, r.source(&r.keys[0]).Post(t.Context(), bid, burnSatoshis))
	require.Len(t, r.mine().Commitments, 1)
	require.NoError(t, r.source(&r.keys[0]).Post(t.Context(), bid, burnSatoshis))
	require.Empty(t, r.mine().Commitments)
}

func TestAnchorsLandInOrderAndDoNotWaitForLateCommitments(t *testing.T) {
	r := newRig(t)
	r.sources[0] = r.atCeiling(0, 10)
	require.NoError(t, r.chain.LateCommit(t.Context(), 1))
	require.NoError(t, r.sources[0].Post(t.Context(), r.bid(0), burnSatoshis))
	for range 10 {
		require.NoError(t, r.sources[0].Post(t.Context(), r.anchor(), 0))
	}
	b := r.mine()
	require.Empty(t, b.Commitments)
	require.Len(t, r.landed(b), 10)
	for i, a := range r.landed(b) {
		require.EqualValues(t, i+1, a.Height)
	}
	require.Len(t, r.mine().Commitments, 1)
}

func TestWalletsSurviveWithheldBlocksAndAReorgDeeperThanTheyRemember(t *testing.T) {
	r := newRig(t)
	require.NoError(t, r.chain.Withhold(t.Context(), 3))
	for range 3 {
		r.post()
		r.mine()
	}
	for range 105 {
		r.mine()
	}
	r.requireWorking()
	_, err := r.chain.Reorg(t.Context(), 109)
	require.NoError(t, err)
	r.requireWorking()
}

func TestTheChainCarriesOnAfterARestart(t *testing.T) {
	r := newRig(t)
	r.requireWorking()
	r.requireWorking()
	_, err := r.chain.Reorg(t.Context(), 1)
	require.NoError(t, err)
	tip := r.chain.Tip()
	require.NoError(t, r.chain.Close())
	r.start()
	require.Equal(t, tip, r.chain.Tip())
	r.requireWorking()
	r.agrees(r.follow())
}

func TestWhatCannotBeDoneIsAnError(t *testing.T) {
	r := newRig(t)
	require.ErrorContains(t, r.source(new(bitcoin.NewKey())).Post(t.Context(), r.bid(0), burnSatoshis), "no coin covers")
	require.ErrorContains(t, r.source(nil).Post(t.Context(), r.anchor(), 0), "funded key")
	require.ErrorContains(t, bitcoin.NewRPC(r.url).Call(t.Context(), new(any), "stop"), "403")
	require.Error(t, r.chain.Split(t.Context(), [][]string{{"a"}, {"b"}}, time.Hour))

	r.chain.btcd.stop()
	require.ErrorContains(t, r.chain.Run(context.Background()), "btcd has stopped")
}

func TestProducersThatNeverStopPostingSurviveReorgsAndBreaks(t *testing.T) {
	r := newRig(t)
	ctx, stop := context.WithCancel(t.Context())
	var posting sync.WaitGroup
	var posted atomic.Int64
	for i, source := range r.sources {
		posting.Go(func() {
			for n := uint64(0); ctx.Err() == nil; n++ {
				anchor := ledger.Anchor{Hash: ledger.Hash{byte(i)}, Certificate: ledger.Certificate{Signers: binary.BigEndian.AppendUint64(nil, n)}}
				if source.Post(ctx, anchor.Op(), 0) == nil && source.Post(ctx, r.bid(i), burnSatoshis) == nil {
					posted.Add(1)
				}
			}
		})
	}
	for round := range 12 {
		for range 2 {
			want := posted.Load() + 3
			require.Eventually(t, func() bool { return posted.Load() >= want }, time.Minute, time.Millisecond)
			r.mine()
		}
		require.NoError(t, r.chain.BreakRPC(ctx, time.Duration(round%2)*10*time.Millisecond))
		_, err := r.chain.Reorg(ctx, 1+round%3)
		require.NoError(t, err)
	}
	stop()
	posting.Wait()
	require.NoError(t, r.chain.BreakRPC(t.Context(), 0))
	r.mine()
	r.requireWorking()
}
