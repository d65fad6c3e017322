package load

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/lab/wan"
)

// A route is the order in which a wallet tries the gateways, and how far it has come.
type route struct {
	order gateways
	next  int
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

func (r route) home() *gateway { return r.order[0] }
func (r route) pick() *gateway { return r.order.pick(r.next) }

func (r route) after(tried *gateway) route { return route{r.order, slices.Index(r.order, tried) + 1} }

func (g *gateway) region() string { return wan.Regions[g.index%len(wan.Regions)] }

// regionOf spreads clients evenly, whichever gateway each prefers.
func regionOf(client string) string {
	return wan.Regions[int(crc32.ChecksumIEEE([]byte(client))%uint32(len(wan.Regions)))]
}

// distance is how long a request, or its answer, is on its way. home is the gateway that its wallet tries first, or nil.
func (r *run) distance(c *caller, home, to *gateway) time.Duration {
	switch {
	case r.Near && home != nil:
		return wan.RoundTrip(home.region(), to.region()) / 2
	case r.Regions && c != nil:
		return wan.RoundTrip(c.region, to.region()) / 2
	}
	return 0
}
