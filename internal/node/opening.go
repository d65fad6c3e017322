package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes/testimony"
	"github.com/tallyport/quillway/ledger"
)

// A signer or listed gateway that is slow to open answers queries meanwhile: see tenure.Opening. It does so on links of their own,
// which end before the node makes its real ones. A signer dials nobody, since whoever has opened dials every signer. A gateway dials
// the signers, which would dial it only after some time.
const (
	// answerAfter is when it begins. A quicker start would gain less than its links cost.
	answerAfter = time.Second
	// Peers take whoever is linked to be at work, and count on it to pass on stripes and votes. So a link ends once its peer has
	// asked nothing for lastQuery, which is over two beats, and that peer is refused for idlePeerAway.
	lastQuery    = 600 * time.Millisecond
	idlePeerAway = 5 * time.Second
	// answerAgain bounds the work that a peer can demand.
	answerAgain = time.Second
)

// answerWhileOpening returns once ctx has ended, and the links with it. Whatever goes wrong, peers only wait as for a node that is down.
func (n *Node) answerWhileOpening(ctx context.Context, preview func() *chain.Chain) {
	c := n.config
	if c.Role == Producer || c.ConnectEarly == nil || !wait.For(ctx, answerAfter) {
		return
	}
	heads := preview()
	if heads == nil || ctx.Err() != nil || c.Role == Gateway && !heads.Tip().Settings.Gateways.Has(n.self) {
		return
	}
	config := tenure.Config{
		Self: n.self, Role: c.Role, Timing: tenure.DefaultTiming, Tip: heads.Tip(), Record: n.votes.record, Crypto: c.crypto(),
		SwitchBlock: testimony.Read(c.FS, c.testimonyPath(), heads).SwitchBlock,
	}
	var glancing sync.WaitGroup
	defer glancing.Wait()
	if c.answersForBucket() {
		var seen atomic.Pointer[tenure.Bucket]
		seen.Store(&tenure.Bucket{Unread: true})
		config.Bucket = func() tenure.Bucket { return *seen.Load() }
		glancing.Go(func() { keepGlancing(ctx, archive.NewGlance(*c.Archive, c.Genesis), seen.Store) })
	}
	var recalled []tenure.Recalled
	dialled := map[ledger.Key]string{}
	if c.Role == Gateway {
		for _, signer := range config.Tip.Signers.Signers {
			dialled[signer.Key] = signer.Address
		}
	} else if e, found := recallIn(heads, n.self, 0, config.Tip.Height); found {
		recalled = append(recalled, e)
	}
	o := &opener{rules: tenure.NewOpening(time.Now(), config, recalled...), members: map[ledger.Key]bool{}, linked: map[ledger.Key]*asker{}}
	network, err := o.listen(c.ConnectEarly, dialled)
	if err != nil {
		return // and so will openNetwork, which says why
	}
	defer network.Close()
	n.log.Info("answering peers that start while the accounts load", "height", config.Tip.Height)
	for wait.For(ctx, lastQuery/4) {
		for _, key := range o.takeIdle() {
			network.Shun(key, idlePeerAway)
		}
	}
}

// keepGlancing reads the bucket again and again, since other gateways may be writing to it.
func keepGlancing(ctx context.Context, glance *archive.Glance, tell func(*tenure.Bucket)) {
	for more := true; more; more = wait.For(ctx, answerAgain) {
		if backup, identity, err := glance.Take(ctx); err == nil {
			tell(new(describeBucket(backup, identity)))
		} else {
			tell(&tenure.Bucket{Unread: true})
		}
	}
}

// An opener is a node that is still opening, as its network sees it.
type opener struct {
	mu      sync.Mutex
	network peer.Network
	rules   *tenure.Opening
	members map[ledger.Key]bool
	linked  map[ledger.Key]*asker
}

type asker struct{ askedAt, answeredAt time.Time }

func (o *opener) listen(connect func(peer.Handler) (peer.Network, error), dialled map[ledger.Key]string) (_ peer.Network, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var members []peer.Member
	for _, key := range o.rules.Askers() {
		members, o.members[key] = append(members, peer.Member{Key: key, Address: dialled[key]}), true
	}
	if o.network, err = connect(o); err == nil {
		o.network.Want(members)
	}
	return o.network, err
}

// takeIdle forgets and returns the peers that have no more use for a link.
func (o *opener) takeIdle() (keys []ledger.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for key, a := range o.linked {
		if time.Since(a.askedAt) > lastQuery {
			keys = append(keys, key)
			delete(o.linked, key)
		}
	}
	return keys
}

func (o *opener) Up(key ledger.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.linked[key] = &asker{askedAt: time.Now()}
}

func (o *opener) Down(key ledger.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.linked, key)
}

func (*opener) Serve(context.Context, ledger.Key, []byte) ([]byte, error) {
	return nil, errors.New("this node is still loading its accounts; ask again soon")
}

func (o *opener) Receive(from ledger.Key, frame []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	a := o.linked[from]
	if a == nil || !o.members[from] || !tenure.IsFrame(frame[0]) {
		return
	}
	message, err := tenure.Decode(frame)
	if err != nil {
		return
	}
	if _, asks := message.(*tenure.Query); asks {
		if a.askedAt = time.Now(); time.Since(a.answeredAt) < answerAgain {
			return
		}
		a.answeredAt = a.askedAt
	}
	for _, answer := range o.rules.Receive(from, message) {
		o.network.Send(from, peer.Votes, tenure.Encode(answer))
	}
}
