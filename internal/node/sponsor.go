package node

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A sponsor is the listed gateway through which a gateway that is not listed sends its transfers, since producers
// would ignore them.
type sponsor struct {
	key      ledger.Key
	chosenAt time.Time
}

// choose keeps to one listed gateway, so that a sender's nonces stay together. It goes on to the next if that one's
// link is down, or if transfers have waited there for longer than a producer may keep them. It returns the zero key
// if no listed gateway is connected.
func (s *sponsor) choose(tip *ledger.Tip, connected []ledger.Key, backlog time.Duration, now time.Time) ledger.Key {
	var choices []ledger.Key
	for _, gateway := range tip.Settings.Gateways {
		if slices.Contains(connected, gateway.Key) {
			choices = append(choices, gateway.Key)
		}
	}
	patience := tenure.DefaultTiming.WaitLimit(tip.Genesis.BlockInterval())
	switch i := slices.Index(choices, s.key); {
	case len(choices) == 0:
		*s = sponsor{}
	case i < 0:
		*s = sponsor{choices[rand.IntN(len(choices))], now}
	case min(backlog, now.Sub(s.chosenAt)) > patience:
		*s = sponsor{choices[(i+1)%len(choices)], now}
	}
	return s.key
}
