package runs

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Unlimited is a limit for Collect.
const Unlimited = math.MaxInt / 2

// A DamageError says that a part's object is missing, or is not what was written.
type DamageError struct {
	Run  Run
	Part int
}

func (e *DamageError) Error() string {
	return e.Run.Object(e.Run.Parts[e.Part]) + " is lost or changed"
}

// Objects is where runs are kept: two methods of a bucket.Bucket.
type Objects interface {
	Put(ctx context.Context, name string, data []byte) error
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// A Store reads and writes runs. It is safe for concurrent use.
type Store struct {
	Sizes
	objects     Objects
	directories *lru.Cache[ledger.Hash, directory]
}

// NewStore returns a Store that keeps so many directories in memory, which must be at least one.
func NewStore(objects Objects, sizes Sizes, cachedDirectories int) *Store {
	directories, _ := lru.New[ledger.Hash, directory](cachedDirectories) // only a size of zero is an error
	return &Store{sizes, objects, directories}
}

// Forget empties the cache.
func (s *Store) Forget() { s.directories.Purge() }

// Write stores the entries of sorted lists as a run's parts. It merges about a page of each at a time, so it needs
// little memory besides the lists and one part.
func (s *Store) Write(ctx context.Context, run *Run, lists ...[]Entry) error {
	var samples []Entry
	for _, list := range lists {
		for i := s.PageEntries; i < len(list); i += s.PageEntries {
			samples = append(samples, list[i])
		}
	}
	slices.SortFunc(samples, Compare)
	partEntries, step := s.PartPages*s.PageEntries, min(len(lists), s.PartPages)
	merged := make([]Entry, 0, min(countEntries(lists), partEntries+(step+len(lists))*s.PageEntries)) // and not yet written
	var spare []Entry
	pieces := make([][]Entry, len(lists))
	for low := (Entry{}); low != End && len(lists) > 0; {
		high := End
		if len(samples) > step {
			high, samples = samples[step], samples[step:]
		}
		for i, list := range lists {
			pieces[i] = Between(list, low, high)
		}
		had, count := len(merged), countEntries(pieces)
		merged, spare = slices.Grow(merged, count), slices.Grow(spare, count)
		merged = append(merged, mergeUsing(merged[had:had+count], spare[:count], pieces)...)
		for low = high; len(merged) >= partEntries || low == End && len(merged) > 0; {
			count := min(len(merged), partEntries)
			p, err := s.WritePart(ctx, *run, merged[:count])
			if err != nil {
				return err
			}
			run.Parts, merged = append(run.Parts, p), merged[:copy(merged, merged[count:])]
		}
	}
	return nil
}

// WritePart stores sorted entries, of which there is at least one. The same entries give the same bytes.
func (s *Store) WritePart(ctx context.Context, run Run, entries []Entry) (Part, error) {
	p, object := s.encodePart(run, entries)
	return p, s.objects.Put(ctx, run.Object(p), object)
}

func (s *Store) encodePart(run Run, entries []Entry) (_ Part, object []byte) {
	var d directory
	pages := make([]byte, 0, 8*len(entries))
	for page := range slices.Chunk(entries, s.PageEntries) {
		start := len(pages)
		pages = appendPage(pages, run.First, page)
		d = append(d, pageRecord{page[0], uint32(len(pages)), sha256.Sum256(pages[start:])})
	}
	encoded := codec.Encode(&d)
	return Part{entries[0], sha256.Sum256(encoded), uint32(len(encoded))}, append(encoded, pages...)
}

// read returns so many bytes of a part's object.
func (s *Store) read(ctx context.Context, run Run, part int, offset, length uint32) ([]byte, error) {
	data, err := s.objects.Get(ctx, run.Object(run.Parts[part]), int64(offset), int64(length))
	if errors.Is(err, bucket.ErrMissing) || err == nil && int64(len(data)) != int64(length) {
		return nil, &DamageError{run, part}
	}
	return data, err
}

// readDirectory does not use the cache.
func (s *Store) readDirectory(ctx context.Context, run Run, part int) (d directory, err error) {
	p := run.Parts[part]
	data, err := s.read(ctx, run, part, 0, min(p.DirectoryBytes, maxDirectoryBytes))
	if err == nil && (sha256.Sum256(data) != p.Directory || codec.Decode(data, &d) != nil || !d.fits()) {
		return nil, &DamageError{run, part}
	}
	return d, err
}

func (s *Store) directory(ctx context.Context, run Run, part int) (directory, error) {
	if d, ok := s.directories.Get(run.Parts[part].Directory); ok {
		return d, nil
	}
	d, err := s.readDirectory(ctx, run, part)
	if err == nil {
		s.directories.Add(run.Parts[part].Directory, d)
	}
	return d, err
}

// readPages returns the entries from low up to but excluding high that some of a part's pages hold.
func (s *Store) readPages(ctx context.Context, run Run, part int, d directory, from, to int, low, high Entry) (entries []Entry, err error) {
	if from >= to {
		return nil, nil
	}
	start := d.start(from)
	data, err := s.read(ctx, run, part, run.Parts[part].DirectoryBytes+start, d.start(to)-start)
	if err != nil {
		return nil, err
	}
	if to-from > 2 && low != high {
		entries = make([]Entry, 0, (to-from)*s.PageEntries)
	}
	for i := from; i < to; i++ {
		page, ok := data[d.start(i)-start:d[i].end-start], false
		if sha256.Sum256(page) == d[i].hash {
			entries, ok = readPage(entries, run.First, page, low, high)
		}
		if !ok {
			return nil, &DamageError{run, part}
		}
	}
	return entries, nil
}

// Verify reads all of a part, bypassing the cache.
func (s *Store) Verify(ctx context.Context, run Run, part int) error {
	d, err := s.readDirectory(ctx, run, part)
	if err == nil {
		_, err = s.readPages(ctx, run, part, d, 0, len(d), End, End)
	}
	return err
}

// Collect returns a run's entries from low up to but excluding high, in order. It may leave out any
// beyond a limit, counted from the top if backward.
func (s *Store) Collect(ctx context.Context, run Run, low, high Entry, limit int, backward bool) (entries []Entry, err error) {
	firstPart, endPart := run.overlapping(low, high)
	for n := 0; n < endPart-firstPart && len(entries) < limit; n++ {
		part := firstPart + n
		if backward {
			part = endPart - 1 - n
		}
		d, err := s.directory(ctx, run, part)
		if err != nil {
			return nil, err
		}
		from, to := d.overlapping(low, high)
		if enough := (limit-len(entries))/s.PageEntries + 3; to-from > enough && backward { // the pages at the ends may be short
			from = to - enough
		} else if to-from > enough {
			to = from + enough
		}
		more, err := s.readPages(ctx, run, part, d, from, to, low, high)
		switch {
		case err != nil:
			return nil, err
		case backward || entries == nil:
			entries = append(more, entries...)
		default:
			entries = append(entries, more...)
		}
	}
	return entries, nil
}

// A Merge is a run that is being made from others, a part at a time. So its memory is fixed, and one that takes
// hours need hold up no other.
type Merge struct {
	Run
	next Entry // the parts so far hold all below it
}

// Done reports whether the run has all its parts.
func (m *Merge) Done() bool { return m.next == End }

// Advance writes a merge's next part. The inputs must be the same each time.
func (s *Store) Advance(ctx context.Context, m *Merge, inputs []Run) error {
	high, err := s.partEnd(ctx, inputs, m.next)
	if err != nil {
		return err
	}
	lists := make([][]Entry, len(inputs))
	var readers errgroup.Group
	for i, input := range inputs {
		readers.Go(func() (err error) {
			lists[i], err = s.Collect(ctx, input, m.next, high, Unlimited, false)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	if entries := MergeSorted(lists); len(entries) > 0 {
		p, err := s.WritePart(ctx, m.Run, entries)
		if err != nil {
			return err
		}
		m.Parts = append(m.Parts, p)
	}
	if m.next = high; m.Done() { // the inputs will soon be deleted, and would only crowd the cache
		for _, input := range inputs {
			for _, p := range input.Parts {
				s.directories.Remove(p.Directory)
			}
		}
	}
	return nil
}

// partEnd returns where to end the part that begins at low: after about a part's worth of the inputs'
// pages. Cutting by count and not by key bounds a part, however busy one account is.
func (s *Store) partEnd(ctx context.Context, inputs []Run, low Entry) (Entry, error) {
	var starts []Entry
	for _, input := range inputs {
		enough := len(starts) + s.PartPages
		for part, end := input.overlapping(low, End); part < end && len(starts) < enough; part++ {
			d, err := s.directory(ctx, input, part)
			if err != nil {
				return Entry{}, err
			}
			for _, page := range d {
				if low.less(page.first) {
					starts = append(starts, page.first)
				}
			}
		}
	}
	if len(starts) < s.PartPages {
		return End, nil
	}
	slices.SortFunc(starts, Compare)
	return starts[s.PartPages-1], nil
}
