package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	forever       = math.MaxInt64
	longestWait   = 2 * time.Hour // longer ones count as this
	progressEvery = 2 * time.Second
)

// newFineHistogram counts microseconds to three digits, and newCoarseHistogram
// milliseconds to two, in 17 KiB.
func newFineHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestWait.Microseconds(), 3)
}

func newCoarseHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestWait.Milliseconds(), 2)
}

func count(h *hdrhistogram.Histogram, value, times int64) {
	_ = h.RecordValues(min(max(value, 0), h.HighestTrackableValue()), times) // in range, so it cannot fail
}

// A tally turns records, in any order, into the figures for what was due from
// fromUs until untilUs. It is safe for concurrent use.
type tally struct {
	fromUs, untilUs int64

	mu                      sync.Mutex
	counts                  Result
	waits, reads, lateness  *hdrhistogram.Histogram
	groups                  map[string]*groupTally
	seconds                 map[int]map[string]*hdrhistogram.Histogram // by kind
	late                    map[int]int64                              // transfers, by the second in which they were due
	samples                 map[int][]Sample                           // likewise
	shownUs                 map[uint64]int64                           // when any gateway first showed each height
	firstDoneUs, lastDoneUs int64                                      // of confirmations
	endUs                   int64
	told                    map[int64]int // confirmations by the second in which they came, from 1, whenever they were due
	falseProofs             int64         // in the warm-up too

	// These count the warm-up too, and are only for showing progress.
	open      atomic.Int64
	confirmed int
	height    uint64
	recent    *hdrhistogram.Histogram
}

type groupTally struct {
	waits           *hdrhistogram.Histogram
	requests, bytes int64
	surveys         int64
}

func newTally(fromUs, untilUs int64) *tally {
	return &tally{
		fromUs: fromUs, untilUs: untilUs, firstDoneUs: forever,
		counts: Result{Refusals: map[string]int64{}, Junk: map[string]int64{}, Proofs: map[string]int64{}},
		waits:  newFineHistogram(), reads: newFineHistogram(), lateness: newFineHistogram(), recent: newFineHistogram(),
		groups:  map[string]*groupTally{},
		seconds: map[int]map[string]*hdrhistogram.Histogram{},
		shownUs: map[uint64]int64{}, told: map[int64]int{}, late: map[int]int64{}, samples: map[int][]Sample{},
	}
}

func (t *tally) add(r *history.Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range r.Tries {
		if r.Tries[i].Proof == history.ProofFalse {
			t.falseProofs++
		}
	}
	last := r.Last()
	switch {
	case r.Op == history.OpStart:
		t.counts.Wallets = r.Run.Wallets
	case r.Op == history.OpEnd:
		t.endUs = max(t.endUs, r.DueUs)
	case r.Op == history.OpStatus && last.Hash != "":
		t.shownUs[last.Height] = min(r.DoneUs, cmp.Or(t.shownUs[last.Height], forever))
		t.height = max(t.height, last.Height)
	case r.Op == history.OpTransfer:
		t.open.Add(-paymentsIn(r))
		if paid := paymentsIn(r) - int64(last.Skipped); last.Paid() {
			t.confirmed += int(paid)
			t.told[(r.DoneUs-t.fromUs+secondUs)/secondUs] += int(paid)
			count(t.recent, r.DoneUs-r.DueUs, paid)
		}
	}
	if r.DueUs < t.fromUs || r.DueUs >= t.untilUs {
		return
	}
	switch r.Op {
	case history.OpTransfer:
		t.addTries(r)
		t.addTransfer(r, last)
	case history.OpRead:
		t.addTries(r)
		t.addRead(r, last)
	case history.OpJunk:
		t.counts.Junk[cmp.Or(last.Code, last.Status)]++
	case history.OpEvent:
		t.counts.Events++
	}
}

func (t *tally) addTries(r *history.Record) {
	for i, try := range r.Tries {
		if i == 0 {
			count(t.lateness, try.SentUs-r.DueUs, 1)
		}
		if try.Code != "" && !(r.Rival && try.Never()) {
			t.counts.Refusals[try.Code]++
		}
		if try.Code == api.CodeOverloaded && r.Op == history.OpTransfer && !try.IsRead {
			t.counts.TransfersRefused++
		}
		if try.Proof != "" {
			t.counts.Proofs[try.Proof]++
		}
		if try.CutOff {
			t.counts.CutOff++
		}
	}
}

func (t *tally) addTransfer(r *history.Record, last history.Answer) {
	t.counts.Retries += int64(max(len(r.Tries)-1, 0))
	payments := paymentsIn(r) - int64(last.Skipped)
	t.counts.Rejected += int64(last.Skipped)
	switch {
	case last.Paid():
		if t.counts.Confirmed += payments; t.counts.Confirmed%sampleEvery < payments {
			t.sample(r)
		}
		if r.Rows > 0 {
			t.counts.InBulk, t.counts.BulkTransfers = t.counts.InBulk+payments, t.counts.BulkTransfers+1
		}
		t.firstDoneUs, t.lastDoneUs = min(t.firstDoneUs, r.DoneUs), max(t.lastDoneUs, r.DoneUs)
	case last.Never() && r.Rival:
		t.counts.RivalsRejected++
		return
	case last.Never():
		t.counts.Rejected += payments
		return
	default:
		t.counts.Unconfirmed += payments
	}
	waitUs := r.DoneUs - r.DueUs
	if last.Code == history.CodeShed {
		waitUs = max(waitUs, DefaultDrainTimeout.Microseconds())
	}
	count(t.waits, waitUs, payments)
	if waitUs > LateAfter.Microseconds() || !last.Paid() {
		t.counts.Late += payments
		t.late[t.secondOf(r)] += payments
	}
	group := entry(t.groups, cmp.Or(r.Group, GroupPlain), func() *groupTally { return &groupTally{waits: newFineHistogram()} })
	count(group.waits, waitUs, payments)
	group.requests, group.bytes = group.requests+int64(r.Requests), group.bytes+int64(r.Bytes)
	group.surveys += int64(r.Surveys)
	t.addToSecond(r, cmp.Or(r.Group, GroupPlain), waitUs, payments)
}

func (t *tally) sample(r *history.Record) {
	i, last := t.secondOf(r), r.Tries[len(r.Tries)-1]
	t.samples[i] = append(t.samples[i], Sample{(r.DueUs - t.fromUs) % secondUs, r.DoneUs - r.DueUs, int64(last.Height), int64(last.Via)})
}

func (t *tally) secondOf(r *history.Record) int { return int((r.DueUs - t.fromUs) / secondUs) }

func (t *tally) addToSecond(r *history.Record, kind string, waitUs, times int64) {
	i := t.secondOf(r)
	if t.seconds[i] == nil {
		t.seconds[i] = map[string]*hdrhistogram.Histogram{}
	}
	count(entry(t.seconds[i], kind, newCoarseHistogram), roundUp(waitUs, 1000)/1000, times)
}

func (t *tally) addRead(r *history.Record, last history.Answer) {
	t.counts.Reads++
	waitUs := r.DoneUs - r.DueUs
	if last.Code != "" || last.Unproven() {
		t.counts.ReadsFailed++
		waitUs = max(waitUs, DefaultDrainTimeout.Microseconds())
	}
	count(t.reads, waitUs, 1)
	t.addToSecond(r, KindRead, waitUs, 1)
}

func entry[K comparable, V any](m map[K]*V, key K, create func() *V) *V {
	if m[key] == nil {
		m[key] = create()
	}
	return m[key]
}

func (t *tally) result() *Result {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.counts
	r.From = time.UnixMicro(t.fromUs)
	r.Sent = r.Confirmed + r.Rejected + r.Unconfirmed
	endUs := min(t.endUs, t.untilUs)
	if r.Confirmed > 0 {
		r.PerSecond = tenths(float64(r.Confirmed) * 1e6 / float64(max(endUs-t.fromUs, t.lastDoneUs-t.firstDoneUs, 1)))
	}
	r.ToldPerSecond = t.toldPerSecond((endUs - t.fromUs) / secondUs)
	r.Waits = waitsOf(t.waits, time.Microsecond)
	r.ReadP99Ms = waitsOf(t.reads, time.Microsecond).P99Ms
	r.LateP99Ms = waitsOf(t.lateness, time.Microsecond).P99Ms
	r.Void = r.LateP99Ms > float64(MaxOwnLateness.Milliseconds())
	r.LongestBlockGapMs = tenths(float64(t.longestGapUs(endUs)) / 1000)
	if len(t.groups) > 1 || len(t.groups) == 1 && t.groups[GroupPlain] == nil {
		r.Groups = map[string]Group{}
		for name, g := range t.groups {
			n := max(g.waits.TotalCount(), 1)
			each := func(count int64) float64 { return math.Round(100*float64(count)/float64(n)) / 100 }
			r.Groups[name] = Group{waitsOf(g.waits, time.Microsecond), n, each(g.requests), each(g.surveys), g.bytes / n}
		}
	}
	for _, i := range slices.Sorted(maps.Keys(t.seconds)) {
		s := secondOf(t.seconds[i])
		s.Second, s.UnixMs, s.Late, s.Samples = i, t.fromUs/1000+int64(i)*1000, t.late[i], t.samples[i]
		r.Series = append(r.Series, s)
	}
	r.WorstP99Ms, r.LateSeconds = r.worstP99Ms(), lateSeconds(r.Series)
	return &r
}

func (t *tally) toldPerSecond(seconds int64) float64 {
	told := 0
	for second := range seconds {
		told += t.told[second+1]
	}
	return tenths(float64(told) / float64(max(seconds, 1)))
}

// longestGapUs is the longest time, of those that overlap the figures, in which
// no gateway showed a new block. One that never ended lasts until endUs or the last confirmation.
func (t *tally) longestGapUs(endUs int64) (longestUs int64) {
	nextUs := max(endUs, t.lastDoneUs)
	for i, height := range slices.Backward(slices.Sorted(maps.Keys(t.shownUs))) {
		shownUs := t.shownUs[height]
		if i == len(t.shownUs)-1 {
			nextUs = max(nextUs, shownUs)
		}
		if shownUs < endUs && nextUs > t.fromUs {
			longestUs = max(longestUs, nextUs-shownUs)
		}
		nextUs = min(nextUs, shownUs)
	}
	return longestUs
}

func (r *run) showProgress(ctx context.Context) {
	for t := r.tally; r.Progress != nil && wait.For(ctx, progressEvery); {
		t.mu.Lock()
		line := fmt.Sprintf("%5ds  block %d  confirmed %d  waiting %d", (r.nowUs()-r.startUs)/secondUs, t.height, t.confirmed, t.open.Load())
		if t.recent.TotalCount() > 0 {
			line += "  latest: " + waitsOf(t.recent, time.Microsecond).String()
		}
		t.recent.Reset()
		t.mu.Unlock()
		_, _ = fmt.Fprintln(r.Progress, line)
	}
}

// Summarise makes the figures of histories that were recorded at the same time,
// as if one load had sent it all. They begin at skip after the last warm-up
// ended, and cover length, or all the rest if that is 0.
func Summarise(ctx context.Context, paths []string, skip, length time.Duration) (*Result, error) {
	if len(paths) == 0 {
		return nil, errors.New("give at least one history")
	}
	var readers []*history.Reader
	var fromUs int64
	for _, path := range paths {
		reader, err := history.Open(path)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		readers, fromUs = append(readers, reader), max(fromUs, reader.Run.MeasureFromUs+skip.Microseconds())
	}
	t := newTally(fromUs, forever)
	t.counts.Wallets = readers[0].Run.Wallets
	if length > 0 {
		t.untilUs = fromUs + length.Microseconds()
	}
	for _, reader := range readers {
		if err := reader.Scan(ctx, func(_ int, r *history.Record) { t.add(r) }); err != nil {
			return nil, err
		}
	}
	return t.result(), nil
}
