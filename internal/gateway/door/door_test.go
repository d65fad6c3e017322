package door

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A porter works a door by hand, and notes who was let in or refused.
type porter struct {
	Door
	log []string
}

func newPorter() *porter { return &porter{Door: Door{staffed: true}} }

func (p *porter) send(l *Lane, name string, tickets, cost int) {
	for range tickets {
		l.Enter(Ticket{Cost: cost, Admit: func() { p.log = append(p.log, name) }, Refuse: func() { p.log = append(p.log, "-") }})
	}
}

func (p *porter) open(room int) string {
	p.log = nil
	for _, call := range p.round(nil, room, 2) {
		call()
	}
	return strings.Join(p.log, "")
}

func TestLanesShareByCostAndSaveNothingUp(t *testing.T) {
	p := newPorter()
	a, b := p.NewLane(), p.NewLane()
	p.send(a, "a", 20, 1)
	require.Equal(t, "aaaaaaaa", p.open(8))
	p.send(b, "B", 20, 3)
	require.Equal(t, "BaaaBaaa", p.open(12))
}

func TestOnlyACrowdThatHasWaitedIsRefused(t *testing.T) {
	p := newPorter()
	l := p.NewLane()
	p.send(l, "a", shortLane+2, 1)
	for i := range l.tickets {
		l.tickets[i].since = time.Now().Add(-2 * MaxWait)
	}
	require.Equal(t, "--aa", p.open(2))
	require.True(t, p.Crowded())
}

func TestALaneLetsInNoMoreThanItHasPlaces(t *testing.T) {
	p := newPorter()
	a, b := p.NewLane(), p.NewLane()
	var places [5]Place
	for i := range places {
		a.Enter(Ticket{Cost: 1, Admit: func() { p.log = append(p.log, "a") }, Place: &places[i]})
	}
	p.agedAt = time.Now().Add(time.Hour)
	p.send(b, "b", 3, 1)
	require.Equal(t, "ababb", p.open(100))

	places[0].Leave()
	places[0].Leave()
	require.Equal(t, "a", p.open(100))

	p.age(p.agedAt.Add(MaxWait))
	require.Empty(t, p.open(100))
	p.age(p.agedAt.Add(MaxWait))
	require.Equal(t, "aa", p.open(100), "the places that were never left have lapsed")
}

func TestAFullLaneRefusesAtOnce(t *testing.T) {
	p := newPorter()
	l := p.NewLane()
	p.send(l, "a", MaxTickets+2, 1)
	require.Equal(t, []string{"-", "-"}, p.log)
	require.Equal(t, MaxTickets, l.Len())
}
