package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyport/quillway/internal/blame"
	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// Checkup is the reply to GET /checkup on a node's admin address: all that a
// diagnosis needs. Unlike /state it asks the node's peers, and may take seconds.
type Checkup struct {
	Role    Role        `json:"role"`
	Key     ledger.Key  `json:"key"`
	ChainID ledger.Hash `json:"chain_id"`
	// Data is the path of its data folder. It tells two nodes apart for a doctor who cannot read their keys.
	Data string `json:"data,omitempty"`
	standing.Condition
	Release       rollcall.Release `json:"release"`
	RuleVersion   uint32           `json:"rule_version"`      // in force
	BlockInterval time.Duration    `json:"block_interval_ns"` // in force

	Flowing   bool             `json:"flowing"`
	TipAge    time.Duration    `json:"tip_age_ns"`
	Backlog   time.Duration    `json:"backlog_ns,omitempty"` // how long wallets have lately waited, if too long
	Trouble   ledger.Cause     `json:"trouble"`              // why this node wants the turn to end
	Stalled   string           `json:"stalled,omitempty"`
	Alarms    []finality.Alarm `json:"alarms,omitempty"`
	Unready   standing.Reason  `json:"unready,omitempty"` // as /readyz says
	Convicted int              `json:"convicted"`         // proofs of lying that it holds

	Shortages []string `json:"shortages,omitempty"` // warnings of what is running out
	DropsLog  bool     `json:"drops_log,omitempty"` // its log's reader has stalled or gone

	FailedTurns []blame.Failure `json:"failed_turns,omitempty"`
	Complaints  []blame.Failure `json:"complaints,omitempty"` // those of FailedTurns that gateways complained of

	BaseError    string        `json:"base_error,omitempty"`
	BaseFaults   []string      `json:"base_faults,omitempty"` // in its Bitcoin node's settings
	BaseAge      time.Duration `json:"base_age_ns"`
	BaseInterval time.Duration `json:"base_interval_ns"`
	// UnheardGateway names a listed gateway without which this one, which is not reading the base chain, gives no status below final.
	UnheardGateway string `json:"unheard_gateway,omitempty"`

	Disk node.DiskOutlook `json:"disk,omitzero"`
	// CheckingBucket says that a gateway has yet to find out whether its bucket is whole.
	CheckingBucket bool              `json:"checking_bucket,omitempty"`
	Blocks         catchup.Soundness `json:"blocks,omitzero"`
	// LacksBalances says that a gateway's config names a file of opening balances, and that the file is missing or unsound.
	LacksBalances bool `json:"lacks_balances,omitempty"`
	// Stranger says that the network is private, and that the node's key may not read it, as far as the node has got.
	Stranger bool `json:"stranger,omitempty"`

	Signers   []rollcall.Member `json:"signers"`
	Producers []rollcall.Member `json:"producers"`
	Gateways  ledger.Members    `json:"gateways,omitempty"` // the listed ones
	Standing  ledger.Members    `json:"standing,omitempty"`
}

// own gathers what decides whether a node is ready. It looks at the causes, since their alarms come a moment later.
func (s *service) own(n *node.Node) standing.Own {
	own := standing.Own{Condition: n.Condition(), LacksVoteKey: n.LacksVoteKey(), LacksHistory: n.LacksHistory() || n.Alarms().Raised(alarm.HistoryGap)}
	own.Settling, own.NoProducer, own.NoBlocks = n.IsSettling(), n.HasNoProducer(), n.HasNoBlocks()
	if g := s.gateway.Load(); g != nil {
		own.View, _ = n.Standing()
		own.LacksBase = g.WaitsForBase()
		own.BadCertificate = s.refusedCertificate() != ""
	}
	return own
}

func (s *service) registerReadiness(n *node.Node) {
	s.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillway_ready", Help: "1 while /readyz on the admin address passes."}, func() float64 {
		if s.own(n).Unready(time.Now()) == standing.Ready {
			return 1
		}
		return 0
	}))
}

func (s *service) checkup(ctx context.Context, n *node.Node, key ledger.Key) Checkup {
	signers, producers := n.RollCall(ctx)
	s.explainAbsence(signers)
	s.explainAbsence(producers)
	checking := n.Archive() != nil && n.Archive().Verdict().Checking // before the alarms, which a check raises before it ends
	view := n.Tracker().View()
	alarms := slices.Clone(view.Alarms)
	for _, a := range n.Alarms().List() {
		alarms = append(alarms, finality.Alarm{Kind: finality.AlarmKind(a.Kind), Detail: a.Detail})
	}
	own := s.own(n)
	_, dropsLog := s.spool.Dropped()
	var disk node.DiskOutlook
	var shortages []string
	var lacksBalances bool
	if own.Stalled() != standing.DiskHung { // these read the disk, and the doctor must hear that it hangs
		disk, shortages, lacksBalances = n.DiskOutlook(), s.shortageList(), s.lacksBalances()
	}
	return Checkup{
		Role: s.config.Role, Key: key, ChainID: s.genesis.ChainID(), Data: s.config.Data, Condition: own.Condition,
		Release: n.Release(), RuleVersion: n.Chain().Tip().Settings.RuleVersion, BlockInterval: n.Chain().Tip().BlockInterval(),
		Flowing: n.Flowing(), TipAge: n.TipAge(), Trouble: n.State().Trouble,
		Backlog: n.Backlog(), Stalled: textOf(n.Stalled()), Alarms: alarms, Convicted: len(n.Evidence()) + len(n.FalseMandates()),
		FailedTurns: n.FailedTurns(), Standing: n.Chain().Tip().Settings.Standing,
		Complaints: slices.DeleteFunc(n.FailedTurns(), func(f blame.Failure) bool { return len(f.Gateways) == 0 }),
		Unready:    own.Unready(time.Now()), DropsLog: dropsLog, Shortages: shortages, LacksBalances: lacksBalances,
		Stranger:  s.genesis.Settings.Private() && !n.Chain().Tip().Readers()[key],
		BaseError: textOf(n.Base().Failing()), BaseAge: n.Base().TipAge(),
		BaseInterval: s.genesis.BaseInterval(), BaseFaults: s.baseFaults(ctx), UnheardGateway: unheardGateway(own.View, n.Chain().Tip().Settings.Gateways),
		Disk: disk, CheckingBucket: checking, Blocks: n.Soundness(), Signers: signers, Producers: producers, Gateways: n.Chain().Tip().Settings.Gateways,
	}
}

func unheardGateway(view *standing.View, listed ledger.Members) string {
	for _, gateway := range listed {
		if view != nil && view.WaitsFor(time.Now(), gateway.Key) {
			return cmp.Or(gateway.Name, gateway.Key.String())
		}
	}
	return ""
}

func (s *service) explainAbsence(members []rollcall.Member) {
	for i := range members {
		why := s.mesh.WhyAbsent(members[i].Key)
		_, members[i].OtherVersion = errors.AsType[*peer.VersionError](why)
		members[i].DialError = textOf(why)
	}
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
