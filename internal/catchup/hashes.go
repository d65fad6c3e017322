package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// A node rests for tileInterval after each tile, so a year of 2 s blocks takes it a few minutes.
	tileInterval = 10 * time.Millisecond
	// A pass ends after tileFailures in a row, so that hashes which nobody has cost few requests. The next goes on below those.
	tileFailures = 8
	// The wait after a pass that leaves some doubles up to lastTileRetry.
	lastTileRetry = 5 * time.Minute
	maxTileBytes  = (chain.TileBlocks+maxTilePath)*len(ledger.Hash{}) + 8
	maxTilePath   = 64
)

// A tile is the hashes of some old blocks, and the path from their root to a history root.
type tile struct{ hashes, path []ledger.Hash }

// Code implements codec.Value.
func (t *tile) Code(c *codec.Codec) {
	codec.List(c, &t.hashes, chain.TileBlocks)
	codec.List(c, &t.path, maxTilePath)
}

// keepAllHashes reads back the hashes below the chain's first head, once for each start, and fetches those that it lacks.
func (s *Syncer) keepAllHashes(ctx context.Context) error {
	var first, next uint64     // a pass goes down from below the tile next
	var had chain.Coverage     // the whole tiles that have been read back
	var lacking chain.Coverage // the others below first
	for pause := time.Second; wait.For(ctx, pause); {
		if skippedTo := s.chain.FirstHead(); skippedTo != first && skippedTo > 1 {
			first, next, pause = skippedTo, (skippedTo-1)/chain.TileBlocks+1, time.Second
			lacking = chain.Coverage{{First: 0, Last: next - 1}}.Without(had)
		}
		if len(lacking) == 0 || s.chain.Room() != chain.Enough {
			pause = time.Second
			continue
		}
		for failures := 0; next > 0 && failures < tileFailures && first == s.chain.FirstHead(); next-- {
			one := chain.Coverage{{First: next - 1, Last: next - 1}}
			if !lacking.Covers(one[0]) {
				continue
			}
			err := s.fillTile(ctx, next-1, first)
			if isFatal(err) || !wait.For(ctx, tileInterval) {
				return fatalOnly(err)
			} else if failures++; err != nil {
				continue
			}
			if failures, lacking = 0, lacking.Without(one); next*chain.TileBlocks <= first {
				had = chain.Cover(append(had, one...)...)
			}
		}
		if pause = min(2*pause, lastTileRetry); next == 0 && len(lacking) > 0 {
			next = lacking[len(lacking)-1].Last + 1
		}
	}
	return nil
}

func fatalOnly(err error) error {
	if isFatal(err) {
		return err
	}
	return nil
}

func (s *Syncer) fillTile(ctx context.Context, n, firstHead uint64) error {
	if s.chain.HasTile(n) {
		return nil
	}
	if err := fromChain(s.chain.SaveTileFromHeads(n)); !errors.Is(err, chain.ErrPruned) {
		return err
	}
	return s.ask(ctx, question{
		request: request{kind: kindHashes, height: firstHead, number: n},
		bytes:   maxTileBytes,
		pace:    patient,
		take: func(a answer) error {
			var given tile
			if err := codec.Decode(a.reply, &given); err != nil {
				return lie(err)
			}
			err := s.chain.SaveTile(n, firstHead, given.hashes, given.path)
			if errors.Is(err, chain.ErrInvalid) {
				return lie(err)
			}
			return fromChain(err)
		},
	})
}
