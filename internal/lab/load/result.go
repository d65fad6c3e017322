package load

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallyport/quillway/internal/lab/history"
)

// LateAfter is the wait beyond which a transfer is late: about what a card processor allows. So is one that is never confirmed.
const LateAfter = 2 * time.Second

// MaxOwnLateness is how late a load may begin to send, at the 99th percentile. Beyond it, waits measure the load.
const MaxOwnLateness = 100 * time.Millisecond

// Result holds the figures of a run, warm-up left out.
//
// Two rivals for one nonce count as one transfer, which is confirmed when
// either is. The other is counted in RivalsRejected.
type Result struct {
	Sent        int64 `json:"sent"`
	Confirmed   int64 `json:"confirmed"`
	Rejected    int64 `json:"rejected"`
	Unconfirmed int64 `json:"unconfirmed"`
	// InBulk of the confirmed were rows of so many BulkTransfers. Every figure counts rows, and a skipped one as rejected.
	InBulk        int64 `json:"in_bulk,omitempty"`
	BulkTransfers int64 `json:"bulk_transfers,omitempty"`
	// PerSecond is Confirmed over the length of the plan, or over the time from
	// the first confirmation to the last if that is longer.
	PerSecond float64 `json:"per_second"`
	// ToldPerSecond counts the confirmations that came from the end of the warm-up to the end of the plan, whenever they were
	// due. Under overload it is the useful rate, since wallets then hear of the warm-up's transfers first.
	ToldPerSecond float64 `json:"told_per_second"`
	Waits
	// WorstP99Ms is the highest p99 of the transfers that were due in any 30 s.
	WorstP99Ms        float64 `json:"worst_30s_p99_ms"`
	ReadP99Ms         float64 `json:"read_p99_ms"`
	LongestBlockGapMs float64 `json:"longest_block_gap_ms"`
	// LateSeconds adds up, over each second, the share of the transfers that were due in it and were late. Late counts those.
	LateSeconds float64 `json:"late_seconds"`
	Late        int64   `json:"late"`
	// SignerCPUUsPerTransfer is nil unless the signers run on this machine.
	SignerCPUUsPerTransfer *float64 `json:"signer_cpu_us_per_transfer,omitempty"`

	Reads          int64 `json:"reads"`
	ReadsFailed    int64 `json:"reads_failed"` // each counts as a wait of at least DefaultDrainTimeout
	Retries        int64 `json:"retries"`      // of transfers
	CutOff         int64 `json:"cut_off"`      // tries that were answered so, which is no refusal
	RivalsRejected int64 `json:"rivals_rejected"`
	Events         int64 `json:"events"`
	// TransfersRefused counts the tries of signed transfers that were answered overloaded. Refusals has the reads too.
	TransfersRefused int64 `json:"transfers_refused"`
	// HeldUp counts the times that the load waited for room, warm-up included. If it did, it did not offer the rate that was asked for.
	HeldUp int64 `json:"held_up,omitempty"`
	// PutOff counts the times that a hedge or a read's further try waited for the load's own cores. Real wallets would have asked sooner.
	PutOff int64 `json:"put_off,omitempty"`
	// LateP99Ms is how late the load itself began to send. It is part of the waits.
	LateP99Ms float64 `json:"late_p99_ms"`
	// Void says that LateP99Ms is over MaxOwnLateness.
	Void bool   `json:"void,omitempty"`
	Seed uint64 `json:"seed,omitempty"`

	// Wallets says which clients paid, and whether their connections were open.
	Wallets string `json:"wallets,omitempty"`

	Groups   map[string]Group `json:"groups,omitempty"`   // if there is a special one
	Refusals map[string]int64 `json:"refusals,omitempty"` // tries of transfers and reads, by code
	Junk     map[string]int64 `json:"junk,omitempty"`     // by the code or status that it got
	Proofs   map[string]int64 `json:"proofs,omitempty"`   // answers that should have had one: checked, unchecked, missing or false

	// From is when the figures begin, and Series has each second from then on.
	From   time.Time `json:"-"`
	Series []Second  `json:"-"`
}

// Waits sums up how long transfers waited. One that was never confirmed counts
// with the time its wallet had waited when it gave up; a rejected one does not count.
type Waits struct {
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

// A Group is the transfers of one kind. What they cost is known only with the shipped clients, and leaves out
// what a wallet did to prepare.
type Group struct {
	Waits
	Count        int64   `json:"count"`
	RequestsEach float64 `json:"requests_each,omitempty"`
	SurveysEach  float64 `json:"surveys_each,omitempty"` // the requests that ask who the signers are
	BytesEach    int64   `json:"bytes_each,omitempty"`
}

func (g Group) String() string {
	if g.BytesEach == 0 {
		return g.Waits.String()
	}
	return fmt.Sprintf("%v; %d of them, each %.2f requests and %d bytes", g.Waits, g.Count, g.RequestsEach, g.BytesEach)
}

// A Second holds the waits of the transfers that were due in it.
type Second struct {
	Second int   `json:"second"`
	UnixMs int64 `json:"unix_ms"`
	Count  int64 `json:"count"`
	Late   int64 `json:"late"`
	Waits
	// Buckets are pairs of a wait in ms, at most 1% too high, and how many had
	// it. Unlike percentiles, they can be added up over any window.
	Buckets [][2]int64 `json:"buckets"`
	// Kinds has such buckets for each group of transfers, and under KindRead for the reads.
	Kinds map[string][][2]int64 `json:"kinds"`
	// Samples has one in sampleEvery of the transfers that were paid.
	Samples []Sample `json:"samples,omitempty"`
}

const sampleEvery = 100

// A Sample places one transfer's wait beside its block's stages. It has the microseconds from the start of its second until
// it was due, those that it waited, its block's height, and the index of the gateway that answered.
type Sample [4]int64

// KindRead names the reads among a Second's Kinds.
const KindRead = history.OpRead

func secondOf(kinds map[string]*hdrhistogram.Histogram) Second {
	transfers, buckets := newCoarseHistogram(), map[string][][2]int64{}
	for kind, waits := range kinds {
		if buckets[kind] = bucketsOf(waits); kind != KindRead {
			transfers.Merge(waits)
		}
	}
	return Second{Count: transfers.TotalCount(), Waits: waitsOf(transfers, time.Millisecond), Buckets: bucketsOf(transfers), Kinds: buckets}
}

func bucketsOf(waits *hdrhistogram.Histogram) (buckets [][2]int64) {
	for _, bar := range waits.Distribution() {
		if bar.Count > 0 {
			buckets = append(buckets, [2]int64{bar.To, bar.Count})
		}
	}
	return buckets
}

// Window returns the waits of the transfers that were due in the seconds that
// overlap the given time.
func (r *Result) Window(from time.Time, length time.Duration) Waits {
	waits := newCoarseHistogram()
	for _, s := range r.seconds(from, length) {
		for _, bucket := range s.Buckets {
			_ = waits.RecordValues(bucket[0], bucket[1]) // it came from a histogram of this range
		}
	}
	return waitsOf(waits, time.Millisecond)
}

// LateSecondsIn is LateSeconds for the same seconds as Window.
func (r *Result) LateSecondsIn(from time.Time, length time.Duration) float64 {
	return lateSeconds(r.seconds(from, length))
}

func (r *Result) seconds(from time.Time, length time.Duration) []Second {
	return slices.DeleteFunc(slices.Clone(r.Series), func(s Second) bool {
		at := time.UnixMilli(s.UnixMs)
		return !at.Add(time.Second).After(from) || !at.Before(from.Add(length))
	})
}

// lateSeconds is rounded up, so that it is 0 only if nothing was late.
func lateSeconds(series []Second) (sum float64) {
	for _, s := range series {
		sum += float64(s.Late) / float64(max(s.Count, 1))
	}
	return math.Ceil(sum*1000) / 1000
}

func (r *Result) worstP99Ms() (worst float64) {
	const window = 30 * time.Second
	for i, first := range r.Series {
		from := time.UnixMilli(first.UnixMs)
		if i > 0 && from.Add(window-time.Second).UnixMilli() > r.Series[len(r.Series)-1].UnixMs {
			break // a shorter window would have another p99
		}
		worst = max(worst, r.Window(from, window).P99Ms)
	}
	return worst
}

func waitsOf(h *hdrhistogram.Histogram, unit time.Duration) Waits {
	ms := func(value int64) float64 { return tenths(float64(value) * float64(unit) / float64(time.Millisecond)) }
	return Waits{P50Ms: ms(h.ValueAtPercentile(50)), P99Ms: ms(h.ValueAtPercentile(99)), MaxMs: ms(h.Max())}
}

func tenths(x float64) float64 { return math.Round(x*10) / 10 }

func (w Waits) String() string {
	return fmt.Sprintf("p50 %.0f ms, p99 %.0f ms, max %.0f ms", w.P50Ms, w.P99Ms, w.MaxMs)
}

// Print writes the figures for people.
func (r *Result) Print(w io.Writer) {
	line := func(label, format string, args ...any) {
		_, _ = fmt.Fprintf(w, "%-14s%s\n", label, fmt.Sprintf(format, args...))
	}
	line("transfers", "%d sent, %d confirmed (%.0f a second), %d rejected, %d unconfirmed", r.Sent, r.Confirmed, r.PerSecond, r.Rejected, r.Unconfirmed)
	if r.BulkTransfers > 0 {
		line("in bulk", "%d of the confirmed, %.0f to a signature", r.InBulk, float64(r.InBulk)/float64(r.BulkTransfers))
	}
	line("wallets", "%s", r.Wallets)
	line("wait", "%v; p99 of the worst 30 s %.0f ms", r.Waits, r.WorstP99Ms)
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		line("", "%s: %v", name, r.Groups[name])
	}
	line("late", "%g seconds; %d transfers took over %v", r.LateSeconds, r.Late, LateAfter)
	line("reads", "%d, of which %d failed; p99 %.1f ms", r.Reads, r.ReadsFailed, r.ReadP99Ms)
	line("blocks", "longest gap %.0f ms", r.LongestBlockGapMs)
	line("retries", "%d, of which %d after cut_off", r.Retries, r.CutOff)
	if len(r.Refusals) > 0 {
		line("refusals", "%s", counts(r.Refusals))
	}
	if len(r.Proofs) > 0 {
		line("proofs", "%s", counts(r.Proofs))
	}
	if len(r.Junk) > 0 {
		line("junk", "%s", counts(r.Junk))
	}
	if r.SignerCPUUsPerTransfer != nil {
		line("signer CPU", "%.1f µs a transfer", *r.SignerCPUUsPerTransfer)
	}
	if r.HeldUp > 0 {
		line("held up", "%d times, with too many transfers open, so the full rate was not offered", r.HeldUp)
	}
	line("own lateness", "p99 %.1f ms, which is part of the wait", r.LateP99Ms)
	if r.Void {
		line("void", "the load itself ran over %v late, so these waits do not measure the network; give the load more cores", MaxOwnLateness)
	}
}

func counts(byName map[string]int64) (text string) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		text += fmt.Sprintf(", %d %s", byName[name], name)
	}
	return text[len(", "):]
}
