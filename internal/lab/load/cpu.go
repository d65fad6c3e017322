package load

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// cpuSampleEvery bounds how much of a killed signer's CPU time goes uncounted.
const cpuSampleEvery = 500 * time.Millisecond

// A cpuMeter adds up the CPU time of the signers, through their restarts.
type cpuMeter struct {
	pids func() []int // nil if the signers are elsewhere

	before, latest map[int]float64 // seconds, by process
	signers        int
}

func (m *cpuMeter) run(ctx context.Context, from time.Time) {
	if m.pids == nil || !wait.For(ctx, time.Until(from)) {
		return
	}
	m.before, m.latest = map[int]float64{}, map[int]float64{}
	m.sample(m.before)
	for wait.For(ctx, cpuSampleEvery) {
		m.sample(m.latest)
	}
	m.sample(m.latest)
}

func (m *cpuMeter) sample(seconds map[int]float64) {
	pids := m.pids()
	m.signers = max(m.signers, len(pids))
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				seconds[pid] = stat.CPUTime()
			}
		}
	}
}

// perTransferUs is the mean signer's CPU time for each transfer, or nil if it is not known.
func (m *cpuMeter) perTransferUs(transfers int64) *float64 {
	if len(m.latest) == 0 || transfers == 0 {
		return nil
	}
	var seconds float64
	for pid, latest := range m.latest {
		seconds += latest - m.before[pid]
	}
	us := tenths(seconds * 1e6 / float64(m.signers) / float64(transfers))
	return &us
}
