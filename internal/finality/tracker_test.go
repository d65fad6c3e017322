package finality

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func (w *world) judge(disk vfs.FS, c *chain.Chain) *Tracker {
	tr, err := New(Config{Genesis: w.honest.Genesis, Chain: c, Base: w.follower, FS: disk, Dir: "finality", Metrics: prometheus.NewRegistry()})
	require.NoError(w.t, err)
	return tr
}

func TestAHaltSurvivesAPowerLossUntilItIsAcknowledged(t *testing.T) {
	w, n := forgery(t)
	w.honest.Grow(13)
	disk := vfs.NewCrashableMem()
	tr := w.judge(disk, n.chain)
	stop := run(t, tr.Run)
	require.True(t, tr.Admits(13, w.honest.Hash(13)))

	rival := w.honest.Branch(9).Grow(10)
	changed := tr.Changed()
	tr.Rival(ledger.Key{7}, rival.Anchor(10))
	<-changed
	eventually(t, func() bool {
		tr.Rival(ledger.Key{7}, rival.Anchor(10))
		return tr.Show(rival.Heads()) == nil && tr.View().Halted
	})
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	stop()

	tr = w.judge(disk, n.chain)
	requireAlarm(t, tr.View(), RivalChain, true)
	requireHeights(t, tr.View(), 6, 6)
	require.False(t, tr.Admits(13, w.honest.Hash(13)))

	cleared, err := Acknowledge(disk, "finality")
	require.NoError(t, err)
	require.Len(t, cleared, 1)
	tr = w.judge(disk, n.chain)
	require.NoError(t, tr.step(input{heads: rival.Heads(), reports: []report{{anchor: rival.Anchor(10)}}}))
	requireCalm(t, tr.View())
	requireRival(t, tr.View(), rival.Anchor(10), ForksAboveFinal)
	require.True(t, tr.Admits(13, w.honest.Hash(13)))
}

func TestAFinalHeightIsOnDiskBeforeItIsShown(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(3).Height())
	disk := vfs.NewCrashableMem()
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	tr := w.judge(errorfs.Wrap(disk, failing), n.chain)
	w.mine(w.honest.Anchor(2))
	w.mine(w.honest.Anchor(3))
	for range ledger.FinalDepth - 2 {
		w.mine()
	}
	require.NoError(t, tr.Show(nil))
	requireHeights(t, tr.View(), 3, 2)

	failing.On()
	w.mine()
	require.ErrorIs(t, tr.Run(t.Context()), errorfs.ErrInjected)
	requireHeights(t, tr.View(), 3, 2)

	w.reorg(ledger.FinalDepth + 1)
	v := w.judge(disk.CrashClone(vfs.CrashCloneCfg{}), n.chain).View()
	requireHeights(t, v, 0, 2)
	requireAlarm(t, v, FinalDropped, false)
}

func TestADamagedRecordIsWorkedOutAgain(t *testing.T) {
	w, n := forgery(t)
	disk := vfs.NewMem()
	w.judge(disk, n.chain)
	require.NoError(t, durable.WriteFile(disk, "finality/final", make([]byte, 96)))
	require.NoError(t, durable.WriteFile(disk, "finality/findings", []byte("?")))
	requireHeights(t, w.judge(disk, n.chain).View(), 6, 6)
}

func TestAnAnchoredRivalsHeadsAreKeptForNodesThatComeLater(t *testing.T) {
	w, n := forgery(t)
	forged := w.honest.Branch(2).Grow(20)
	w.mine(forged.Anchor(20))
	disk := vfs.NewMem()
	tr, link := w.judge(disk, n.chain), linkIn(t, forged, 20, 6)
	link.BaseHeight = w.miner.Tip().Height
	require.NoError(t, tr.Show(forged.Heads()))
	require.NoError(t, tr.ShowLinks([]Link{*link}))

	tr = w.judge(disk, n.chain)
	require.Nil(t, tr.RivalHeads(20, ledger.Hash{1}))
	require.Len(t, tr.RivalHeads(10, forged.Hash(10)), 4)
	fresh := w.newNode(0)
	require.False(t, fresh.show(w.honest).Settled)
	require.True(t, fresh.update(input{heads: tr.RivalHeads(20, forged.Hash(20)), links: []Link{*tr.RivalLink(forged.Hash(20))}}).Settled)
}

// A forgetfulChain has lost its heads below a height.
type forgetfulChain struct {
	*chain.Chain
	below uint64
}

func (c forgetfulChain) HashAt(height uint64) (ledger.Hash, error) {
	if height < c.below {
		return ledger.Hash{}, chain.ErrDamaged
	}
	return c.Chain.HashAt(height)
}

func TestARestartReadsNoOldHeadAndRulesAsBeforeUnlessEitherChainHasChanged(t *testing.T) {
	const last = anchorsPerSave + 2
	w, disk := newWorld(t), vfs.NewCrashableMem()
	w.honest.Grow(9).Switch().Grow(last)
	for height := uint64(2); height <= last; height += 2 {
		junk := w.honest.Anchor(height - 1)
		junk.Certificate = w.honest.Anchor(height).Certificate
		w.mine(junk, w.honest.Anchor(height-1), w.honest.Anchor(height))
	}
	w.bury()
	whole := w.newNode(last).chain
	before := w.judge(disk, whole).View()
	requireHeights(t, before, last, last)
	restart := func(c Chain) *View {
		tr, err := New(Config{Genesis: w.honest.Genesis, Chain: c, Base: w.follower, FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "finality"})
		require.NoError(t, err)
		return tr.View()
	}

	after := restart(forgetfulChain{whole, last})
	require.True(t, after.Settled)
	require.Equal(t, before.validAnchors, after.validAnchors)
	require.EqualValues(t, 6, restart(w.newNode(6).chain).AnchoredHeight, "a chain that was set back")
	rival := w.honest.Open(vfs.NewMem())
	w.honest.Branch(6).Grow(last).Tell(rival, last)
	require.EqualValues(t, 6, restart(rival).AnchoredHeight, "a rival chain")
	w.reorg(ledger.FinalDepth)
	require.EqualValues(t, last-2, restart(whole).AnchoredHeight, "another base fork")
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(codec.Encode(&checkpoint{validAnchors: []validAnchor{{height: 1, baseHeight: 2, index: 3}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if read := new(checkpoint); codec.Decode(data, read) == nil {
			require.Equal(t, data, codec.Encode(read))
		}
	})
}

func FuzzFindings(f *testing.F) {
	f.Add(codec.Encode(&findings{alarms: []Alarm{{RivalChain, "why"}}, rivals: []Rival{{heads: make([]ledger.Head, 1)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var read findings
		if codec.Decode(data, &read) == nil {
			require.Equal(t, data, codec.Encode(&read))
			for _, r := range read.rivals {
				require.NotEmpty(t, r.Verdict.String())
			}
		}
	})
}

func TestSignersAreNotInOfficeOnceTheBaseChainShowsOrMayShowThatTheyRetired(t *testing.T) {
	w := newWorld(t)
	c := w.newNode(w.honest.Grow(3).Height()).chain
	tr := w.judge(vfs.NewMem(), c)
	require.True(t, tr.InOffice(c.Tip()))

	w.mine(w.honest.Switch().Anchor(4))
	w.bury()
	require.NoError(t, tr.Show(nil))
	require.False(t, tr.InOffice(c.Tip()), "a final anchor has not been judged")
	require.NoError(t, tr.Show(w.honest.Heads()))
	require.False(t, tr.InOffice(c.Tip()), "it is of a switch")
	w.honest.Tell(c, 4)
	require.NoError(t, tr.Show(nil))
	require.True(t, tr.InOffice(c.Tip()))
}

// The rules do not run while a node is paused, so its View is from before the pause.
func TestAViewFromBeforeAPauseAdmitsNothingAndItsRenewalWakesWhoeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldFrom(t, simchain.NewGenesis(20*time.Second), nil)
		tr := w.judge(vfs.NewMem(), w.newNode(w.honest.Grow(3).Height()).chain)
		next := w.honest.Grow(4).Hash(4)
		require.True(t, tr.Admits(4, next))
		changed := tr.Changed()
		time.Sleep(ledger.FinalDepth * w.honest.Genesis.BaseInterval())
		require.False(t, tr.Admits(4, next))
		require.False(t, tr.InOffice(tr.config.Chain.Tip()))

		require.NoError(t, tr.Show(nil))
		require.True(t, tr.Admits(4, next))
		require.NotEqual(t, changed, tr.Changed())
	})
}

func TestAForgerCannotPassOldBaseBlocksOffAsTheOriginByTheirDate(t *testing.T) {
	genesis := newWorld(t).honest.Genesis
	tip := base.Origin(genesis)
	require.True(t, tooOldAt(genesis, tip, time.Hour).After(tip.Header.Time()))
	tip.Height += 2 // and the block before it is dated zero
	require.True(t, tooOldAt(genesis, tip, time.Hour).Before(tip.Header.Time()))
}
