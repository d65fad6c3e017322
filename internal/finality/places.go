package finality

import (
	"time"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// counts reports whether an anchor is to be judged at all, given that this is the last valid anchor before it.
//
// Every node that ever starts pays a pairing for each anchor that counts, so junk must be rationed. Anyone can buy
// one of a base block's few open places. Each standing producer also has a place that junk cannot take.
//
// That alone would let an attacker stop finality. Say that a switch replaces standing producer A with B, and A
// dies. B has no place until the switch is anchored, and the attacker keeps buying the open places. So while
// finality lags, every signed anchor counts.
//
// Invariant: the answer depends only on the base chain and on the last valid anchor's head. Every node has seen
// that head, whether it judged by heads or by links, so all nodes count the same anchors.
func (valid validAnchor) counts(block *base.Block, a *base.Anchor) bool {
	return a.Open || valid.settings.Standing.Has(a.Producer) || valid.lagsAt(block)
}

// lagsAt reports whether finality lags at a base block. It does if six base blocks have passed since this anchor
// landed, a test that needs no dates, which may be wrong. It also does if six have passed since the anchored block
// was made. Without that second test, a hostile standing producer could hide the lag by anchoring one old block
// after another.
func (valid validAnchor) lagsAt(block *base.Block) bool {
	return block.Height >= valid.baseHeight+ledger.FinalDepth || valid.timeMillis < block.EarliestMillis
}

// lastOf returns the last of some valid anchors. If there is none, the genesis stands in for it.
func lastOf(genesis *ledger.Genesis, validAnchors []validAnchor) validAnchor {
	if len(validAnchors) == 0 {
		return validAnchor{baseHeight: genesis.Base.Height, timeMillis: genesis.TimeMillis, signers: genesis.Signers, settings: &genesis.Settings}
	}
	return validAnchors[len(validAnchors)-1]
}

// lagAlarm returns the alarm for a block that has waited for an anchor through six base blocks. Base blocks can
// come in a burst, so six usual intervals must have passed too. A node with anchors still to judge cannot tell.
func (r *rules) lagAlarm() (alarm.Alarm, bool) {
	oldest := heightOf(r.validAnchors) + 1
	if !r.current || r.next.baseHeight <= r.fork.Tip().Height || oldest > r.tip.Height {
		return alarm.Alarm{}, false
	}
	signed, err := r.chain.Signed(oldest)
	lags := err == nil && signed.TimeMillis < r.fork.Tip().EarliestMillis &&
		r.now.Sub(signed.Time()) > time.Duration(ledger.FinalDepth)*r.genesis.BaseInterval()
	return alarm.New(alarm.FinalityLags, "block %d has had no anchor for %d base blocks or more, so nothing new becomes final and no "+
		"block is pruned. Check the standing producers, their funds and their base nodes", oldest, ledger.FinalDepth), lags
}
