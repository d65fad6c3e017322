package drill

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/wan"
)

const (
	probeEvery  = 100 * time.Millisecond
	memoryEvery = time.Second
)

// A watch follows what wallets are shown, what the nodes take of the machine,
// and how the machine itself is doing.
type watch struct {
	stop func()

	mu     sync.Mutex
	status api.Status
	shown  []time.Time // when the height rose
	peaks  peaks
}

type peaks struct {
	memoryBytes map[string]int // resident, of any one node of each role
	// These tell a slow machine from a slow protocol.
	oversleep, fsync time.Duration
}

func startWatch(ctx context.Context, network *devnet.Devnet) *watch {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	w := &watch{peaks: peaks{memoryBytes: map[string]int{}}, stop: func() { cancel(); tasks.Wait() }}
	every := func(period time.Duration, do func()) {
		tasks.Go(func() {
			for ctx.Err() == nil {
				do()
				w.sleep(period)
			}
		})
	}
	for _, gateway := range network.Manifest().Gateways {
		every(pollEvery, func() { w.poll(ctx, gateway) })
	}
	if wan.Simulated() != nil { // where the machine makes no difference, and the nodes have no processes
		return w
	}
	every(probeEvery, func() { w.probeDisk(filepath.Join(network.Dir, "probe")) })
	every(memoryEvery, func() { w.weighNodes(network.Manifest().Nodes) })
	return w
}

func (w *watch) sleep(period time.Duration) {
	due := time.Now().Add(period)
	time.Sleep(period)
	late := time.Since(due)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.peaks.oversleep = max(w.peaks.oversleep, late)
}

func (w *watch) poll(ctx context.Context, gateway string) {
	var status api.Status
	if call(ctx, gateway+"/v1/status?allow_stale=true", nil, &status) != nil {
		return // it is a victim
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if status.Height > w.status.Height {
		w.shown = append(w.shown, time.Now())
	}
	if status.Height > w.status.Height || status.Height == w.status.Height && status.Base.Height >= w.status.Base.Height {
		w.status = status
	}
}

func (w *watch) probeDisk(path string) {
	began := time.Now()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return // the nodes will say so more loudly
	}
	defer file.Close()
	if _, err := file.WriteString(began.String()); err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.peaks.fsync = max(w.peaks.fsync, time.Since(began))
	}
}

// weighNodes learns nothing where there is no /proc.
func (w *watch) weighNodes(nodes []devnet.Node) {
	for _, node := range nodes {
		if process, err := procfs.NewProc(node.PID); err == nil && node.Role != "base" {
			if stat, err := process.Stat(); err == nil {
				w.mu.Lock()
				w.peaks.memoryBytes[node.Role] = max(w.peaks.memoryBytes[node.Role], stat.ResidentMemory())
				w.mu.Unlock()
			}
		}
	}
}

func (w *watch) latest() api.Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.status
}

func (w *watch) times() []time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.shown)
}

// longestGap is the longest time without a new block that ended after from, or has not ended.
func (w *watch) longestGap(from time.Time) (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := time.Now()
	for i := len(w.shown) - 1; i >= 0 && next.After(from); i-- {
		longest, next = max(longest, next.Sub(w.shown[i])), w.shown[i]
	}
	return longest
}

// firstAfter is when the first block after a time was shown, or now if none has been.
func (w *watch) firstAfter(from time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, at := range w.shown {
		if at.After(from) {
			return at
		}
	}
	return time.Now()
}
