package node

import (
	"math"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyport/quillway/internal/blame"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// metrics is used from the loop's goroutine alone.
type metrics struct {
	turns      *prometheus.CounterVec
	complaints *prometheus.CounterVec
	stages
}

func newMetrics(registry prometheus.Registerer, n *Node) *metrics {
	if registry != nil {
		registry.MustRegister(collector{n})
	}
	m := &metrics{
		turns: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "quillway_turns_total", Help: "Turns that ended, by the cause that this node saw for itself.",
		}, []string{"cause"}),
		complaints: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "quillway_complaints_total", Help: "Turns that a listed gateway complained of, by whether it was the only one.",
		}, []string{"gateway", "alone"}),
		stages: stages{log: n.log, open: map[uint64]*passage{}, seconds: promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "quillway_block_stage_seconds",
			Help:    "Time from the stage before, starting at the proposal: checked, locked, signed, certified, committed.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"stage"})},
	}
	// A counter that first appears at 1 hides that increase from Prometheus.
	for cause := range ledger.CausePassedOver + 1 {
		m.turns.WithLabelValues(cause.String())
	}
	m.turns.WithLabelValues(blame.CauseName(ledger.CauseNone))
	return m
}

// expectComplaints starts the gateways' counters at 0, so that Prometheus sees a first complaint as an increase.
func (m *metrics) expectComplaints(gateways ledger.Members) {
	for _, gateway := range gateways {
		m.complaints.WithLabelValues(gateway.Key.String(), "true")
		m.complaints.WithLabelValues(gateway.Key.String(), "false")
	}
}

// collector reads the node's state when it is scraped. It describes nothing in
// advance, which a registry allows, because what it has to say depends on the role.
type collector struct{ *Node }

func (collector) Describe(chan<- *prometheus.Desc) {}

// gauges is where a scrape's samples go.
type gauges chan<- prometheus.Metric

func (g gauges) set(name string, value float64, help string) { g.setFor(nil, name, value, help) }

func (g gauges) setFor(labels prometheus.Labels, name string, value float64, help string) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
}

var oneIf = map[bool]float64{true: 1}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	g, state, tip, view := gauges(samples), c.rules(), c.chain.Tip(), c.tracker.View()
	g.set("quillway_caught_up", oneIf[state.Phase == tenure.Active], "1 once the node may vote, propose and answer.")
	g.set("quillway_cut_off", oneIf[c.surveyor.published.Load().CutOff], "1 while a gateway is cut off from the chain, and sends wallets elsewhere.")
	if c.config.Role == Gateway {
		g.set("quillway_current", oneIf[c.surveyor.published.Load().Current(time.Now())], "1 while a quorum vouches for a gateway, so that it answers reads of the present.")
	}
	g.set("quillway_votes_lost", oneIf[state.LostVotes], "1 while a signer that lost its vote journal sits out.")
	g.set("quillway_declining", oneIf[state.Declines], "1 while a producer that has lately been slow declines elections.")
	g.set("quillway_leading", oneIf[state.Leading], "1 while the node is the acting producer.")
	g.set("quillway_wide_signature_check", oneIf[ledger.UsesWideCheck()], "1 while signatures are checked with AVX-512 IFMA or AVX2. It falls to 0 if the library ever disagrees.")
	g.set("quillway_backlog_seconds", c.Backlog().Seconds(), "How long wallets have lately waited, if beyond the limit: here, or by a listed gateway's word.")
	g.set("quillway_evidence", float64(len(c.Evidence())+len(c.FalseMandates())), "Proofs of lying that the node holds.")
	g.set("quillway_tip_age_seconds", c.TipAge().Seconds(), "Time since the signed tip was sealed.")
	g.set("quillway_anchor_lag_seconds", c.Lag(view.AnchoredHeight).Seconds(), "Age of the oldest block that is not anchored.")
	g.set("quillway_final_lag_seconds", c.Lag(view.FinalHeight).Seconds(), "Age of the oldest block that is not final.")
	g.set("quillway_base_tip_age_seconds", c.base.TipAge().Seconds(), "Age of the base tip: by its header, or since the node got it if that is longer.")
	daysLeft := math.Inf(1)
	if disk := c.DiskOutlook(); disk.Cause != "" {
		daysLeft = disk.DaysLeft
	}
	g.set("quillway_disk_days_left", daysLeft, "Days until the disk is full; infinite unless something keeps the node from dropping blocks.")
	g.set("quillway_disk_delay_seconds", new(c.Condition()).DiskDelay().Seconds(), "The longest that a call to the disk has lately taken, or is taking.")
	g.set("quillway_block_interval_seconds", tip.BlockInterval().Seconds(), "The time between blocks, by the settings in force.")
	g.set("quillway_base_interval_seconds", tip.Genesis.BaseInterval().Seconds(), "The genesis's time between base blocks.")
	if set, err := c.chain.SignersAt(tip.Height); err == nil {
		g.set("quillway_signed_weight_ratio", float64(set.Weight(tip.Certificate.Signers))/float64(set.Total()),
			"Share of weight in the tip's certificate, which closes at 70%.")
	}
	if c.config.Role == Producer || state.HearsAll { // others are sent too few of the votes to tell
		g.setParticipation(c.Signers())
	}
}

func (g gauges) setParticipation(signers []Presence) {
	var voting, total float64
	for _, signer := range signers {
		total += float64(signer.Weight)
	}
	for _, signer := range signers {
		labels := prometheus.Labels{"signer": strings.ToValidUTF8(signer.Name, "?"), "key": signer.Key.String()}
		present := oneIf[signer.Connected && signer.Voting]
		g.setFor(labels, "quillway_signer_voting", present, "1 if the signer is connected and has voted lately.")
		g.setFor(labels, "quillway_signer_weight_ratio", float64(signer.Weight)/total, "The signer's share of weight.")
		voting += present * float64(signer.Weight)
	}
	g.set("quillway_voting_weight_ratio", voting/total, "Share of weight that is connected and has voted lately.")
	g.set("quillway_quorum_margin_ratio", voting/total-0.7, "Share of weight that could still be lost before blocks stop.")
}
