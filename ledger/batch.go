package ledger

import (
	"crypto/rand"
	"runtime"
	"slices"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sync/errgroup"
)

// BatchSize is the number of signatures beyond which a batch gets little cheaper for each.
const BatchSize = 1024

// AllSigned reports whether every transfer bears its sender's signature. It uses one core.
func AllSigned(chainID Hash, transfers []Transfer) bool {
	switch len(transfers) {
	case 0:
		return true
	case 1:
		return transfers[0].Verify(chainID)
	}
	batch := voi.NewBatchVerifierWithCapacity(len(transfers)).ForceNoPublicKeyExpansion()
	message := make([]byte, 0, maxMessageBytes)
	for _, t := range transfers {
		batch.AddWithOptions(voi.PublicKey(t[fromAt:toAt]), t.AppendMessage(message, chainID), t[t.signatureAt():], zip215)
	}
	return batch.VerifyBatchOnly(rand.Reader)
}

// AllSignedParallel is AllSigned on every core, for a whole block.
func AllSignedParallel(chainID Hash, transfers []Transfer) bool {
	var group errgroup.Group
	var forged atomic.Bool
	group.SetLimit(runtime.GOMAXPROCS(0))
	for batch := range slices.Chunk(transfers, BatchSize) {
		group.Go(func() error {
			if !forged.Load() && !AllSigned(chainID, batch) {
				forged.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // no task returns an error
	return !forged.Load()
}

// CheckSignatures reports, for each transfer, whether it bears its sender's signature. It uses one
// core. A batch with a forgery in it costs a single check for each of its transfers on top.
func CheckSignatures(chainID Hash, transfers []Transfer) []bool {
	valid := make([]bool, 0, len(transfers))
	for batch := range slices.Chunk(transfers, BatchSize) {
		all := AllSigned(chainID, batch)
		for _, t := range batch {
			valid = append(valid, all || len(batch) > 1 && t.Verify(chainID))
		}
	}
	return valid
}
