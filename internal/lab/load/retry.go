package load

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/lab/wan"
)

// shippedTimeout is how long the Go and TypeScript clients wait at a gateway, at first.
const shippedTimeout = 4 * time.Second

// waitQuery returns the query of a submission whose earlier waits came to nothing, and how much
// longer than usual its answer may take.
func (r *run) waitQuery(misses int) (query string, extra time.Duration) {
	if !r.ShippedRetries {
		// Just before answerTimeout, so that one stuck transfer does not hide the answers for the rest of its batch.
		return "?wait=confirmed&timeout=4800ms", 0
	}
	hold := shippedTimeout << min(misses/2, 2)
	return fmt.Sprintf("?wait=confirmed&timeout=%dms", hold.Milliseconds()), hold
}

// pause comes between two tries of one request, and reports false if ctx has ended. The shipped clients
// go round the gateways once before they pause.
func (r *run) pause(ctx context.Context, last history.Try, tries int) bool {
	if r.ShippedRetries && tries%len(r.gateways) != 0 {
		return ctx.Err() == nil
	}
	return r.sleepUntil(ctx, last.SentUs+retryGapUs)
}

// noteCutOff makes every wallet avoid a gateway that has said it is cut off, until its status says
// otherwise. The shipped clients must each find out for themselves.
func (r *run) noteCutOff(g *gateway, result api.Result) {
	if result.Reason == api.ReasonCutOff && !r.ShippedRetries {
		g.failed.Store(true)
	}
}

// regionOf spreads clients evenly, whichever gateway each prefers.
func regionOf(client string) string {
	return wan.Regions[int(crc32.ChecksumIEEE([]byte(client))%uint32(len(wan.Regions)))]
}

// travel takes as long as a request, or its answer, is on its way.
func (r *run) travel(c *caller, g *gateway) {
	if r.Regions && c != nil {
		time.Sleep(wan.RoundTrip(c.region, wan.Regions[g.index%len(wan.Regions)]) / 2)
	}
}
