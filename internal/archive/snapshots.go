package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	snapshotsFolder = "snapshots"

	// Snapshots take snapshotBytesPerSecond of the link on average, unless that puts them closer together than
	// leastSnapshotInterval or further apart than mostSnapshotInterval. A restore replays the blocks since the last.
	snapshotBytesPerSecond = 1 << 20
	leastSnapshotInterval  = 30 * time.Second
	mostSnapshotInterval   = time.Hour
	// uploadBytesPerSecond has a snapshot of 200 million accounts written in ten minutes.
	uploadBytesPerSecond = 16 << 20
	// keptSnapshots of the newest stay in the bucket, and as many of the newest that are final.
	keptSnapshots = 2
	// maxPieces bounds what a manifest may name.
	maxPieces = 1 << 16
	// maxSnapshotManifestBytes has room for the most signers, producers and gateways.
	maxSnapshotManifestBytes = 2 << 20
)

// A savedSnapshot is a snapshot's manifest: its block, and the size of each piece.
type savedSnapshot struct {
	ledger.Signed
	pieceBytes []size
}

// Code implements codec.Value.
func (s *savedSnapshot) Code(c *codec.Codec) {
	s.Signed.Code(c)
	codec.List(c, &s.pieceBytes, maxPieces)
}

func (s *savedSnapshot) folder() string {
	hash := s.Hash()
	return fmt.Sprintf("%s/%012d-%x", snapshotsFolder, s.Height, hash[:16])
}

func pieceName(index int) string { return fmt.Sprintf("piece-%05d", index) }

// readSnapshot returns ErrDamaged unless a folder has a manifest, and every piece at the size that it names.
func (a *Archive) readSnapshot(ctx context.Context, folder string) (*savedSnapshot, error) {
	s := new(savedSnapshot)
	data, err := a.get(ctx, folder+"/manifest", 0, maxSnapshotManifestBytes)
	if err != nil || codec.Decode(data, s) != nil || s.folder() != folder {
		return nil, cmp.Or(err, damaged(folder+"/manifest"))
	}
	sizes, err := a.bucket.Sizes(ctx, folder)
	for i := 0; i < len(s.pieceBytes) && err == nil; i++ {
		if sizes[pieceName(i)] != int64(s.pieceBytes[i]) {
			err = damaged(folder + "/" + pieceName(i))
		}
	}
	return s, err
}

// Snapshots lists the bucket's whole snapshots, newest first. The opening balances count as one, at height 0.
func (b *Backup) Snapshots() (listed []chain.Snapshot) {
	for _, s := range *b.snapshots.Load() {
		listed = append(listed, chain.Snapshot{Height: s.Height, Pieces: uint32(len(s.pieceBytes))})
	}
	return listed
}

// SnapshotPiece returns an unchecked piece, for chain.Install.Put.
func (b *Backup) SnapshotPiece(ctx context.Context, height uint64, index uint32) ([]byte, error) {
	saved := *b.snapshots.Load()
	switch i := slices.IndexFunc(saved, func(s savedSnapshot) bool { return s.Height == height }); {
	case i < 0 || int(index) >= len(saved[i].pieceBytes):
		return nil, chain.ErrNotFound
	case height == 0:
		return b.archive.get(ctx, balancesName(index/balancesPieces), int64(index%balancesPieces)*accounts.PieceBytes, accounts.PieceBytes)
	default:
		return b.archive.get(ctx, saved[i].folder()+"/"+pieceName(int(index)), 0, accounts.PieceBytes)
	}
}

func (b *Backup) checkPiece(ctx context.Context, s *savedSnapshot, index uint32) error {
	piece, err := b.SnapshotPiece(ctx, s.Height, index)
	if err != nil {
		return err
	}
	if header, err := accounts.CheckPiece(piece, s.StateRoot); err != nil || header.Index != index {
		name := s.folder() + "/" + pieceName(int(index))
		if s.Height == 0 {
			name = balancesName(index / balancesPieces)
		}
		return damaged(name)
	}
	return nil
}

// A snapshotWriter copies the chain's snapshots to the bucket, with the files that the network was founded on.
type snapshotWriter struct {
	*Archive
	looked                time.Time
	nextBatch, linksEpoch uint64            // see writeLinks
	lastBatch             []byte            // as it was last written at nextBatch
	balancesDue           time.Time         // see writeBalances
	mandates              []*ledger.Mandate // the last few that the chain's tip has had
	balancesEpoch         uint64
}

func (w *snapshotWriter) step(ctx context.Context) (worked bool, err error) {
	if w.noteMandate(); w.config.Node == nil || w.backup.tail.Load() == nil || time.Since(w.looked) < relistInterval {
		return false, nil
	}
	unexchanged := w.exchangeAddresses(ctx)
	unfinished, unlisted := w.backup.listSnapshots(ctx, w.backup.Top())
	if unlisted = cmp.Or(unlisted, w.backup.listing.failure); !w.backsUp() {
		w.looked = time.Now().Add(tailInterval - relistInterval)
		return false, errors.Join(unlisted, unexchanged)
	}
	ctx = bucket.WithPace(ctx, uploadBytesPerSecond)
	if err := w.writeGenesis(ctx); err != nil {
		return false, err
	}
	err = errors.Join(w.writeNewest(ctx), w.writeBalances(ctx), w.writeLinks(ctx), w.prune(ctx, unfinished), unlisted, unexchanged)
	if err == nil {
		w.looked = time.Now()
	}
	return false, err
}

func isNotOnDisk(err error) bool {
	return errors.Is(err, chain.ErrNotFound) || errors.Is(err, accounts.ErrBadPiece)
}

// ours returns the bucket's snapshots of this chain up to its tip, newest first, and those of a rival chain.
func (w *snapshotWriter) ours() (ours, rivals []savedSnapshot) {
	for _, s := range *w.backup.snapshots.Load() {
		if hash, err := w.chain.HashAt(s.Height); err == nil && hash != s.Hash() {
			rivals = append(rivals, s)
		} else if 0 < s.Height && s.Height <= w.chain.Tip().Height {
			ours = append(ours, s)
		}
	}
	return ours, rivals
}

// writeNewest writes the chain's newest snapshot, if one is due. Its manifest comes last.
func (w *snapshotWriter) writeNewest(ctx context.Context) error {
	onDisk := w.config.Node.Snapshots()
	if len(onDisk) == 0 || onDisk[0].Height == 0 {
		return nil
	}
	signed, err := w.chain.Signed(onDisk[0].Height)
	if err != nil {
		return nil //nolint:nilerr // the chain is mending that head
	}
	if ours, _ := w.ours(); len(ours) > 0 && signed.Height < ours[0].Height+w.chain.Tip().BlocksIn(intervalAfter(ours), 1) {
		return nil
	}
	s := &savedSnapshot{Signed: *signed}
	err = w.config.Node.ReadSnapshot(s.Height, func(piece []byte) error {
		s.pieceBytes = append(s.pieceBytes, size(len(piece)))
		return w.put(ctx, s.folder()+"/"+pieceName(len(s.pieceBytes)-1), piece)
	})
	if i := slices.IndexFunc(w.mandates, s.isUnder); err == nil && i >= 0 {
		err = w.put(ctx, s.folder()+"/"+mandateObject, codec.Encode(w.mandates[i]))
	}
	if err == nil {
		err = w.put(ctx, s.folder()+"/manifest", codec.Encode(s))
	}
	if err == nil {
		w.backup.noteSnapshot(*s)
		return nil
	}
	// The pieces would take the room that the tail needs. Another gateway may have finished them, or a write that seemed to fail.
	if _, unread := w.readSnapshot(ctx, s.folder()); errors.Is(unread, ErrDamaged) {
		_ = w.bucket.DeleteAll(ctx, s.folder()) // or else prune does, once a later one is whole
	}
	if isNotOnDisk(err) { // the chain has replaced it meanwhile, or will
		return nil
	}
	return err
}

// intervalAfter is how long the next snapshot waits after the newest of some. It goes by that one's bytes, since the pieces
// of a window of refs are far smaller than those of accounts.
func intervalAfter(saved []savedSnapshot) time.Duration {
	if len(saved) > 3*keptSnapshots { // the bucket refuses to delete them
		return 24 * time.Hour
	}
	var written int64
	for _, piece := range saved[0].pieceBytes {
		written += int64(piece)
	}
	return min(max(time.Duration(written/snapshotBytesPerSecond)*time.Second, leastSnapshotInterval), mostSnapshotInterval)
}

// prune keeps the newest snapshots, the newest that are final, and the next to become final. It deletes an unfinished one only
// below a whole one, since another gateway may be writing it.
func (w *snapshotWriter) prune(ctx context.Context, unfinished []string) (err error) {
	ours, doomed := w.ours()
	final := len(ours)
	if i := slices.IndexFunc(ours, func(s savedSnapshot) bool { return s.Height <= w.config.Node.Final() }); i >= 0 {
		final = i
	}
	for i, s := range ours {
		if i >= keptSnapshots && (i < final-1 || i >= final+keptSnapshots) {
			doomed = append(doomed, s)
		}
	}
	folders := slices.DeleteFunc(unfinished, func(folder string) bool { return len(ours) == 0 || path.Base(folder) > path.Base(ours[0].folder()) })
	for _, s := range doomed {
		folders = append(folders, s.folder())
	}
	for _, folder := range folders {
		// The manifest goes first, so that what is left is never taken for a damaged snapshot.
		failure := errors.Join(w.bucket.Delete(ctx, folder+"/manifest"), w.bucket.DeleteAll(ctx, folder))
		if err = cmp.Or(err, failure); failure == nil && len(ours) > 0 && folder < ours[0].folder() {
			w.backup.listing.spent[folder] = true
		}
	}
	return err
}
