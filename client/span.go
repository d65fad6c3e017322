package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

var errFalseCheckpoint = errors.New("the account has sent more than its nonce allows, so the book or the ref is of a rival chain, or was altered")

// A span is what an account has sent between a checkpoint and a later proof. It is whole once it has a receipt for each
// nonce that was used meanwhile, and it then shows that no other ref was.
type span struct {
	client   *Client
	account  ledger.Key
	from, to once.Checkpoint
	entries  map[ledger.Hash]Entry
	// first is a height at which reading may begin. It needs no proof, since the count shows whether it was too high.
	first uint64
	// onRead, if set, is given the entries of each reply, so that a read which runs out of time is not lost.
	onRead func([]Entry)
}

func (c *Client) newSpan(account ledger.Key, from once.Checkpoint, to Account) *span {
	return &span{client: c, account: account, from: from, to: to.checkpoint(), entries: map[ledger.Hash]Entry{}}
}

func (a Account) checkpoint() once.Checkpoint {
	c := once.Checkpoint{Height: a.Height, Nonce: a.Nonce, Fenced: a.Fenced}
	if a.Proof != nil {
		c.DateMillis = a.Proof.Header.TimeMillis
	}
	return c
}

// predatesRefs reports whether wallets that keep refs only in their stores may have signed for the network.
func (c *Client) predatesRefs() bool { return !c.Genesis().Settings.Has(ledger.RefTransfers) }

func entryOf(r *Receipt) Entry {
	t := slices.Clone(r.Transfer) // or it would keep its whole bundle in memory
	return Entry{Ref: t.Ref(), ID: r.ID, Transfer: t, Height: r.Height, BlockHash: r.BlockHash, Time: r.Time}
}

func (e Entry) sent() once.Sent {
	s := once.Sent{ID: string(e.ID[:]), Height: e.Height, Nonce: e.Transfer.SignedNonce(), HasRef: e.Transfer.HasRef()}
	if e.Transfer.IsClose() {
		s.Close = string(e.Transfer.Memo())
	}
	return s
}

// add passes over the entries that lie outside the span, and Reconcile's second entries.
func (s *span) add(entries []Entry) {
	for _, e := range entries {
		if s.from.Height < e.Height && e.Height <= s.to.Height && e.Ref == e.Transfer.Ref() {
			s.entries[e.ID] = e
		}
	}
}

func (s *span) extend() (to once.Checkpoint, missing int64) {
	sent := make([]once.Sent, 0, len(s.entries))
	for _, e := range s.entries {
		sent = append(sent, e.sent())
	}
	return once.Extend(s.from, s.to, sent, s.client.predatesRefs())
}

// isWholeFrom reports whether the span has a receipt for each nonce that was used after a later checkpoint than its own first.
func (s *span) isWholeFrom(from once.Checkpoint) bool {
	later := *s
	later.from = from
	_, missing := later.extend()
	return missing == 0
}

// complete reads until the span is whole, and returns the checkpoint at its end. If something is left out, each gateway
// gets its turn. The error is a *HoleError if they all lack blocks that may hold it.
func (s *span) complete(ctx context.Context) (once.Checkpoint, error) {
	c, count := s.client, len(s.client.config.Gateways)
	f := c.newFeed(s.account, Cursor{}, Confirmed, false)
	f.sent = true
	began, first, leader := time.Now(), max(s.first, s.from.Height+1), f.gateway
	var hole *HoleError
	for tries := 0; ; tries++ {
		switch to, missing := s.extend(); {
		case missing == 0:
			return to, nil
		case missing < 0:
			return to, errFalseCheckpoint
		case tries == 1 && first > s.from.Height+1:
			first, tries = s.startBelow(first), 0
		case hole != nil && tries >= count:
			return to, hole
		case tries > 0:
			omission := fmt.Errorf("%d of the account's transfers up to block %d are missing: %w", missing, s.to.Height, ErrOmission)
			_ = c.report(ctx, c.config.Gateways[f.gateway], omission)
			if tries >= count {
				c.pause(ctx, tries)
			}
			if ctx.Err() != nil || tries > count && time.Since(began) >= holePatiences*c.config.Patience {
				return to, omission
			}
			f.turnTo((leader + tries) % count)       // a liar may have handed the feed on, just past what it hid
			f.keptUntil = time.Now().Add(turnLength) // or a liar could take over from a slow gateway every time
			c.preferred.Store(uint64(f.gateway))
		}
		var err error
		if hole, err = s.read(ctx, f, first); err != nil {
			return s.from, err
		}
	}
}

// startBelow says where to read from, once a read from first has left something out. Each transfer tells how many the account
// had made by some height, so the highest such count that the span meets shows how far earlier reads have come.
func (s *span) startBelow(first uint64) uint64 {
	entries := slices.SortedFunc(maps.Values(s.entries), func(a, b Entry) int { return cmp.Compare(a.Height, b.Height) })
	start := s.from.Height + 1
	for _, e := range entries {
		told := claimOf(e.Transfer)
		if told.Height == 0 {
			told = once.Checkpoint{Height: e.Height, Nonce: told.Nonce + 1}
		}
		if count := told.Nonce - min(told.Nonce, s.from.Nonce); 0 < count && count <= uint64(len(entries)) && entries[count-1].Height <= told.Height {
			start = max(start, told.Height)
		}
	}
	if start >= first {
		return s.from.Height + 1
	}
	return start
}

// read takes what a feed gives from a height to the end of the span. It goes past holes, and returns the first.
func (s *span) read(ctx context.Context, f *feed, first uint64) (skipped *HoleError, _ error) {
	f.rewind(Cursor{Height: first})
	for reached := first; reached <= s.to.Height; {
		receipts, next, err := f.read(ctx)
		if hole, ok := errors.AsType[*HoleError](err); ok {
			skipped, next = cmp.Or(skipped, hole), Cursor{Height: max(hole.LastHeight, reached) + 1}
			f.rewind(next)
		} else if err != nil {
			return nil, err
		}
		var entries []Entry
		for _, r := range receipts {
			if r.Transfer.From() == s.account {
				entries = append(entries, entryOf(r))
			}
		}
		if s.add(entries); s.onRead != nil && entries != nil {
			s.onRead(entries)
		}
		reached = next.Height
	}
	return skipped, nil
}

// byRef returns the span's ref transfers.
func (s *span) byRef() map[ledger.Ref]Entry {
	found := map[ledger.Ref]Entry{}
	for _, e := range s.entries {
		if !e.Ref.IsZero() {
			found[e.Ref] = e
		}
	}
	return found
}

// isExact reports whether a transfer's nonce is its number among its sender's transfers.
func isExact(t ledger.Transfer) bool { return t.Since() == 0 && (!t.IsRow() || !t.HasRef()) }

func claimOf(t ledger.Transfer) once.Checkpoint {
	return once.Checkpoint{Height: t.Since(), Nonce: t.SignedNonce()}
}

// claimBelow looks in a sender's history for a claim from which a span takes in a nonce. A transfer that has used the nonce
// without naming it has such a claim. Otherwise it returns the lowest that it has come across, or nil.
//
// Anyone can sign a transfer under a policy of their own, so only its receipt shows that a claim is the sender's.
func (c *Client) claimBelow(ctx context.Context, sender ledger.Key, nonce uint64) (*once.Checkpoint, error) {
	var lowest ledger.Transfer
	_, unfinished := c.searchHistory(ctx, sender, true, func(entries []api.Transfer) bool {
		for _, entry := range entries {
			t, err := fromHex(entry.Raw, ledger.ParseTransfer)
			if err != nil || t.From() != sender {
				continue
			}
			if t.Since() > 0 && (lowest == nil || t.SignedNonce() < lowest.SignedNonce()) {
				lowest = t
			}
			if t.SignedNonce() <= nonce {
				return true
			}
		}
		return false
	})
	if lowest == nil {
		return nil, unfinished
	}
	receipt, err := c.receipt(ctx, lowest.ID(c.Genesis().ChainID()), "", c.about(lowest, request{tokenless: true, goal: decision.Search}))
	if isRefusal(err) || isUnavailable(err) {
		return nil, unfinished
	} else if err != nil {
		return nil, err
	}
	return new(claimOf(receipt.Transfer)), unfinished
}
