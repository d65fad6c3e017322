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
