package audit

import (
	"maps"
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/lab/history"
)

// A measure is something that must never go back, in one client's eyes.
type measure int

const (
	signedHeight measure = iota
	finalHeight
	baseWork
	anyonesHeight
	measures
)

var measureRules = [measures]struct {
	name  string
	check Check
}{
	signedHeight:  {"height", CheckFresh},
	finalHeight:   {"final height", CheckFinalKept},
	baseWork:      {"base work", CheckFresh},
	anyonesHeight: {"height", CheckRecent},
}

// A client is what one client was shown, for the check of monotonic reads. That is broken if the client
// was shown some value, and a request that it sent afterwards was answered with a lower one. So two times
// for each value are enough, in whatever order the answers are read: when the client was first shown at
// least that value, and when it last asked and got at most that value.
//
// The nil client kept no token, and was promised nothing.
type client struct {
	mu              sync.Mutex
	atLeast, atMost [measures]map[uint64]sighting
	answers         [measures]int64
}

type sighting struct {
	us   int64
	from source
}

func (c *client) saw(m measure, from source, try history.Try, value uint64) {
	c.sawAtLeast(m, from, try, value)
	c.sawAtMost(m, from, try, value)
}

func (c *client) sawAtLeast(m measure, from source, try history.Try, value uint64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.atLeast[m] == nil {
		c.atLeast[m] = map[uint64]sighting{}
	}
	if first, ok := c.atLeast[m][value]; !ok || try.AtUs < first.us {
		c.atLeast[m][value] = sighting{try.AtUs, from}
	}
}

func (c *client) sawAtMost(m measure, from source, try history.Try, value uint64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.atMost[m] == nil {
		c.atMost[m] = map[uint64]sighting{}
	}
	c.answers[m]++
	if try.SentUs > c.atMost[m][value].us {
		c.atMost[m][value] = sighting{try.SentUs, from}
	}
}

func (a *auditor) checkClients() {
	for name, c := range a.said.clients.Range {
		for m := range measures {
			a.checkClient(name.(clientName).name, c.(*client), m)
		}
	}
}

// checkClient looks for a read that went back. It visits the values from the highest down, keeping the
// earliest time at which any higher value was shown.
func (a *auditor) checkClient(name string, c *client, m measure) {
	rule, shown := measureRules[m], slices.Sorted(maps.Keys(c.atLeast[m]))
	a.checked[rule.check].Add(c.answers[m])
	var first sighting
	var higher uint64 // the value of first; 0 if there is none yet
	for _, value := range slices.Backward(slices.Sorted(maps.Keys(c.atMost[m]))) {
		for ; len(shown) > 0 && shown[len(shown)-1] > value; shown = shown[:len(shown)-1] {
			if top := shown[len(shown)-1]; higher == 0 || c.atLeast[m][top].us < first.us {
				first, higher = c.atLeast[m][top], top
			}
		}
		if last := c.atMost[m][value]; higher != 0 && first.us < last.us {
			a.violate(rule.check, "%v: client %s was answered from a %s of at most %d, when it had been shown %d %d µs before it asked (%v)",
				last.from, name, rule.name, value, higher, last.us-first.us, first.from)
		}
	}
}
