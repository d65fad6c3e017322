package node

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// untakenBlocks is more than gateways need to archive a block once it is final.
const untakenBlocks = 1024

// OpenSigner opens a node that checks every block and votes on it. The caller must then call Run.
func OpenSigner(c Config, secret *ledger.VoteSecret) (_ *Node, err error) {
	n := newNode(c, tenure.Signer)
	defer n.closeIfFailed(&err)
	if err := n.openJournal(tenure.VoteRecord{Lost: true}); err != nil {
		return nil, err
	}
	if n.votes.record.Lost {
		n.log.Warn("this signer's vote journal is missing, damaged or a copy; it will sit out until the others have signed a block without it")
	}
	n.votes.secret = secret
	n.votes.guard, err = guard.Open(c.FS, c.VotesDir, c.Genesis.ChainID(), secret)
	if err != nil {
		return nil, fmt.Errorf("opening the vote journal: %w", err)
	}
	n.closers = append(n.closers, n.votes.guard)
	if err := n.openDisk(true); err != nil {
		return nil, err
	}
	if err := n.openNetwork(nil); err != nil {
		return nil, err
	}
	n.assemble(blocks.Sources{Report: n.reportProgress})

	n.on.sign, n.on.complaint = n.sign, n.noteBacklog
	n.on.change, n.on.approved = n.takeSwitch, n.sendToProducers
	if !c.KeepBodies { // it keeps each block only until the listed gateways have archived it
		n.tasks, n.on.diskOutlook = []task{n.syncer.HoldForGateways}, n.withheldOutlook
	}
	return n, nil
}

// sign casts the last of the three votes, unless the guard remembers another block at that height.
func (n *Node) sign(e tenure.Sign) (tenure.Event, error) {
	signature, err := n.votes.guard.Sign(e.Height, e.Hash)
	if errors.Is(err, guard.ErrRefused) {
		n.log.Error("the guard refused to sign a decided block; keep this node's folders and report it", "height", e.Height, "why", err)
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("signing block %d: %w", e.Height, err)
	}
	return tenure.Signed{Vote: tenure.Vote{Statement: ledger.Signing(e.Height, e.Hash), Signature: signature}}, nil
}

// reportProgress tells the producer how much of its block this signer has checked, so that it does not run ahead.
func (n *Node) reportProgress(p blocks.Progress) {
	if m := n.rules().Mandate; m != nil && m.Turn == p.Stream.Turn {
		n.network.Send(m.Producer().Key, peer.Votes, codec.Append([]byte{frameProgress}, &p))
	}
}

func (n *Node) withheldOutlook() DiskOutlook {
	if n.chain.Withheld() > untakenBlocks {
		return n.outlook("the listed gateways have not archived old blocks, so this signer keeps them; bring them back, or take them out of the settings")
	}
	return DiskOutlook{}
}
