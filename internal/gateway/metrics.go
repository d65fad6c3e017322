package gateway

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyport/quillway/client/api"
)

type metrics struct {
	requests *prometheus.HistogramVec
	refusals *prometheus.CounterVec

	accepted, answered prometheus.Observer
}

// shownTimes has when each of the newest blocks was found on the chain, in Unix nanoseconds.
type shownTimes [256]atomic.Int64

func (t *shownTimes) of(height uint64) *atomic.Int64 { return &t[height%uint64(len(t))] }

// timeAnswer follows a reply to a payment. Only one that has waited for its block counts.
func (s *submission) timeAnswer(l *lookup) {
	if l.entry != nil && l.entry.Place.Height() > s.height && s.goal.status == api.Confirmed {
		s.metrics.answered.Observe(time.Since(time.Unix(0, s.shown.of(l.entry.Place.Height()).Load())).Seconds())
	}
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
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "quillway_gateway_stage_seconds",
		Help:    "A payment's time at this gateway: from its request until it is accepted, and from its block's commit until it is answered.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
	}, []string{"stage"})
	return &metrics{
		accepted: stages.WithLabelValues("accepted"), answered: stages.WithLabelValues("answered"),
		requests: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "quillway_gateway_request_seconds", Help: "Time to answer a request, with any wait that it asked for.",
			Buckets: []float64{.001, .005, .02, .05, .25, 1, 2, 2.5, 3, 4, 6, 10, 30},
		}, []string{"route", "status"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quillway_gateway_refused_transfers_total", Help: "Submitted transfers that were answered with a code.",
		}, []string{"code"}),
	}
}
