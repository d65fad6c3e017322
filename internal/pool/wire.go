package pool

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The kinds of frame. All of 0x30 to 0x3f belong to this package; each part ignores the kinds that
// are not meant for it.
const (
	kindBatch            = 0x30 // gateway to producer, or to its detour: transfers for a block
	kindAck              = 0x31 // producer to gateway: that batch has been dealt with
	kindShow             = 0x32 // gateway to signer: these have waited longest
	kindInclusionRequest = 0x33 // signer to producer: include these or be passed over
)

// Bounds on the transfers in a frame.
const (
	maxBatchTransfers     = ledger.BatchSize
	maxShownTransfers     = 4
	maxRequestedTransfers = 512
)

type message struct {
	kind      uint8
	serial    uint64 // of a batch, and its ack
	full      bool   // in an ack: some of the batch found no room, so send it again later
	transfers []ledger.Transfer
}

func (m *message) Code(c *codec.Codec) {
	c.U8(&m.kind)
	switch m.kind {
	case kindBatch:
		c.U64(&m.serial)
		m.codeTransfers(c, maxBatchTransfers)
	case kindAck:
		c.U64(&m.serial)
		c.Bool(&m.full)
	case kindShow:
		m.codeTransfers(c, maxShownTransfers)
	case kindInclusionRequest:
		m.codeTransfers(c, maxRequestedTransfers)
	default:
		c.Fail("unknown kind of frame %#x", m.kind)
	}
}

func (m *message) codeTransfers(c *codec.Codec, limit int) {
	ledger.CodeTransfers(c, &m.transfers)
	if len(m.transfers) > limit {
		c.Fail("%d transfers in a frame that may have %d", len(m.transfers), limit)
	}
}

func (m message) encode() []byte {
	const mostHeaderBytes = 13
	return codec.Append(make([]byte, 0, mostHeaderBytes+ledger.TransferBytes(m.transfers)), &m)
}

// decode returns a message whose transfers point into frame.
func decode(frame []byte) (m message, ok bool) {
	ok = codec.Decode(frame, &m) == nil
	return m, ok
}

// IsBatch reports whether a frame is a gateway's batch of transfers.
func IsBatch(frame []byte) bool { return len(frame) > 0 && frame[0] == kindBatch }

// Filter returns frame with only the transfers that keep accepts. A frame that is not this
// package's, or carries no transfers, is returned as it is.
func Filter(frame []byte, keep func(ledger.Transfer) bool) []byte {
	m, ok := decode(frame)
	if !ok || len(m.transfers) == 0 {
		return frame
	}
	m.transfers = slices.DeleteFunc(m.transfers, func(t ledger.Transfer) bool { return !keep(t) })
	return m.encode()
}
