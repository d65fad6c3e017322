package node

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// metrics is used from the loop's goroutine alone.
type metrics struct {
	turns  *prometheus.CounterVec
	stages *prometheus.HistogramVec

	stageAt time.Time // when the next height passed its last stage; zero before its proposal
}

func newMetrics(registry prometheus.Registerer, n *Node) *metrics {
	if registry != nil {
		registry.MustRegister(collector{n})
	}
	return &metrics{
		turns: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "quillway_turns_total", Help: "Turns entered, by why the one before ended.",
		}, []string{"cause"}),
		stages: promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "quillway_block_stage_seconds",
			Help:    "Time from the stage before, starting at the proposal: checked, locked, signed, certified, committed.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"stage"}),
	}
}

// observe times the stages of a block by what goes in and out of the rules.
func (m *metrics) observe(event tenure.Event, out tenure.Output) {
	switch event.(type) {
	case tenure.Sealed:
		m.stageAt = time.Now()
	case tenure.Checked:
		m.passed("checked")
	case tenure.Advanced:
		m.passed("committed")
		m.stageAt = time.Time{}
	}
	for _, effect := range out.Effects {
		switch e := effect.(type) {
		case tenure.Obtain:
			m.stageAt = time.Now()
		case tenure.Send:
			if vote, ok := e.Message.(*tenure.Vote); ok && out.Save != nil && vote.Kind == ledger.KindLock {
				m.passed("locked")
			}
		case tenure.Sign:
			m.passed("signed")
		case tenure.Commit:
			m.passed("certified")
		}
	}
}

func (m *metrics) passed(stage string) {
	if !m.stageAt.IsZero() {
		m.stages.WithLabelValues(stage).Observe(time.Since(m.stageAt).Seconds())
		m.stageAt = time.Now()
	}
}

var (
	caughtUpDesc     = prometheus.NewDesc("quillway_caught_up", "1 once the node may vote, propose and answer.", nil, nil)
	leadingDesc      = prometheus.NewDesc("quillway_leading", "1 while the node is the acting producer.", nil, nil)
	blockAgeDesc     = prometheus.NewDesc("quillway_tip_age_seconds", "Time since the signed tip was sealed.", nil, nil)
	evidenceDesc     = prometheus.NewDesc("quillway_evidence", "Proofs of lying that the node holds.", nil, nil)
	signedWeightDesc = prometheus.NewDesc("quillway_signed_weight_ratio", "Share of weight in the tip's certificate, which closes at 70%.", nil, nil)
	votingWeightDesc = prometheus.NewDesc("quillway_voting_weight_ratio", "Share of weight that is connected and has voted lately.", nil, nil)
	marginDesc       = prometheus.NewDesc("quillway_quorum_margin_ratio", "Share of weight that could still be lost before blocks stop.", nil, nil)
	votingDesc       = prometheus.NewDesc("quillway_signer_voting", "1 if the signer is connected and has voted lately.", []string{"signer", "key"}, nil)
)

// collector reads the node's state when it is scraped.
type collector struct{ *Node }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{caughtUpDesc, leadingDesc, blockAgeDesc, evidenceDesc, signedWeightDesc, votingWeightDesc, marginDesc, votingDesc} {
		descriptions <- d
	}
}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
	}
	oneIf := map[bool]float64{true: 1}
	state, tip := c.rules(), c.chain.Tip()
	gauge(caughtUpDesc, oneIf[state.Phase == tenure.Active])
	gauge(leadingDesc, oneIf[state.Leading])
	gauge(blockAgeDesc, time.Since(tip.Time()).Seconds())
	gauge(evidenceDesc, float64(len(c.Evidence())+len(c.FalseMandates())))
	if set, err := c.chain.SignersAt(tip.Height); err == nil {
		gauge(signedWeightDesc, float64(set.Weight(tip.Certificate.Signers))/float64(set.Total()))
	}
	if c.config.Role == Gateway {
		return // it is sent too few of the votes to tell
	}
	var voting, total float64
	for _, signer := range c.Signers() {
		present := oneIf[signer.Connected && signer.Voting]
		gauge(votingDesc, present, strings.ToValidUTF8(signer.Name, "?"), signer.Key.String())
		voting, total = voting+present*float64(signer.Weight), total+float64(signer.Weight)
	}
	gauge(votingWeightDesc, voting/total)
	gauge(marginDesc, voting/total-0.7)
}
