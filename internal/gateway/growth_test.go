package gateway

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/growth"
	"github.com/tallyport/quillway/ledger"
)

// signed returns account 0's transfers at some nonces.
func (w *world) signed(count int, nonce func(i int) uint64) (transfers []ledger.Transfer) {
	for i := range count {
		transfers = append(transfers, w.pay(0, 1, nonce(i), memo(fmt.Sprint(i))))
	}
	return transfers
}

func batchOfAll(transfers []ledger.Transfer) (batch api.BatchRequest) {
	for _, t := range transfers {
		batch.Transfers = append(batch.Transfers, hex.EncodeToString(t))
	}
	return batch
}

func TestTheWorkForABatchGrowsOnlyWithItsSizeInAnyOrder(t *testing.T) {
	rising := func(i int) uint64 { return uint64(i) }
	for name, hostile := range map[string]func(*world, int) []ledger.Transfer{
		"falling behind a gap": func(w *world, size int) []ledger.Transfer {
			return w.signed(size, func(i int) uint64 { return uint64(size - i) })
		},
		"falling, and the last fills the gap": func(w *world, size int) []ledger.Transfer {
			return w.signed(size, func(i int) uint64 { return uint64(size - 1 - i) })
		},
		"rivals for one nonce": func(w *world, size int) []ledger.Transfer { return w.signed(size, func(int) uint64 { return 0 }) },
		"copies of one":        func(w *world, size int) []ledger.Transfer { return slices.Repeat(w.signed(1, rising), size) },
		"confirmed already": func(w *world, size int) []ledger.Transfer {
			transfers := w.signed(size, rising)
			w.seal(slices.Clone(transfers)...)
			slices.Reverse(transfers)
			return transfers
		},
		"at a nonce that is used": func(w *world, size int) []ledger.Transfer {
			w.seal(w.pay(0, 1, 0))
			return w.signed(size, func(int) uint64 { return 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			growth.RequireLinear(t, api.MaxBatch, func(size int) func() {
				w := newWorld(t)
				s := w.open()
				batch := batchOfAll(hostile(w, size))
				s.settle()
				return func() { require.Len(t, as[api.BatchReply](s.post("/v1/transfers/batch", batch)).Results, size) }
			})
		})
	}
}

func TestABlocksWorkGrowsOnlyWithItsWaitersAndItsTransfers(t *testing.T) {
	const perWait = 8
	growth.RequireLinear(t, api.MaxBatch, func(size int) func() {
		s := newWorld(t).open().over(true)
		transfers := s.signed(size, func(i int) uint64 { return uint64(i) })
		var replies []func() answer
		for piece := range slices.Chunk(transfers, perWait) {
			replies = append(replies, later(func() answer { return s.post("/v1/transfers/batch"+longWait, batchOfAll(piece)) }))
			s.awaitWaiters(int64(len(replies)))
		}
		block := s.draft(transfers...)
		return func() {
			s.commit(block)
			for _, reply := range replies {
				require.Equal(t, perWait, strings.Count(string(reply().body), `"confirmed"`))
			}
		}
	})
}
