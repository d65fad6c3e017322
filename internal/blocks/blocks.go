// Package blocks moves a block's transfers ahead of its proposal. The producer's Builder sends them
// in chunks while it fills the block, and every other node's Assembler checks and executes them as
// they come. So little of the work that grows with a block is left between seal and certificate.
//
// The package decides nothing: the rules in package tenure say when to seal and what to obtain.
package blocks

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// A chunk's payload is one of these bytes, and then transfers end to end.
const (
	chunkAppend  byte = iota
	chunkRestart      // the block's parent changed, so the earlier chunks are void
)

// Payload encodes a chunk.
func Payload(restart bool, transfers []ledger.Transfer) []byte {
	payload := make([]byte, 1, 1+ledger.TransferBytes(transfers))
	if restart {
		payload[0] = chunkRestart
	}
	for _, t := range transfers {
		payload = append(payload, t...)
	}
	return payload
}

// ParsePayload decodes a chunk. The transfers point into the payload.
func ParsePayload(payload []byte) (restart bool, transfers []ledger.Transfer, err error) {
	if len(payload) == 0 || payload[0] > chunkRestart {
		return false, nil, fmt.Errorf("%w: unknown kind of chunk", ledger.ErrMalformed)
	}
	transfers, err = ledger.SplitTransfers(make([]ledger.Transfer, 0, len(payload)/ledger.MinTransferBytes), payload[1:])
	return payload[0] == chunkRestart, transfers, err
}

var errForged = errors.New("a transfer in it lacks its sender's signature")

// roomLike returns an empty list with room for a block like one of so many transfers. Growing to that would copy it five times over.
func roomLike(transfers int) []ledger.Transfer {
	return make([]ledger.Transfer, 0, transfers+transfers/8)
}
