package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	links            prometheus.Gauge
	lost, refused    prometheus.Counter
	nonMemberSeconds prometheus.Counter
	lanes            [laneCount]struct{ sentBytes, receivedBytes, dropped prometheus.Counter }
}

func newMetrics(registry prometheus.Registerer, u *uplink) *metrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quillway_peer_uplink_bytes_per_second", Help: "This node's estimate of its uplink, by which it paces replies. It is only a lower bound until replies have filled the link.",
	}, u.bytesPerSecond)
	counter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels})
	}
	m := &metrics{
		links:   factory.NewGauge(prometheus.GaugeOpts{Name: "quillway_peer_links", Help: "Peers connected."}),
		lost:    counter("quillway_peer_links_lost_total", "Links that went down.", nil),
		refused: counter("quillway_peer_refused_total", "Accepted connections that did not become part of a link.", nil),

		nonMemberSeconds: counter("quillway_peer_stranger_seconds_total", "Time spent on the frames and calls of peers that the chain does not name.", nil),
	}
	for lane := range laneCount {
		labels := prometheus.Labels{"lane": lane.String()}
		m.lanes[lane].sentBytes = counter("quillway_peer_sent_bytes_total", "Bytes queued for peers, before TLS.", labels)
		m.lanes[lane].receivedBytes = counter("quillway_peer_received_bytes_total", "Bytes from peers, after TLS.", labels)
		m.lanes[lane].dropped = counter("quillway_peer_dropped_total", "Messages dropped because a peer's queue was full.", labels)
	}
	return m
}
