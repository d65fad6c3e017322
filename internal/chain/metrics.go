package chain

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct{ hold, commit prometheus.Histogram }

func newMetrics(registerer prometheus.Registerer, c *Chain) *metrics {
	factory := promauto.With(registerer)
	gauge := func(name, help string, value func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	timer := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 12)})
	}
	gauge("quillway_chain_height", "Height of the signed tip.", func() uint64 { return c.Tip().Height })
	gauge("quillway_chain_accounts", "Accounts in the state.", func() uint64 { return c.view.Load().state.Len() })
	gauge("quillway_chain_first_body_height", "Height from which transfers are kept.", c.FirstBody)
	gauge("quillway_chain_damaged_records", "Heads and bodies found damaged and not yet repaired.", func() uint64 { return uint64(c.damage.count()) })
	gauge("quillway_chain_snapshot_height", "Height of the newest snapshot.", func() uint64 {
		if snapshots := c.Snapshots(); len(snapshots) > 0 {
			return snapshots[0].Height
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "quillway_chain_snapshot_written_bytes_total", Help: "Bytes of snapshots written to disk."},
		func() float64 { return float64(c.snapshots.writtenBytes.Load()) })
	return &metrics{
		hold:   timer("quillway_chain_hold_seconds", "Time to check a block and sync it to disk."),
		commit: timer("quillway_chain_commit_seconds", "Time to make a held block the tip."),
	}
}
