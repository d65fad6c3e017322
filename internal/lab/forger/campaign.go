package forger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const pressEvery = 250 * time.Millisecond

// Deeds count what a campaign did to one node.
type Deeds struct {
	Told     int // of the forged tip, or of a forged block that would follow its own
	Answered int // nonces, in a signer's name
	Served   int // calls for heads and blocks
}

// A Campaign keeps offering a forged history to nodes until it is closed. The history must not grow
// meanwhile.
type Campaign struct {
	history *History
	mandate *ledger.Mandate // may be nil
	voices  []*voice
	stop    func() error

	mu    sync.Mutex
	deeds map[ledger.Key]Deeds
	tips  map[ledger.Key]ledger.Anchor // as each node last said
	locks map[uint64]*tenure.Proof
}

// Press dials the nodes as a non-member.
func (h *History) Press(nodes []peer.Member) (*Campaign, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return h.campaign(nodes, nil, []peer.Config{{Key: key}})
}

// Impersonate dials the nodes as each of the signers that forged the history, and
// listens at their addresses. It also shows their mandate for a producer that does
// not exist, in a turn that no other can outrank.
func (h *History) Impersonate(nodes []peer.Member) (*Campaign, error) {
	var identities []peer.Config
	for _, signer := range h.signers.Signers {
		if keys := h.keys[signer.Key]; keys != nil {
			identities = append(identities, peer.Config{Key: keys.Node, Listen: signer.Address})
		}
	}
	mandate := &ledger.Mandate{
		Turn: ledger.Turn{Work: ledger.WorkOf(math.MaxUint64)}, Ranking: ledger.Ranking{{Key: ledger.Key{1}}},
		Epoch: h.Tip().NextEpochNumber(), Signers: h.signers.Hash(),
	}
	mandate.Certificate = h.certify(mandate.Statement())
	return h.campaign(nodes, mandate, identities)
}

func (h *History) campaign(nodes []peer.Member, mandate *ledger.Mandate, identities []peer.Config) (*Campaign, error) {
	ctx, cancel := context.WithCancel(context.Background())
	var pressing sync.WaitGroup
	c := &Campaign{
		history: h, mandate: mandate,
		deeds: map[ledger.Key]Deeds{}, tips: map[ledger.Key]ledger.Anchor{}, locks: map[uint64]*tenure.Proof{},
	}
	c.stop = sync.OnceValue(func() (err error) {
		cancel()
		pressing.Wait()
		for _, v := range c.voices {
			err = errors.Join(err, v.mesh.Close())
		}
		return err
	})
	for _, identity := range identities {
		identity.ChainID, identity.Sockets = h.genesis.ChainID(), wan.Loopback()
		v := &voice{Campaign: c, key: identity.Key, listening: make(chan struct{})}
		var err error
		v.mesh, err = peer.Listen(identity, v)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		close(v.listening)
		v.mesh.Want(nodes)
		c.voices = append(c.voices, v)
		pressing.Go(func() { v.press(ctx) })
	}
	return c, nil
}

// Close leaves the network. It may be called again.
func (c *Campaign) Close() error { return c.stop() }

// Deeds says what has been done to a node so far.
func (c *Campaign) Deeds(node ledger.Key) Deeds {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.deeds[node]
}

func (c *Campaign) count(node ledger.Key, add func(*Deeds)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	deeds := c.deeds[node]
	add(&deeds)
	c.deeds[node] = deeds
}

func (c *Campaign) status() tenure.Status {
	return tenure.Status{Tip: c.history.Tip().Anchor(), Mandate: c.mandate}
}

// bait says that the block after a node's own tip is decided, which invites a signer to sign it.
func (c *Campaign) bait(node ledger.Key) *tenure.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	tip := c.tips[node]
	next, err := c.history.chain.Signed(tip.Height + 1)
	if err != nil || next.Parent != tip.Hash {
		return nil
	}
	if c.locks[next.Height] == nil {
		lock := ledger.Statement{Kind: ledger.KindLock, Turn: next.Turn, Height: next.Height, Hash: next.Hash()}
		c.locks[next.Height] = &tenure.Proof{Statement: lock, Certificate: c.history.certify(lock)}
	}
	return &tenure.Status{Tip: tip, Decided: c.locks[next.Height]}
}

// A voice is one identity of a campaign, and its peer.Handler.
type voice struct {
	*Campaign
	key       ed25519.PrivateKey
	mesh      *peer.Mesh
	listening chan struct{} // closed once mesh is set
}

func (v *voice) press(ctx context.Context) {
	for ctx.Err() == nil {
		for _, node := range v.mesh.Connected() {
			if bait := v.bait(node); bait != nil {
				v.mesh.Send(node, peer.Votes, tenure.Encode(bait))
			}
			v.mesh.Send(node, peer.Votes, tenure.Encode(new(v.status())))
			v.count(node, func(d *Deeds) { d.Told++ })
		}
		wait.For(ctx, pressEvery)
	}
}

func (v *voice) Up(ledger.Key)   {}
func (v *voice) Down(ledger.Key) {}

func (v *voice) Receive(from ledger.Key, frame []byte) {
	<-v.listening
	decoded, err := tenure.Decode(frame)
	if err != nil {
		return // it is for another part of a node
	}
	switch message := decoded.(type) {
	case *tenure.Status:
		v.mu.Lock()
		defer v.mu.Unlock()
		v.tips[from] = message.Tip
	case *tenure.Query:
		answer := &tenure.Answer{Nonce: message.Nonce, Status: v.status()}
		answer.Signature = tenure.Keys{ChainID: v.history.genesis.ChainID(), Node: v.key}.Sign(answer.Statement())
		v.mesh.Send(from, peer.Votes, tenure.Encode(answer))
		v.count(from, func(d *Deeds) { d.Answered++ })
	}
}

func (v *voice) Serve(ctx context.Context, from ledger.Key, request []byte) ([]byte, error) {
	reply, err := v.history.server.Serve(ctx, from, request)
	if len(reply) > 0 {
		v.count(from, func(d *Deeds) { d.Served++ })
	}
	return reply, err
}
