package pool

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type poolMetrics struct{ checked prometheus.Counter }

type outboxMetrics struct {
	forwarded, owed, shed prometheus.Counter
	sent, acknowledged    prometheus.Observer
}

func newPoolMetrics(registry prometheus.Registerer, set *pendingSet) poolMetrics {
	observePendingSet(registry, "quillway_pool", set)
	return poolMetrics{promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "quillway_pool_signatures_checked_total", Help: "Signatures of forwarded transfers that were checked.",
	})}
}

func newOutboxMetrics(registry prometheus.Registerer, set *pendingSet) outboxMetrics {
	observePendingSet(registry, "quillway_outbox", set)
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	stages := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "quillway_outbox_stage_seconds",
		Help:    "A batch's time on its way to the acting producer: from when its first transfer was accepted until it is sent, and from then until it is acknowledged.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
	}, []string{"stage"})
	return outboxMetrics{
		sent: stages.WithLabelValues("sent"), acknowledged: stages.WithLabelValues("acknowledged"),
		forwarded: counter("quillway_outbox_forwarded_total", "Transfers sent to a producer, repeats included."),
		owed:      counter("quillway_outbox_owed_total", "Transfers that this gateway picked for its promised rate."),
		shed:      counter("quillway_outbox_shed_total", "Transfers, or whole requests, refused because blocks or the outbox were full."),
	}
}

func observePendingSet(registry prometheus.Registerer, prefix string, set *pendingSet) {
	factory := promauto.With(registry)
	locked := func(read func() int) func() float64 {
		return func() float64 {
			set.mu.Lock()
			defer set.mu.Unlock()
			return float64(read())
		}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "_transfers", Help: "Transfers waiting for a block."},
		locked(func() int { return set.count }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "_stranded_transfers", Help: "Of those, the ones behind a missing nonce or a lack of funds, and replacements."},
		locked(func() int { return set.queued.length }))
	for why, name := range fateNames {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: prefix + "_left_total", Help: "Transfers that stopped waiting.", ConstLabels: prometheus.Labels{"fate": name},
		}, locked(func() int { return int(set.left[why]) }))
	}
}
