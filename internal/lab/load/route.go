package load

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/lab/wan"
)

// A route is the order in which a wallet tries the gateways, and how far it has come.
type route struct {
	order gateways
	next  int
	tries int // that have left the errand open

	// With Config.ShippedRetries the wallet chooses, and the order only names its home.
	wallet *wallet
	lap    []int
	at     *gateway
	outage choice.Outage

	unvouched, silent int // of the gateways of this lap
}

// newRoutes returns the route that begins at each of the first gateways, or of all if homes is 0. A wallet that is near its
// first tries the nearest next.
func newRoutes(all gateways, near bool, homes int) (routes []route) {
	homes = cmp.Or(homes, len(all))
	for i, home := range all[:homes] {
		order := slices.Concat(all[i:homes], all[:i], all[homes:])
		if near {
			slices.SortStableFunc(order, func(a, b *gateway) int {
				return cmp.Compare(wan.RoundTrip(home.region(), a.region()), wan.RoundTrip(home.region(), b.region()))
			})
		}
		routes = append(routes, route{order: order})
	}
	return routes
}

func (r *run) routeFrom(via int) route { return r.routes[via%len(r.routes)] }

// routeOf returns the route with which an owner's errand begins.
func (r *run) routeOf(o owner) route {
	way := r.routeFrom(o.via)
	if r.ShippedRetries && len(r.gateways) > 1 {
		way.wallet = &wallet{run: r, owner: o, home: way.home(), region: r.regionOf(r.caller(o.client), way.home())}
		way.at = way.wallet.preferred()
	}
	return way
}

func (r route) home() *gateway { return r.order[0] }

func (r route) pick() *gateway {
	if r.wallet != nil {
		return r.at
	}
	return r.order.pick(r.next)
}

// after returns the route on from a try that has left its errand open.
func (r route) after(try *history.Try) route {
	if r.wallet != nil {
		r.lap, r.at = r.wallet.leave(r.lap, try)
	} else {
		r.next = 1 + slices.IndexFunc(r.order, func(g *gateway) bool { return g.index == try.Via })
	}
	return r
}

func (r route) mayHedge(e errand) bool {
	if r.wallet == nil {
		return false
	} else if s, isPayment := e.(*submission); isPayment {
		return s.misses == 0
	}
	return r.tries < len(r.order) && !r.wallet.wasLate.Load() && !r.outage.HasRested()
}

// withWallet has the wallet prefer the route's gateway. A payment takes it along so, and a read only by noteEnd.
func (r route) withWallet() route {
	if r.wallet != nil {
		r.wallet.prefer(r.at.index)
	}
	return r
}

// noteEnd has a wallet prefer the gateway that has answered after others failed, unless they all did for want of a quorum.
func (r route) noteEnd(try *history.Try) {
	if r.wallet != nil && r.lap != nil && !r.outage.HasRested() {
		r.wallet.prefer(try.Via)
	}
}

func (g *gateway) region() string { return wan.Regions[g.index%len(wan.Regions)] }

// regionOf spreads clients evenly, whichever gateway each prefers.
func regionOf(client string) string {
	return wan.Regions[int(crc32.ChecksumIEEE([]byte(client))%uint32(len(wan.Regions)))]
}

// distance is how long a request, or its answer, is on its way. home is the gateway that its wallet tries first, or nil.
func (r *run) distance(c *caller, home, to *gateway) time.Duration {
	if from := r.regionOf(c, home); from != "" {
		return wan.RoundTrip(from, to.region()) / 2
	}
	return 0
}

// regionOf says where a wallet is, if the load plays its distance.
func (r *run) regionOf(c *caller, home *gateway) string {
	switch {
	case r.Near && home != nil:
		return home.region()
	case r.Regions && c != nil:
		return c.region
	}
	return ""
}
