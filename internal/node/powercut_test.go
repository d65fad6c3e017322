package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/internal/votes/recent"
	"github.com/tallyport/quillway/ledger"
)

// A powerCutter keeps, for each vote, what a power cut would have left on the disk as the vote was first sent.
type powerCutter struct {
	peer.Network
	disk *vfs.MemFS
	left map[ledger.Statement]*vfs.MemFS // only the node's loop sends votes
}

func (p *powerCutter) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	message, _ := tenure.Decode(frame)
	if vote, ok := message.(*tenure.Vote); ok && p.left[vote.Statement] == nil {
		p.left[vote.Statement] = p.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	p.Network.Send(to, lane, frame)
}

// The copy of so large a block is begun in the background, and here it is slow.
func TestALargeBlockIsSafeFromAPowerCutBeforeItIsLockedOn(t *testing.T) {
	if testing.Short() {
		t.Skip("signs a large block")
	}
	const large = 17_000
	oldAndNew(t, func(t *testing.T) {
		opening, err := accounts.DevOpening(2, ledger.DevOpening{Keyed: 2, Balance: large}, nil)
		require.NoError(t, err)
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Opening, g.Settings.RuleVersion = opening, orNewest(t, beforeTheWindow) }, 1)
		signer, cutter := c.signers[0], &powerCutter{disk: vfs.NewCrashableMem(), left: map[ledger.Statement]*vfs.MemFS{}}
		require.NoError(t, votes.Create(cutter.disk, signer.config.VotesDir, signer.key()))
		signer.config.FS = errorfs.Wrap(cutter.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && isCopy(op.Path) {
				time.Sleep(50 * time.Millisecond)
			}
			return nil
		}))
		signer.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			cutter.Network = c.plug(signer.key(), handler)
			return cutter, nil
		}
		c.start()
		c.awaitBlocks(3)
		transfers := make([]ledger.Transfer, large)
		for i := range transfers {
			transfers[i] = c.payment(uint64(i))
		}
		require.NoError(t, errors.Join(c.gateway.Outbox().Submit(t.Context(), transfers)...))
		c.until("they are confirmed", func() bool { return c.gateway.nonce() == large })
		signer.stop()

		block, checked := c.gateway.Chain().Tip(), 0
		require.EqualValues(t, large, block.Count)
		kinds := []ledger.Kind{ledger.KindLock, ledger.KindSign}
		if !block.Settings.Has(ledger.HeightWindow) { // which casts a pledge on the head
			kinds = append(kinds, ledger.KindPledge)
		}
		for vote, disk := range cutter.left {
			if vote.Hash != block.Hash || !slices.Contains(kinds, vote.Kind) {
				continue
			}
			after, err := chain.Open(chain.Config{FS: disk, Dir: "data/chain", Genesis: c.genesis})
			require.NoError(t, err)
			kept := after.Held(block.Hash)
			if after.Tip().Hash == block.Hash { // a lone signer can commit it before its signature leaves
				kept, err = after.Block(block.Height)
				require.NoError(t, err)
			}
			require.NotNil(t, kept, vote.Kind)
			require.Len(t, kept.Transfers, large, vote.Kind)
			require.NoError(t, after.Close())
			copies, err := recent.Open(disk, signer.config.VotesDir, after)
			require.NoError(t, err)
			require.True(t, vote.Kind == ledger.KindPledge || copies.Find(block.Hash) != nil, vote.Kind)
			checked++
		}
		require.Len(t, kinds, checked)
	})
}
