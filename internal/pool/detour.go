package pool

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// detourWeight is how many clients a known gateway's wallets count as, together, in sharing an outbox.
const detourWeight = 64

// clientSeed keeps a peer from choosing a key that is counted as somebody else.
var clientSeed = maphash.MakeSeed()

// Detour names a gateway to send everything to: because the producer seems out of reach, or because this
// gateway is not listed and no producer would take its transfers. The zero key ends that.
func (o *Outbox) Detour(gateway ledger.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.detour != gateway {
		o.detour = gateway
		o.redirect()
	}
}

// ReceiveDetoured is Receive for a peer that may use this gateway as its detour. It submits that peer's
// batches as if a client had brought them: a weighty one if the peer is known, and otherwise one for all
// the peers at its address, since keys cost nothing. It blocks until their signatures are checked, which is
// the backpressure on the link.
func (o *Outbox) ReceiveDetoured(from ledger.Key, known bool, frame []byte) {
	m, ok := decode(frame)
	if !ok || m.kind != kindBatch {
		o.Receive(from, frame)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), ackWait)
	defer cancel()
	client := Client{ID: maphash.Comparable(clientSeed, from), Weight: detourWeight}
	if !known {
		client = Client{ID: maphash.Comparable(clientSeed, o.config.Network.Origin(from)), Weight: 1}
	}
	refusals := o.SubmitFrom(ctx, m.transfers, slices.Repeat([]Client{client}, len(m.transfers)))
	if slices.Contains(refusals, ErrBadSignature) {
		o.config.Network.Shun(from, forgerShunned)
		return
	}
	// A full ack stops the peer sending until the next block, for all its wallets. So errNonceCrowded, which any one
	// of them can cause, does not count.
	o.config.Network.Send(from, peer.Bulk, message{kind: kindAck, serial: m.serial, full: slices.Contains(refusals, ErrOverloaded)}.encode())
}

// Decline is Receive for a peer whose transfers this gateway does not pass on, as while it catches up. It answers a batch as
// full, so that the peer sends it again after the next block. Silence would have the peer wait ever longer.
func (o *Outbox) Decline(from ledger.Key, frame []byte) {
	if m, ok := decode(frame); ok && m.kind == kindBatch {
		o.config.Network.Send(from, peer.Bulk, message{kind: kindAck, serial: m.serial, full: true}.encode())
	} else {
		o.Receive(from, frame)
	}
}
