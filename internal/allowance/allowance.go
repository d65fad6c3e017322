// Package allowance bounds the replies that one peer can draw from a node.
//
// Replies on the votes' lane go ahead of parcels, and are larger than what asks for them. A member may send 1,000 frames a
// second, so a few liars could fill a signer's uplink with its replies to them. Every asker repeats what goes unanswered, so
// replies beyond an honest peer's needs are dropped.
package allowance

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	// RepliesPerSecond is twice what the rules ask for at the usual interval.
	RepliesPerSecond = 8
	// AnswersPerSecond allows for a gateway's own rounds of questions and those that it relays, each 20 ms apart.
	AnswersPerSecond = 125
	// BurstSeconds of either may go at once.
	BurstSeconds = 4
	// strangersParts bounds peers that the chain does not name. Each has one part in so many of an allowance for itself, so that
	// a crowd cannot silence it, and all share so many whole ones.
	strangersParts = 16
	// maxAllowances is more than a node has links, for each kind of reply.
	maxAllowances = 4096
)

// A Kind has an allowance of its own, so that one kind cannot crowd out another.
type Kind uint8

// The kinds of reply.
const (
	statusReply     Kind = iota // to a status, or to a ready or a vote that is out of date
	queryReply                  // an answer or an abstention
	AnswerToGateway             // to its question
	AnswerToSigner              // which has no use for one
	kinds
)

type allowanceKey struct {
	to     ledger.Key
	kind   Kind
	member bool
}

// A Table has what is left of each peer's allowances. It is safe for concurrent use.
type Table struct {
	left      *lru.Cache[allowanceKey, *rate.Limiter]
	strangers [kinds]*rate.Limiter
	isMember  func(ledger.Key) bool
}

// New returns a table in which every allowance is whole.
func New(isMember func(ledger.Key) bool) Table {
	left, _ := lru.New[allowanceKey, *rate.Limiter](maxAllowances) // only a size of zero is an error
	table := Table{left: left, isMember: isMember}
	for kind := range kinds {
		table.strangers[kind] = kind.limiter(strangersParts)
	}
	return table
}

func (k Kind) limiter(allowances float64) *rate.Limiter {
	perSecond := allowances * RepliesPerSecond
	if k == AnswerToGateway {
		perSecond = allowances * AnswersPerSecond
	}
	return rate.NewLimiter(rate.Limit(perSecond), int(BurstSeconds*perSecond))
}

// Spend reports whether a peer may have one more reply.
func (a Table) Spend(to ledger.Key, kind Kind) bool {
	key := allowanceKey{to, kind, a.isMember(to)}
	own, known := a.left.Get(key)
	if !known {
		allowances := 1.0
		if !key.member {
			allowances /= strangersParts
		}
		own = kind.limiter(allowances)
		a.left.Add(key, own)
	}
	return own.Allow() || !key.member && a.strangers[kind].Allow()
}

// Permit reports whether an effect may be carried out. It may, unless it is one reply too many to the sender of its cause.
func (a Table) Permit(cause tenure.Event, effect tenure.Effect) bool {
	received, isReceived := cause.(tenure.Received)
	send, isSend := effect.(tenure.Send)
	if !isReceived || !isSend || len(send.To) != 1 || send.To[0] != received.From {
		return true
	}
	switch send.Message.(type) {
	case *tenure.Status:
		return a.Spend(received.From, statusReply)
	case *tenure.Answer, *tenure.Abstention:
		return a.Spend(received.From, queryReply)
	}
	return true
}
