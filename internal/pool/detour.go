package pool

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// detourWeight is how many clients another gateway's wallets count as, together, in sharing an outbox.
const detourWeight = 64

// Detour names a gateway to send everything to as well, because the producer seems out of reach. The
// zero key ends that.
func (o *Outbox) Detour(gateway ledger.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if f := o.forwarders[toDetour]; f.producer != gateway {
		f.direct(gateway, o.pending.now())
		signal(o.wake)
	}
}

// ReceiveDetoured is Receive for frames from a gateway that may use this one as its detour. It submits that
// gateway's batches as if its wallets had come here. It blocks until their signatures are checked, which is
// the backpressure on the link.
func (o *Outbox) ReceiveDetoured(from ledger.Key, frame []byte) {
	m, ok := decode(frame)
	if !ok || m.kind != kindBatch {
		o.Receive(from, frame)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), ackWait)
	defer cancel()
	client := Client{ID: binary.BigEndian.Uint64(from[:]), Weight: detourWeight}
	refusals := errors.Join(o.SubmitFrom(ctx, m.transfers, slices.Repeat([]Client{client}, len(m.transfers)))...)
	if errors.Is(refusals, ErrBadSignature) {
		o.config.Network.Shun(from, forgerShunned)
		return
	}
	o.config.Network.Send(from, peer.Bulk, message{kind: kindAck, serial: m.serial, full: errors.Is(refusals, ErrOverloaded)}.encode())
}
