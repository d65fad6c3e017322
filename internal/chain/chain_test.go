package chain

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestNoFlawedBlockIsHeldEvenAfterARestart(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	c, good := s.open(t, disk), s.blocks[1]
	overdraft := ledger.Payment{To: devKeys()[0], Amount: 1}.Sign(s.genesis.ChainID(), ledger.DevKey(999))
	withTransfers := func(b *ledger.Block, transfers []ledger.Transfer) {
		b.Transfers, b.Count, b.TransferRoot = transfers, uint32(len(transfers)), ledger.TransferRoot(transfers)
	}
	for name, spoil := range map[string]func(*ledger.Block){
		"parent":     func(b *ledger.Block) { b.Parent[0]++ },
		"history":    func(b *ledger.Block) { b.History[0]++ },
		"state root": func(b *ledger.Block) { b.StateRoot[0]++ },
		"count":      func(b *ledger.Block) { b.Count++ },
		"overdraft":  func(b *ledger.Block) { withTransfers(b, append(slices.Clone(b.Transfers), overdraft)) },
		"size":       func(b *ledger.Block) { b.Transfers = slices.Repeat(b.Transfers, 1<<18) },
		"mandate": func(b *ledger.Block) {
			forged := *b.Mandate
			forged.Certificate = s.signed[1].Certificate
			b.Mandate = &forged
			b.Extras = b.HashExtras()
		},
		"other signature": func(b *ledger.Block) {
			b.Transfers = slices.Clone(b.Transfers)
			b.Transfers[0] = slices.Clone(b.Transfers[0])
			b.Transfers[0][len(b.Transfers[0])-1]++
		},
	} {
		b := *good
		spoil(&b)
		require.ErrorIs(t, c.Hold(&b, nil), ErrInvalid, name)
		require.ErrorIs(t, c.Commit(b.Hash(), s.signed[1].Certificate), ErrStale, name)
		require.Nil(t, s.open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Held(b.Hash()), name)
	}
	require.ErrorIs(t, c.Hold(s.blocks[2], nil), ErrStale)
}

func TestAWrongBodyNeverDisplacesTheRightOne(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	wrong := &ledger.Block{Head: s.blocks[1].Head, Transfers: s.blocks[2].Transfers}
	c := s.open(t, disk)
	require.NoError(t, c.Hold(s.blocks[1], nil))
	require.ErrorIs(t, c.Hold(wrong, nil), ErrInvalid)
	require.NoError(t, c.Commit(wrong.Hash(), s.signed[1].Certificate))
	b, err := s.open(t, disk).Block(1)
	require.NoError(t, err)
	require.Equal(t, s.blocks[1].Transfers, b.Transfers)
}

func TestAnyOfManyRivalsSurvivesPowerLossAndCanBeCommitted(t *testing.T) {
	s, disk, random := theStory(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(5, 5))
	c := s.tell(t, s.open(t, disk), 3)
	var rivals []*ledger.Block
	for range 2 * maxRivalsInMemory {
		rivals = append(rivals, draftBlock(t, c, s.signers[4], random))
		require.NoError(t, c.Hold(rivals[len(rivals)-1], nil))
	}
	for _, c := range []*Chain{s.open(t, disk.CrashClone(vfs.CrashCloneCfg{})), c} {
		for _, b := range rivals {
			require.Equal(t, b.Transfers, c.Held(b.Hash()).Transfers)
		}
		changed, signed := c.Changed(), s.signers[4].Sign(s.genesis.ChainID(), rivals[0].Head)
		require.NoError(t, c.Commit(signed.Hash(), signed.Certificate))
		<-changed
		require.NoError(t, c.Commit(signed.Hash(), signed.Certificate))
		require.NoError(t, c.Commit(s.signed[2].Hash(), s.signed[2].Certificate))
		require.ErrorIs(t, c.Commit(rivals[1].Hash(), signed.Certificate), ErrStale)
		require.Equal(t, signed.Hash(), c.Tip().Hash)
		require.NotNil(t, c.BlockByHash(s.signed[1].Hash()))
	}
}

func TestHoldUsesADraftOnlyIfItFits(t *testing.T) {
	s := theStory(t)
	c := s.open(t, vfs.NewMem())
	executed := func(d *accounts.Draft, b *ledger.Block) *accounts.Draft {
		for _, transfer := range b.Transfers {
			_ = d.Apply(transfer)
		}
		return d
	}
	first := executed(c.Draft(), s.blocks[1])
	require.NoError(t, c.Hold(s.blocks[1], first))
	require.Same(t, first, c.held.blocks[0].draft)
	second := executed(first.Next(c.Tip().Settings), s.blocks[2]) // streamed while the first is being signed
	require.NoError(t, c.Commit(s.signed[1].Hash(), s.signed[1].Certificate))
	require.NoError(t, c.Hold(s.blocks[2], second))
	require.Same(t, second, c.held.blocks[0].draft)
	s.tell(t, c, 2)
	require.NoError(t, c.Hold(s.blocks[3], first))
	s.requireTrue(t, s.tell(t, c, 3))
}

func TestRacingCommittersNeverCallAGoodBlockInvalid(t *testing.T) {
	s := theStory(t)
	c := s.open(t, vfs.NewMem(), func(config *Config) { config.Metrics = prometheus.NewRegistry() })
	run(t, c)
	failures := make(chan error, 3*storyBlocks)
	var racers sync.WaitGroup
	for range 3 {
		racers.Go(func() {
			for _, b := range s.blocks[1:] {
				if err := c.Hold(b, nil); err == nil {
					failures <- c.Commit(b.Hash(), s.signed[b.Height].Certificate)
				} else if err != ErrStale { //nolint:errorlint // and nothing else besides
					failures <- err
				}
			}
		})
	}
	for before := uint64(0); before < storyBlocks && len(failures) < cap(failures); time.Sleep(100 * time.Microsecond) {
		before = c.Tip().Height
		account, height := c.Account(devKeys()[0])
		require.True(t, before <= height && height <= c.Tip().Height, "an account and the tip move together")
		require.Equal(t, s.accounts[height][0], account)
		proof, signed, err := c.ProveAccount(devKeys()[0])
		require.NoError(t, err)
		_, _, err = proof.Check(signed.StateRoot, devKeys()[0])
		require.NoError(t, err)
	}
	racers.Wait()
	for range len(failures) {
		require.NoError(t, <-failures)
	}
	require.Eventually(t, func() bool { return len(c.Snapshots()) > 0 }, timeout, time.Millisecond)
}

func TestSignerSetsAreKnownForEveryHeightAfterARestart(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	s.tell(t, s.open(t, disk), 2*every+1)
	c := s.open(t, disk)
	require.Equal(t, []uint64{10, 100}, c.Switches())
	for height := uint64(1); height <= 2*every+2; height++ {
		set, err := c.SignersAt(height)
		require.NoError(t, err)
		require.Equal(t, s.signers[height].Set.Hash(), set.Hash(), height)
	}
	_, err := c.SignersAt(2*every + 3)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestHistoryProofsReachAcrossSegments(t *testing.T) {
	const length = 3*headsPerSegment + 5
	s, disk := theStory(t), vfs.NewMem()
	c, end := s.open(t, disk), genesisHeadState(s.genesis)
	heads, leaves := []*ledger.Signed{&end.tip.Signed}, []ledger.Hash{ledger.LeafHash(end.tip.Hash[:])}
	for range length { // empty blocks, so the opening balances are their snapshot
		head := ledger.Signed{Head: s.signers[1].Next(end.tip).Head, Certificate: s.signed[1].Certificate}
		head.History = end.history.root()
		end = end.after(head)
		heads, leaves = append(heads, &head), append(leaves, ledger.LeafHash(end.tip.Hash[:]))
	}
	require.NoError(t, c.AddHeads(heads))
	in, err := c.BeginInstall(length)
	require.NoError(t, err)
	require.NoError(t, in.Put(0, s.balances))
	require.NoError(t, in.Finish())

	c = s.open(t, disk)
	require.Equal(t, ledger.MerkleRoot(leaves), c.History())
	marks := []uint64{0, 1, 2, 700, 1023, 1024, 1025, 2047, 2048, 3072, length}
	for i, height := range marks {
		for _, later := range marks[i+1:] {
			path, err := c.ProveHistory(height, later)
			require.NoError(t, err)
			require.NoError(t, ledger.CheckMerklePath(heads[later].History, leaves[height], height, later, path))
		}
	}
	_, err = c.ProveHistory(5, length+2)
	require.ErrorIs(t, err, ErrNotFound)
}

// A gateway's claim to be a witness rests on this, and on TestATipWaitsForBothItsHeadAndItsAnnouncement.
func TestATipIsAnnouncedBeforeItIsShown(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	var c *Chain
	var announced []uint64
	c = s.open(t, disk, func(config *Config) {
		config.BeforeTip = func(height uint64) error {
			if announced = append(announced, height); c != nil {
				require.Less(t, c.Tip().Height, height)
			}
			if height == every { // a snapshot's heads come before it
				require.Equal(t, height, reached(t, s.open(t, disk.CrashClone(vfs.CrashCloneCfg{}))).Height)
			}
			return nil
		}
	})
	s.tell(t, c, 2)
	require.EqualValues(t, 2, reached(t, s.open(t, disk.CrashClone(vfs.CrashCloneCfg{}))).Height)
	require.NoError(t, s.install(c, s.tell(t, s.open(t, vfs.NewMem()), every), every))
	require.Equal(t, []uint64{0, 1, 2, every}, announced)
}

func TestOnlyFinalBodiesBelowBothSnapshotsAreDropped(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	c := s.tell(t, s.open(t, disk), 200)
	require.Equal(t, []uint64{3 * every, 2 * every}, heightsOf(c.Snapshots()))
	files, err := disk.List("chain/snapshots")
	require.NoError(t, err)
	require.Len(t, files, 4*keptSnapshots)
	for _, step := range []struct{ final, first uint64 }{{0, 1}, {70, 64}, {200, 2 * every}} {
		c.SetFinal(step.final)
		require.NoError(t, c.dropBodies())
		for _, c := range []*Chain{c, s.open(t, disk)} {
			for height := uint64(1); height <= 200; height++ {
				if _, err := c.Block(height); height < step.first {
					require.ErrorIs(t, err, ErrPruned)
				} else {
					require.NoError(t, err)
				}
			}
			s.requireTrue(t, c)
			require.Empty(t, c.Damaged())
		}
	}
	keeper := s.open(t, vfs.NewMem(), keepBodies)
	keeper.SetFinal(200)
	_, err = s.tell(t, keeper, 200).Block(1)
	require.NoError(t, err)
}

func TestABodyIsKeptForAWhileAfterItHasBecomeFinal(t *testing.T) {
	s := theStory(t)
	c := s.tell(t, s.open(t, vfs.NewMem(), func(config *Config) { config.FinalGrace = time.Hour }), 200)
	for _, step := range []struct {
		later        time.Duration
		final, first uint64
	}{{time.Hour, 70, 1}, {time.Minute, 200, 1}, {time.Hour, 200, 64}, {time.Minute, 200, 64}, {time.Hour, 200, 2 * every}} {
		c.grace.since = c.grace.since.Add(-step.later)
		c.SetFinal(step.final)
		require.NoError(t, c.dropBodies())
		require.Equal(t, step.first, c.FirstBody())
	}
}

func TestAnInstalledSnapshotCarriesOnInStepWithOthers(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	peer, c := s.tell(t, s.open(t, vfs.NewMem()), 2*every), s.tell(t, s.open(t, disk), every+3)
	draft, changed := c.Draft(), c.Changed()
	require.NoError(t, c.AddHeads(s.signed[every:2*every+9])) // past the snapshot, as far as some anchor
	_, err := c.Signed(every + 4)
	require.ErrorIs(t, err, ErrNotFound)
	in, err := c.BeginInstall(2 * every)
	require.NoError(t, err)
	_, err = c.BeginInstall(2 * every)
	require.ErrorIs(t, err, ErrStale)
	older, err := peer.SnapshotPiece(every, 0)
	require.NoError(t, err)
	require.ErrorIs(t, in.Put(0, older), ErrInvalid)
	require.Error(t, in.Finish())
	piece, err := peer.SnapshotPiece(2*every, 0)
	require.NoError(t, err)
	require.NoError(t, in.Put(0, piece))
	require.NoError(t, in.Finish())
	<-changed
	_, err = draft.Finish(ledger.Key{})
	require.ErrorIs(t, err, accounts.ErrStale)

	for _, c := range []*Chain{s.open(t, disk.CrashClone(vfs.CrashCloneCfg{}), keepBodies), c} {
		require.EqualValues(t, 2*every, c.Tip().Height)
		_, err = c.Block(100)
		require.ErrorIs(t, err, ErrPruned)
		s.requireTrue(t, s.tell(t, c, 200))
		require.Empty(t, c.Damaged())
		require.Equal(t, []uint64{10, 100}, c.Switches())
		require.Equal(t, []uint64{3 * every, 2 * every}, heightsOf(c.Snapshots()))
	}
}

func TestHeadsOfAnAbandonedChainLeaveNoTrace(t *testing.T) {
	s, disk, random := theStory(t), vfs.NewMem(), rand.New(rand.NewPCG(9, 9))
	forger := s.open(t, vfs.NewMem())
	var forged []*ledger.Signed
	for range 5 {
		b := draftBlock(t, forger, s.signers[1], random)
		require.NoError(t, forger.Hold(b, nil))
		require.NoError(t, forger.Commit(b.Hash(), s.signed[1].Certificate))
		forged = append(forged, &forger.Tip().Signed)
	}
	c := s.open(t, disk)
	require.ErrorIs(t, c.AddHeads(forged[1:]), ErrStale)
	require.ErrorIs(t, c.AddHeads([]*ledger.Signed{forged[0], s.signed[2]}), ErrInvalid)
	require.NoError(t, c.AddHeads(forged))
	require.EqualValues(t, 5, c.LastHead().Height)
	s.tell(t, c, 2)
	require.Equal(t, c.Tip(), c.LastHead())
	_, err := s.open(t, disk).readHead(3)
	require.Error(t, err)
}

func TestOpeningBalancesCanComeFromAPeer(t *testing.T) {
	s, disk := newStory(t, 140_000, false, 2), vfs.NewCrashableMem()
	c := s.open(t, disk, func(config *Config) { config.Balances = "mislaid" })
	require.True(t, c.NeedsSnapshot())
	require.ErrorIs(t, c.Hold(s.blocks[1], nil), ErrStale)
	peer := s.openWithBalances(t)
	require.EqualValues(t, 3, peer.Snapshots()[0].Pieces)
	require.NoError(t, s.install(c, peer, 0))
	s.tell(t, c, 2)
	c = s.open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.EqualValues(t, 2, c.Tip().Height)
	require.EqualValues(t, 3, c.Snapshots()[0].Pieces)
	s.requireTrue(t, c)
}

func TestALargeDevOpeningIsDerivedOnlyOnce(t *testing.T) {
	genesis, disk := ledgertest.NewSigners(0, 1).Genesis(), vfs.NewMem()
	var err error
	genesis.Opening, err = accounts.DevOpening(manyDevKeys+1, ledger.DevOpening{Keyed: manyDevKeys + 1, Balance: 1}, io.Discard)
	require.NoError(t, err)
	c, err := Open(Config{FS: disk, Dir: "chain", Genesis: genesis})
	require.NoError(t, err)
	require.NoError(t, c.writeWaiting(t.Context()))

	c, err = Open(Config{FS: disk, Dir: "chain", Genesis: genesis, DeferOpening: true})
	require.NoError(t, err)
	require.False(t, c.NeedsSnapshot())
	require.Equal(t, []uint64{0}, heightsOf(c.Snapshots()))
}

func TestTheOpeningIsNotDeferredOnceABlockIsHeld(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	deferring := func(config *Config) { config.DeferOpening = true }
	c := s.open(t, disk, deferring)
	require.True(t, c.OpeningDeferred())
	require.ErrorIs(t, c.Hold(s.blocks[1], nil), ErrStale)
	require.NoError(t, c.BuildOpening())
	require.NoError(t, c.Hold(s.blocks[1], nil))
	require.NotNil(t, s.open(t, disk, deferring).Held(s.blocks[1].Hash()))
}

func TestTheFolderOfAnotherChainIsRefused(t *testing.T) {
	s, disk := theStory(t), vfs.NewMem()
	s.tell(t, s.open(t, disk), every)
	other := ledgertest.NewSigners(0, 2).Genesis()
	other.Opening = s.genesis.Opening
	_, err := Open(Config{FS: disk, Dir: "chain", Genesis: other})
	require.ErrorIs(t, err, errOtherChain)
}

func FuzzCheckpoint(f *testing.F) {
	s := theStory(f)
	f.Add(codec.Encode(&checkpoint{headState: genesisHeadState(s.genesis).after(*s.signed[1]).after(*s.signed[10])}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p := new(checkpoint); codec.Decode(data, p) == nil {
			require.Equal(t, data, codec.Encode(p))
		}
	})
}

func TestAnOpeningBalanceIsProvenFromTheBalancesFileAfterItHasChanged(t *testing.T) {
	const count = 140_003 // its last page and its last leaf are short
	s := newStory(t, count, false, 2)
	c := s.tell(t, s.openWithBalances(t), 2)
	root := c.config.Genesis.Opening.Root
	opening, err := accounts.Load(bytes.NewReader(s.balances), 0, root)
	require.NoError(t, err)
	defer opening.Close()
	keys := []ledger.Key{devKeys()[0], devKeys()[1], ledger.IdleAccount(65_535), ledger.IdleAccount(65_536), ledger.IdleAccount(count - 1)}
	for _, key := range keys {
		want, _, err := opening.Prove(key)
		require.NoError(t, err)
		proof, err := c.ProveOpening(key)
		require.NoError(t, err)
		require.Equal(t, want, proof)
	}
	_, err = c.ProveOpening(ledger.Key{1})
	require.ErrorIs(t, err, accounts.ErrUnknownAccount)

	require.NoError(t, durable.WriteFile(c.config.FS, "balances", s.balances[:1000]))
	_, err = c.ProveOpening(keys[0])
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, c.config.FS.Remove("balances"))
	_, err = c.ProveOpening(keys[0])
	require.ErrorIs(t, err, ErrNotFound)
}
