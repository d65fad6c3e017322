package gateway

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/blame"
)

func (req *request) listHandOffs(*SeenParam) (api.HandOffs, error) {
	failures := req.node.FailedTurns()
	reply := api.HandOffs{HandOffs: []api.HandOff{}, Producers: []api.FailingMember{}, Gateways: []api.FailingMember{}}
	reply.SinceMs = uint64(max(req.startedAt.UnixMilli(), time.Now().Add(-blame.ShownFor).UnixMilli()))
	if len(failures) == blame.MaxFailures {
		reply.SinceMs = uint64(failures[0].At.UnixMilli())
	}
	for _, f := range slices.Backward(failures) {
		handOff := api.HandOff{
			TimeMs: uint64(f.At.UnixMilli()), Turn: describeTurn(f.Next), Producer: f.Producer.String(), Cause: blame.CauseName(f.Cause), Gateways: []string{},
			Unconfirmed: f.Unconfirmed, MissingSigners: f.Missing,
		}
		for _, gateway := range f.Gateways {
			handOff.Gateways = append(handOff.Gateways, gateway.String())
		}
		reply.HandOffs = append(reply.HandOffs, handOff)
	}
	summary := blame.Summarize(failures)
	for _, p := range summary.Producers {
		reply.Producers = append(reply.Producers, api.FailingMember{Key: p.Key.String(), Turns: p.Turns, Suspect: p.Suspect})
	}
	for _, g := range summary.Gateways {
		reply.Gateways = append(reply.Gateways, api.FailingMember{Key: g.Key.String(), Turns: g.Turns, Suspect: g.Suspect})
	}
	return reply, nil
}
