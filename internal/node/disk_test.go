package node

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/offers"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A smallDisk says that it has 100 MB left.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100e6, TotalBytes: 200e6}, nil
}

func TestASignerSaysHowManyDaysItsDiskHasLeftWhenAnchorsStall(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.FirstRuleVersion, 1)
		c.genesis.Base.IntervalMillis = 1000 // and nobody mines
		signer := c.signers[0]
		signer.config.FS = smallDisk{signer.config.FS}
		c.start()
		c.confirm(0)
		time.Sleep(5 * time.Second) // since a rate takes two blocks
		cause := causeNoKeeper
		if c.genesis.Settings.NamesKeepers() {
			cause = causeNoneNamed
		}
		require.Equal(t, cause, signer.DiskOutlook().Cause, "finality is not late yet")

		time.Sleep(time.Minute)
		outlook := signer.DiskOutlook()
		require.InDelta(t, 75e6/(1024*43_200), outlook.DaysLeft, 0.1, "empty blocks, 2 s apart, until only its reserve is left")
		require.Contains(t, outlook.Warning(), "not becoming final")
	})
}

// That counts once its retention is lowered, whatever its first file of blocks is by then.
func TestASignerThatKeepsEverythingNotesThatNothingWasReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := newCluster(t, 4).signers[0]
		signer.config.KeepBodies = true
		disk := signer.config.FS
		bodies := disk.PathJoin(signer.config.Dir, "chain", "bodies")
		require.NoError(t, disk.MkdirAll(bodies, 0o700))
		require.NoError(t, durable.WriteFile(disk, disk.PathJoin(bodies, "000000000128.log"), nil))
		signer.start()
		require.Zero(t, signer.Chain().DroppedBelow())
		require.True(t, signer.Chain().KeepsAllHeads())
	})
}

// archives gives a gateway a bucket.
func (h *host) archives(inData bool) {
	h.config.KeepBodies, h.config.Archive = true, &archive.Options{Bucket: bucket.Folder{FS: h.config.FS, Dir: "history"}, InData: inData}
}

// takeAllForFinal is for each look, since a node keeps setting the true final height, which is 0 here.
func (c *cluster) takeAllForFinal() {
	for _, h := range c.hosts() {
		if h.Node != nil {
			h.Chain().SetFinal(h.Chain().Tip().Height)
		}
	}
}

func (h *host) hasDropped() bool {
	h.cluster.takeAllForFinal()
	return h.Chain().FirstBody() > 1
}

func (c *cluster) never(what string, within time.Duration, happens func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(within); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		require.False(c.t, happens(), what)
	}
}

func TestASignerKeepsFinalBlocksWhileTheListedGatewayIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.FirstRuleVersion, 1)
		signer := c.signers[0]
		excuseMissing(signer)
		signer.start()
		c.producer.start()
		time.Sleep(200 * c.genesis.BlockInterval())
		c.until("the producer has dropped blocks", c.producer.hasDropped)
		c.never("the gateway is away, and the signer drops blocks", 10*time.Second, signer.hasDropped)

		c.gateway.archives(true)
		c.gateway.start()
		c.until("the gateway has every block", func() bool { return c.gateway.caughtUp() && c.gateway.Gap().Len() == 0 })
		c.until("it has archived some", func() bool { return signer.hasDropped() || c.gateway.Archive().Through() > 128 })
		c.never("the bucket is inside data, and the signer drops blocks", 10*time.Second, signer.hasDropped)
		require.True(t, signer.syncer.Holdup().NoKeeper)

		c.gateway.stop()
		c.gateway.archives(false)
		c.gateway.start()
		c.until("the signer has dropped blocks", signer.hasDropped)
	})
}

// The doctor and /readyz go by this, and an operator who trusts them goes on to replace the next disk.
func TestAGatewayWithoutItsOldBlocksLacksHistoryUntilItsBucketAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		excuseMissing(c.signers...)
		c.signers[0].start()
		c.producer.start()
		time.Sleep(400 * c.genesis.BlockInterval())
		c.gateway.start()
		c.until("a snapshot has taken the gateway past its old blocks", func() bool { return c.gateway.caughtUp() && c.gateway.Chain().FirstBody() > 1 })
		c.gateway.stop()
		var mounted atomic.Bool
		c.gateway.archives(false)
		c.gateway.config.Archive.Bucket = bucket.Folder{Dir: "history", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if !mounted.Load() {
				return errorfs.ErrInjected
			}
			return nil
		}))}
		c.gateway.start()
		c.until("the gateway has caught up", c.gateway.caughtUp)
		c.never("it lacks nothing", time.Minute, func() bool { return !c.gateway.LacksHistory() })
		mounted.Store(true)
		c.until("it has every block", func() bool { return !c.gateway.LacksHistory() })
		require.True(t, c.gateway.Chain().HasBody(1) || c.gateway.Archive().Through() > 0)
	})
}

// A fillingDisk has 100 KB, of which only the chain's bodies and a ballast take any.
type fillingDisk struct {
	vfs.FS
	ballastBytes *atomic.Uint64
}

func (d fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return d.usageOf(100_000) }

func (d fillingDisk) usageOf(totalBytes uint64) (vfs.DiskUsage, error) {
	usedBytes := d.ballastBytes.Load()
	names, _ := d.List("data/chain/bodies")
	for _, name := range names {
		if info, err := d.Stat("data/chain/bodies/" + name); err == nil {
			usedBytes += uint64(info.Size())
		}
	}
	return vfs.DiskUsage{AvailBytes: totalBytes - min(usedBytes, totalBytes), TotalBytes: totalBytes}, nil
}

// listDeadKeeper adds a gateway that never runs. It and the live one keep history, under any rules.
func (c *cluster) listDeadKeeper() {
	s := &c.genesis.Settings
	s.Gateways = append(slices.Clone(s.Gateways), ledger.Member{Name: "dead", Key: ledger.Key{0xff}})
	if s.NamesKeepers() {
		s.SetKeepers(s.Gateways.Keys())
		s.SpareSomeKeepers()
	}
}

// withoutDeadKeeper leaves too few gateways for the settings to name any keeper.
func withoutDeadKeeper(s ledger.Settings) ledger.Settings {
	s.Gateways = s.Gateways[:1]
	return withNoKeepers(s)
}

func withNoKeepers(s ledger.Settings) ledger.Settings {
	if s.NamesKeepers() {
		s.SetKeepers(nil)
		s.SetCopies(0)
	}
	return s
}

func TestSignersThatADeadGatewayHasFilledCanStillUnlistIt(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, ballastBytes := newClusterUnder(t, ledger.FirstRuleVersion, 1), new(atomic.Uint64)
		alive := c.genesis.Settings
		c.listDeadKeeper()
		if alive.NamesKeepers() { // then there must be two, so a third gateway takes the dead one's place
			third := &host{cluster: c, config: c.gateway.config}
			third.config.Key, third.config.FS = ledgertest.Key("third"), vfs.NewMem()
			third.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(third.key(), handler), nil }
			third.config.ConnectEarly = third.config.Connect
			third.archives(false)
			founded, member := &c.genesis.Settings, ledger.Member{Name: "third", Key: third.key()}
			keepers := founded.Gateways.Keys()
			founded.Gateways, alive.Gateways = append(founded.Gateways, member), append(slices.Clone(alive.Gateways), member)
			founded.SetKeepers(keepers)
			alive.SetKeepers(alive.Gateways.Keys())
			alive.SpareSomeKeepers()
			third.start()
			t.Cleanup(func() { third.stop() })
		}
		signer := c.signers[0]
		require.NoError(t, signer.config.FS.MkdirAll("data", 0o700))
		signer.config.FS = fillingDisk{signer.config.FS, ballastBytes}
		c.gateway.archives(false)
		c.start()
		time.Sleep(140 * c.genesis.BlockInterval())
		free, total := signer.Chain().DiskSpace()
		ballastBytes.Store(free - total/8)
		c.until("the signer says that it is full", func() bool { return signer.Alarms().Raised(alarm.DiskFull) })
		stopped := signer.Chain().Tip().Height
		signer.stop()
		signer.start()
		c.never("the signer drops a block, or stores one", time.Minute, func() bool { return signer.hasDropped() || signer.Chain().Tip().Height > stopped })

		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &alive)))
		c.until("the signer has dropped blocks", signer.hasDropped)
		c.confirm(0)
		require.False(t, signer.Alarms().Raised(alarm.DiskFull))
	})
}

// newFilling starts four equal signers on filling disks, and lists a dead gateway beside the live one. After leave,
// a signer has so many bytes free. unlist offers the change, and waits for it.
func newFilling(t *testing.T, prepare func(*cluster)) (c *cluster, leave func(signer int, freeBytes uint64), unlist func()) {
	c = newClusterUnder(t, ledger.FirstRuleVersion, 1, 1, 1, 1)
	alive, ballastBytes := c.genesis.Settings, make([]atomic.Uint64, len(c.signers))
	c.listDeadKeeper()
	for i, signer := range c.signers {
		require.NoError(t, signer.config.FS.MkdirAll("data", 0o700))
		signer.config.FS = fillingDisk{signer.config.FS, &ballastBytes[i]}
	}
	prepare(c)
	c.start()
	c.confirm(0)
	leave = func(signer int, freeBytes uint64) {
		free, _ := c.signers[signer].Chain().DiskSpace()
		ballastBytes[signer].Add(free - freeBytes)
	}
	return c, leave, func() {
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &alive)))
		c.until("the dead gateway is unlisted", func() bool { return len(c.gateway.Chain().Tip().Settings.Gateways) == 1 })
	}
}

// What a fillingDisk has free when its room is Low, and Full.
const lowBytes, fullBytes = 12_000, 6_200

// Disks fill at different times, so nearly 30% of the weight is far behind by the time that blocks stop.
func TestASignerThatFilledFirstStillHelpsToUnlistADeadGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(*cluster) {})
		leave(0, fullBytes)
		time.Sleep(60 * c.genesis.BlockInterval())
		c.until("the others are past a snapshot", func() bool { return c.gateway.Chain().Tip().Height >= 68 })
		leave(1, lowBytes)
		time.Sleep(time.Minute)
		require.Less(t, c.signers[0].Chain().Tip().Height, uint64(10))
		require.False(t, slices.ContainsFunc(c.signers[0].Signers(), func(p Presence) bool { return p.Key == c.signers[0].self && p.Voting }), "it is no part of its own margin")
		require.False(t, c.signers[0].Alarms().Raised(alarm.BlockWithheld), "nobody withholds it")
		signers, _ := c.gateway.RollCall(t.Context())
		for _, s := range signers {
			require.Equal(t, s.Key == c.signers[0].self || s.Key == c.signers[1].self, s.Condition.DiskFull, "the doctor must hear who is full")
		}
		c.signers[3].stop()
		unlist()
		require.True(t, c.signers[0].Chain().HasBody(1))
	})
}

func TestSignersThatHaveSpentTheirReserveStillVoteOnTheChangeItself(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(*cluster) {})
		time.Sleep(c.genesis.BlockInterval() / 2)
		for i := range c.signers {
			leave(i, 0)
		}
		time.Sleep(10 * time.Second)
		unlist()
	})
}

// Producers never leave out a change that needs no vouching, so one that these signers refused would keep the unlisting out.
func TestAChangeOfPricesDoesNotKeepSpentSignersFromUnlistingADeadGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(*cluster) {})
		time.Sleep(c.genesis.BlockInterval() / 2)
		for i := range c.signers {
			leave(i, 0)
		}
		time.Sleep(10 * time.Second)
		next := c.genesis.Settings
		next.MinFee++
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &next)))
		c.until("the fee has changed", func() bool { return c.gateway.Chain().Tip().NextEpochNumber() == 1 })
		alive := withoutDeadKeeper(next)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 2, nil, &alive)))
		c.until("the dead gateway is unlisted", func() bool { return len(c.gateway.Chain().Tip().Settings.Gateways) == 1 })
	})
}

// Producers put a change that needs vouching behind the others once it has failed.
func TestAChangeThatSpentSignersRefuseDoesNotKeepThemFromUnlistingADeadGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(*cluster) {})
		time.Sleep(c.genesis.BlockInterval() / 2)
		leave(0, 0)
		leave(1, 0)
		time.Sleep(10 * time.Second)
		withRoom := &ledger.SignerSet{Generation: 1, Signers: c.keys.Set.Signers[2:]}
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, withRoom, &c.genesis.Settings)))
		time.Sleep(20 * time.Second)
		unlist()
	})
}

func TestAFullSignersReserveOutlastsAnyGrowthOfTheBaseChain(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(*cluster) {})
		copyBytes := func() int64 {
			info, err := c.signers[0].config.FS.Stat("data/base/blocks")
			require.NoError(t, err)
			return info.Size()
		}
		leave(0, fullBytes)
		before := copyBytes()
		for range 64 {
			require.NoError(t, c.baseChain.Mine(t.Context()))
		}
		time.Sleep(10 * time.Second)
		require.Less(t, copyBytes()-before, int64(fullBytes), "the base chain has used up the reserve")
	})
}

func TestASignerThatFilledBeforeAnEarlierSwitchStillHelpsToUnlistADeadGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(*cluster) {})
		leave(0, fullBytes)
		time.Sleep(10 * time.Second)
		next := c.genesis.Settings
		next.MinFee++
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &next)))
		c.until("the fee has changed", func() bool { return c.gateway.Chain().Tip().NextEpochNumber() == 1 })
		leave(1, lowBytes)
		time.Sleep(10 * time.Second)
		c.signers[3].stop()
		alive := withoutDeadKeeper(next)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 2, nil, &alive)))
		c.until("the dead gateway is unlisted", func() bool { return len(c.gateway.Chain().Tip().Settings.Gateways) == 1 })
	})
}

// A signer can approve a change only once it has been level with the anchors since the last.
func TestAFullSignerCatchesUpWithTheAnchorsAfterASwitchAndThenStaysBehind(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, _ := newFilling(t, func(*cluster) {})
		full, next := c.signers[0], c.genesis.Settings
		leave(0, fullBytes)
		full.stop()
		next.MinFee++
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &next)))
		c.until("the fee has changed", func() bool { return c.gateway.Chain().Tip().NextEpochNumber() == 1 })
		postAnchor(t, c.baseChain, c.gateway.Chain().Tip().Anchor())
		time.Sleep(10 * c.genesis.BlockInterval())
		anchored := c.gateway.Chain().Tip()
		postAnchor(t, c.baseChain, anchored.Anchor())
		full.start()
		c.until("it is level with the anchors", func() bool { return full.Chain().Tip().Height >= anchored.Height })
		time.Sleep(10 * time.Second)
		stopped := full.Chain().Tip().Height
		c.never("it goes on following", 10*time.Second, func() bool { return full.Chain().Tip().Height > stopped })
	})
}

func TestASignerWhoseReserveCannotHoldWhatItMissedStillHelpsToUnlistADeadGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(*cluster) {})
		leave(0, fullBytes)
		c.until("the others are some way on", func() bool { return c.gateway.Chain().Tip().Height >= 25 })
		c.until("the others are nearly at a snapshot", func() bool { return c.gateway.Chain().Tip().Height >= 50 })
		leave(1, lowBytes)
		time.Sleep(10 * time.Second)
		c.signers[3].stop()
		unlist()
	})
}

// A headsDisk counts the heads too, as if they were so many times smaller.
type headsDisk struct {
	fillingDisk
	smaller uint64
}

func (d headsDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, _ := d.fillingDisk.GetDiskUsage(path)
	if info, err := d.Stat("data/chain/heads/000000000000.log"); err == nil {
		usage.AvailBytes -= min(usage.AvailBytes, uint64(info.Size())/d.smaller)
	}
	return usage, nil
}

// No anchor lands here, so no head can be skipped.
func TestASignerWhoseReserveCannotHoldTheHeadsThatItMissedStillHelpsToUnlistADeadGateway(t *testing.T) {
	if knownbug.Expect(t, "gave up waiting until the dead gateway is unlisted") {
		return
	}
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(c *cluster) { c.signers[0].config.FS = headsDisk{c.signers[0].config.FS.(fillingDisk), 1} })
		leave(0, fullBytes)
		time.Sleep(50 * c.genesis.BlockInterval())
		leave(1, lowBytes)
		time.Sleep(10 * time.Second)
		c.signers[3].stop()
		unlist()
	})
}

func TestASignerThatHasLongBeenFullSkipsOldHeadsToHelpUnlistADeadGateway(t *testing.T) {
	for _, restart := range slices.Compact([]bool{false, !testing.Short()}) {
		oldAndNew(t, func(t *testing.T) {
			c, leave, unlist := newFilling(t, func(c *cluster) {
				full, smaller := &c.signers[0].config, uint64(12)
				if c.genesis.Settings.Has(ledger.SignedStatus) { // whose heads and blocks are a seventh larger
					smaller = 15
				}
				full.FS, full.TraceBlocks = headsDisk{full.FS.(fillingDisk), smaller}, 1
			})
			full := c.signers[0]
			leave(0, fullBytes)
			time.Sleep(10 * time.Second)
			last := full.Chain().Tip().Height
			for c.gateway.Chain().Tip().Height < 270 {
				for i := 1; i < len(c.signers); i++ {
					leave(i, 4*lowBytes)
				}
				time.Sleep(8 * c.genesis.BlockInterval())
				postAnchor(t, c.baseChain, c.gateway.Chain().Tip().Anchor())
			}
			leave(1, lowBytes)
			if time.Sleep(10 * time.Second); restart {
				full.stop()
				full.start()
			}
			require.Equal(t, last, full.Chain().Tip().Height)
			c.signers[3].stop()
			unlist()
			c.never("it spends its reserve on what it skipped", 10*time.Second, func() bool { return full.Chain().Room() == chain.Spent })
			for height := uint64(1); height <= last; height++ {
				_, err := full.Chain().Block(height)
				require.NoError(t, err, "it must still serve what it had")
			}
		})
	}
}

// unlistsAfterTheBaseChainGrows has 64 base blocks come while a signer is full, and then needs that signer's vote.
func unlistsAfterTheBaseChainGrows(t *testing.T, waitingBytes uint64, restart bool) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(c *cluster) { c.signers[0].config.waitingBaseBytes = waitingBytes })
		leave(0, fullBytes)
		for range 64 {
			require.NoError(t, c.baseChain.Mine(t.Context()))
		}
		leave(1, lowBytes)
		if time.Sleep(10 * time.Second); restart {
			c.signers[0].stop()
			c.signers[0].start()
		}
		c.signers[3].stop()
		unlist()
	})
}

func TestASignerThatKeepsTheBaseChainInMemoryStillHelpsToUnlistADeadGateway(t *testing.T) {
	unlistsAfterTheBaseChainGrows(t, waitingBaseBytes, false)
	unlistsAfterTheBaseChainGrows(t, waitingBaseBytes, true)
}

func TestASignerWhoseMemoryCannotHoldTheBaseChainStillHelpsToUnlistADeadGateway(t *testing.T) {
	unlistsAfterTheBaseChainGrows(t, 1000, true)
}

// A muting network sends no votes after a pledge.
type muting struct {
	peer.Network
	on *atomic.Bool
}

func (m muting) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	message, _ := tenure.Decode(frame)
	if vote, is := message.(*tenure.Vote); !is || vote.Kind == ledger.KindPledge || !m.on.Load() {
		m.Network.Send(to, lane, frame)
	}
}

func TestAPledgedBlockDoesNotKeepAFullSignerFromUnlistingADeadGateway(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		var mute atomic.Bool
		c, leave, unlist := newFilling(t, func(c *cluster) {
			for _, h := range c.signers {
				h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return muting{c.plug(h.key(), handler), &mute}, nil }
			}
		})
		leave(0, lowBytes)
		time.Sleep(2 * time.Second)
		mute.Store(true)
		time.Sleep(10 * time.Second)
		c.signers[3].stop()
		mute.Store(false)
		unlist()
	})
}

func TestSignersThatAreFullFillNoOtherNodesDisk(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(*cluster) {})
		leave(0, lowBytes)
		leave(1, lowBytes)
		time.Sleep(10 * time.Second)
		before, _ := c.signers[2].Chain().DiskSpace()
		time.Sleep(time.Minute)
		after, _ := c.signers[2].Chain().DiskSpace()
		require.Equal(t, before, after)
		unlist()
	})
}

// A largeDisk has 16 GiB.
type largeDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d largeDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes, TotalBytes: 16 << 30}, nil
}

func TestRaisingTheLargestBlockMakesNoSignerFull(t *testing.T) {
	for _, freeBytes := range []uint64{1500 << 20, 1800 << 20} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			signer, larger := c.signers[0], c.genesis.Settings
			signer.config.FS, larger.MaxBlockBytes = largeDisk{signer.config.FS, freeBytes}, ledger.MaxBlockBytes
			c.start()
			wasFull := signer.lacksRoom()
			require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &larger)))
			c.until("the change is in force", func() bool { return signer.Chain().Tip().NextEpochNumber() == 1 })
			require.Equal(t, wasFull, signer.lacksRoom())
		})
	}
}

func TestAFullSignerSpendsNoReserveOnAChangeWhoseGatewaysAreNotRunning(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(*cluster) {})
		leave(0, fullBytes)
		time.Sleep(10 * time.Second)
		stopped, onlyDead := c.signers[0].Chain().Tip().Height, c.genesis.Settings
		onlyDead.Gateways = onlyDead.Gateways[1:]
		onlyDead = withNoKeepers(onlyDead)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &onlyDead)))
		c.never("it stores a block", 10*time.Second, func() bool { return c.signers[0].Chain().Tip().Height > stopped })
		unlist()
	})
}

func TestAChangeThatWaitsHasFullSignersFillNoOtherNodesDisk(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c, leave, unlist := newFilling(t, func(c *cluster) { c.announceSigners(c.keys.Replacing(2).Set) })
		leave(0, lowBytes)
		leave(1, lowBytes)
		notRunning := c.keys.Replacing(2).Set
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, notRunning, &c.genesis.Settings)))
		time.Sleep(10 * time.Second)
		before, _ := c.signers[2].Chain().DiskSpace()
		time.Sleep(time.Minute)
		after, _ := c.signers[2].Chain().DiskSpace()
		require.Equal(t, before, after)
		unlist()
	})
}

func TestAChangeThatEndsAStopReachesThoseWhoWereAwayWhenItWasOffered(t *testing.T) {
	for name, away := range map[string]func(*cluster) *host{
		"the producer":           func(c *cluster) *host { return c.producer },
		"a signer that it needs": func(c *cluster) *host { return c.signers[1] },
	} {
		t.Run(name, func(t *testing.T) {
			oldAndNew(t, func(t *testing.T) {
				c, leave, _ := newFilling(t, func(*cluster) {})
				leave(0, lowBytes)
				leave(1, lowBytes)
				time.Sleep(10 * time.Second)
				c.signers[3].stop()
				away(c).stop()
				alive := c.genesis.Settings
				alive = withoutDeadKeeper(alive)
				require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &alive)))
				time.Sleep(time.Second)
				away(c).start()
				c.until("the dead gateway is unlisted", func() bool { return len(c.gateway.Chain().Tip().Settings.Gateways) == 1 })
			})
		})
	}
}

// Full signers vote only on a block with a switch, so a producer that gave the switch up at this height would stop the chain for good.
func TestFullSignersCanStillHandOverToOneWithRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, ballastBytes := newHandOver(t), new(atomic.Uint64)
		o.standby.stop()
		full := o.signers[0]
		full.stop()
		full.config.FS = fillingDisk{full.config.FS, ballastBytes}
		full.start()
		o.startHeir()
		free, total := full.Chain().DiskSpace()
		ballastBytes.Store(free - total/8)
		o.until("the signer says that it is full", func() bool { return full.Alarms().Raised(alarm.DiskFull) })
		time.Sleep(20 * time.Second)

		t.Log("The vouches reach the producer before its present turn ends, in which it has proposed already.")
		require.NoError(t, o.producer.OfferSwitch(o.change))
		hash := o.change.Statement().Hash
		for _, signer := range o.signers {
			require.NoError(t, o.producer.offers.ReceiveVouch(signer.key(), hash[:]))
		}
		require.NoError(t, o.gateway.OfferSwitch(o.change))
		o.until("the set has changed", o.switched)
		o.confirm(0)
	})
}

// A cutFrom is a network on which calls to one peer fail.
type cutFrom struct {
	peer.Network
	key ledger.Key
}

func (c cutFrom) Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error) {
	if to == c.key {
		return nil, peer.ErrNotConnected
	}
	return c.Network.Call(ctx, to, request, maxReplyBytes)
}

// The other signer cannot reach the next set, and a liar vouches in its place. So every turn brings one more block with the
// switch, and none is signed.
func TestASwitchThatKeepsFailingLeavesAFullSignerTheRoomToChangeTheGateways(t *testing.T) {
	oldAndNew(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.FirstRuleVersion, 1, 1)
		c.announce(ledger.Key{0xff})
		o, ballastBytes := newHandOverIn(t, c), new(atomic.Uint64)
		full, other := o.signers[0], o.signers[1]
		full.stop()
		other.stop()
		full.config.FS, other.config.FS = fillingDisk{full.config.FS, ballastBytes}, fillingDisk{other.config.FS, new(atomic.Uint64)}
		other.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			return cutFrom{o.plug(other.key(), handler), o.heir.key()}, nil
		}
		o.excuseAnnounced()
		startAll(full, other)
		o.startHeir()
		free, _ := full.Chain().DiskSpace()
		ballastBytes.Store(free - lowBytes)
		o.until("the signer says that it is full", func() bool { return full.Alarms().Raised(alarm.DiskFull) })
		require.NoError(t, o.gateway.OfferSwitch(o.change))
		for end := time.Now().Add(5 * time.Minute); time.Now().Before(end); time.Sleep(offers.VouchEvery) {
			o.forgeVouches(o.change)
		}
		free, _ = full.Chain().DiskSpace()
		require.Less(t, free, uint64(fullBytes), "few turns have failed")
		require.Positive(t, free, "the switch has used up the reserve")

		before, _ := other.Chain().DiskSpace()
		for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(offers.VouchEvery) {
			o.forgeVouches(o.change)
		}
		after, _ := other.Chain().DiskSpace()
		require.Equal(t, before, after, "turns that cannot succeed fill other disks")

		t.Log("Others may open turns without it, and bring another block like the last that it pledged for.")
		full.stop()
		full.start()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		pledged := full.Chain().Held(full.votes.record.Pledge.Hash)
		require.NotNil(t, pledged.Switch)
		require.False(t, full.awaitRoom(ctx, tenure.Obtain{Hash: ledger.Hash{1}, Streamed: &tenure.Proposal{Head: pledged.Head}}))

		next := o.genesis.Settings
		next.Gateways = append(slices.Clone(next.Gateways), ledger.Member{Name: "new", Key: ledger.Key{0xff}})
		next = withNoKeepers(next)
		require.NoError(t, o.gateway.OfferSwitch(o.keys.Approve(o.genesis.ChainID(), 1, nil, &next)))
		o.until("the gateways have changed", func() bool {
			o.forgeVouches(o.change)
			return len(o.gateway.Chain().Tip().Settings.Gateways) == 2
		})
	})
}

func TestASignerKeepsASpareFileToStartOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n, disk := c.signers[0], c.signers[0].config.FS
		hasSpare := func() bool {
			n.start()
			defer n.stop()
			time.Sleep(time.Second)
			_, err := disk.Stat(n.sparePath())
			return err == nil
		}
		n.config.FS = smallDisk{disk}
		require.True(t, hasSpare())
		full := fillingDisk{disk, new(atomic.Uint64)}
		full.ballastBytes.Store(1 << 30)
		n.config.FS = full
		require.False(t, hasSpare())
	})
}

func TestEachCauseOfGrowthIsNamedWithTheDaysThatItLeaves(t *testing.T) {
	const blockBytes = 1024 + ledger.MinTransferBytes // a story's blocks have one transfer
	keepAll := func(c *Config) { c.KeepBodies = true }
	toFolder := func(c *Config) {
		c.KeepBodies, c.Archive = true, &archive.Options{Bucket: bucket.Folder{FS: c.FS, Dir: "history"}, WindowBytes: 1 << 20}
	}
	for name, want := range map[string]struct {
		role       Role
		configure  func(*Config)
		alarm      bool
		cause      string
		blockBytes int
	}{
		"a signer that prunes":      {role: Signer, configure: func(*Config) {}},
		"a disk that does not say":  {role: Signer, configure: func(c *Config) { c.KeepBodies, c.FS = true, vfs.NewMem() }},
		"a signer that keeps all":   {Signer, keepAll, false, "retention is all", blockBytes},
		"a gateway that keeps all":  {Gateway, keepAll, false, "retention is all", blockBytes + indexBytesPerTransfer},
		"an archive in a folder":    {Gateway, toFolder, false, "goes to a folder", blockBytes + archiveBytesPerTransfer},
		"an archive that is broken": {Gateway, toFolder, true, "cannot go to the bucket", blockBytes + indexBytesPerTransfer},
	} {
		oldAndNew(t, func(t *testing.T) {
			c, story, _ := newStoried(t)
			story.Add(1, func(b *ledger.Block) { b.TimeMillis = story.Signed[2].TimeMillis + 1 }) // as when dates wait for real time
			n := map[Role]*host{Signer: c.signers[0], Gateway: c.gateway}[want.role]
			n.config.FS = smallDisk{n.config.FS}
			want.configure(&n.config)
			n.openScripted()
			require.Zero(t, n.DiskOutlook(), "%s: with no blocks there is no rate", name)
			story.Tell(n.Chain(), story.Height())
			if want.alarm {
				n.Alarms().Raise(alarm.ArchiveFailing, "no answer")
			}
			outlook := n.DiskOutlook()
			if want.cause == "" {
				require.Zero(t, outlook, name)
				return
			}
			require.Contains(t, outlook.Cause, want.cause, name)
			require.InEpsilon(t, 100e6/float64(want.blockBytes*43_200), outlook.DaysLeft, 0.005, name)
		})
	}
}

func TestOnlyADiskThatWillBeFullWithinAWeekIsWarnedOfOnceAnHour(t *testing.T) {
	require.Empty(t, DiskOutlook{}.Warning())
	require.Empty(t, DiskOutlook{Cause: "some", DaysLeft: DiskWarningDays}.Warning())
	require.NotEmpty(t, DiskOutlook{Cause: causeUntaken, DaysLeft: 29}.Warning(), "gateways are warned of sooner")
	oldAndNew(t, func(t *testing.T) {
		c, story, _ := newStoried(t)
		n, log := c.signers[0], new(strings.Builder)
		n.config.FS, n.config.KeepBodies = smallDisk{n.config.FS}, true
		n.openScripted()
		n.log = slog.New(slog.NewTextHandler(log, nil))
		warningsIn := func(period time.Duration) int {
			ctx, cancel := context.WithTimeout(t.Context(), period)
			defer cancel()
			require.NoError(t, n.watchDisk(ctx))
			return strings.Count(log.String(), "level=WARN")
		}
		require.Zero(t, warningsIn(time.Minute))
		story.Tell(n.Chain(), story.Height())
		require.Equal(t, 2, warningsIn(90*time.Minute))
	})
}

// A complaining network counts a node's complaints. While the disk hangs it fetches nothing, since a second writer
// would wait for a mutex, and simulated time would then stand still.
type complaining struct {
	peer.Network
	count *atomic.Int64
	hangs *atomic.Bool
}

func (c complaining) Call(ctx context.Context, to ledger.Key, request []byte, limit int) ([]byte, error) {
	if c.hangs.Load() {
		return nil, peer.ErrNotConnected
	}
	return c.Network.Call(ctx, to, request, limit)
}

func (c complaining) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	message, _ := tenure.Decode(frame)
	if _, is := message.(*tenure.Complaint); is {
		c.count.Add(1)
	}
	c.Network.Send(to, lane, frame)
}

// The next block is signed, and holds the transfer, but the gateway's disk does not take it.
func TestAGatewayWhoseDiskHangsDoesNotBlameTheProducer(t *testing.T) {
	for _, folder := range []string{"bodies", "heads"} {
		synctest.Test(t, func(t *testing.T) {
			var hangs atomic.Bool
			var complaints atomic.Int64
			c := newCluster(t, 1)
			g := c.gateway
			g.config.Connect = func(handler peer.Handler) (peer.Network, error) {
				return complaining{c.plug(g.key(), handler), &complaints, &hangs}, nil
			}
			g.config.FS = errorfs.Wrap(g.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, folder) && hangs.Load() {
					time.Sleep(10 * time.Second)
					hangs.Store(false)
				}
				return nil
			}))
			c.start()
			c.confirm(0)
			time.Sleep(tenure.DefaultTiming.Drain)
			c.confirm(1)
			hangs.Store(true)
			c.confirm(2)
			require.NotZero(t, g.Backlog(), "its wallet has waited too long")
			require.Zero(t, complaints.Load(), "it complained while it wrote to %s", folder)
		})
	}
}

// Its operator has excused the dead gateway, so nothing but the disk holds the signer back.
func TestAFullSignerThatRestartsSpendsNoReserveOnPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ballastBytes := newCluster(t, 1), new(atomic.Uint64)
		c.genesis.Settings.Gateways = append(c.genesis.Settings.Gateways, ledger.Member{Name: "dead", Key: ledger.Key{0xff}})
		signer := c.signers[0]
		require.NoError(t, signer.config.FS.MkdirAll("data", 0o700))
		signer.config.FS = fillingDisk{signer.config.FS, ballastBytes}
		c.start()
		c.confirm(0)
		free, total := signer.Chain().DiskSpace()
		ballastBytes.Store(free - total/8)
		c.until("the signer says that it is full", func() bool { return signer.Alarms().Raised(alarm.DiskFull) })
		signer.stop()
		excuseMissing(signer)
		signer.start()
		stopped := signer.Chain().Tip().Height
		c.never("the signer stores a new block", time.Minute, func() bool { return signer.Chain().Tip().Height > stopped })
	})
}
