package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// asNear is the round trip below which all gateways count as equally near, so that the order of Config.Gateways decides.
const asNear = 20 * time.Millisecond

// leeway is how much longer than the quickest gateway the preferred one may take, and stay preferred.
func leeway(quickest time.Duration) time.Duration { return max(asNear-quickest, quickest/4) }

// preferNearer turns from the gateway that was preferred when a survey began to a nearer one. It stays if a failure has
// turned the client meanwhile, or if the user has a share of that gateway.
func (c *Client) preferNearer(before uint64, nearer int) {
	count := uint64(len(c.config.Gateways))
	if c.config.partnerKey(c.config.Gateways[before%count]) == "" {
		c.preferred.CompareAndSwap(before, forwardTo(before, nearer, count))
	}
}

// forwardTo returns the first number from one on that stands for a gateway. Such numbers only rise.
func forwardTo(from uint64, gateway int, count uint64) uint64 {
	return from + (uint64(gateway)+count-from%count)%count
}

// noteDistances orders the gateways by how long each took to answer a survey.
func (c *Client) noteDistances(answers []surveyAnswer) {
	distance := func(gateway int) time.Duration {
		if !answers[gateway].isVouched() {
			return math.MaxInt64
		}
		return answers[gateway].took / asNear
	}
	order := make([]int, len(answers))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	c.byDistance.Store(&order)
}

// after returns the gateway to pay at when one has failed: the next nearest, and after the farthest the nearest.
func (c *Client) after(gateway uint64) uint64 {
	order, count := c.byDistance.Load(), uint64(len(c.config.Gateways))
	if order == nil {
		return gateway + 1
	}
	place := slices.Index(*order, int(gateway%count))
	return forwardTo(gateway, (*order)[(place+1)%len(*order)], count)
}
