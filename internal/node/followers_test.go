package node

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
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

func TestAStrangerToAPrivateNetworkIsSentNothingAndMayOnlyCallTheRoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		strangerKey, followerKey := ledger.Key{1}, ledger.Key{2}
		c := newClusterWith(t, func(g *ledger.Genesis) {
			g.Settings.RuleVersion = ledger.PrivateReads.Since()
			g.Settings.SetPrivacy(ledger.Privacy{Private: true, Followers: []ledger.Key{followerKey}})
			var err error
			g.Opening, err = accounts.DevOpening(2, ledger.DevOpening{Keyed: 2, Balance: 1000, Private: true}, nil)
			require.NoError(t, err)
		}, 1, 1, 1, 1)
		var stranger, follower eavesdropper
		strangers, followers := c.plug(strangerKey, &stranger), c.plug(followerKey, &follower)
		c.start()
		c.confirm(0)
		public := []byte{frames.CallCustody, frames.CallRelease, frames.CallCondition, frames.CallReach, frames.CallApproval}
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
