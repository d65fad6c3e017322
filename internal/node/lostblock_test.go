package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

type deafToLocks struct {
	peer.Handler
	deaf *atomic.Bool
}

func (d deafToLocks) Receive(from ledger.Key, frame []byte) {
	message, _ := tenure.Decode(frame)
	if vote, is := message.(*tenure.Vote); !is || vote.Kind != ledger.KindLock || !d.deaf.Load() {
		d.Handler.Receive(from, frame)
	}
}

// loseLockedBlock stops every node once the signers are locked on a block that is not decided. The gateway was down by then,
// and all the others lose their data but keep their votes.
func loseLockedBlock(t *testing.T) *cluster { return loseLockedBlockAfter(t, 0, loseSignedBlocks) }

// loseLockedBlockAfter first has some blocks signed without the gateway.
func loseLockedBlockAfter(t *testing.T, missed uint64, lose func(*testing.T, *host)) *cluster {
	c, deaf := newCluster(t, 1, 1, 1, 1), new(atomic.Bool)
	for _, h := range c.hosts() {
		h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			return c.plug(h.key(), deafToLocks{handler, deaf}), nil
		}
	}
	c.start()
	c.confirm(0)
	time.Sleep(time.Second)
	c.gateway.stop()
	c.until("the blocks are signed", func() bool { return c.producer.Chain().Tip().Height == c.gateway.Chain().Tip().Height+missed })
	deaf.Store(true)
	time.Sleep(3 * time.Second)
	stopAll(c.hosts()...)
	deaf.Store(false)
	for _, h := range append([]*host{c.producer}, c.signers...) {
		lose(t, h)
	}
	return c
}

func TestBlocksGoOnWhenEveryCopyOfALockedBlockIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := loseLockedBlock(t)
		c.start()
		c.requireBlocksAt(c.gateway)
	})
}

func TestBlocksGoOnWhenALockedBlockIsLostBesideTheVotesToo(t *testing.T) {
	if knownbug.Expect(t, "the chain stays stopped") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := loseLockedBlockAfter(t, 0, loseEveryBlock)
		c.start()
		height := c.gateway.Chain().Tip().Height
		time.Sleep(2 * time.Minute)
		require.Greater(t, c.gateway.Chain().Tip().Height, height, "the chain stays stopped")
	})
}

func TestBlocksGoOnWhenALockedBlockAndItsParentAreLeftOnlyBesideTheVotes(t *testing.T) {
	for _, lose := range []func(*testing.T, *host){loseSignedBlocks, keepAsEarlierReleasesDid} {
		synctest.Test(t, func(t *testing.T) {
			c := loseLockedBlockAfter(t, 1, lose)
			c.start()
			c.requireBlocksAt(c.gateway)
		})
	}
}

// Nodes commit nothing past an anchor that they cannot judge, so the copy must give its head before its parent is the tip.
func TestBlocksGoOnWhenAnAnchoredBlockIsLeftOnlyBesideTheVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		time.Sleep(time.Second)
		c.gateway.stop()
		height := c.gateway.Chain().Tip().Height + 1
		c.until("one more block is signed", func() bool { return c.producer.Chain().Tip().Height == height })
		last := c.producer.Chain().Tip()
		stopAll(c.hosts()...)
		posting := ledger.NewPosting(c.genesis.ChainID(), c.producer.config.Key, last.Anchor(), 0)
		require.NoError(t, c.producer.config.Source.Post(t.Context(), posting.Op(), 0))
		require.NoError(t, c.baseChain.Mine(t.Context()))
		for _, h := range append([]*host{c.producer}, c.signers...) {
			loseSignedBlocks(t, h)
		}

		c.start()
		c.requireBlocksAt(c.gateway)
		hash, err := c.gateway.Chain().HashAt(height)
		require.NoError(t, err)
		require.Equal(t, last.Hash, hash)
	})
}

func isCopy(path string) bool {
	return strings.Contains(path, "recent/") && strings.HasSuffix(path, ".log")
}

func TestASignerThatCannotCopyALockedBlockKeepsTheLastCopyAndVotesAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		signer := c.signers[0]
		var failing atomic.Bool
		signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileWriteAt && isCopy(op.Path) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		c.start()
		c.awaitBlocks(3)
		signer.stop()
		failing.Store(true)
		for range 2 {
			signer.open()
			height := signer.Chain().Tip().Height
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			require.ErrorIs(t, signer.Run(ctx), errorfs.ErrInjected)
			cancel()
			require.LessOrEqual(t, c.gateway.Chain().Tip().Height, height+1, "only a lock that was saved before may be signed")
			require.NotNil(t, signer.lockedCopy(signer.votes.record.Lock.Hash), "the copy for the saved lock must stay")
		}
		failing.Store(false)
		signer.start()
		c.confirm(0)
	})
}

// A crampedVotes has no room for a copy of a block, and plenty for the chain.
type crampedVotes struct{ vfs.FS }

func (d crampedVotes) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if strings.HasPrefix(path, "votes") {
		return vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 100}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func TestASignerWithNoRoomToCopyALockedBlockVotesWithoutTrying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		signer := c.signers[0]
		signer.config.FS = crampedVotes{errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && isCopy(op.Path) {
				return syscall.ENOSPC
			}
			return nil
		}))}
		c.start()
		c.awaitBlocks(5)
		names, err := signer.config.FS.List("votes/recent")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func TestAFailedCopyOfALockedBlockStopsTheNodeAsAnyFailedWriteDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		signer := c.signers[0]
		signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && isCopy(op.Path) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		signer.open()
		c.producer.start()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.ErrorIs(t, signer.Run(ctx), errorfs.ErrInjected, "it went on after a failed write")
	})
}

// The guide's remedy.
func TestOperatorsCanGiveUpALockedBlockThatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := loseLockedBlock(t)
		for i, h := range c.signers {
			require.NoError(t, h.config.FS.RemoveAll("votes"))
			if i > 0 {
				require.NoError(t, AcceptLostVotes(h.config.FS, h.config.VotesDir, h.key()))
			}
		}
		c.start()
		c.confirm(1)
	})
}

// A hoarder is a lying signer that casts no vote, and answers every node that starts with a pledge certificate.
type hoarder struct {
	*socket
	keys *ledgertest.Signers

	mu      sync.Mutex
	pledges map[ledger.Statement][]int
	told    *tenure.Proof
}

func (*hoarder) Up(ledger.Key)                                             {}
func (*hoarder) Down(ledger.Key)                                           {}
func (*hoarder) Serve(context.Context, ledger.Key, []byte) ([]byte, error) { return nil, nil }

func (h *hoarder) Receive(from ledger.Key, frame []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	chainID := h.cluster.genesis.ChainID()
	switch m, _ := tenure.Decode(frame); m := m.(type) {
	case *tenure.Vote:
		signer, _ := h.keys.Set.Index(from)
		if m.Kind == ledger.KindPledge && h.told == nil && !slices.Contains(h.pledges[m.Statement], signer) {
			h.pledges[m.Statement] = append(h.pledges[m.Statement], signer)
		}
		if voters := h.pledges[m.Statement]; len(voters) == 2 && h.told == nil {
			h.told = &tenure.Proof{Statement: m.Statement, Certificate: h.keys.Certify(chainID, m.Statement, append(voters, 0)...)}
		}
	case *tenure.Query:
		answer := &tenure.Answer{Nonce: m.Nonce, Status: tenure.Status{Pledged: h.told}}
		answer.Signature = ledger.Sign(h.keys.Keys[0], answer.Statement().Message(chainID))
		h.Send(from, peer.Votes, tenure.Encode(answer))
	}
}

// loseSignedBlocks leaves a signer only its votes, and its copies of the last two blocks, with no certificates.
func loseSignedBlocks(t *testing.T, h *host) {
	last := lastTwoCopies(h)
	loseEveryBlock(t, h)
	if len(last) == 0 {
		return
	}
	log, err := store.Open(h.config.FS, "votes/recent", 16)
	require.NoError(t, err)
	for _, block := range last {
		require.NoError(t, log.Append(store.LogRecord{Height: block.Height, Hash: block.Hash(), Pieces: block.Pieces}))
	}
	require.NoError(t, log.Close())
}

// lastTwoCopies reads a stopped signer's.
func lastTwoCopies(h *host) (copies []*ledger.Block) {
	tip := h.Chain().Tip()
	hash, isHeld := h.Chain().LikelyParent(tip.Height + 2)
	if !isHeld {
		hash = tip.Hash
	}
	for h.recent != nil && len(copies) < 2 && h.recent.Find(hash) != nil {
		copies = append(copies, h.recent.Find(hash))
		hash = copies[len(copies)-1].Parent
	}
	return copies
}

// keepAsEarlierReleasesDid is loseSignedBlocks for a signer that is about to be upgraded.
func keepAsEarlierReleasesDid(t *testing.T, h *host) {
	last := lastTwoCopies(h)
	loseEveryBlock(t, h)
	for i, block := range last {
		hash, data := block.Hash(), codec.Encode(block)
		file := slices.Concat(binary.BigEndian.AppendUint32(hash[:], uint32(len(data))), data, []byte("older bytes"))
		require.NoError(t, durable.WriteFile(h.config.FS, fmt.Sprint("votes/locked-", i), file))
	}
}

// loseEveryBlock also takes the copies beside the votes, which a signer begins before it pledges.
func loseEveryBlock(t *testing.T, h *host) {
	require.NoError(t, h.config.FS.RemoveAll("data"))
	require.NoError(t, h.config.FS.RemoveAll("votes/recent"))
}

// afterAHoardedPledge has two honest signers pledge while the third is down, so only the liar has a certificate, and nobody
// locks the block. They and the producer then suffer a loss, and all but the liar start again.
func afterAHoardedPledge(t *testing.T, lose func(*testing.T, *host)) (*cluster, *hoarder) {
	c := newCluster(t, 1, 1, 1, 1)
	c.start()
	c.confirm(0)
	time.Sleep(time.Second)
	stopAll(c.signers[0], c.signers[3], c.gateway)
	liar := &hoarder{keys: c.keys, pledges: map[ledger.Statement][]int{}}
	liar.mu.Lock()
	liar.socket = c.plug(c.signers[0].key(), liar)
	liar.mu.Unlock()
	time.Sleep(3 * time.Second)
	for _, h := range []*host{c.producer, c.signers[1], c.signers[2]} {
		h.stop()
		lose(t, h)
	}
	startAll(c.hosts()[1:]...)
	return c, liar
}

func TestALiarHoldsNobodyUpWithAPledgedBlockThatIsLeftOnlyBesideTheVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, liar := afterAHoardedPledge(t, loseSignedBlocks)
		defer liar.Close()
		c.requireBlocksAt(c.gateway)
		liar.mu.Lock()
		pledged := liar.told
		liar.mu.Unlock()
		signed, err := c.gateway.Chain().Signed(pledged.Height)
		require.NoError(t, err)
		require.Equal(t, pledged.Hash, signed.Hash())

		c.gateway.stop()
		for _, h := range c.signers[1:] {
			h.stop()
			h.start()
			time.Sleep(time.Second)
			require.Empty(t, h.Awaited(), "a restart became a cold start")
		}
		c.requireBlocksAt(c.signers[1])
	})
}

func TestALiarCannotHoldSignersForEverToAPledgedBlockThatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, liar := afterAHoardedPledge(t, loseEveryBlock)
		defer liar.Close()
		height := c.gateway.Chain().Tip().Height
		time.Sleep(50 * time.Second)
		require.Equal(t, height, c.gateway.Chain().Tip().Height, "the signers were not held, or did not wait for the block")
		requireWaitFor(c.signers[0], c.signers[1:]...) // it looks just like an honest signer on a failing link
		stopWaiting(c.signers[1:3]...)
		time.Sleep(20 * time.Second)
		c.requireBlocksAt(c.gateway)
	})
}

// A choosy node takes frames only from those whom it hears.
type choosy struct {
	peer.Handler
	hears func(from ledger.Key) bool
}

func (c choosy) Receive(from ledger.Key, frame []byte) {
	if c.hears(from) {
		c.Handler.Receive(from, frame)
	}
}

// Nobody lies. All that is left of a confirmed block is one signer's lock. It tells another of that, and dies before it has handed
// the block over. That other is cut off meanwhile, for longer than it waits for the block.
func TestASignerThatStopsWaitingForABlockStillExposesOldDisksThatPledgedForIt(t *testing.T) {
	afterALockWhoseTellerDies(t, beforeTheWindow, func(c *cluster) { require.True(c.t, c.signers[1].Condition().LostVotes) })
}

func TestASignerThatWasToldOfALockAndNotServedIsNoWitnessForOldDisks(t *testing.T) {
	afterALockWhoseTellerDies(t, uint32(ledger.HeightWindow), func(c *cluster) { requireWaitFor(c.signers[0], c.signers[1:]...) })
}

func afterALockWhoseTellerDies(t *testing.T, ruleVersion uint32, check func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := runningClusterWith(t, under(ruleVersion), 1, 1, 1, 1)
		all, a, d := append(c.hosts(), c.standby), c.signers[0], c.signers[3]
		var deaf, cut, slow atomic.Bool
		stopAll(all...)
		for _, h := range all {
			hears := func(from ledger.Key) bool {
				return !cut.Load() || (from == a.key() || from == d.key()) == (h == a || h == d)
			}
			h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
				return c.plug(h.key(), choosy{deafToLocks{busy{handler, &slow}, &deaf}, hears}), nil
			}
		}
		startAll(all...)
		c.confirm(1)
		time.Sleep(time.Second)

		stopAll(d, c.standby)
		restored := []*host{c.signers[1], c.signers[2], c.gateway}
		putBack := takeImages(restored...)
		deaf.Store(true)
		time.Sleep(3 * time.Second)
		putBackLocked := takeImages(a)
		deaf.Store(false)
		requireKept := c.confirmForGood(2)

		c.producer.stop()
		putBack()
		putBackLocked()
		startAll(append(restored, d)...)
		time.Sleep(time.Second)
		cut.Store(true)
		slow.Store(true)
		a.start()
		time.Sleep(time.Second)
		a.stop()
		time.Sleep(2 * time.Minute)
		cut.Store(false)
		slow.Store(false)
		c.standby.start()
		requireKept(d)
		check(c)
	})
}

func TestBlocksGoOnWhenEveryDiskForgetsAnAnchoredBlock(t *testing.T) {
	if knownbug.Expect(t, "the chain stays stopped") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1, 1, 1, 1)
		everyone := append([]*host{c.producer, c.standby, c.gateway}, c.signers...)
		putBack := takeImages(everyone...)
		c.confirm(1)
		anchored := c.gateway.Chain().Tip()
		posting := ledger.NewPosting(c.genesis.ChainID(), c.producer.config.Key, anchored.Anchor(), 0)
		putBack()
		require.NoError(t, c.producer.config.Source.Post(t.Context(), posting.Op(), 0))
		require.NoError(t, c.baseChain.Mine(t.Context()))
		startAll(everyone...)
		time.Sleep(2 * time.Minute)
		require.Greater(t, c.gateway.Chain().Tip().Height, anchored.Height, "the chain stays stopped")
	})
}
