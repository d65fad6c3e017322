package standing

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A node is in touch while it hears its producer's heartbeats, and blocks are no more than a little late. See hastened.
const (
	heartbeatsMissed = 600 * time.Millisecond
	blockLate        = 700 * time.Millisecond
)

// hastened shortens a wait that suits the default slack, in proportion to a shorter one.
func hastened(tip *ledger.Tip, wait time.Duration) time.Duration {
	return min(wait, time.Duration(float64(wait)*float64(tip.Slack())/float64(ledger.DefaultSlack)))
}

// Config describes a node. Every role answers questions, and only a gateway has a Machine that asks them.
type Config struct {
	Self    ledger.Key
	ChainID ledger.Hash
	Gateway bool
	Peers   []ledger.Key // that its operator has named

	Sign     func(text []byte) ledger.Signature
	Verify   func(signer ledger.Key, text []byte, signature ledger.Signature) bool
	NewNonce func() Nonce
}

// Facts are what a node knows of itself without asking anyone.
type Facts struct {
	Tip                   *ledger.Tip
	LastSigned            uint64
	Anchored, Final, Base uint64
	CaughtUp, Unfit       bool
	Contact
}

// Contact is when a node last had signs that its chain is alive.
type Contact struct{ HeartbeatAt, BlockAt time.Time }

// GatewayFacts are the Facts that a Machine needs besides.
type GatewayFacts struct {
	Facts
	InOffice    bool         // the base chain shows that the tip's signers have not retired
	AnchorAbove bool         // the base chain has the certificate of a block above the tip
	MarkLags    bool         // the tip has a mark, yet gateways may still show their own readings of the base chain
	BaseLost    bool         // its base node fails, is silent, or seems to have lost its peers
	Connected   []ledger.Key // members first, and then strangers, oldest link first
	// PaymentCame says that a payment with no token has come since the last step. Its reply needs a round from after that.
	PaymentCame bool
	Waits
}

// Waits say how long the transfers of a gateway's wallets have waited.
type Waits struct {
	Backlog     time.Duration // the oldest that a block could take
	Overdue     time.Duration // the oldest that the producer must answer for
	KeptWaiting bool          // Overdue has lately been over the limit
}

func (f Facts) hearsProducer(now time.Time) bool {
	return now.Sub(f.HeartbeatAt) < hastened(f.Tip, heartbeatsMissed)
}

func (f Facts) inTouch(now time.Time) bool {
	return f.hearsProducer(now) && now.Sub(f.BlockAt) < f.Tip.BlockInterval()+hastened(f.Tip, blockLate)
}

func (f GatewayFacts) isOverdue() bool { return f.Overdue > tenure.WaitLimit(f.Tip) }

// Knows reports whether a peer is a listed gateway, or one that the operator has named.
func (c Config) Knows(tip *ledger.Tip, peer ledger.Key) bool {
	return tip.Settings.Gateways.Has(peer) || slices.Contains(c.Peers, peer)
}

// Helps reports whether this node passes on a peer's transfers and questions. A listed gateway does so for anyone, as it
// would over HTTP.
func (c Config) Helps(f Facts, peer ledger.Key) bool {
	return c.Gateway && (c.Knows(f.Tip, peer) || c.Knows(f.Tip, c.Self)) && f.CaughtUp
}

// Answer returns this node's answer to a peer's question.
func (c Config) Answer(now time.Time, f Facts, from ledger.Key, q *Question) *Answer {
	inTouch := f.inTouch(now)
	a := &Answer{Nonce: q.Nonce, Report: Report{
		Progress:   Progress{Height: f.Tip.Height, Anchored: f.Anchored, Final: f.Final, Base: f.Base},
		LastSigned: f.LastSigned, CatchingUp: !f.CaughtUp, InTouch: inTouch, Forwards: inTouch && c.Helps(f, from), Unfit: f.Unfit,
	}}
	if q.Relayed {
		a.Signed = &Attestation{Signer: c.Self, Signature: c.Sign(a.signedText(c.ChainID))}
	}
	return a
}
