package chain

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/patient"
)

// scrubbedPieces is how many pieces' old keys each snapshot compares with memory, by turns. With 200 million accounts
// at peak, all are read in under two hours.
const scrubbedPieces = 64

func (c *Chain) keepSnapshots(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.snapshots.wakeup:
		}
		if err := c.writeWaiting(ctx); err != nil {
			return fmt.Errorf("cannot write a snapshot in %s; free some space or replace the disk, then start again: %w", c.snapshots.dir, err)
		}
		if err := c.dropBodies(); err != nil {
			return err
		}
		if err := c.dropHeads(); err != nil {
			return err
		}
	}
}

// writeWaiting writes the waiting snapshot, unless an install gets in its way.
func (c *Chain) writeWaiting(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, room := c.snapshots, c.Room()
	s.mu.Lock()
	p := s.waiting
	if p == nil || s.installing || room >= Full {
		s.mu.Unlock()
		return nil
	}
	s.waiting, s.writing = nil, cancel
	s.mu.Unlock()

	s.filesMu.Lock()
	defer s.filesMu.Unlock()
	err := c.writeSnapshot(ctx, p)
	p.frozen.Release()
	if err = c.forgiveNoRoom(err); errors.Is(err, ErrNoRoom) {
		c.log.Warn("the disk has no room for a snapshot, so this signer goes on without it", "height", p.tip.Height)
		_, _ = s.makeRoom(c.Tip().Height) // what is left goes before the next one is written
		err = errInterrupted
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = nil
	if err == nil {
		height := p.tip.Height
		s.kept = append(s.kept, Snapshot{
			Height: height, Pieces: p.frozen.Pieces(), root: p.tip.StateRoot, path: s.path(height, accountsSuffix), soundKeys: p.accounts,
		})
	} else if ctx.Err() == nil && !errors.Is(err, errInterrupted) {
		return err
	}
	return nil
}

// ErrNoRoom means that a signer's disk was too full for a snapshot. Nothing is lost, and a later one may fit.
var ErrNoRoom = errors.New("the disk has no room for the snapshot; free some space")

// forgiveNoRoom takes an error from writing a snapshot. Other roles than a signer stop for it.
func (c *Chain) forgiveNoRoom(err error) error {
	if c.config.MayHoldLater && patient.IsNoRoom(err) {
		return errors.Join(ErrNoRoom, err)
	}
	return err
}

var errInterrupted = errors.New("the snapshot was interrupted")

func (c *Chain) writeSnapshot(ctx context.Context, p *pending) error {
	if ctx.Err() != nil {
		return errInterrupted
	}
	files, err := c.snapshots.create(c.Tip().Height, ownName)
	if err != nil {
		return err
	}
	if err := c.writePieces(ctx, files, p); err != nil {
		return errors.Join(err, files.Close())
	}
	return c.snapshots.complete(files, p.headState, min(c.FirstBody(), p.tip.Height+1)) // later blocks may be unsaved
}

// writePieces writes every key that no completed snapshot has saved, even if the file seems to have it. After a sync
// that failed, Linux shows what was written and never saves it.
func (c *Chain) writePieces(ctx context.Context, files *snapshotFiles, p *pending) (err error) {
	s, pace := c.snapshots, rate.NewLimiter(snapshotBytesPerSecond, accounts.PieceKeyBytes+slotBytes)
	s.begun++
	turns := (accounts.Pieces(p.accounts) + scrubbedPieces - 1) / scrubbedPieces
	var piece []byte
	var parity parity
	for {
		if piece, err = p.frozen.NextPiece(piece); errors.Is(err, io.EOF) {
			return durable.WriteFile(s.fs, s.path(p.tip.Height, paritySuffix), parity.encode())
		} else if err != nil {
			return errInterrupted
		}
		b, header := split(piece), accounts.HeaderOf(piece)
		index := header.Index
		if !header.IsWindow() {
			parity.add(b.keys)
		}
		skip := min(files.sharedKeyBytes(index), len(b.keys))
		if index%turns == s.begun%turns && !files.hasKeys(index, b.keys[:skip]) {
			c.log.Warn("a snapshot's keys are damaged, and will be written again; check the disk", "path", files.keysPath, "piece", index)
			skip = 0
		}
		written, err := s.writePiece(files, index, b, skip)
		spareBuffers.Put(b)
		if err != nil {
			return err
		} else if pace.WaitN(ctx, written) != nil {
			return errInterrupted
		}
	}
}
