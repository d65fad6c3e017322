package node

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// earlyHeights bounds the heights above the tip for which messages are kept: those of relay.EarlyLimit, at the quickest pace.
const earlyHeights = uint64(relay.EarlyLimit / ledger.MinBlockInterval)

// early keeps the producer's proposals and certificates that are too high for the rules, until the tip is near
// enough. Quick blocks leave a window behind in under a second, which is about what it takes to fetch some. So a node that
// dropped these would trail the chain, fetching every block, though the relay had kept their chunks.
type early struct {
	proposals, certificates map[uint64]earlyMessage
	// Of pledge and lock certificates only the last is kept, since it serves for its block's ancestors too.
	pledged, decided map[uint64]earlyMessage
}

type earlyMessage struct {
	tenure.Received
	at time.Time
}

func newEarly() early {
	return early{map[uint64]earlyMessage{}, map[uint64]earlyMessage{}, map[uint64]earlyMessage{}, map[uint64]earlyMessage{}}
}

// note keeps an event if the rules are about to drop it for its height, or it is withheld from them. The mandate may be nil.
func (e *early) note(event tenure.Event, tip *ledger.Tip, mandate *ledger.Mandate, withheld bool) {
	received, ok := event.(tenure.Received)
	if !ok || mandate == nil || received.From != mandate.Producer().Key || tip.Window() == 1 {
		return
	}
	keep := func(kept map[uint64]earlyMessage, height, above uint64) {
		if (height > above || withheld) && height <= above+earlyHeights {
			kept[height] = earlyMessage{received, time.Now()}
		}
	}
	switch m := received.Message.(type) {
	case *tenure.Proposal:
		if m.Head.Switch == nil { // which may be large
			keep(e.proposals, m.Head.Height, tenure.Horizon(tip))
		}
	case *tenure.Proof:
		kept := e.certificates
		if m.Kind != ledger.KindSign {
			if kept = e.pledged; m.Kind == ledger.KindLock {
				kept = e.decided
			}
			clear(kept)
		}
		keep(kept, m.Height, tip.Height+tip.Window())
	}
}

// due removes and returns what the rules can take at a new tip. Proposals come first, or their blocks would be fetched.
func (e *early) due(tip *ledger.Tip) (events []tenure.Event) {
	take := func(kept map[uint64]earlyMessage, upTo uint64) {
		for _, height := range slices.Sorted(maps.Keys(kept)) {
			if height > upTo {
				return
			}
			if m := kept[height]; height > tip.Height && time.Since(m.at) < relay.EarlyLimit {
				events = append(events, m.Received)
			}
			delete(kept, height)
		}
	}
	take(e.proposals, tenure.Horizon(tip))
	for _, kept := range []map[uint64]earlyMessage{e.certificates, e.decided, e.pledged} {
		take(kept, tip.Height+tip.Window())
	}
	return events
}
