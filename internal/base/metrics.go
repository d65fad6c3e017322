package base

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	height, sourceUp  prometheus.Gauge
	reorgs, refetches prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		height:    gauge("quillway_base_height", "Height of the heaviest base fork."),
		sourceUp:  gauge("quillway_base_source_up", "1 while the base source answers and its blocks are valid."),
		reorgs:    counter("quillway_base_reorgs_total", "Switches of base fork that orphaned blocks."),
		refetches: counter("quillway_base_refetches_total", "Times the copy of the base chain was found damaged while running."),
	}
}
