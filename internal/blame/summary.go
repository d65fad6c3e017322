package blame

import (
	"cmp"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// habit is how many failures make a pattern. An honest member has one or two when it restarts.
const habit = 3

// A Summary is the failures by member, the most first.
type Summary struct {
	Producers []*Producer `json:"producers,omitempty"`
	Gateways  []*Gateway  `json:"gateways,omitempty"`
}

// A Producer is one whose turns have failed.
type Producer struct {
	Key    ledger.Key     `json:"key"`
	Turns  int            `json:"turns"`
	Causes map[string]int `json:"causes"`
	// Suspect says that it has failed again and again, and more often than all the others together. Turns that a
	// suspect gateway ended alone do not count, nor those for which no cause was seen, nor those that an outage of signers explains.
	// Silent turns in quick succession count as one.
	Suspect bool `json:"suspect"`

	own int // the turns that count
}

// A Gateway is one whose complaints have ended turns.
type Gateway struct {
	Key     ledger.Key   `json:"key"`
	Turns   int          `json:"turns"`
	Alone   int          `json:"alone"`   // of those, the turns that no other gateway complained of
	Accused []ledger.Key `json:"accused"` // the producers of those
	// Suspect says that it alone complained of several producers. One that is censored complains only of its censor.
	Suspect bool `json:"suspect"`
}

// CauseName is a cause as operators see it.
func CauseName(cause ledger.Cause) string {
	if cause == ledger.CauseNone {
		return "unseen"
	}
	return cause.String()
}

func (f Failure) causeName() string {
	if len(f.Missing) > 0 {
		return "no_quorum"
	}
	return CauseName(f.Cause)
}

// Summarize adds failures up.
func Summarize(failures []Failure) (s Summary) {
	producers, gateways := map[ledger.Key]*Producer{}, map[ledger.Key]*Gateway{}
	for _, f := range failures {
		if producers[f.Producer] == nil {
			producers[f.Producer] = &Producer{Key: f.Producer, Causes: map[string]int{}}
			s.Producers = append(s.Producers, producers[f.Producer])
		}
		producers[f.Producer].Turns++
		producers[f.Producer].Causes[f.causeName()]++
		for _, key := range f.Gateways {
			if gateways[key] == nil {
				gateways[key] = &Gateway{Key: key}
				s.Gateways = append(s.Gateways, gateways[key])
			}
			gateways[key].add(f)
		}
	}
	var all int
	for _, f := range failures {
		slandered := f.Cause == ledger.CauseBacklog && len(f.Gateways) == 1 && gateways[f.Gateways[0]].Suspect
		if !slandered && !f.Again && f.Cause != ledger.CauseNone && len(f.Missing) == 0 {
			producers[f.Producer].own++
			all++
		}
	}
	for _, p := range s.Producers {
		p.Suspect = p.own >= habit && 2*p.own > all
	}
	slices.SortStableFunc(s.Producers, func(a, b *Producer) int { return cmp.Or(b.own-a.own, b.Turns-a.Turns) })
	slices.SortStableFunc(s.Gateways, func(a, b *Gateway) int { return cmp.Or(b.Alone-a.Alone, b.Turns-a.Turns) })
	return s
}

func (g *Gateway) add(f Failure) {
	if g.Turns++; len(f.Gateways) > 1 || len(f.Missing) > 0 { // an outage keeps honest gateways' wallets waiting
		return
	}
	if g.Alone++; !slices.Contains(g.Accused, f.Producer) {
		g.Accused = append(g.Accused, f.Producer)
	}
	g.Suspect = len(g.Accused) > 1
}
