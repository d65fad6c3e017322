package node

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// Replies on the votes' lane go ahead of parcels, and are larger than what asks for them. A member may send 1,000 frames a
// second, so a few liars could fill a signer's uplink with its replies to them. Every asker repeats what goes unanswered, so
// replies beyond an honest peer's needs are dropped.
const (
	// repliesPerSecond is twice what the rules ask for at the usual interval.
	repliesPerSecond = 8
	// answersPerSecond allows for a gateway's own rounds of questions and those that it relays, each 20 ms apart.
	answersPerSecond = 125
	// burstSeconds of either may go at once.
	burstSeconds = 4
	// maxAllowances is more than a node has links, for each kind of reply.
	maxAllowances = 4096
)

// A replyKind has an allowance of its own, so that one kind cannot crowd out another.
type replyKind uint8

const (
	statusReply     replyKind = iota // to a status, or to a ready or a vote that is out of date
	queryReply                       // an answer or an abstention
	answerToGateway                  // to its question
	answerToSigner                   // which has no use for one
)

type allowanceKey struct {
	to   ledger.Key
	kind replyKind
}

// allowances bound the replies that each peer can draw. They are safe for concurrent use.
type allowances struct {
	left *lru.Cache[allowanceKey, *rate.Limiter]
}

func newAllowances() allowances {
	left, _ := lru.New[allowanceKey, *rate.Limiter](maxAllowances) // only a size of zero is an error
	return allowances{left}
}

// spend reports whether a peer may have one more reply.
func (a allowances) spend(to ledger.Key, kind replyKind) bool {
	limiter, known := a.left.Get(allowanceKey{to, kind})
	if !known {
		perSecond := repliesPerSecond
		if kind == answerToGateway {
			perSecond = answersPerSecond
		}
		limiter = rate.NewLimiter(rate.Limit(perSecond), burstSeconds*perSecond)
		a.left.Add(allowanceKey{to, kind}, limiter)
	}
	return limiter.Allow()
}

// permit reports whether an effect may be carried out. It may, unless it is one reply too many to the sender of its cause.
func (a allowances) permit(cause tenure.Event, effect tenure.Effect) bool {
	received, isReceived := cause.(tenure.Received)
	send, isSend := effect.(tenure.Send)
	if !isReceived || !isSend || len(send.To) != 1 || send.To[0] != received.From {
		return true
	}
	switch send.Message.(type) {
	case *tenure.Status:
		return a.spend(received.From, statusReply)
	case *tenure.Answer, *tenure.Abstention:
		return a.spend(received.From, queryReply)
	}
	return true
}
