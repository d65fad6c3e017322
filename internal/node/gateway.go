package node

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/pool/returns"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// openGateway adds the parts that only a gateway has.
func (n *Node) openGateway(waiting pool.Config, sources *blocks.Sources) {
	n.outbox = pool.NewOutbox(waiting)
	sources.Unchecked = n.outbox.Unchecked
	n.parts = append(n.parts, n.outbox.Run, n.watchStarvation(n.outbox.Starved), n.watchBacklog, n.watchStanding, returns.New(n.chain, n.outbox, n.Standing).Run)
}

// Outbox takes wallets' transfers. Only a gateway has one.
func (n *Node) Outbox() *pool.Outbox { return n.outbox }

// OfferSwitch checks an approved change of signers or settings, and passes it on until a block includes it.
func (n *Node) OfferSwitch(change *ledger.Switch) error { return n.offers.Offer(change) }

// finalGrace gives the clients of a gateway with no history the time to fetch the receipts that they have waited for.
func (c *Config) finalGrace() time.Duration {
	if c.Role != Gateway || c.KeepBodies {
		return 0
	}
	return max(c.Genesis.BaseInterval(), time.Minute)
}

// direct tells a gateway's outbox which producers to send to. Every switch is followed by a new mandate, so this
// also follows the settings.
func (l *loop) direct(m *ledger.Mandate, winner ledger.Key) {
	if !l.tip.Settings.Gateways.Has(l.self) {
		l.outbox.Direct(m.Turn, ledger.Key{})
		return
	}
	standby := []ledger.Key{winner}
	for _, producer := range l.tip.Settings.Standing {
		standby = append(standby, producer.Key)
	}
	l.outbox.Direct(m.Turn, m.Producer().Key, standby...)
}

// watchBacklog tells a gateway's rules how long its wallets are waiting.
func (n *Node) watchBacklog(ctx context.Context) error {
	for wait.For(ctx, tenure.WaitedEvery(n.chain.Tip())) {
		overdue, owed, height := n.outbox.Overdue()
		n.noteBacklog(overdue)
		own := standing.Waits{Backlog: n.outbox.Backlog(), Overdue: overdue, KeptWaiting: n.Backlog() > 0}
		n.backlog.mu.Lock()
		n.backlog.own = own
		n.backlog.mu.Unlock()
		// The next block may hold the transfer. A producer answers for sending that late, but not for this disk.
		longest := max(overdue-n.chain.WriteTime(height), 0)
		n.inbox.post(tenure.Waited{Longest: longest, Spare: overdue - owed, Height: height, WithinPromise: n.outbox.IsWithinPromise()})
	}
	return nil
}
