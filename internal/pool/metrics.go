package pool

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type poolMetrics struct{ checked prometheus.Counter }

type outboxMetrics struct{ forwarded prometheus.Counter }

type watchMetrics struct {
	watched  prometheus.Gauge
	censored prometheus.Counter
}

func newPoolMetrics(registry prometheus.Registerer, mu *sync.Mutex, set *pendingSet) poolMetrics {
	observePendingSet(registry, "quillway_pool", mu, set)
	return poolMetrics{promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "quillway_pool_signatures_checked_total", Help: "Signatures of forwarded transfers that were checked.",
	})}
}

func newOutboxMetrics(registry prometheus.Registerer, mu *sync.Mutex, set *pendingSet) outboxMetrics {
	observePendingSet(registry, "quillway_outbox", mu, set)
	return outboxMetrics{promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "quillway_outbox_forwarded_total", Help: "Transfers sent to a producer, repeats included.",
	})}
}

func newWatchMetrics(registry prometheus.Registerer) watchMetrics {
	factory := promauto.With(registry)
	return watchMetrics{
		watched: factory.NewGauge(prometheus.GaugeOpts{
			Name: "quillway_watchlist_transfers", Help: "Overdue transfers that this signer watches.",
		}),
		censored: factory.NewCounter(prometheus.CounterOpts{
			Name: "quillway_watchlist_censoring_blocks_total", Help: "Blocks that showed their producer to be censoring.",
		}),
	}
}

func observePendingSet(registry prometheus.Registerer, prefix string, mu *sync.Mutex, set *pendingSet) {
	factory := promauto.With(registry)
	locked := func(read func() int) func() float64 {
		return func() float64 {
			mu.Lock()
			defer mu.Unlock()
			return float64(read())
		}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "_transfers", Help: "Transfers waiting for a block."},
		locked(func() int { return set.count }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "_stranded_transfers", Help: "Of those, the ones behind a missing nonce or a lack of funds."},
		locked(func() int { return set.queued.length }))
	for why, name := range fateNames {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: prefix + "_left_total", Help: "Transfers that stopped waiting.", ConstLabels: prometheus.Labels{"fate": name},
		}, locked(func() int { return int(set.left[why]) }))
	}
}
