package wan

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Regions are the five regions of wide-area tests, in the order that signers are dealt round them.
var Regions = []string{"east", "west", "europe", "india", "asia"}

var roundTripMS = [5][5]time.Duration{
	{0, 70, 90, 190, 215},
	{70, 0, 145, 220, 170},
	{90, 145, 0, 125, 155},
	{190, 220, 125, 0, 60},
	{215, 170, 155, 60, 0},
}

// RoundTrip is the time from one region to another and back: 0 within a region, or for a name that
// is not in Regions.
func RoundTrip(a, b string) time.Duration {
	i, j := slices.Index(Regions, a), slices.Index(Regions, b)
	if i < 0 || j < 0 {
		return 0
	}
	return roundTripMS[i][j] * time.Millisecond
}

// Conditions describe the whole network. Every node is given the same ones.
type Conditions struct {
	Nodes      []Node      `json:"nodes"`
	Partitions []Partition `json:"partitions,omitempty"`
	Slow       []Slow      `json:"slow,omitempty"`
	// Deaf nodes get nothing from the others, which still hear them. The reverse is a Slow that loses all.
	Deaf []string `json:"deaf,omitempty"`
	// Forget is given to some nodes only. Each new number above 0 has the network forget half of the node's open
	// connections, as a firewall may: they carry nothing more in either direction, and neither end is told.
	Forget int `json:"forget,omitempty"`
}

// A Node is known to those who dial it by its address, and to those it dials by its key.
type Node struct {
	Name    string     `json:"name"`
	Key     ledger.Key `json:"key"`
	Address string     `json:"address"`
	Region  string     `json:"region,omitempty"`
}

// A Partition silently stops everything between nodes on different sides. A node that is on no
// side, or on all, reaches everyone.
type Partition struct {
	Sides [][]string `json:"sides"`
}

// Slow disturbs what some nodes send. Where several name one node, delays and losses add up.
type Slow struct {
	Nodes       []string `json:"nodes"`
	DelayMS     int      `json:"delay_ms"`
	LossPercent float64  `json:"loss_percent"`
	Mbit        uint32   `json:"mbit,omitempty"` // caps what each receives, unless it is 0
}

// A path is what the conditions come to from this node to one other.
type path struct {
	cut       bool
	delay     time.Duration
	roundTrip time.Duration
	loss      float64 // the chance that a packet is lost
}

func (c Conditions) path(from, to Node) path {
	oneWay := RoundTrip(from.Region, to.Region) / 2
	p := path{delay: oneWay, roundTrip: 2 * oneWay}
	for _, partition := range c.Partitions {
		p.cut = p.cut || partition.separates(from.Name, to.Name)
	}
	for _, slow := range c.Slow {
		delay := time.Duration(slow.DelayMS) * time.Millisecond
		if slices.Contains(slow.Nodes, from.Name) {
			p.delay += delay
			p.roundTrip += delay
			p.loss += (1 - p.loss) * slow.LossPercent / 100
		}
		if slices.Contains(slow.Nodes, to.Name) {
			p.roundTrip += delay
		}
	}
	p.cut = p.cut || p.loss >= 1 || slices.Contains(c.Deaf, to.Name)
	return p
}

func (p Partition) separates(a, b string) bool {
	var hasA, hasB bool
	for _, side := range p.Sides {
		onA, onB := slices.Contains(side, a), slices.Contains(side, b)
		if onA && onB {
			return false
		}
		hasA, hasB = hasA || onA, hasB || onB
	}
	return hasA && hasB
}
