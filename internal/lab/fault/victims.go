package fault

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// A Node is what choosing victims needs to know of one.
type Node struct {
	Name, Role, Region string
	Weight             uint64
}

// A Roster is the nodes of a network at one moment.
type Roster struct {
	Nodes  []Node
	Acting string // the producer whose turn it is, if anyone knows
}

var errNoActingProducer = errors.New("no running node knows of an acting producer")

// Victims names the nodes that a fault falls on.
func (r Roster) Victims(s Spec) ([]string, error) {
	switch {
	case len(s.Nodes) > 0:
		for _, name := range s.Nodes {
			if !slices.Contains(names(r.Nodes), name) {
				return nil, fmt.Errorf("there is no node %q; devnet.json lists them", name)
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(s.Nodes))), nil
	case s.Pick == "current":
		return r.current(s)
	case s.Role == "region":
		return r.regions(s)
	}
	candidates := r.withRole(cmp.Or(s.Role, "signer"))
	order(candidates, s)
	if s.WeightShare > 0 {
		if weightOf(candidates) == 0 {
			return nil, fmt.Errorf("a %s has no weight; give a count", s.Role)
		}
		return r.withShare(candidates, s)
	}
	count := cmp.Or(s.Count, 1)
	if s.Role == "all" && s.Count == 0 {
		count = len(candidates)
	}
	if count > len(candidates) {
		return nil, fmt.Errorf("%d victims were asked for, but only %d nodes have that role", count, len(candidates))
	}
	return names(candidates[:count]), nil
}

// current gives the acting producer, and then others if the count asks for more.
func (r Roster) current(s Spec) ([]string, error) {
	i := slices.Index(names(r.Nodes), r.Acting)
	switch {
	case i < 0:
		return nil, errNoActingProducer
	case s.Role == "region" && r.Nodes[i].Region != "":
		return names(r.inRegion(r.Nodes[i].Region)), nil
	case s.Role != "" && s.Role != "producer":
		return nil, errors.New("pick=current needs role=producer, or role=region on a devnet with --regions")
	}
	others := slices.DeleteFunc(names(r.withRole("producer")), func(name string) bool { return name == r.Acting })
	if s.Count > 1+len(others) {
		return nil, fmt.Errorf("%d victims were asked for, but there are only %d producers", s.Count, 1+len(others))
	}
	return append([]string{r.Acting}, others[:max(s.Count-1, 0)]...), nil
}

// regions picks whole regions, as if each were one signer.
func (r Roster) regions(s Spec) ([]string, error) {
	var whole Roster
	for _, n := range r.Nodes {
		if n.Region != "" && !slices.Contains(names(whole.Nodes), n.Region) {
			whole.Nodes = append(whole.Nodes, Node{Name: n.Region, Role: "signer", Weight: weightOf(r.inRegion(n.Region))})
		}
	}
	if len(whole.Nodes) == 0 {
		return nil, errors.New("this devnet has no regions; start it with --regions")
	}
	s.Role = "signer"
	regions, err := whole.Victims(s)
	var victims []string
	for _, region := range regions {
		victims = append(victims, names(r.inRegion(region))...)
	}
	return victims, err
}

func (r Roster) withShare(candidates []Node, s Spec) ([]string, error) {
	lying := s.Kind == "lying_signers" || s.Kind == "meddle" || s.Kind == "restore"
	victims := nearestShare(candidates, weightOf(r.Nodes), s.WeightShare, lying)
	if len(victims) == 0 {
		return nil, fmt.Errorf("no set of signers comes near a share of %g; start the devnet with more signers or with --weights", s.WeightShare)
	}
	return names(victims), nil
}

// Split divides the signers by weight.
func (r Roster) Split(shares []float64) ([]Side, error) {
	left := r.withRole("signer")
	order(left, Spec{Pick: "heaviest"})
	sides := make([]Side, len(shares))
	for i, share := range shares {
		taken := left
		if i < len(shares)-1 {
			taken = nearestShare(left, weightOf(r.Nodes), share, false)
		}
		if len(taken) == 0 {
			return nil, fmt.Errorf("there are too few signers for a split of %v", shares)
		}
		sides[i] = Side{Nodes: names(taken), WeightShare: r.Share(names(taken))}
		left = slices.DeleteFunc(left, func(n Node) bool { return slices.Contains(sides[i].Nodes, n.Name) })
	}
	return sides, nil
}

// Partition divides the signers by weight, and deals gateways and standbys
// round the sides. The acting producer is on the side asked for, or on none if
// it is to reach all. If nodes are named, they are one side and the rest the other.
func (r Roster) Partition(s Spec) ([]Side, error) {
	if len(s.Nodes) > 0 {
		named, err := r.Victims(s)
		rest := slices.DeleteFunc(names(r.withRole("all")), func(name string) bool { return slices.Contains(named, name) })
		if s.Bridge != "" && !slices.Contains(rest, s.Bridge) {
			return nil, fmt.Errorf("the bridge %q must be a node on the other side", s.Bridge)
		} else if s.Bridge != "" {
			named = append(named, s.Bridge)
		}
		return []Side{{Nodes: named}, {Nodes: rest}}, err
	}
	sides, err := r.Split(s.Split)
	if err != nil {
		return nil, err
	}
	if r.Acting == "" {
		return nil, errNoActingProducer
	}
	actingSide := 0
	if s.ProducerSide != "all" {
		actingSide, err = strconv.Atoi(string(cmp.Or(s.ProducerSide, "0")))
		if err != nil || actingSide < 0 || actingSide >= len(sides) {
			return nil, fmt.Errorf("producer_side must be all, or a number from 0 to %d", len(sides)-1)
		}
		sides[actingSide].Nodes = append(sides[actingSide].Nodes, r.Acting)
		actingSide++ // so that the next side gets the first standby
	}
	deal := func(nodes []string, first int) {
		for i, name := range nodes {
			side := &sides[(first+i)%len(sides)]
			side.Nodes = append(side.Nodes, name)
		}
	}
	deal(slices.DeleteFunc(names(r.withRole("producer")), func(name string) bool { return name == r.Acting }), actingSide)
	deal(names(r.withRole("gateway")), 0)
	return sides, nil
}

// Share is the part of all weight that the named nodes hold.
func (r Roster) Share(named []string) float64 {
	return float64(weightOf(r.filter(func(n Node) bool { return slices.Contains(named, n.Name) }))) / float64(weightOf(r.Nodes))
}

// withRole leaves the base chain out of "all": it is the outside world.
func (r Roster) withRole(role string) []Node {
	return r.filter(func(n Node) bool { return n.Role == role || role == "all" && n.Role != "base" })
}

func (r Roster) inRegion(region string) []Node {
	return r.filter(func(n Node) bool { return n.Region == region })
}

func (r Roster) filter(keep func(Node) bool) []Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n Node) bool { return !keep(n) })
}

func order(nodes []Node, s Spec) {
	switch s.Pick {
	case "heaviest":
		slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(b.Weight, a.Weight) })
	case "lightest":
		slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Weight, b.Weight) })
	case "region":
		slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Region, b.Region) })
	default:
		rand.New(rand.NewPCG(s.Seed, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
}

const (
	onePoint       = 0.01
	maxSearchSteps = 1 << 20
)

// nearestShare picks signers that hold about the given share of total. Earlier
// candidates are preferred: it returns the first set within one point, or else
// the nearest that a bounded search finds.
func nearestShare(candidates []Node, total uint64, share float64, lying bool) []Node {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(n Node) bool { return n.Weight == 0 })
	var best, taken []Node
	bestMiss, steps := math.Inf(1), 0

	var search func(from int, weight uint64)
	search = func(from int, weight uint64) {
		if miss := missOf(weight, total, share, lying); weight > 0 && miss < bestMiss {
			best, bestMiss = slices.Clone(taken), miss
		}
		if float64(weight) > share*float64(total) {
			return
		}
		for i := from; i < len(candidates) && bestMiss > onePoint && steps < maxSearchSteps; i++ {
			if i > from && candidates[i].Weight == candidates[i-1].Weight {
				continue // it leads to the sums just tried
			}
			steps++
			taken = append(taken, candidates[i])
			search(i+1, weight+candidates[i].Weight)
			taken = taken[:len(taken)-1]
		}
	}
	search(0, 0)
	return best
}

// missOf scores how far a weight is from the share asked for. Being on the wrong side of one of the
// protocol's thresholds is worse than any distance, because it makes a different fault: 30% may be lost,
// 70% is a quorum, and nothing is promised once 40% lie.
func missOf(weight, total uint64, share float64, lying bool) float64 {
	if lying && 10*weight >= 4*total && share < 0.4 {
		return math.Inf(1)
	}
	miss := math.Abs(float64(weight)/float64(total) - share)
	if (10*weight > 3*total) != (share > 0.3) || (10*weight >= 7*total) != (share >= 0.7) {
		miss++
	}
	return miss
}

func weightOf(nodes []Node) (weight uint64) {
	for _, n := range nodes {
		weight += n.Weight
	}
	return weight
}

func names(nodes []Node) []string {
	named := make([]string, len(nodes))
	for i, n := range nodes {
		named[i] = n.Name
	}
	return named
}
