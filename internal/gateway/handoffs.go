package gateway

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/blame"
)

func (req *request) listHandOffs(*SeenParam) (api.HandOffs, error) {
	failures := req.node.FailedTurns()
	reply := api.HandOffs{HandOffs: []api.HandOff{}, Producers: []api.FailingMember{}, Gateways: []api.FailingMember{}, Interruptions: []api.Interruption{}}
	reply.SinceMs = uint64(max(req.startedAt.UnixMilli(), time.Now().Add(-blame.ShownFor).UnixMilli()))
	if len(failures) == blame.MaxFailures {
		reply.SinceMs = uint64(failures[0].At.UnixMilli())
	}
	for _, f := range slices.Backward(failures) {
		handOff := api.HandOff{
			TimeMs: uint64(f.At.UnixMilli()), Turn: describeTurn(f.Next), Producer: f.Producer.String(), Cause: blame.CauseName(f.Cause), Gateways: []string{},
			Unconfirmed: f.Unconfirmed, MissingSigners: f.Missing, Again: f.Again,
		}
		for _, gateway := range f.Gateways {
			handOff.Gateways = append(handOff.Gateways, gateway.String())
		}
		reply.HandOffs = append(reply.HandOffs, handOff)
	}
	for _, g := range slices.Backward(req.node.Interruptions()) {
		reply.Interruptions = append(reply.Interruptions, api.Interruption{BeganMs: uint64(g.Began.UnixMilli()), EndedMs: uint64(max(0, g.Ended.UnixMilli())), MissingSigners: g.Missing})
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
