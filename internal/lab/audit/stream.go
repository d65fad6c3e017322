package audit

import (
	"sync"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

// A subscriber is what one client got from the event stream, over all its connections.
type subscriber struct {
	mu          sync.Mutex
	accounts    []string
	transfers   map[shortID]bool
	first, last uint64 // the lowest and highest block that it heard of
}

func (a *auditor) hearSubscriber(from source, c *client, r *history.Record) {
	s := entryOf[subscriber](&a.said.subscribers, clientName{from.name, r.Client})
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Stream != nil {
		s.accounts = r.Stream.Accounts
	}
	if r.Event == nil {
		return
	}
	// An event counts as something that the client was shown, like any reply. But a stream is resumed by
	// its id alone, so final events are compared only with each other, and not with the client's other
	// reads.
	shown := history.Try{SentUs: r.DueUs, AtUs: r.DueUs}
	c.sawAtLeast(signedHeight, from, shown, r.Event.Height)
	if r.Kind == api.EventFinal {
		c.sawAtLeast(finalHeight, from, shown, r.Event.Height)
		entryOf[client](&a.said.clients, clientName{from.name, "(the stream of " + r.Client + ")"}).saw(finalHeight, from, shown, r.Event.Height)
	}
	switch event := *r.Event; {
	case r.Kind == api.EventBlock:
		a.checkHash(from, event.Height, event.Hash)
		if event.Height > 0 || event.Status != api.Final { // the genesis is final with no anchor
			a.checkDepth(from, event, r.DueUs)
		}
		s.heardOf(event.Height)
	case r.Kind == api.EventTransfer && event.Saved():
		a.checkSaved(from, r.ID, event)
		a.checkDepth(from, event, r.DueUs)
		s.heardOf(event.Height)
		if s.transfers == nil {
			s.transfers = map[shortID]bool{}
		}
		s.transfers[shorten(parseHash(r.ID))] = true
	case r.Kind == api.EventAnchor:
		a.checkHash(from, event.Height, event.Hash)
	case r.Kind == api.EventFinal:
		a.hearFinalEvent(from, event, r)
	}
}

func (s *subscriber) heardOf(height uint64) {
	if s.last == 0 || height < s.first {
		s.first = height
	}
	s.last = max(s.last, height)
}

// hearFinalEvent checks a final event against the status that the gateway gave just after it.
func (a *auditor) hearFinalEvent(from source, event history.Answer, r *history.Record) {
	event.Status = api.Final
	a.checkHash(from, event.Height, event.Hash)
	a.checkDepth(from, event, r.DueUs)
	a.said.toldFinal(from, event.Height)
	for _, try := range r.Tries {
		if try.Code == "" {
			a.require(CheckFinalKept, try.FinalHeight >= event.Height,
				"%v: block %d was called final, and then the same gateway's final height was %d", from, event.Height, try.FinalHeight)
			a.hearStatus(from, nil, try)
		}
	}
}

// checkStreams looks for each subscriber's transfers in the blocks between the
// first and the last that it heard of. Of those two it may have only a part.
func (a *auditor) checkStreams() {
	if a.chain.state == nil {
		return
	}
	for key, value := range a.said.subscribers.Range {
		name, s := key.(clientName), value.(*subscriber)
		if s.last == 0 {
			a.skip("the event stream of %s in %s: it got no block", name.name, name.history)
			continue
		}
		watched := map[uint32]bool{}
		for _, account := range s.accounts {
			watched[a.chain.state.find(ledger.Key(parseHash(account)))] = true
		}
		delete(watched, absent)
		for id, p := range a.chain.places.all() {
			if p.height > s.first && p.height < s.last && (watched[p.from] || watched[p.to]) && a.fails(CheckStream, s.transfers[id]) {
				a.violate(CheckStream, "%s: %s heard of blocks %d to %d, but not of its transfer %x… in block %d",
					name.history, name.name, s.first, s.last, id, p.height)
			}
		}
	}
}
