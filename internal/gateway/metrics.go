package gateway

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests *prometheus.HistogramVec
	refusals *prometheus.CounterVec
}

// timesOf returns where the request's time is recorded. It spares the usual answers a look-up under a lock that all cores share.
func (req *request) timesOf(status int) prometheus.Observer {
	if status == http.StatusOK && req.own != nil {
		return req.own.times()
	}
	return req.metrics.requests.WithLabelValues(req.route, strconv.Itoa(status))
}

func newMetrics(registry prometheus.Registerer, g *Gateway) *metrics {
	factory := promauto.With(registry)
	gauge := func(name, help string, value func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillway_gateway_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("index_lag_blocks", "Committed blocks that are not indexed yet.", func() int64 {
		indexed := g.store.Index().Height()
		return max(0, int64(g.chain.Tip().Height-indexed))
	})
	return &metrics{
		requests: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "quillway_gateway_request_seconds", Help: "Time to answer a request, with any wait that it asked for.",
			Buckets: []float64{.001, .005, .02, .05, .25, 1, 2, 2.5, 3, 4, 6, 10, 30},
		}, []string{"route", "status"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quillway_gateway_refused_transfers_total", Help: "Submitted transfers that were answered with a code.",
		}, []string{"code"}),
	}
}
