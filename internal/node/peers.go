package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/stream"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A frame's first byte says which part of the node it is for.
const (
	lastRelayFrame = 0x2f
	lastPoolFrame  = 0x3f
	frameSwitch    = 0x50
	frameProgress  = 0x51
	callCondition  = 0x5f
)

// shunPeriod is how long a peer stays cut off after a frame that no honest node would send.
const shunPeriod = 5 * time.Second

// handler is the node as its network sees it.
type handler Node

func (h *handler) Up(key ledger.Key) {
	if !h.inbox.ready() {
		return
	}
	h.inbox.postLink(tenure.Connected{Peer: key})
	if h.outbox != nil {
		h.outbox.Up(key)
	}
}

func (h *handler) Down(key ledger.Key) {
	(*Node)(h).forgetVote(key)
	h.inbox.postLink(tenure.Disconnected{Peer: key})
}

func (h *handler) Serve(ctx context.Context, from ledger.Key, request []byte) ([]byte, error) {
	if !h.inbox.ready() {
		return nil, errors.New("this node is stopping")
	}
	if len(request) > 0 && request[0] == callCondition {
		return codec.Encode(new((*Node)(h).Condition())), nil
	}
	return h.syncer.Serve(ctx, from, request)
}

func (h *handler) Receive(from ledger.Key, frame []byte) {
	if !h.inbox.ready() {
		return
	}
	var err error
	switch n := (*Node)(h); {
	case frame[0] <= tenure.MaxFrameKind:
		err = n.receiveMessage(from, frame)
	case frame[0] <= lastRelayFrame:
		n.relay.Receive(from, frame)
	case frame[0] <= lastPoolFrame:
		n.receiveTransfers(from, frame)
	case frame[0] == frameSwitch:
		err = n.receiveSwitch(frame[1:])
	case frame[0] == frameProgress:
		err = n.receiveProgress(from, frame[1:])
	}
	if err != nil {
		h.log.Debug("shunning a peer", "peer", from.Short(), "why", err)
		h.network.Shun(from, shunPeriod)
	}
}

func (n *Node) receiveMessage(from ledger.Key, frame []byte) error {
	message, err := tenure.Decode(frame)
	if err != nil {
		return err
	}
	if _, asks := message.(*tenure.Query); !asks && n.chain.NeedsSnapshot() {
		return nil // without accounts it would find every block invalid; all that matters is repeated
	}
	member := (*n.members.Load())[from]
	if vote, ok := message.(*tenure.Vote); ok && member != nil {
		n.noteVote(from, vote.Height)
	}
	n.inbox.postMessage(tenure.Received{From: from, Message: message}, member)
	return nil
}

func (n *Node) receiveTransfers(from ledger.Key, frame []byte) {
	switch n.config.Role {
	case Gateway:
		n.outbox.Receive(from, frame)
	case Producer:
		n.pool.Receive(from, frame)
	case Signer:
		n.watchlist.Receive(from, frame)
	}
}

func (n *Node) reportProgress(p stream.Progress) {
	if m := n.rules().Mandate; n.config.Role == Signer && m != nil && m.Turn == p.Stream.Turn {
		n.network.Send(m.Producer().Key, peer.Votes, codec.Append([]byte{frameProgress}, &p))
	}
}

func (n *Node) receiveProgress(from ledger.Key, body []byte) error {
	var p stream.Progress
	err := codec.Decode(body, &p)
	if err == nil && n.builder != nil {
		n.builder.Hear(from, p)
	}
	return err
}

// producers lists those that may have a turn soon: the base tip's and the current turn's.
func (n *Node) producers() ledger.Ranking {
	producers := slices.Clone(n.base.Fork().Tip().Ranking)
	for _, m := range []*ledger.Mandate{n.rules().Mandate, n.chain.Tip().Tenure} {
		if m != nil {
			producers = append(producers, m.Ranking...)
		}
	}
	return producers
}

// wantMembers keeps the node connected to every signer and ranked producer.
func (n *Node) wantMembers() {
	n.wanting.Lock()
	defer n.wanting.Unlock()
	var members []peer.Member
	former, keys := *n.members.Load(), map[ledger.Key]places{}
	add := func(key ledger.Key, address string) {
		if key == n.self || keys[key] != nil {
			return
		}
		members = append(members, peer.Member{Key: key, Address: address})
		if keys[key] = former[key]; keys[key] == nil {
			keys[key] = make(places, placesPerMember)
		}
	}
	for _, known := range n.config.Peers {
		add(known.Key, known.Address)
	}
	for _, signer := range n.chain.Tip().Signers.Signers {
		add(signer.Key, signer.Address)
	}
	for _, producer := range n.producers() {
		add(producer.Key, producer.Address)
	}
	n.members.Store(&keys)
	n.network.Want(members)
}

// OfferSwitch checks an approved change of the signer set, and passes it to the producers after each
// block until one includes it.
func (n *Node) OfferSwitch(change *ledger.Switch) error {
	tip := n.chain.Tip()
	if change.Next.Hash() == tip.Signers.Hash() {
		return nil
	}
	if err := change.Verify(tip.Genesis.ChainID(), tip.Signers); err != nil {
		return err
	}
	n.change.Store(change)
	n.passOnSwitch()
	return nil
}

func (n *Node) passOnSwitch() {
	change := n.change.Load()
	if change == nil || change.Next.Epoch != n.chain.Tip().Signers.Epoch+1 {
		return
	}
	if n.builder != nil {
		n.builder.Offer(change)
		return
	}
	frame := codec.Append([]byte{frameSwitch}, change)
	for _, producer := range n.producers() {
		n.network.Send(producer.Key, peer.Bulk, frame)
	}
}

func (n *Node) receiveSwitch(body []byte) error {
	var change ledger.Switch
	if err := codec.Decode(body, &change); err != nil {
		return err
	}
	epoch, held := n.chain.Tip().Signers.Epoch, n.change.Load()
	if n.builder == nil || change.Next.Epoch != epoch+1 || held != nil && held.Next.Epoch == epoch+1 {
		return nil
	}
	if err := n.OfferSwitch(&change); err != nil && n.chain.Tip().Signers.Epoch == epoch {
		return fmt.Errorf("a switch of signers: %w", err)
	}
	return nil
}
