package uplink

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const megabyte, replyBytes = 1_000_000, 1000

// A wire is a server with some connections, and one queue on the way to them.
type wire struct {
	Link
	mu           sync.Mutex
	flows        []*Flow
	acknowledged []uint64
	queue        []int // the flow of each reply
	next, asked  int
	closed       bool
	report       func(flow int, p *Progress)
}

func onWire(t *testing.T, clients int, test func(*testing.T, *wire)) {
	synctest.Test(t, func(t *testing.T) {
		w := &wire{flows: make([]*Flow, clients), acknowledged: make([]uint64, clients), report: func(int, *Progress) {}}
		for i := range w.flows {
			w.flows[i] = NewFlow(func() (Progress, bool) {
				w.mu.Lock()
				defer w.mu.Unlock()
				p := Progress{AcknowledgedBytes: w.acknowledged[i], Client: uint64(i)}
				w.asked++
				w.report(i, &p)
				return p, !w.closed
			})
		}
		test(t, w)
		w.mu.Lock()
		w.closed = true
		w.mu.Unlock()
		time.Sleep(time.Minute)
		require.False(t, w.Paced(), "an idle link")
	})
}

func (w *wire) send() {
	w.next = (w.next + 1) % len(w.flows)
	w.Wrote(w.flows[w.next], replyBytes)
	w.queue = append(w.queue, w.next)
}

// play takes rates in megabytes a second. It returns the rate of the reads that were sent, and the longest wait in the queue.
func (w *wire) play(length time.Duration, width, payments, reads int) (readRate float64, longest time.Duration) {
	for range length / time.Millisecond {
		for range payments {
			w.send()
		}
		for left := reads; left > 0 && w.Wait() == 0; left-- {
			w.NoteRead(replyBytes)
			w.send()
			readRate += replyBytes / length.Seconds() / megabyte
		}
		w.mu.Lock()
		for range min(width, len(w.queue)) {
			w.acknowledged[w.queue[0]] += replyBytes
			w.queue = w.queue[1:]
		}
		w.mu.Unlock()
		longest = max(longest, time.Duration(len(w.queue)/width)*time.Millisecond)
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
	return readRate, longest
}

func TestReadsLeaveNoLongQueueOnAFullLinkAndGetMostOfWhatIsLeft(t *testing.T) {
	for _, reads := range []int{10, 12, 20} {
		onWire(t, 100, func(t *testing.T, w *wire) {
			w.play(5*time.Second, 10, 1, 9)
			require.False(t, w.Paced(), "it all fits")
			w.play(10*time.Second, 10, 1, reads)
			rate, longest := w.play(40*time.Second, 10, 1, reads)
			require.Greater(t, rate, 7.5)
			require.Less(t, longest, 150*time.Millisecond)

			w.play(15*time.Second, 40, 1, reads)
			require.False(t, w.Paced(), "the link has been widened")
		})
	}
}

func TestAFewHundredConnectionsStandForThousands(t *testing.T) {
	onWire(t, 5000, func(t *testing.T, w *wire) {
		w.play(10*time.Second, 50, 5, 60)
		w.asked = 0
		rate, longest := w.play(20*time.Second, 50, 5, 60)
		require.Greater(t, rate, 33.0)
		require.Less(t, longest, time.Second, "with no pace it would be 9 s")
		require.LessOrEqual(t, w.asked, 80*mostSampled)
	})
}

func TestReadsKeepAPartOfALinkThatOthersFill(t *testing.T) {
	onWire(t, 100, func(t *testing.T, w *wire) {
		w.play(5*time.Second, 10, 12, 5)
		rate, _ := w.play(20*time.Second, 10, 12, 5)
		require.InDelta(t, 1, rate, 0.5)
	})
}

func TestClientsThatAreLateByThemselvesHoldNobodyBack(t *testing.T) {
	for name, report := range map[string]func(int, *Progress){
		"a fifth have gone": func(flow int, p *Progress) {
			if flow%5 == 0 {
				p.AcknowledgedBytes = 0
			}
		},
		"one client has most connections": func(flow int, p *Progress) {
			if flow >= 10 {
				*p = Progress{Client: 10}
			}
		},
		"most are not reading": func(flow int, p *Progress) {
			if p.Slow = flow >= 10; p.Slow {
				p.AcknowledgedBytes = 0
			}
		},
	} {
		onWire(t, 100, func(t *testing.T, w *wire) {
			w.report = report
			rate, _ := w.play(10*time.Second, 100, 1, 9)
			require.InDelta(t, 9, rate, 0.001, name)
		})
	}
}

func TestACrowdThatNeverAcknowledgesCannotWearThePaceDown(t *testing.T) {
	onWire(t, 100, func(t *testing.T, w *wire) {
		w.report = func(flow int, p *Progress) { p.AcknowledgedBytes *= uint64(min(flow%3, 1)) }
		w.play(2*time.Minute, 100, 0, 30)
		rate, _ := w.play(10*time.Second, 100, 0, 30)
		require.Greater(t, rate, 5.0)
	})
}

func TestRefusalsGetOnlyAPartOfAFullLink(t *testing.T) {
	onWire(t, 100, func(t *testing.T, w *wire) {
		w.play(5*time.Second, 10, 1, 20)
		refused := 0
		for ; refused < megabyte && w.MayRefuse(); refused++ { //nolint:revive // it counts
		}
		require.InDelta(t, 2500, refused, 1500)
	})
}
