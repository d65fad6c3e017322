package node

import (
	"context"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// What a transfer takes, besides its bytes, in a gateway's index and in its archive.
const (
	indexBytesPerTransfer   = 24
	archiveBytesPerTransfer = 96
)

// A Gateway is a node that takes wallets' transfers to the producers, and keeps history. It casts no vote. It
// watches how long its wallets wait (backlog.go), and whether the chain is going on without it (reach.go).
type Gateway struct {
	*Node
	outbox  *pool.Outbox
	archive *archive.Archive // may be nil
}

// OpenGateway opens a gateway. With history, which needs KeepBodies, older blocks go to a bucket. The caller must
// then call Run.
func OpenGateway(c Config, history *archive.Options) (_ *Gateway, err error) {
	g := &Gateway{Node: newNode(c, tenure.Gateway)}
	defer g.closeIfFailed(&err)
	if err := g.openDisk(c.KeepBodies); err != nil {
		return nil, err
	}
	var older catchup.Archive
	if history != nil {
		g.archive = archive.New(archive.Config{
			Options: *history, Genesis: c.Genesis, Chain: g.chain, Key: c.Key, Metrics: c.Metrics,
		})
		older, g.on.alarms, g.on.diskOutlook = g.archive, g.archive.Alarms, g.archiveOutlook
		g.tasks = []task{func(ctx context.Context) error { return g.archive.Run(ctx, g.syncer) }}
	}
	if err := g.openNetwork(older); err != nil {
		return nil, err
	}
	g.outbox = pool.NewOutbox(g.poolConfig())
	g.assemble(blocks.Sources{Unchecked: g.outbox.Unchecked})
	g.tasks = append(g.tasks, g.outbox.Run, g.watchBacklog, g.watchReach)

	g.on.up, g.on.transfers, g.on.helps = g.outbox.Up, g.receiveTransfers, g.helps
	g.on.turn, g.on.committed, g.on.approved = g.direct, g.outbox.Committed, g.announceSwitch
	g.on.indexBytes, g.on.dialsGateways = indexBytesPerTransfer, true
	return g, nil
}

// Outbox takes wallets' transfers.
func (g *Gateway) Outbox() *pool.Outbox { return g.outbox }

// Archive has the older blocks, or is nil.
func (g *Gateway) Archive() *archive.Archive { return g.archive }

// direct tells the outbox which producers to send to. Every switch is followed by a new mandate, so this also
// follows the settings.
func (g *Gateway) direct(m *ledger.Mandate, winner ledger.Key, tip *ledger.Tip) {
	if !tip.Settings.Gateways.Has(g.self) {
		g.outbox.Direct(m.Turn, ledger.Key{})
		return
	}
	standby := []ledger.Key{winner}
	for _, producer := range tip.Settings.Standing {
		standby = append(standby, producer.Key)
	}
	g.outbox.Direct(m.Turn, m.Producer().Key, standby...)
}

func (g *Gateway) receiveTransfers(from ledger.Key, frame []byte) {
	if g.helps(from) {
		g.outbox.ReceiveDetoured(from, g.knows(from), frame)
	} else {
		g.outbox.Receive(from, frame)
	}
}

// announceSwitch sends a change to the signers too, who end the turn of a producer that leaves it out.
func (g *Gateway) announceSwitch(change *ledger.Switch) {
	g.sendToProducers(change)
	frame := switchFrame(change)
	for _, signer := range g.chain.Tip().Signers.Signers {
		g.network.Send(signer.Key, peer.Bulk, frame)
	}
}

func (g *Gateway) archiveOutlook() DiskOutlook {
	if g.archive.Alarms().Has(alarm.ArchiveFailing) || g.Gap().Len() > 0 {
		return g.outlook("blocks cannot go to the bucket, so this gateway keeps them; see its alarm")
	}
	// A bucket on a server does not say how much space it has, and so gives no warning.
	const cause = "all history goes to a folder; give archive.bucket a larger disk or an S3 URL, and copy the folder there"
	return outlookOf(cause, g.archive.Space, bytesPerDay(g.chain, archiveBytesPerTransfer))
}
