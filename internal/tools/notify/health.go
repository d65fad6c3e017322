package notify

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// tolerated is how long blocks may be late, or the endpoint take nothing, before a notifier is not ready.
	tolerated = time.Minute
	// settlingIntervals of the base chain are allowed on top for a block to become anchored or final. That takes about seven.
	settlingIntervals = 20
)

// A Monitor serves /metrics, /healthz and /readyz for one call of Run.
type Monitor struct {
	http.Handler
	requests *prometheus.CounterVec
	running  atomic.Pointer[notifier]

	accounts     atomic.Int64
	height       atomic.Uint64 // of the last block whose webhooks are in the queue
	blockTime    atomic.Pointer[time.Time]
	failingSince atomic.Pointer[time.Time] // nil unless the last request to Config.URL failed, and some webhook still waits for that url
	now          func() time.Time
}

// NewMonitor returns one that is not ready yet.
func NewMonitor() *Monitor {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	m := &Monitor{Handler: mux, now: time.Now, requests: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "quillway_notify_requests_total", Help: "Requests to endpoints: taken, refused with any other status than 2xx, or unanswered.",
	}, []string{"result"})}
	for _, result := range []string{"taken", "refused", "unanswered"} {
		m.requests.WithLabelValues(result)
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillway_notify_" + name, Help: help}, value)
	}
	gauge("ready", "1 if /readyz answers 200.", func() float64 {
		if m.trouble() != "" {
			return 0
		}
		return 1
	})
	gauge("accounts", "Accounts that are watched.", func() float64 { return float64(m.accounts.Load()) })
	gauge("height", "Of the last block whose webhooks are in the queue.", func() float64 { return float64(m.height.Load()) })
	gauge("block_age_seconds", "Of that block, or 0 before this run's first.", func() float64 { return m.since(&m.blockTime).Seconds() })
	gauge("endpoint_failing_seconds", "For how long the endpoint at --url has taken none of its requests.", func() float64 { return m.since(&m.failingSince).Seconds() })
	gauge("waiting_webhooks", "In the queue, for any endpoint.", func() float64 {
		if n := m.running.Load(); n != nil {
			return float64(n.courier.waiting.Load())
		}
		return 0
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := m.trouble(); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return m
}

func (m *Monitor) since(at *atomic.Pointer[time.Time]) time.Duration {
	if t := at.Load(); t != nil {
		return max(m.now().Sub(*t), 0)
	}
	return 0
}

// trouble says why webhooks are late, if they are. An endpoint that a row names is somebody else's to mend, so it does not count.
func (m *Monitor) trouble() string {
	n := m.running.Load()
	if n == nil || m.blockTime.Load() == nil {
		return "no block has been read since the start"
	}
	allowed := tolerated
	if n.Wait != client.Confirmed {
		allowed += settlingIntervals * time.Duration(n.Client.Genesis().Base.IntervalMillis) * time.Millisecond
	}
	if age := m.since(&m.blockTime); age > allowed {
		return fmt.Sprintf("the last block that was read, %d, is %v old", m.height.Load(), age.Round(time.Second))
	}
	if failing := m.since(&m.failingSince); failing > tolerated {
		return fmt.Sprintf("the endpoint has taken no webhook for %v, and %d wait", failing.Round(time.Second), n.courier.waiting.Load())
	}
	return ""
}

func (m *Monitor) queued(block *ledger.Header) {
	at := block.Time()
	m.height.Store(block.Height)
	m.blockTime.Store(&at)
}

func (m *Monitor) sent(r reply, toUsualURL bool) {
	if m == nil {
		return
	}
	result := "refused"
	if r.isTaken() {
		result = "taken"
	} else if r.status == 0 {
		result = "unanswered"
	}
	m.requests.WithLabelValues(result).Inc()
	if !toUsualURL {
		return
	}
	if r.isTaken() {
		m.failingSince.Store(nil)
	} else {
		m.failingSince.CompareAndSwap(nil, new(m.now()))
	}
}
