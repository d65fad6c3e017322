package catchup

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A signer keeps a block's transfers until the listed gateways have taken custody of them. Otherwise
// all could drop them while the gateways were away.
const (
	// wantedCopies survives one gateway that lies or loses its disk.
	wantedCopies = 2
	// With less than 1/lowDiskShare of its disk free, a signer settles for one copy: a gateway that is gone for
	// good must not stop the chain.
	lowDiskShare = 10
	// custodyInterval is the time between a signer's questions.
	custodyInterval = 3 * time.Second
)

// custody is a gateway's claim about which blocks' transfers it keeps.
type custody struct {
	keepsAll bool // it means to keep all history
	chain.Span
}

// Code implements codec.Value.
func (k *custody) Code(c *codec.Codec) {
	c.Bool(&k.keepsAll)
	c.U64(&k.First)
	c.U64(&k.Last)
}

// custody returns this node's claim: what is in its archive. While a gap stalls the archive, it claims what is
// on its disk above the gap instead. Otherwise history that is lost for good would also fill the signers'
// disks.
func (s *Syncer) custody() *custody {
	if s.archive != nil && s.Gap().Len() == 0 {
		return &custody{true, chain.Span{First: 1, Last: s.archive.Through()}}
	}
	last := s.chain.Tip().Height // first, since a snapshot raises FirstBody before the tip
	return &custody{s.keepBodies, chain.Span{First: s.chain.FirstBody(), Last: last}}
}

// holdForGateways releases the bodies that enough gateways have.
func (s *Syncer) holdForGateways(ctx context.Context) error {
	for {
		s.releaseKept(ctx)
		if !wait.For(ctx, custodyInterval) {
			return nil
		}
	}
}

func (s *Syncer) releaseKept(ctx context.Context) {
	free, total := s.chain.DiskSpace()
	copies := wantedCopies
	if free < total/lowDiskShare {
		copies = 1
	}
	s.chain.Release(releasable(s.askCustody(ctx), s.chain.FirstBody(), copies))
}

// askCustody asks every listed gateway. One that does not answer counts as a keeper of all history that holds
// nothing. Its earlier answer is not reused, since it may have lost its disk since.
func (s *Syncer) askCustody(ctx context.Context) []custody {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var mu sync.Mutex
	var askers sync.WaitGroup
	answers := map[ledger.Key]custody{}
	for _, gateway := range s.chain.Tip().Settings.Gateways {
		askers.Go(func() {
			var answer custody
			reply, err := s.network.Call(ctx, gateway.Key, codec.Encode(&request{kind: kindCustody}), maxShortReplyBytes)
			if err != nil || codec.Decode(reply, &answer) != nil {
				answer = custody{keepsAll: true}
			}
			mu.Lock()
			defer mu.Unlock()
			answers[gateway.Key] = answer
		})
	}
	askers.Wait()
	return slices.Collect(maps.Values(answers))
}

// releasable returns the height below which all bodies from first on have so many copies, or as many
// as there are gateways that keep history.
func releasable(gateways []custody, first uint64, copies int) uint64 {
	var reaches []uint64
	for _, g := range gateways {
		switch {
		case !g.keepsAll:
		case g.First <= first:
			reaches = append(reaches, min(g.Last, math.MaxUint64-1)+1)
		default:
			reaches = append(reaches, 0) // its gap may be among this node's bodies
		}
	}
	if len(reaches) == 0 {
		return math.MaxUint64
	}
	slices.Sort(reaches)
	return reaches[max(0, len(reaches)-copies)]
}
