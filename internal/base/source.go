// Package base follows the base chain. It checks each block's work, picks the heaviest fork, reads
// the commitments and anchors, and keeps a copy on disk.
//
// It does not judge anchors, which is finality's job, and it reads the simulated base chain
// as it does a Bitcoin node: both give it blocks in Bitcoin's format.
package base

import (
	"context"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// MaxBlockBytes is Bitcoin's bound on a serialised block.
const MaxBlockBytes = 4_000_000

// MaxTipWait is the longest that Source.Tip waits for a change.
const MaxTipWait = 5 * time.Second

// Source is a node of the base chain. It is believed about nothing that proof of work can show.
// Its methods are safe for concurrent use, and give up by themselves if the node does not answer.
type Source interface {
	// Tip returns the end of the source's best fork. While that is known, it first waits up to
	// MaxTipWait for a change.
	Tip(ctx context.Context, known ledger.Hash) (height uint64, hash ledger.Hash, err error)
	// HashAt names the block at a height of the source's best fork.
	HashAt(ctx context.Context, height uint64) (ledger.Hash, error)
	// Block returns a whole block, serialised as Bitcoin does.
	Block(ctx context.Context, hash ledger.Hash) ([]byte, error)
	// Post offers an operation for the next block, and destroys burn with it. Operations of one
	// kind land in the order they were posted. Posting one that is still waiting changes nothing.
	Post(ctx context.Context, op []byte, burn uint64) error
	// Mines reports whether the source makes every block of the base chain itself, as the simulator does. Its tip
	// is then the newest, however old. Any other source may have lost its peers, and still answer.
	Mines() bool
}

// Spares is a Source that has several nodes, and cannot tell by itself whether what one gives is sound.
type Spares interface {
	// PassOver says that the last tip could not be reached, so that another node should be asked.
	PassOver()
}
