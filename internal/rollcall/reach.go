package rollcall

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// maxAskedLinks is more than the settings can list producers and gateways.
const maxAskedLinks = 512

// Reach is what a node says of its links. The zero value is that of a release that does not say, and counts as having every link.
type Reach struct {
	NoGateway bool // it is a signer with a link to none of the listed gateways

	told   bool // which of the asked keys it has links to
	linked []ledger.Key
}

// HasAny reports whether the node has a link to one of some keys, all of which it was asked about.
func (r Reach) HasAny(keys ...ledger.Key) bool {
	return !r.told || slices.ContainsFunc(keys, func(key ledger.Key) bool { return slices.Contains(r.linked, key) })
}

// HasGateway is HasAny for gateways, of which an earlier release says only whether it has a listed one.
func (r Reach) HasGateway(keys ...ledger.Key) bool {
	return r.HasAny(keys...) && (r.told || !r.NoGateway)
}

type keyList []ledger.Key

// Code implements codec.Value.
func (l *keyList) Code(c *codec.Codec) { codec.List(c, (*[]ledger.Key)(l), maxAskedLinks) }

// AskReach asks a peer which of some keys it has links to.
func AskReach(ctx context.Context, network Caller, key ledger.Key, about []ledger.Key) Reach {
	asked := keyList(about[:min(len(about), maxAskedLinks)])
	reply, _ := network.Call(ctx, key, codec.Append([]byte{frames.CallReach}, &asked), maxReportBytes) // it may not know the call
	return readReach(reply, asked)
}

// AskReach is the function of that name, for a member that may be this node.
func (r *Roll) AskReach(ctx context.Context, key ledger.Key, about []ledger.Key) Reach {
	if key == r.Self {
		return readReach(r.reachOf(about), about)
	}
	return AskReach(ctx, r.Network, key, about)
}

func readReach(reply []byte, asked []ledger.Key) Reach {
	reach := Reach{NoGateway: len(reply) > 0 && reply[0] == 1, told: len(asked) > 0 && len(reply) == 1+len(asked)}
	for i, key := range asked {
		if reach.told && reply[1+i] == 1 {
			reach.linked = append(reach.linked, key)
		}
	}
	return reach
}

func (r *Roll) serveReach(request []byte) []byte {
	var asked keyList
	if codec.Decode(request, &asked) != nil { // an earlier release asks about no keys, and takes only the first byte
		asked = nil
	}
	return r.reachOf(asked)
}

func (r *Roll) reachOf(asked []ledger.Key) []byte {
	reply, connected := make([]byte, 1+len(asked)), map[ledger.Key]bool{}
	if r.Condition().NoGateway {
		reply[0] = 1
	}
	for _, key := range r.Network.Connected() {
		connected[key] = true
	}
	for i, key := range asked {
		if connected[key] {
			reply[1+i] = 1
		}
	}
	return reply
}

// FindUnlinked marks the signers that have answered a Call, and have a link to none of the producers that have.
func (r *Roll) FindUnlinked(ctx context.Context, signers, producers []Member) {
	ctx, cancel := context.WithTimeout(ctx, Patience/3)
	defer cancel()
	var running []ledger.Key
	for _, p := range producers {
		if p.Condition != nil {
			running = append(running, p.Key)
		}
	}
	var calls sync.WaitGroup
	for i := range signers {
		if s := &signers[i]; s.Condition != nil && len(running) > 0 {
			calls.Go(func() { s.NoProducer = !r.AskReach(ctx, s.Key, running).HasAny(running...) })
		}
	}
	calls.Wait()
}
