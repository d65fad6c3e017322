package index

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger/codec"
)

// A part's folder has these files for each run. The list is written last, so a crash leaves whole runs, and files
// that no list names. To change the format, change listTag: the index then rebuilds itself.
//
//	FIRST-LAST.index-HASH   a runs.Part
//	FIRST-LAST.list         SHA-256(listTag | the rest) | a savedRun
const (
	listTag      = "quillway/index/v2"
	listSuffix   = ".list"
	maxListBytes = 16 << 20

	// fanOut runs of about one size are merged into one.
	fanOut = 4
	// cachedDirectories take 120 MB at most, and cover 300 million transfers.
	cachedDirectories = 2048
)

// Pages are a quarter of the archive's, since a read of the disk costs less than unpacking what it brings.
var sizes = runs.Sizes{PageEntries: 512, PartPages: 1024}

// A disk is what all parts share.
type disk struct {
	bucket.Folder
	store *runs.Store
}

// readable takes a file that cannot be read, for whatever reason of its own, for one that is lost. So a merge has
// its part made again, and does not stop the gateway.
type readable struct{ bucket.Folder }

// Get implements runs.Objects.
func (r readable) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := r.Folder.Get(ctx, name, offset, length)
	if err != nil && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		return nil, errors.Join(bucket.ErrMissing, err)
	}
	return data, err
}

func (d *disk) cannotWrite(err error) error {
	return fmt.Errorf("cannot write to %s; free some space or replace the disk, then start again: %w", d.Dir, err)
}

type savedRun struct {
	runs.Run
	reach   reach // of the part, up to the run's last block
	entries uint64
}

// Code implements codec.Value.
func (r *savedRun) Code(c *codec.Codec) {
	c.U64(&r.First)
	r.reach.Code(c)
	c.U64(&r.entries)
	codec.List(c, &r.Parts, math.MaxInt32)
}

func (r *savedRun) name() string { return fmt.Sprintf("%012d-%012d", r.First, r.reach.height) }

func (p *part) path(name string) string { return p.FS.PathJoin(p.Dir, p.folder, name) }

func (p *part) newRun(first uint64, to reach, entries uint64) *savedRun {
	run := &savedRun{Run: runs.Run{Span: chain.Span{First: first, Last: to.height}}, reach: to, entries: entries}
	run.Prefix = path.Join(p.folder, run.name()+".index-")
	return run
}

func listSum(body []byte) []byte {
	sum := sha256.Sum256(append([]byte(listTag), body...))
	return sum[:]
}

func (p *part) save(run *savedRun) error {
	body := codec.Encode(run)
	return p.Put(context.Background(), path.Join(p.folder, run.name()+listSuffix), append(listSum(body), body...))
}

// load returns the longest runs that follow one another from the part's first height, and deletes all other files.
// So a list that is damaged costs only the blocks from there on.
func (p *part) load() (saved []*savedRun, err error) {
	if err := durable.MakeDir(p.FS, p.path("")); err != nil {
		return nil, err
	}
	names, err := p.FS.List(p.path(""))
	if err != nil {
		return nil, err
	}
	var found []*savedRun
	for _, name := range names {
		if !strings.HasSuffix(name, listSuffix) {
			continue
		}
		var listed savedRun
		data, _ := p.Get(context.Background(), path.Join(p.folder, name), 0, maxListBytes) // one that cannot be read fails the sum
		if sum := min(len(data), sha256.Size); bytes.Equal(data[:sum], listSum(data[sum:])) && codec.Decode(data[sum:], &listed) == nil {
			run := p.newRun(listed.First, listed.reach, listed.entries)
			run.Parts, found = listed.Parts, append(found, run)
		}
	}
	slices.SortFunc(found, func(a, b *savedRun) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last)) })
	next := p.first
	for _, run := range found {
		if run.First == next {
			saved, next = append(saved, run), run.Last+1
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(saved, func(run *savedRun) bool { return strings.HasPrefix(name, run.name()+".") }) {
			err = errors.Join(err, p.FS.RemoveAll(p.path(name)))
		}
	}
	return saved, err
}

// wakeMerger has the part's runs merged in the background, for as long as there is something to merge.
func (p *part) wakeMerger() {
	p.mergeMu.Lock()
	defer p.mergeMu.Unlock()
	p.mergeAgain = true
	if p.merging {
		return
	}
	p.merging = true
	p.merger.Go(func() {
		for p.isMergerWanted() {
			err := p.mergeAll()
			if _, isDamage := errors.AsType[*runs.DamageError](err); isDamage {
				p.damaged.Store(true)
			} else if err != nil && p.background.Err() == nil {
				p.failure.CompareAndSwap(nil, &err)
			}
		}
	})
}

func (p *part) isMergerWanted() bool {
	p.mergeMu.Lock()
	defer p.mergeMu.Unlock()
	p.merging, p.mergeAgain = p.mergeAgain, false
	return p.merging
}

func (p *part) mergeAll() error {
	for inputs := p.nextMerge(); inputs != nil; inputs = p.nextMerge() {
		if err := p.merge(inputs); err != nil {
			return err
		}
	}
	return nil
}

// nextMerge returns the newest fanOut runs in a row of which the oldest is not much larger than the newest. So an
// entry is written again only when its run grows severalfold, and the runs that are left get smaller and smaller.
func (p *part) nextMerge() []*savedRun {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.full.Load() && len(p.saved) > 1 {
		return slices.Clone(p.saved)
	}
	for i := len(p.saved) - fanOut; i >= 0; i-- {
		if inputs := p.saved[i : i+fanOut]; inputs[0].entries <= 2*inputs[fanOut-1].entries {
			return slices.Clone(inputs)
		}
	}
	return nil
}

// merge replaces some runs with one. A crash before the inputs are deleted leaves them for load to delete.
func (p *part) merge(inputs []*savedRun) error {
	merged := p.newRun(inputs[0].First, inputs[len(inputs)-1].reach, 0)
	var sources []runs.Run
	for _, input := range inputs {
		sources, merged.entries = append(sources, input.Run), merged.entries+input.entries
	}
	work := runs.Merge{Run: merged.Run}
	for !work.Done() {
		if err := errors.Join(p.store.Advance(p.background, &work, sources), p.background.Err()); err != nil {
			return err
		}
	}
	merged.Run = work.Run
	err := p.save(merged)
	if err != nil {
		return err
	}
	p.mu.Lock()
	at := slices.Index(p.saved, inputs[0])
	p.saved = slices.Replace(p.saved, at, at+len(inputs), merged)
	p.mu.Unlock()
	for _, input := range inputs {
		err = errors.Join(err, p.FS.Remove(p.path(input.name()+listSuffix)))
		for _, object := range input.Parts {
			err = errors.Join(err, p.FS.Remove(p.path(path.Base(input.Object(object)))))
		}
	}
	return err
}
