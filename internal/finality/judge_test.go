package finality

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func (w *world) judge(disk vfs.FS, c *chain.Chain) *Judge {
	j, err := New(Config{Genesis: w.honest.Genesis, Chain: c, Base: w.follower, FS: disk, Dir: "finality", Metrics: prometheus.NewRegistry()})
	require.NoError(w.t, err)
	return j
}

func TestAHaltSurvivesAPowerLossUntilItIsAcknowledged(t *testing.T) {
	w, c := forgery(t)
	w.honest.Grow(13)
	disk := vfs.NewCrashableMem()
	j := w.judge(disk, c.chain)
	stop := run(t, j.Run)
	require.True(t, j.Admits(13, w.honest.Hash(13)))

	rival := w.honest.Branch(9).Grow(10)
	changed := j.Changed()
	j.Rival(ledger.Key{7}, rival.Anchor(10))
	<-changed
	eventually(t, func() bool {
		j.Rival(ledger.Key{7}, rival.Anchor(10))
		return j.Show(rival.Heads()) == nil && j.View().Halted
	})
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	stop()

	j = w.judge(disk, c.chain)
	requireAlarm(t, j.View(), RivalChain, true)
	requireHeights(t, j.View(), 6, 6)
	require.False(t, j.Admits(13, w.honest.Hash(13)))

	cleared, err := Acknowledge(disk, "finality")
	require.NoError(t, err)
	require.Len(t, cleared, 1)
	j = w.judge(disk, c.chain)
	require.NoError(t, j.sit(hearing{heads: rival.Heads(), reports: []report{{anchor: rival.Anchor(10)}}}))
	requireCalm(t, j.View())
	requireRival(t, j.View(), rival.Anchor(10), ForksAboveFinal)
	require.True(t, j.Admits(13, w.honest.Hash(13)))
}

func TestAFinalHeightIsOnDiskBeforeItIsShown(t *testing.T) {
	w := newWorld(t)
	c := w.court(w.honest.Grow(3).Height())
	disk := vfs.NewCrashableMem()
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	j := w.judge(errorfs.Wrap(disk, failing), c.chain)
	w.mine(w.honest.Anchor(2))
	w.mine(w.honest.Anchor(3))
	for range ledger.FinalDepth - 2 {
		w.mine()
	}
	require.NoError(t, j.Show(nil))
	requireHeights(t, j.View(), 3, 2)

	failing.On()
	w.mine()
	require.ErrorIs(t, j.Run(t.Context()), errorfs.ErrInjected)
	requireHeights(t, j.View(), 3, 2)

	w.reorg(ledger.FinalDepth + 1)
	v := w.judge(disk.CrashClone(vfs.CrashCloneCfg{}), c.chain).View()
	requireHeights(t, v, 0, 2)
	requireAlarm(t, v, FinalDropped, false)
}

func TestADamagedRecordIsWorkedOutAgain(t *testing.T) {
	w, c := forgery(t)
	disk := vfs.NewMem()
	w.judge(disk, c.chain)
	require.NoError(t, durable.WriteFile(disk, "finality/final", make([]byte, 96)))
	require.NoError(t, durable.WriteFile(disk, "finality/findings", []byte("?")))
	requireHeights(t, w.judge(disk, c.chain).View(), 6, 6)
}

func TestAnAnchoredRivalsHeadsAreKeptForNodesThatComeLater(t *testing.T) {
	w, c := forgery(t)
	forged := w.honest.Branch(2).Grow(20)
	w.mine(forged.Anchor(20))
	disk := vfs.NewMem()
	j, link := w.judge(disk, c.chain), linkIn(t, forged, 20, 6)
	link.BaseHeight = w.miner.Tip().Height
	require.NoError(t, j.Show(forged.Heads()))
	require.NoError(t, j.ShowLinks([]Link{*link}))

	j = w.judge(disk, c.chain)
	require.Nil(t, j.RivalHeads(20, ledger.Hash{1}))
	require.Len(t, j.RivalHeads(10, forged.Hash(10)), 4)
	fresh := w.court(0)
	require.False(t, fresh.show(w.honest).Settled)
	require.True(t, fresh.hear(hearing{heads: j.RivalHeads(20, forged.Hash(20)), links: []Link{*j.RivalLink(forged.Hash(20))}}).Settled)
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
	const last = rulingsPerSave + 2
	w, disk := newWorld(t), vfs.NewCrashableMem()
	w.honest.Grow(9).Switch().Grow(last)
	for height := uint64(2); height <= last; height += 2 {
		junk := w.honest.Anchor(height - 1)
		junk.Certificate = w.honest.Anchor(height).Certificate
		w.mine(junk, w.honest.Anchor(height-1), w.honest.Anchor(height))
	}
	w.bury()
	whole := w.court(last).chain
	before := w.judge(disk, whole).View()
	requireHeights(t, before, last, last)
	restart := func(c Chain) *View {
		j, err := New(Config{Genesis: w.honest.Genesis, Chain: c, Base: w.follower, FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "finality"})
		require.NoError(t, err)
		return j.View()
	}

	after := restart(forgetfulChain{whole, last})
	require.True(t, after.Settled)
	require.Equal(t, before.rulings, after.rulings)
	require.EqualValues(t, 6, restart(w.court(6).chain).AnchoredHeight, "a chain that was set back")
	rival := w.honest.Open(vfs.NewMem())
	w.honest.Branch(6).Grow(last).Tell(rival, last)
	require.EqualValues(t, 6, restart(rival).AnchoredHeight, "a rival chain")
	w.reorg(ledger.FinalDepth)
	require.EqualValues(t, last-2, restart(whole).AnchoredHeight, "another base fork")
}

func FuzzPrecedents(f *testing.F) {
	f.Add(codec.Encode(&precedents{rulings: []ruling{{height: 1, baseHeight: 2, index: 3}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if read := new(precedents); codec.Decode(data, read) == nil {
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
