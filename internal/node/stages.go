package node

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A stage is a moment on a block's way through one node. Each role passes only some.
type stage int

const (
	stageSeal      stage = iota // the rules asked for the seal
	stageProposed               // the block was sealed here, or its proposal came
	stagePledged                // the rules decided to pledge
	stagePledgeOut              // the pledge was saved, and left
	stagePledges                // the pledges' certificate was made here, or came
	stageChecked                // the block was valid and on disk
	stageLocked
	stageLockOut
	stageSigned // the locks' certificate had decided the block
	stageSignOut
	stageCertified
	stageCommitted
	stageCount
)

var stageNames = [stageCount]string{
	"seal", "proposed", "pledged", "pledge_out", "pledges", "checked", "locked", "lock_out", "signed", "sign_out", "certified", "committed",
}

// The histogram has only these, each from the one before.
var isInHistogram = [stageCount]bool{stageProposed: true, stageChecked: true, stageLocked: true, stageSigned: true, stageCertified: true, stageCommitted: true}

// A passage is one height's way through this node.
type passage struct {
	at        [stageCount]time.Time
	counted   time.Time // the last stage in the histogram
	transfers uint32
	last      [3]ledger.Key // whose pledge, lock and signature made a quorum here, if this node added them up
}

// stages times each block by what goes in and out of the rules. It feeds a histogram and, at the level debug, logs a
// line for each block, which bench/where reads. It is used from the loop's goroutine alone.
type stages struct {
	seconds *prometheus.HistogramVec
	log     *slog.Logger
	open    map[uint64]*passage // the heights above the tip
}

func (s *stages) observe(event tenure.Event, out tenure.Output) {
	var voter ledger.Key
	switch e := event.(type) {
	case tenure.Sealed:
		s.pass(e.Head.Height, stageProposed)
	case tenure.Checked:
		if p := s.pass(e.Head.Height, stageChecked); p != nil {
			p.transfers = e.Head.Count
		}
	case tenure.Received:
		switch m := e.Message.(type) {
		case *tenure.Vote:
			voter = e.From
		case *tenure.Proof:
			s.sawProof(m, ledger.Key{})
		}
	case tenure.Advanced:
		s.advance(e.Tip.Height)
	}
	for _, effect := range out.Effects {
		s.decided(effect, voter)
	}
}

// decided notes an effect as the rules give it. voter is zero unless a vote brought it about.
func (s *stages) decided(effect tenure.Effect, voter ledger.Key) {
	switch e := effect.(type) {
	case tenure.Seal:
		s.begin(e.Parent.Height+1, stageSeal)
	case tenure.Obtain:
		s.begin(e.Height, stageProposed)
	case tenure.Send:
		switch m := e.Message.(type) {
		case *tenure.Vote:
			s.voted(m, stagePledged, stageLocked, stageSigned)
		case *tenure.Proof:
			s.sawProof(m, voter)
		}
	case tenure.Sign:
		s.pass(e.Height, stageSigned)
	case tenure.Commit:
		if p := s.pass(e.Height, stageCertified); p != nil {
			p.last[2] = voter
		}
	}
}

// carriedOut notes an effect once the vote record that it waited for is on disk.
func (s *stages) carriedOut(effect tenure.Effect) {
	if send, ok := effect.(tenure.Send); ok {
		if vote, ok := send.Message.(*tenure.Vote); ok {
			s.voted(vote, stagePledgeOut, stageLockOut, stageSignOut)
		}
	}
}

func (s *stages) voted(vote *tenure.Vote, pledge, lock, sign stage) {
	switch vote.Kind {
	case ledger.KindPledge:
		s.pass(vote.Height, pledge)
	case ledger.KindLock:
		s.pass(vote.Height, lock)
	case ledger.KindSign:
		s.pass(vote.Height, sign)
	default:
	}
}

func (s *stages) sawProof(proof *tenure.Proof, voter ledger.Key) {
	if proof.Kind == ledger.KindPledge {
		if p := s.pass(proof.Height, stagePledges); p != nil {
			p.last[0] = voter
		}
	} else if p := s.open[proof.Height]; p != nil && proof.Kind == ledger.KindLock && p.last[1] == (ledger.Key{}) {
		p.last[1] = voter
	}
}

// begin starts a height afresh, since a later turn may put another block there.
func (s *stages) begin(height uint64, first stage) {
	s.open[height] = new(passage)
	s.pass(height, first)
}

// pass returns nil unless the height has begun, and passes the stage for the first time.
func (s *stages) pass(height uint64, stage stage) *passage {
	p := s.open[height]
	if p == nil || !p.at[stage].IsZero() {
		return nil
	}
	now := time.Now()
	if p.at[stage] = now; isInHistogram[stage] {
		if !p.counted.IsZero() {
			s.seconds.WithLabelValues(stageNames[stage]).Observe(now.Sub(p.counted).Seconds())
		}
		p.counted = now
	}
	return p
}

func (s *stages) advance(tip uint64) {
	maps.DeleteFunc(s.open, func(height uint64, p *passage) bool {
		if height <= tip && s.pass(height, stageCommitted) != nil && s.log.Enabled(context.Background(), slog.LevelDebug) {
			s.log.LogAttrs(context.Background(), slog.LevelDebug, "a block's stages", p.attrs(height)...)
		}
		return height <= tip
	})
}

// attrs gives the commit in Unix microseconds, and each earlier stage in microseconds before it.
func (p *passage) attrs(height uint64) []slog.Attr {
	committed := p.at[stageCommitted]
	attrs := []slog.Attr{slog.Uint64("height", height), slog.Uint64("transfers", uint64(p.transfers)), slog.Int64("committed_us", committed.UnixMicro())}
	for stage, at := range p.at[:stageCommitted] {
		if !at.IsZero() {
			attrs = append(attrs, slog.Int64(stageNames[stage], committed.Sub(at).Microseconds()))
		}
	}
	for i, name := range []string{"last_pledge", "last_lock", "last_sign"} {
		if p.last[i] != (ledger.Key{}) {
			attrs = append(attrs, slog.String(name, p.last[i].Short()))
		}
	}
	return attrs
}
