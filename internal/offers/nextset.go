package offers

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	nextSetPatience = 2 * time.Second
	nextSetAskEvery = 100 * time.Millisecond

	// A signer of the next set may be behind by this many blocks, and by the blocks of nextSetPatience.
	nextSetLagBlocks = 10
)

// couldSign reports whether those that an offer waits for say, now, that they could go on after the switch. Their word
// is enough: they have been approved, and could as well stop a moment later.
func (b *Book) couldSign(ctx context.Context, o *offer) bool {
	if o.adds && !b.noticeIsFinal() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, nextSetPatience)
	defer cancel()
	if o.change.Signers != nil && b.isHeldForClocks(ctx) {
		return false
	}
	return b.callRoll(ctx, o)
}

// A word is what one member has said of itself and a switch.
type word struct {
	answered, ready bool
	reach           rollcall.Reach
}

// A roll has the words of those that an offer waits for.
type roll struct {
	*offer
	links links
	set   *ledger.SignerSet // that signs after the switch
	words map[ledger.Key]word
}

// callRoll asks all at once, since a switch block's pledge waits for the answers, and stops as soon as they are enough.
func (b *Book) callRoll(ctx context.Context, o *offer) bool {
	tip := b.Chain.Tip()
	r := roll{offer: o, links: b.linksFor(tip, o.change), set: cmp.Or(o.next, tip.Signers), words: map[ledger.Key]word{}}
	asked := map[ledger.Key]ledger.VoteKey{}
	for _, m := range slices.Concat(o.oneOf...) {
		asked[m.Key] = ledger.VoteKey{}
	}
	for _, key := range r.links.producers {
		if r.links.newProducers || r.links.producerToGateway {
			asked[key] = ledger.VoteKey{}
		}
	}
	for _, signer := range r.set.Signers {
		if r.asksSigners() {
			asked[signer.Key] = signer.VoteKey
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var heard uint64 // which spares a count of all the words at each early one
	var asking sync.WaitGroup
	for key, voteKey := range asked {
		asking.Go(func() {
			w := b.ask(ctx, ledger.Signer{Key: key, VoteKey: voteKey}, o.change, r.links)
			mu.Lock()
			defer mu.Unlock()
			if i, signs := r.set.Index(key); signs {
				heard += r.set.Signers[i].Weight
			}
			if r.words[key] = w; (!r.asksSigners() || r.set.IsQuorum(heard)) && r.isEnough() {
				cancel()
			}
		})
	}
	asking.Wait()
	if r.isEnough() {
		return true
	}
	b.introduce(o, r.unlinked())
	return false
}

func (r *roll) asksSigners() bool { return r.next != nil || r.links.signersToProducer }

func (r *roll) isEnough() bool {
	for _, members := range r.oneOf {
		if !slices.ContainsFunc(members, func(m ledger.Member) bool { return r.words[m.Key].ready }) {
			return false
		}
	}
	if len(r.links.producers) == 0 {
		return r.hasQuorumFor()
	}
	return slices.ContainsFunc(r.links.producers, func(key ledger.Key) bool {
		w := r.words[key]
		runs := w.ready || !r.links.newProducers && (w.answered || !r.links.producerToGateway)
		return runs && r.links.suitProducer(w.reach) && r.hasQuorumFor(key)
	})
}

// hasQuorumFor reports whether a quorum could sign the blocks of a producer, if one is given.
func (r *roll) hasQuorumFor(producer ...ledger.Key) bool {
	var weight uint64
	for _, signer := range r.set.Signers {
		// If the signers and their rules stay, they are no less ready after the switch than before.
		if w := r.words[signer.Key]; (w.ready || w.answered && r.next == nil) && r.links.suitSigner(w.reach, producer...) {
			weight += signer.Weight
		}
	}
	return !r.asksSigners() || r.set.IsQuorum(weight)
}

// unlinked returns the signers and producers that are ready but for their links.
func (r *roll) unlinked() (keys []ledger.Key) {
	for key, w := range r.words {
		_, signs := r.set.Index(key)
		if w.ready && (signs && !r.links.suitSigner(w.reach, r.links.producers...) || slices.Contains(r.links.producers, key) && !r.links.suitProducer(w.reach)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// noticeIsFinal reports whether the switch that named those who are joining is final. It goes by the depth on the present
// fork: the final height outlives an anchor that the base chain has lost, and a node on an old disk would not know that height.
func (b *Book) noticeIsFinal() bool {
	switches := b.Chain.Switches()
	return len(switches) == 0 || b.Tracker.View().Depth(switches[len(switches)-1]) >= ledger.FinalDepth
}

// holdsOfEnough asks all at once, and stops waiting when the weight of those of whom something holds is enough.
func holdsOfEnough(ctx context.Context, asked []ledger.Signer, holds func(context.Context, ledger.Signer) bool, enough func(weight uint64) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var weight atomic.Uint64
	var asking sync.WaitGroup
	for _, signer := range asked {
		asking.Go(func() {
			if holds(ctx, signer) && enough(weight.Add(signer.Weight)) {
				cancel()
			}
		})
	}
	asking.Wait()
	return enough(weight.Load())
}

// IsReadyFor asks one signer whether it could carry on after a switch.
func (b *Book) IsReadyFor(ctx context.Context, signer ledger.Signer, change *ledger.Switch) bool {
	l := b.linksFor(b.Chain.Tip(), change)
	w := b.ask(ctx, signer, change, l)
	return w.ready && l.suitSigner(w.reach, l.producers...)
}

// ask asks a node whether it follows the chain, knows a switch's rules, and holds its vote key, which is zero in other roles.
func (b *Book) ask(ctx context.Context, signer ledger.Signer, change *ledger.Switch, l links) (w word) {
	tip, m, ruleVersion := b.Chain.Tip(), rollcall.Member{Key: signer.Key}, change.Settings.RuleVersion
	var beside sync.WaitGroup
	if l.signersToProducer || l.producerToGateway {
		beside.Go(func() { w.reach = b.Roll.AskReach(ctx, signer.Key, l.keys()) })
	}
	if ruleVersion != tip.Settings.RuleVersion || m.Key == b.Roll.Self {
		b.Roll.Ask(ctx, &m)
	} else if c, err := rollcall.AskCondition(ctx, b.Network, m.Key); err == nil { // one that follows the chain knows its rules
		m.Condition = c
	}
	beside.Wait()
	c, lag := m.Condition, nextSetLagBlocks+uint64(nextSetPatience/tip.BlockInterval())
	if w.answered = c != nil && ctx.Err() == nil; !w.answered {
		return w
	}
	if c.Fetching > 0 && b.Chain.HasBody(c.Fetching) {
		return w // those who leave may have the only copies; a block that this signer cannot give holds nothing up
	}
	w.ready = c.UnfitForSwitch(signer.VoteKey, change.Signers != nil) == standing.Ready && c.Height >= tip.Height-min(tip.Height, lag) &&
		(m.Release == nil || m.Release.NewestRules >= ruleVersion)
	return w
}

// ReportChecked gives the rules a block's verdict. A signer holds its pledge for a switch block back until the next set
// has answered, or ctx ends.
func (b *Book) ReportChecked(ctx context.Context, event tenure.Event) {
	if checked, ok := event.(tenure.Checked); ok && checked.Valid && checked.Head.Switch != nil && b.Role == tenure.Signer {
		if o := b.holdSwitch(b.Chain.Tip(), checked.Head.Switch); o.waits() {
			checked.Waits = true
			b.Post(checked)
			for !b.couldSign(ctx, o) {
				if !wait.For(ctx, nextSetAskEvery) {
					return
				}
			}
		}
	}
	b.Post(event)
}

// Vouch is a signer's part. It tells the producers, and the rules, which offers could take effect now.
func (b *Book) Vouch(ctx context.Context) error {
	for wait.For(ctx, VouchEvery) {
		offers := b.lookAtOffers()
		if len(offers) == 0 {
			continue
		}
		b.Redial()
		var asking sync.WaitGroup
		for _, o := range offers {
			asking.Go(func() { b.vouch(ctx, o) })
		}
		asking.Wait()
		b.Post(tenure.Approved{Epoch: offers[0].change.Epoch, Waits: !slices.ContainsFunc(b.lookAtOffers(), (*offer).isPossible)})
	}
	return nil
}

func (b *Book) vouch(ctx context.Context, o *offer) {
	o.answered.Store(o.waits() && b.asks() && b.couldSign(ctx, o))
	if o.answered.Load() {
		frame := append([]byte{FrameVouch}, o.hash[:]...)
		for _, producer := range b.Producers() {
			b.Network.Send(producer.Key, peer.Votes, frame)
		}
	}
}
