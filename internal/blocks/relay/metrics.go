package relay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	payloadBytes, sentBytes, receivedBytes, asked, woken, forged, spoilt prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		payloadBytes:  counter("quillway_relay_payload_bytes_total", "Payload of distinct chunks, published or received."),
		sentBytes:     counter("quillway_relay_sent_bytes_total", "Bytes sent to spread chunks."),
		receivedBytes: counter("quillway_relay_received_bytes_total", "Bytes received, spare pieces included."),
		asked:         counter("quillway_relay_asked_total", "Chunks asked for because they had not come."),
		woken:         counter("quillway_relay_woken_total", "Times that a quick block was late, so that spare pieces were sent for again."),
		forged:        counter("quillway_relay_forged_total", "Parcels and chunks that were not what the producer signed."),
		spoilt:        counter("quillway_relay_spoilt_total", "Chunks that the producer coded wrongly, or that overfilled their stream."),
	}
}
