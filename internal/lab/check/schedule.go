package main

import (
	"cmp"
	"context"
	"slices"
)

const (
	// overbooking and extraCores make up for the moments in which a job that counts as a whole core is waiting.
	overbooking = 1.25
	extraCores  = 2
	// realTimeShare is how much of the machine jobs in real time may need on average. They come first on every core,
	// so the rest is their room for bursts.
	realTimeShare = 0.35
	// leastRealTimeCores bounds how many networks run at once, however idle they are.
	leastRealTimeCores = 0.3
	// mostOnDisk bounds the networks that share the real disk. Dozens stall each other's syncs for seconds.
	mostOnDisk = 5
)

// cores is how many a job is expected to keep busy.
func (j *job) cores() float64 {
	least := 1.0 // its cost may have been recorded while it had to share a core
	if j.realTime {
		least = leastRealTimeCores
	}
	return min(max(j.expected.cpu/j.expected.wall, least), threads)
}

// A load is the cores that running jobs need.
type load struct {
	jobs, realTimeJobs int
	onDisk             int
	all, realTime      float64
}

func (l *load) add(j *job, sign int) {
	l.jobs, l.all = l.jobs+sign, l.all+float64(sign)*j.cores()
	if j.realDisk {
		l.onDisk += sign
	}
	if j.realTime {
		l.realTimeJobs, l.realTime = l.realTimeJobs+sign, l.realTime+float64(sign)*j.cores()
	}
}

// next returns the index of the job that may start now, or -1. A job that lacks room holds back the shorter ones
// that want the same room, or they would never leave it enough.
func (l *load) next(waiting []*job, cores float64) int {
	realTimeIsFull := false
	for i, j := range waiting {
		if j.realDisk && l.onDisk == mostOnDisk {
			continue
		}
		if j.realTime && l.realTimeJobs > 0 && (realTimeIsFull || l.realTime+j.cores() > cores*realTimeShare) {
			realTimeIsFull = true
			continue
		}
		if l.jobs > 0 && l.all+j.cores() > cores*overbooking+extraCores {
			break
		}
		return i
	}
	return -1
}

// schedule runs the jobs, longest first. Once ctx has ended it starts no more.
func schedule(ctx context.Context, jobs []*job, cores float64, run func(*job)) {
	waiting := slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(b.expected.wall, a.expected.wall) })
	var running load
	ended := make(chan *job)
	for {
		if i := running.next(waiting, cores); i >= 0 && ctx.Err() == nil {
			j := waiting[i]
			waiting = slices.Delete(waiting, i, i+1)
			running.add(j, 1)
			go func() {
				run(j)
				ended <- j
			}()
		} else if running.jobs > 0 {
			running.add(<-ended, -1)
		} else {
			return
		}
	}
}
