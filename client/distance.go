package client

import (
	"time"

	"github.com/tallyport/quillway/client/choice"
)

// leeway is how much longer than the quickest gateway the preferred one may take, and stay preferred.
func leeway(quickest time.Duration) time.Duration { return max(choice.AsNear-quickest, quickest/4) }

// preferNearer turns from the gateway that was preferred when a survey began to a nearer one. It stays if a failure has
// turned the client meanwhile, or if the user has a share of that gateway.
func (c *Client) preferNearer(before uint64, nearer int) {
	if c.config.partnerKey(c.config.Gateways[c.placeOf(before)]) == "" {
		c.turn(before, nearer)
	}
}

// forwardTo returns the first number from one on that stands for a gateway. Such numbers only rise.
func forwardTo(from uint64, gateway int, count uint64) uint64 {
	return from + (uint64(gateway)+count-from%count)%count
}

// placeOf returns the place in Config.Gateways of the gateway that a number stands for.
func (c *Client) placeOf(gateway uint64) int { return int(gateway % uint64(len(c.config.Gateways))) }

// turn has the client prefer a gateway, unless it has turned since it preferred another.
func (c *Client) turn(from uint64, to int) {
	c.preferred.CompareAndSwap(from, forwardTo(from, to, uint64(len(c.config.Gateways))))
}

// distance is unknown unless the signers vouched for the answer.
func (a surveyAnswer) distance() time.Duration {
	if !a.isVouched() {
		return choice.Unknown
	}
	return a.took
}
