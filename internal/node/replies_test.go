package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/allowance"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A pest is a peer that only counts the frames of one kind that reach it.
type pest struct {
	kind  byte
	count atomic.Int64
}

func (*pest) Up(ledger.Key)   {}
func (*pest) Down(ledger.Key) {}
func (*pest) Serve(context.Context, ledger.Key, []byte) ([]byte, error) {
	return nil, peer.ErrNotConnected
}

func (p *pest) Receive(_ ledger.Key, frame []byte) {
	if frame[0] == p.kind {
		p.count.Add(1)
	}
}

func TestAPeerThatKeepsAskingDrawsFewRepliesAndIsStillAnswered(t *testing.T) {
	const seconds, askedPerSecond = 4, 400
	query, question := tenure.Encode(&tenure.Query{}), standing.Encode(&standing.Question{})
	answer, status := standing.Encode(&standing.Answer{}), tenure.Encode(&tenure.Status{})
	for name, flood := range map[string]struct {
		asks, draws []byte
		isSigner    bool
		perSecond   int
	}{
		"queries":               {query, tenure.Encode(&tenure.Answer{}), true, allowance.RepliesPerSecond},
		"statuses":              {status, status, true, allowance.RepliesPerSecond},
		"a signer's questions":  {question, answer, true, allowance.RepliesPerSecond},
		"a gateway's questions": {question, answer, false, allowance.AnswersPerSecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, 1, 1, 1)
			c.start()
			c.confirm(0)
			liar := c.gateway
			if flood.isSigner {
				liar = c.signers[3]
			}
			liar.stop()
			p := &pest{kind: flood.draws[0]}
			link := c.plug(liar.key(), p)
			defer link.Close()
			for range seconds * askedPerSecond {
				link.Send(c.signers[0].key(), peer.Votes, flood.asks)
				time.Sleep(time.Second / askedPerSecond)
			}
			const unasked = 40 // the statuses that all four nodes send to every peer
			require.LessOrEqual(t, int(p.count.Load()), (seconds+allowance.BurstSeconds)*flood.perSecond+unasked, name)
			require.GreaterOrEqual(t, int(p.count.Load()), seconds*flood.perSecond, name)
		})
	}
}

func TestACrowdOfStrangersDrawsFewRepliesAndEachIsStillAnswered(t *testing.T) {
	const strangers, burst = 128, allowance.BurstSeconds * allowance.RepliesPerSecond
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		signer := c.signers[0]
		signer.start()
		draws := func(key ledger.Key) int {
			p := &pest{kind: tenure.Encode(&tenure.Answer{})[0]}
			link := c.plug(key, p)
			defer link.Close()
			for range burst {
				link.Send(signer.key(), peer.Votes, tenure.Encode(&tenure.Query{}))
			}
			synctest.Wait()
			return int(p.count.Load())
		}
		var all int
		for i := range byte(strangers) {
			drawn := draws(ledger.Key{1, i})
			require.Positive(t, drawn)
			all += drawn
		}
		require.LessOrEqual(t, all, 32*burst)
		require.Equal(t, burst, draws(c.gateway.key()), "a member keeps all of its allowance")
	})
}

// Slow signers may need its word that a date is right.
func TestASignerThatWaitsForASnapshotTellsItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Opening.Dev = nil }, 1, 1)
		empty := c.signers[0]
		empty.start()
		p := &pest{kind: tenure.FrameClock}
		link := c.plug(c.signers[1].key(), p)
		defer link.Close()
		link.Send(empty.key(), peer.Votes, tenure.Encode(&tenure.Clock{}))
		synctest.Wait()
		require.True(t, empty.Chain().NeedsSnapshot())
		require.EqualValues(t, 1, p.count.Load())
	})
}
