package relay

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const (
	transferBytes = 162
	never         = 5 * time.Second
)

// casts names the ways in which 30% of the weight can lie: see cast.
var casts = strings.Fields("none lightest heaviest region greediest nearest forging fickle choosy needy")

// enlist makes liars of the signers that are keenest, skipping any that would leave the rest short of a quorum.
func (w *network) enlist(conduct conduct, keenness func(signer int) float64) {
	order := make([]int, len(w.signers.Signers))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(keenness(b), keenness(a)) })
	honestWeight := w.signers.Total()
	for _, i := range order {
		if rest := honestWeight - w.signers.Signers[i].Weight; keenness(i) > 0 && w.signers.IsQuorum(rest) {
			honestWeight, w.nodes[i].conduct = rest, conduct
		}
	}
}

// cast chooses the liars for a block that will be sealed at sealAt.
func (w *network) cast(name string, sealAt time.Time) {
	weight := func(i int) float64 { return float64(w.signers.Signers[i].Weight) }
	greed := func(i int) float64 { return float64(CodeOf(w.signers).of(i)) / weight(i) }
	switch name {
	case "lightest":
		w.enlist(dead, func(i int) float64 { return 1 / weight(i) })
	case "heaviest":
		w.enlist(dead, weight)
	case "region": // the producer's, and then those nearest to it
		w.enlist(dead, func(i int) float64 { return 1 / w.nodes[i].RoundTrip(w.producer.key).Seconds() })
	case "greediest": // with the most pieces for their weight
		w.enlist(dead, greed)
	case "nearest": // greedy and near the producer, so that far pieces are needed
		w.enlist(dead, func(i int) float64 { return greed(i) / (1 + w.nodes[i].RoundTrip(w.producer.key).Seconds()) })
	case "forging":
		w.enlist(forging, greed)
	case "fickle": // honest until the seal is near
		w.enlist(choosy, greed)
		w.drop(func(from, _ *node) bool { return from.conduct == choosy && time.Until(sealAt) < 250*time.Millisecond })
	case "choosy": // they serve each other, and every second honest node
		w.enlist(choosy, greed)
		w.drop(func(from, to *node) bool { return from.conduct == choosy && to.conduct == honest && to.key[0]%2 == 0 })
	case "needy": // mute, and just before the seal they ask everyone for everything
		w.cast("lightest", sealAt)
		time.AfterFunc(time.Until(sealAt)-10*time.Millisecond, func() {
			for _, liar := range w.nodes {
				if liar.conduct != honest {
					liar.askForAll(w.nodes...)
				}
			}
		})
	}
}

// fill publishes one block much as a builder does.
func (w *network) fill(perSecond int, interval time.Duration) {
	const tick = 50 * time.Millisecond
	code, unsentBytes := CodeOf(w.signers), 0
	for left := interval - tick; left >= 0; left -= tick {
		time.Sleep(tick)
		unsentBytes += perSecond * transferBytes / int(time.Second/tick)
		if unsentBytes >= code.WorthwhileBytes() || left == 4*tick || left == 0 {
			for chunks := 1 + unsentBytes/code.MaxChunkBytes(); chunks > 0; chunks-- {
				unsentBytes -= len(w.publishNext(firstStream, unsentBytes/chunks))
			}
		}
	}
	w.propose(firstStream)
}

// A trial is one block on one network.
type trial struct {
	shape
	liars     string
	perSecond int
	interval  time.Duration
	lossShare float64
}

// An outcome has times from the seal, and bytes as copies of the block. Only honest nodes count.
type outcome struct {
	quorum, last                                 time.Duration
	producerSent, mostSent, mostReceived, abroad float64
	mostFrames                                   int
}

func (trial trial) run(t *testing.T) (o outcome) {
	synctest.Test(t, func(t *testing.T) {
		w := newNetwork(t, trial.shape)
		w.locked(func() { w.lossShare = trial.lossShare })
		w.cast(trial.liars, time.Now().Add(trial.interval))
		w.follow(firstTurn, 0)
		w.fill(trial.perSecond, trial.interval)
		sealedAt := time.Now()
		time.Sleep(never)
		w.locked(func() { o = w.outcome(sealedAt, float64(trial.perSecond*transferBytes)*trial.interval.Seconds()) })
	})
	return o
}

func (w *network) outcome(sealedAt time.Time, blockBytes float64) (o outcome) {
	took := func(n *node) time.Duration {
		if !sameChunks(n.delivered[firstStream], w.published[firstStream]) {
			return never
		}
		return n.lastDelivery.Sub(sealedAt)
	}
	var weight uint64
	for _, n := range slices.SortedFunc(slices.Values(w.nodes), func(a, b *node) int { return cmp.Compare(took(a), took(b)) }) {
		if n.conduct != honest {
			continue
		}
		o.mostSent, o.mostReceived = max(o.mostSent, float64(n.sentBytes)/blockBytes), max(o.mostReceived, float64(n.receivedBytes)/blockBytes)
		o.abroad, o.mostFrames = o.abroad+float64(n.abroadBytes)/blockBytes, max(o.mostFrames, n.receivedFrames)
		if i, signer := w.signers.Index(n.key); signer && !w.signers.IsQuorum(weight) {
			weight, o.quorum = weight+w.signers.Signers[i].Weight, took(n)
		}
		if n != w.producer {
			o.last = took(n)
		}
	}
	o.producerSent = float64(w.producer.sentBytes) / blockBytes
	return o
}

func (o outcome) requireOnTarget(t *testing.T, mostSent float64) {
	require.LessOrEqual(t, o.last, 350*time.Millisecond)
	require.LessOrEqual(t, o.mostSent, mostSent)
	require.LessOrEqual(t, o.producerSent, 3.5)
	require.LessOrEqual(t, o.mostReceived, 3.0)
}

func TestAPeakBlockSpreadsWhicheverThirtyPercentLie(t *testing.T) {
	for _, liars := range casts {
		t.Run(liars, func(t *testing.T) {
			if testing.Short() && liars != "needy" && liars != "forging" {
				t.Skip("it plays 200 signers again")
			}
			t.Parallel()
			trial{shape: shape{signers: 200, gateways: 15, gigabits: 1}, liars: liars, perSecond: 5000, interval: 2 * time.Second}.run(t).requireOnTarget(t, 8)
		})
	}
}

func TestBlocksOfAnySizeSpreadAmongAnyNumberOfSignersThoughThirtyPercentAreMute(t *testing.T) {
	sevenHeavy := func(signer int) uint64 { return 17 - 14*uint64(min(signer/7, 1)) }
	for name, c := range map[string]struct {
		shape
		perSecond int
		interval  time.Duration
		mostSent  float64
	}{
		"a large backlog": {shape{signers: 24, gateways: 6, gigabits: 1, weight: sevenHeavy}, 90_000, 2 * time.Second, 8},
		"large promises":  {shape{signers: 24, gateways: 6, gigabits: 3, weight: sevenHeavy, streamBytes: 240 << 20}, 250_000, 2 * time.Second, 8},
		"one signer":      {shape{signers: 1, gateways: 2, gigabits: 1}, 5000, 2 * time.Second, 8},
		"4 signers":       {shape{signers: 4, gateways: 5, gigabits: 1, weight: equal}, 60_000, 2 * time.Second, 8},
		"1,000 signers":   {shape{signers: 1000, gateways: 15, gigabits: 1}, 50_000, 200 * time.Millisecond, 10},
		"100 ms blocks":   {shape{signers: 26, gateways: 5, gigabits: 1}, 5000, 100 * time.Millisecond, 8},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && c.signers*c.perSecond > 1e6 {
				t.Skip("it spreads many bytes")
			}
			t.Parallel()
			trial{shape: c.shape, liars: "lightest", perSecond: c.perSecond, interval: c.interval}.run(t).requireOnTarget(t, c.mostSent)
		})
	}
}

func TestTheHeaviestSignerSendsWhatIsForetold(t *testing.T) {
	for _, s := range []shape{{signers: 4, gateways: 20, gigabits: 1, weight: equal}, {signers: 40, gateways: 5, gigabits: 1, weight: skewed}} {
		o := trial{shape: s, perSecond: 5000, interval: 2 * time.Second}.run(t)
		require.InEpsilon(t, o.mostSent, CodeOf(setOf(s.signers, s.weight)).MostCopies(s.gateways), 0.1)
	}
}

var (
	measure  = flag.String("measure", "", "networks for TestMeasureSpreading, such as 200:60000:1: signers, transfers a second and Gbit/s")
	liars    = flag.String("liars", strings.Join(casts, ","), "the casts to measure")
	interval = flag.Duration("interval", 2*time.Second, "of the block to measure")
	loss     = flag.Float64("loss", 0, "the share of packets between regions that are lost")
)

// TestMeasureSpreading is a benchmark, which has to be a test to get a simulated clock:
//
//	go test ./internal/blocks/relay -v -timeout 2h -run Measure -measure 200:60000:1,200:250000:3
//
// Each figure is the worst of five blocks, one from each region. There are 15 gateways, and every node does all its own
// arithmetic. That takes no simulated time: see BenchmarkStripe and bench/mesh for what it costs.
func TestMeasureSpreading(t *testing.T) {
	if *measure == "" {
		t.Skip("a benchmark; pass -measure")
	}
	fmt.Println("| Network | Liars | Quorum, ms | Last honest node, ms | Producer sends | Most sent | Most received | Most frames | Between regions |")
	for network := range strings.SplitSeq(*measure, ",") {
		trial := trial{shape: shape{gateways: 15, streamBytes: 2 * ledger.MaxBlockBytes, blockInterval: *interval}, interval: *interval, lossShare: *loss}
		_, err := fmt.Sscanf(network, "%d:%d:%g", &trial.signers, &trial.perSecond, &trial.gigabits)
		require.NoError(t, err)
		for trial.liars = range strings.SplitSeq(*liars, ",") {
			var worst outcome
			for trial.producerRegion = range roundTripMS {
				o := trial.run(t)
				worst = outcome{
					max(worst.quorum, o.quorum), max(worst.last, o.last), max(worst.producerSent, o.producerSent), max(worst.mostSent, o.mostSent),
					max(worst.mostReceived, o.mostReceived), max(worst.abroad, o.abroad), max(worst.mostFrames, o.mostFrames),
				}
			}
			fmt.Printf("| %s | %s | %d | %d | %.1f | %.1f | %.2f | %d | %.0f |\n", network, trial.liars, worst.quorum.Milliseconds(), worst.last.Milliseconds(),
				worst.producerSent, worst.mostSent, worst.mostReceived, worst.mostFrames, worst.abroad)
		}
	}
}
