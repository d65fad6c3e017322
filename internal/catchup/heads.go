package catchup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// An honest peer that has more heads sends at least fewHeads. One that sends fewer may be stalling, so others
	// are asked first.
	fewHeads       = 8
	usualHeadBytes = 400
	usualLinkBytes = 1200
)

var errNotAdmitted = errors.New("the base chain does not admit it, or not yet")

// nextHeads returns the checked heads that follow the chain's tip, and who gave them.
func (s *Syncer) nextHeads(ctx context.Context) ([]*ledger.Tip, ledger.Key, error) {
	tip := s.chain.Tip()
	// If the producer anchored a block and then died, the anchor may hold the only copy of its certificate.
	if next := s.tracker.View().Next; next != nil {
		if held := s.chain.Held(next.Hash); held != nil {
			if tips, err := s.checkHeads(ledger.Key{}, tip, []ledger.Signed{{Head: held.Head, Certificate: next.Certificate}}); err == nil {
				return tips, ledger.Key{}, nil
			}
		}
	}
	if tips := s.announcedAfter(tip, fewestLacked); tips != nil {
		return tips, ledger.Key{}, nil
	}
	tips, giver, err := s.fetchHeads(ctx, tip, s.checkHeads)
	if errors.Is(err, errLacking) {
		if own := s.ownNextHeads(tip); len(own) > 0 {
			return own, ledger.Key{}, nil
		}
	}
	return tips, giver, err
}

// fetchHeads returns at least one head after a tip, as check has passed them.
func (s *Syncer) fetchHeads(ctx context.Context, after *ledger.Tip, check headCheck) (tips []*ledger.Tip, giver ledger.Key, err error) {
	goal := max(s.tracker.View().Goal, after.Height)
	err = s.ask(ctx, question{
		request:       request{kind: kindHeads, height: after.Height + 1, number: maxHeads},
		bytes:         usualHeadBytes * int(min(goal-after.Height, maxHeads)),
		claimantsOnly: goal == after.Height && !s.chain.NeedsSnapshot(),
		take: func(a answer) (err error) {
			var heads signedList
			if err := codec.Decode(a.reply, &heads); err != nil || len(heads) == 0 {
				return errLie
			}
			if len(heads) < fewHeads && after.Height+fewHeads <= goal {
				s.peers.rest(a.from, restAfterLacking)
			}
			giver = a.from
			tips, err = check(a.from, after, heads)
			return err
		},
	})
	return tips, giver, err
}

// A headCheck returns the tips that follow from a peer's heads, as far as the tracker admits them.
type headCheck func(from ledger.Key, after *ledger.Tip, heads []ledger.Signed) ([]*ledger.Tip, error)

// checkHeads is the headCheck that checks everything.
func (s *Syncer) checkHeads(from ledger.Key, after *ledger.Tip, heads []ledger.Signed) ([]*ledger.Tip, error) {
	tips, err := s.linkHeads(from, after, heads)
	if err != nil {
		return nil, err
	}
	if err := checkSignatures(after, tips); err != nil {
		return nil, lie(err)
	}
	return tips, nil
}

// linkHeads is the headCheck that leaves checkSignatures to its caller.
func (s *Syncer) linkHeads(from ledger.Key, after *ledger.Tip, heads []ledger.Signed) (tips []*ledger.Tip, err error) {
	for _, head := range heads {
		if err := after.CheckLink(&head.Head); err != nil {
			s.tracker.Rival(from, head.Anchor())
			return nil, lie(err)
		}
		after = after.After(head)
		if !s.tracker.Admits(after.Height, after.Hash) {
			break
		}
		tips = append(tips, after)
	}
	if len(tips) == 0 {
		return nil, s.refusal(from, &heads[0])
	}
	return tips, nil
}

// checkSignatures checks the certificates, mandates and switches of linked heads. The certificates
// of one signer set are checked together.
func checkSignatures(after *ledger.Tip, tips []*ledger.Tip) error {
	var unchecked []ledger.Anchor
	for i, tip := range tips {
		if tip.Mandate != nil || tip.Switch != nil {
			if err := after.CheckNext(&tip.Head); err != nil {
				return err
			}
		}
		unchecked = append(unchecked, ledger.Anchor{Height: tip.Height, Hash: tip.Hash, Certificate: tip.Certificate})
		if tip.Switch != nil || i == len(tips)-1 {
			if err := checkCertificates(after, unchecked); err != nil {
				return err
			}
			unchecked = nil
		}
		after = tip
	}
	return nil
}

// checkCertificates checks those of linked heads that the signers after a tip must have made. The
// last goes first and alone: it vouches for every hash below it, so heads that a non-member has
// invented cost one check to refute, and not a whole batch.
func checkCertificates(after *ledger.Tip, linked []ledger.Anchor) error {
	chainID, last := after.Genesis.ChainID(), len(linked)-1
	if err := linked[last].Verify(chainID, after.Signers); err != nil {
		return err
	}
	return after.Signers.VerifyAll(chainID, linked[:last])
}

// refusal returns the error for a head that the tracker does not admit. If a valid anchor or our own tip covers
// its height, the head is a rival, and another peer may have the right one.
func (s *Syncer) refusal(from ledger.Key, head *ledger.Signed) error {
	if head.Height > max(s.tracker.View().Goal, s.chain.Tip().Height) {
		return errNotAdmitted
	}
	s.tracker.Rival(from, head.Anchor())
	return errors.Join(errLacking, errNotAdmitted)
}

// traceWanted fetches the heads that the tracker wants, each chain on its own so that one which is
// withheld holds up no other.
func (s *Syncer) traceWanted(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	running := map[finality.Want]context.CancelFunc{}
	// From rises as the chain grows, which must not restart the fetch. Only whether it is 0 matters.
	identify := func(w finality.Want) finality.Want {
		w.From = min(w.From, 1)
		return w
	}
	for ctx.Err() == nil {
		judged, wanted := s.tracker.Changed(), s.tracker.View().Wanted
		maps.DeleteFunc(running, func(id finality.Want, cancel context.CancelFunc) bool {
			done := !slices.ContainsFunc(wanted, func(w finality.Want) bool { return identify(w) == id })
			if done {
				cancel()
			}
			return done
		})
		for _, want := range wanted {
			if running[identify(want)] == nil {
				tracing, cancel := context.WithCancel(ctx)
				running[identify(want)] = cancel
				group.Go(func() error { return s.trace(tracing, want) })
			}
		}
		select {
		case <-judged:
		case <-ctx.Done():
		}
	}
	return group.Wait()
}

// trace shows the tracker some heads for a want, again and again until ctx ends.
func (s *Syncer) trace(ctx context.Context, want finality.Want) error {
	for retry := firstRetry; ctx.Err() == nil; retry = min(2*retry, lastRetry) {
		if err := s.traceOnce(ctx, want); err != nil {
			return err
		}
		wait.For(ctx, retry)
	}
	return nil
}

func (s *Syncer) traceOnce(ctx context.Context, want finality.Want) error {
	if want.BaseHeight > 0 && want.From == 0 {
		return s.showRivalLink(ctx, want)
	}
	if want.BaseHeight > 0 {
		shown, err := s.showLinks(ctx, want)
		if shown {
			return err
		}
		// Heads would do for this node. But it will skip them, and could then give later nodes neither.
		if link, _ := s.fetchLink(ctx, want); link != nil {
			return s.tracker.ShowLinks([]finality.Link{*link})
		}
	}
	held := s.chain.Held(want.Hash)
	if held == nil && s.spare != nil { // the chain cannot reach that block's parent until its anchor is judged
		held = s.spare(want.Hash)
	}
	if held != nil {
		return s.tracker.Show(headList{held.Head})
	}
	var heads headList
	var lacking []ledger.Key
	var bytes int
	if !s.tracker.View().Settled { // the node may be far behind, and then every answer is full
		bytes = maxHeads * usualHeadBytes
	}
	err := s.ask(ctx, question{
		request: request{kind: kindTrace, height: want.Height, hash: want.Hash, number: want.From},
		bytes:   bytes,
		hint:    want.Hint,
		denied:  func(by ledger.Key) { lacking = append(lacking, by) },
		take: func(a answer) error {
			if err := codec.Decode(a.reply, &heads); err != nil || !leadsTo(heads, want) {
				return errLie
			}
			if lowest := heads[0].Height; lowest > want.From && want.Height-lowest < fewHeads {
				s.peers.rest(a.from, restAfterLacking)
			}
			return nil
		},
	})
	if err != nil {
		if heads = savedTrace(s.chain.SavedAboveTip, want.Height, want.Hash, want.From); len(heads) == 0 {
			return s.reportLacking(want, lacking)
		}
	}
	return s.tracker.Show(heads)
}

// leadsTo reports whether heads are one chain that includes the wanted head.
func leadsTo(heads []ledger.Head, want finality.Want) (found bool) {
	for i := range heads {
		hash := heads[i].Hash()
		if i+1 < len(heads) && (heads[i+1].Parent != hash || heads[i+1].Height != heads[i].Height+1) {
			return false
		}
		found = found || hash == want.Hash && heads[i].Height == want.Height
	}
	return found
}
