package offers

import (
	"slices"

	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/ledger"
)

// Members that all run, and all answer the present signers, may still have no links to each other. A block needs a quorum with
// links to one producer, and a payment needs that producer and those signers to have links to gateways.

// links says which of those a switch puts at risk.
type links struct {
	signersToProducer, signersToGateway, producerToGateway bool
	newProducers                                           bool // a standing producer leaves

	// These are the members to rely on, as far as this signer reaches them. If it reaches none of a kind they may all be dead,
	// and must not hold up the change that mends the network. whoMustRun has already demanded one of a list that loses any.
	producers, gateways []ledger.Key
}

func (b *Book) linksFor(tip *ledger.Tip, change *ledger.Switch) links {
	now, next, connected := tip.Settings, change.Settings, b.Network.Connected()
	reliedOn := func(now, next ledger.Members) (keys []ledger.Key) {
		if !loses(now, next) { // nobody need have dialled one that is only added
			next = now
		}
		for _, m := range next {
			if slices.Contains(connected, m.Key) {
				keys = append(keys, m.Key)
			}
		}
		return keys
	}
	l := links{producers: reliedOn(now.Standing, next.Standing), gateways: reliedOn(now.Gateways, next.Gateways)}
	newProducers, newGateways := loses(now.Standing, next.Standing), loses(now.Gateways, next.Gateways)
	if len(l.producers) == 0 && !newProducers && slices.Contains(connected, tip.Producer) { // a bidder is making the blocks
		l.producers = []ledger.Key{tip.Producer}
	}
	l.newProducers, l.signersToProducer = newProducers, change.Signers != nil || newProducers
	l.signersToGateway = change.Signers != nil && len(l.gateways) > 0
	l.producerToGateway = (newProducers || newGateways) && len(l.gateways) > 0
	return l
}

func loses(now, next ledger.Members) bool {
	return slices.ContainsFunc(now, func(m ledger.Member) bool { return !next.Has(m.Key) })
}

func (l links) keys() []ledger.Key { return slices.Concat(l.producers, l.gateways) }

// suitSigner reports whether a signer has the links that it needs if the next blocks are one of these producers'.
func (l links) suitSigner(reach rollcall.Reach, producers ...ledger.Key) bool {
	return (!l.signersToProducer || len(producers) == 0 || reach.HasAny(producers...)) && (!l.signersToGateway || reach.HasGateway(l.gateways...))
}

func (l links) suitProducer(reach rollcall.Reach) bool {
	return !l.producerToGateway || reach.HasAny(l.gateways...)
}
