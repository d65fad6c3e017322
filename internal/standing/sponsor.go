package standing

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A sponsor is the listed gateway through which a gateway that is not listed sends its transfers, since producers
// would ignore them.
type sponsor struct {
	key      ledger.Key
	chosenAt time.Time // or since when there has been none
	// While there is none: when a block last brought other gateways' transfers, though this one's were overdue.
	passedOverAt time.Time
}

const (
	// passedOverFor is how long such a block shows that some listed gateway works.
	passedOverFor = 10 * time.Second
	// relinkTime is how long blocks show nothing after the sponsor is lost, since a gateway that wakes makes all its links anew.
	relinkTime = 2 * time.Second
)

// choose keeps to one listed gateway, so that a sender's nonces stay together. It goes on to the next if that one's
// link is down, or if transfers have waited there for longer than a producer may keep them. It returns the zero key
// if no listed gateway is connected.
func (s *sponsor) choose(now time.Time, self ledger.Key, tip *ledger.Tip, connected []ledger.Key, backlog time.Duration) ledger.Key {
	var choices []ledger.Key
	for _, gateway := range tip.Settings.Gateways {
		if slices.Contains(connected, gateway.Key) {
			choices = append(choices, gateway.Key)
		}
	}
	patience := tenure.WaitLimit(tip)
	switch i := slices.Index(choices, s.key); {
	case len(choices) == 0:
		if s.key != (ledger.Key{}) || s.chosenAt.IsZero() {
			*s = sponsor{chosenAt: now}
		}
	case i < 0: // keys are random, so this spreads the unlisted gateways over the listed ones
		*s = sponsor{key: choices[int(self[0])%len(choices)], chosenAt: now}
	case min(backlog, now.Sub(s.chosenAt)) > patience:
		*s = sponsor{key: choices[(i+1)%len(choices)], chosenAt: now}
	}
	return s.key
}

// isStranded reports whether the gateway's transfers wait for want of a sponsor, while those of others get in. If nobody's do,
// every listed gateway may be down, and operators then need this one's answers in order to list another.
func (s *sponsor) isStranded(now time.Time, tip *ledger.Tip, blockAt time.Time, backlog time.Duration) bool {
	if s.key != (ledger.Key{}) || backlog <= tenure.WaitLimit(tip) {
		return false
	}
	if tip.Count > 0 && blockAt.Sub(s.chosenAt) > relinkTime {
		s.passedOverAt = blockAt
	}
	return now.Sub(s.passedOverAt) < passedOverFor
}
