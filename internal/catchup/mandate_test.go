package catchup

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// onlyHeads is a bucket, or a node of an earlier release.
func onlyHeads(far responder) responder {
	return func(ctx context.Context, r request) ([]byte, error) {
		if r.kind == kindMandate {
			return refuse(ctx, r)
		}
		return far(ctx, r)
	}
}

// hidesMandates sends true heads without their mandates, and its tip's with another ranking.
func hidesMandates(far responder) responder {
	return func(ctx context.Context, r request) ([]byte, error) {
		reply, err := far(ctx, r)
		var heads signedList
		var mandate ledger.Mandate
		switch {
		case r.kind == kindMandate && codec.Decode(reply, &mandate) == nil:
			mandate.Ranking = append(slices.Clone(mandate.Ranking), ledger.Producer{Key: ledger.Key{9}})
			return codec.Encode(&mandate), nil
		case r.kind == kindHeads && r.number == searchHeads && codec.Decode(reply, &heads) == nil:
			for i := range heads {
				heads[i].Mandate = nil
			}
			return codec.Encode(&heads), nil
		}
		return reply, err
	}
}

// growInSecondTurn adds blocks of a later turn than a story's own, up to a height.
func (w *world) growInSecondTurn(height uint64) {
	s := w.honest
	mandate := &ledger.Mandate{Turn: ledger.Turn{Work: ledger.WorkOf(2)}, Ranking: s.Genesis.Ranking, Signers: s.Signers[0].Set.Hash()}
	mandate.Certificate = s.Signers[0].Certify(s.Genesis.ChainID(), mandate.Statement())
	for carried := mandate; s.Height() < height; carried = nil {
		s.Add(1, func(b *ledger.Block) {
			b.Turn, b.Mandate = mandate.Turn, carried
			b.Extras = b.HashExtras()
		})
	}
}

func TestAnEmptyNodeCatchesUpHoweverLongTheTurnHasLasted(t *testing.T) {
	const skipped, snapshot = 310, 320
	for _, began := range []uint64{1, 100, skipped - searchHeads, skipped - 1} {
		for name, peers := range map[string]func(responder) []responder{
			"no peer has its first head": func(far responder) []responder { return []responder{lacks(far, kindHeads, skipped-1)} },
			"peers have only heads": func(far responder) []responder {
				return []responder{onlyHeads(lacks(far, kindHeads, began-1))} // and none from before the turn
			},
			"some lie": func(far responder) []responder {
				return []responder{hidesMandates(far), tamper(far), hidesMandates(far), onlyHeads(far)}
			},
		} {
			t.Run(fmt.Sprintf("from %d, %s", began, name), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 2)
					w.honest.Grow(began - 1)
					w.growInSecondTurn(snapshot + 5)
					server, n := w.oldServer(snapshot, 50, 150, 200, skipped), w.node(w.honest.Open(vfs.NewMem()), false)
					for _, far := range peers(lacks(server.respond, kindRun, snapshot)) {
						n.link(far)
					}
					n.start().catchesUp(snapshot+5, 15*time.Second)
					require.EqualValues(t, skipped, n.chain.FirstHead(), "it went back for the mandate")
					require.Equal(t, w.honest.Signed[began].Mandate.Statement(), n.chain.Tip().Tenure.Statement())
				})
			})
		}
	}
}
