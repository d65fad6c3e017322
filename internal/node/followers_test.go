package node

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// An eavesdropper keeps the first byte of every frame that it is sent.
type eavesdropper struct {
	mu    sync.Mutex
	heard []byte
}

func (*eavesdropper) Up(ledger.Key)   {}
func (*eavesdropper) Down(ledger.Key) {}

func (e *eavesdropper) Receive(_ ledger.Key, frame []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.heard = append(e.heard, frame[0])
}

func (*eavesdropper) Serve(context.Context, ledger.Key, []byte) ([]byte, error) {
	return nil, errors.New("it has nothing")
}

func newPrivateCluster(t *testing.T, followers ...ledger.Key) *cluster {
	return newClusterWith(t, func(g *ledger.Genesis) {
		g.Settings.RuleVersion = ledger.PrivateReads.Since()
		g.Settings.SetPrivacy(ledger.Privacy{Private: true, Followers: followers})
		var err error
		g.Opening, err = accounts.DevOpening(2, ledger.DevOpening{Keyed: 2, Balance: 1000, Private: true}, nil)
		require.NoError(t, err)
	}, 1, 1, 1, 1)
}

func TestAStrangerToAPrivateNetworkIsSentNothingAndMayOnlyCallTheRoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		strangerKey, followerKey := ledger.Key{1}, ledger.Key{2}
		c := newPrivateCluster(t, followerKey)
		var stranger, follower eavesdropper
		strangers, followers := c.plug(strangerKey, &stranger), c.plug(followerKey, &follower)
		c.start()
		c.confirm(0)
		public := []byte{frames.CallTrace, frames.CallLinks, frames.CallLink, frames.CallSwitch, frames.CallCustody, frames.CallRelease, frames.CallCondition, frames.CallReach, frames.CallApproval}
		for _, h := range c.hosts() {
			for first := range 256 {
				frame := append([]byte{byte(first)}, make([]byte, 64)...)
				h.network.Send(strangerKey, peer.Bulk, frame)
				_, err := strangers.Call(t.Context(), h.key(), frame, peer.MaxReplyBytes)
				require.Equal(t, !bytes.Contains(public, frame[:1]), errors.Is(err, errStranger), "the call %#x", first)
				_, err = followers.Call(t.Context(), h.key(), frame, peer.MaxReplyBytes)
				require.NotErrorIs(t, err, errStranger)
			}
		}
		c.confirm(1)
		require.NoError(t, errors.Join(strangers.Close(), followers.Close()))
		require.Empty(t, bytes.Trim(stranger.heard, string([]byte{frames.Query, frames.Answer, frames.AnswerWithBucket, frames.AnswerWithName})))
		require.Contains(t, follower.heard, byte(frames.Status))
	})
}

func TestAnApprovedNewcomerCanMakeTheBlockThatListsItOnceTheProducersAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPrivateCluster(t)
		c.start()
		c.confirm(0)
		c.producer.stop()
		heir := c.standby
		heir.config.Advertise = "127.0.0.1:2"
		heir.start()
		c.never("a stranger follows the chain", 10*time.Second, func() bool { return heir.Chain().Tip().Height > 0 })

		settings := c.genesis.Settings
		settings.Standing = ledger.Members{{Name: "heir", Key: heir.key(), Address: heir.config.Advertise}}
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &settings)))
		c.until("it has caught up", heir.caughtUp)
		c.until("it is listed", func() bool {
			require.NoError(t, c.baseChain.Mine(t.Context()))
			time.Sleep(2 * time.Second)
			return c.gateway.Chain().Tip().Settings.Standing.Has(heir.key())
		})
		c.confirm(1)
	})
}

func TestANodeThatHasNotCaughtUpDialsBiddersThatItTakesForStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, bidder := newPrivateCluster(t), ledger.Key{7}
		n := c.signers[0]
		n.openScripted()
		for phase, dials := range map[tenure.Phase]bool{tenure.Asking: true, tenure.Active: false} {
			n.publish(tenure.State{Phase: phase, Mandate: &ledger.Mandate{Ranking: ledger.Ranking{{Key: bidder}}}})
			n.wantMembers()
			require.Equal(t, dials, n.isMember(bidder), phase)
			require.True(t, n.isStranger(bidder))
		}
	})
}
