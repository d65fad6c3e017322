package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain/accounts"
)

// Most of the names under snapshots/ may be of no use. Uploads break off, and a server that keeps versions goes on listing
// the folders that have been deleted.
const (
	// A listing ends once it has found maxListedSnapshots whole ones, or one whole and maxUnfinished others that it had not seen.
	maxListedSnapshots = 16
	maxUnfinished      = 256
	// A folder that cannot be listed whole is listed from recentBlocks below the top, which is over an hour at any interval.
	recentBlocks = 1 << 17
)

// A snapshotListing is what one listing leaves for the next. Only one is made at a time.
type snapshotListing struct {
	start   string          // no folder below this name is whole, or has yet to be deleted
	spent   map[string]bool // the unfinished folders below a whole one; true once this process has deleted it
	failure error           // of a snapshot that could not be read, and may be whole
}

func (b *Backup) listSnapshotFolders(ctx context.Context, top uint64) (folders []string, _ error) {
	l := &b.listing
	names, err := b.archive.bucket.List(bucket.WithStart(ctx, l.start), snapshotsFolder)
	if recent := fmt.Sprintf("%012d", top-min(top, recentBlocks)); (err != nil || len(names) >= bucket.MaxListed) && top > recentBlocks && recent > l.start {
		if names, err = b.archive.bucket.List(bucket.WithStart(ctx, recent), snapshotsFolder); err == nil {
			l.start = recent
		}
	}
	for _, name := range slices.Backward(slices.Sorted(slices.Values(names))) {
		if folder := path.Join(snapshotsFolder, name); !l.spent[folder] {
			folders = append(folders, folder)
		}
	}
	return folders, err
}

// listSnapshots learns which snapshots are whole, and returns the folders of the others. One that cannot be read costs only itself.
func (b *Backup) listSnapshots(ctx context.Context, top uint64) (others []string, _ error) {
	l, before := &b.listing, *b.snapshots.Load()
	folders, err := b.listSnapshotFolders(ctx, top)
	if err != nil {
		return nil, fmt.Errorf("listing %s/: %w", snapshotsFolder, err)
	}
	l.failure = nil
	var whole []savedSnapshot
	keepKnown := func(failure error, is func(savedSnapshot) bool) {
		if i := slices.IndexFunc(before, is); i >= 0 {
			whole = append(whole, before[i])
		}
		l.failure = cmp.Or(l.failure, failure)
	}
	unread := slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { _, isSpent := l.spent[folder]; return isSpent })
	for some := range slices.Chunk(unread, readsAtOnce) {
		found, errs := inParallel(len(some), func(i int) (*savedSnapshot, error) { return b.archive.readSnapshot(ctx, some[i]) })
		for i, folder := range some {
			switch {
			case errs[i] == nil:
				whole = append(whole, *found[i])
			case !errors.Is(errs[i], ErrDamaged):
				keepKnown(errs[i], func(s savedSnapshot) bool { return s.folder() == folder })
			case len(whole) > 0:
				l.spent[folder] = false
				fallthrough
			default:
				others = append(others, folder)
			}
		}
		if len(whole) >= maxListedSnapshots || len(whole) > 0 && len(others) >= maxUnfinished || ctx.Err() != nil {
			break
		}
	}
	for _, folder := range folders {
		if _, isSpent := l.spent[folder]; isSpent && !slices.Contains(others, folder) && len(others) < 2*maxUnfinished {
			others = append(others, folder)
		}
	}
	if len(folders) > 0 {
		l.start = heightIn(folders[len(folders)-1])
		maps.DeleteFunc(l.spent, func(folder string, _ bool) bool { return path.Base(folder) < l.start })
	}
	if _, err := b.archive.getExactly(ctx, balancesObject, 0, 1); err == nil {
		genesis := b.archive.config.Genesis
		whole = append(whole, savedSnapshot{genesis.Tip().Signed, make([]size, accounts.Pieces(genesis.Opening.Accounts))})
	} else if !errors.Is(err, ErrDamaged) {
		keepKnown(err, func(s savedSnapshot) bool { return s.Height == 0 })
	}
	b.snapshots.Store(&whole)
	return others, nil
}

// heightIn returns the digits that begin the name of a snapshot's folder, or nothing for a stray name.
func heightIn(folder string) string {
	var height uint64
	if _, err := fmt.Sscanf(path.Base(folder), "%d-", &height); err != nil {
		return ""
	}
	return fmt.Sprintf("%012d", height)
}

// noteSnapshot follows this gateway's own write, which the next listing must not leave out.
func (b *Backup) noteSnapshot(s savedSnapshot) {
	delete(b.listing.spent, s.folder())
	b.listing.start = min(b.listing.start, heightIn(s.folder()))
	saved := append(slices.DeleteFunc(slices.Clone(*b.snapshots.Load()), func(other savedSnapshot) bool { return other.folder() == s.folder() }), s)
	slices.SortStableFunc(saved, func(a, b savedSnapshot) int { return cmp.Compare(b.Height, a.Height) })
	b.snapshots.Store(&saved)
}

// UnreadSnapshot says why some snapshot, which may be whole, is not among the Snapshots. It is for a Backup that is not Run.
func (b *Backup) UnreadSnapshot() error { return b.listing.failure }
