package liar

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A mute signer looks alive and does no work. It keeps its links and sends its status, so it is sent parcels
// and asked for blocks, which a dead one is not. It passes on no parcel, casts no vote, reports no progress and
// answers no call. And it asks again for every parcel that it gets, to spend the others' uplinks and resends.

// With one of these tactics, a mute signer does pass on some of its parcels.
const (
	choosy = "choosy"  // to every second signer only
	atSeal = "at_seal" // until the seal is near, when there is no time left to make up for them
)

// With the tactic greedy, a mute signer also fetches each proposed block from its producer, greedyCopies times.
// With leech, it fetches the last signed block leechCopies times from each signer that is heavier than the average.
// With ambush, it does that to the producer too, once a block that is still unsigned would have lifted the producer's ration.
const (
	greedy       = "greedy"
	leech        = "leech"
	ambush       = "ambush"
	greedyCopies = 4
	leechCopies  = 8
	ambushAfter  = time.Second
)

// sealIsNear is how long before a block is due that the tactic atSeal turns mute.
const sealIsNear = 300 * time.Millisecond

// mutes reports whether the frame is to be dropped.
func (l *Liar) mutes(to ledger.Key, frame []byte) bool {
	lie := l.lie("mute_signers")
	if lie == nil || frame[0] == statusFrame || relay.IsAsk(frame) {
		return false
	}
	switch parcel, err := relay.ParseParcel(frame); {
	case err != nil:
		l.count(lie, "messages_withheld")
	case l.serves(lie.Tactic, to, parcel.Stream.Height):
		return false
	default:
		l.count(lie, "chunks_dropped")
	}
	return true
}

func (l *Liar) serves(tactic string, to ledger.Key, height uint64) bool {
	tip := l.chain().Tip()
	i, signer := tip.Signers.Index(to)
	due := tip.Time().Add(time.Duration(height-tip.Height) * tip.BlockInterval())
	return tactic == choosy && signer && i%2 == 0 || tactic == atSeal && time.Until(due) > sealIsNear
}

// wasteResends asks the sender of a parcel for that parcel, and may answer a proposal by fetching blocks.
func (l *Liar) wasteResends(from ledger.Key, frame []byte) {
	lie := l.lie("mute_signers")
	if lie == nil {
		return
	}
	if parcel, err := relay.ParseParcel(frame); err == nil {
		l.network.Send(from, peer.Bulk, relay.AskFrame(parcel.Stream, parcel.Index))
		l.count(lie, "needless_asks")
	} else if p := decode[tenure.Proposal](proposalFrame, frame); p != nil {
		if lie.Tactic == greedy {
			l.wasteFetches(lie, from, &p.Head, greedyCopies)
		}
		tip := l.chain().Tip()
		if lie.Tactic == ambush {
			time.AfterFunc(ambushAfter, func() { l.wasteFetches(lie, from, &tip.Head, leechCopies) })
		}
		for _, signer := range tip.Signers.Signers {
			if (lie.Tactic == leech || lie.Tactic == ambush) && signer.Weight > tip.Signers.Total()/uint64(len(tip.Signers.Signers)) {
				l.wasteFetches(lie, signer.Key, &tip.Head, leechCopies)
			}
		}
	}
}

func (l *Liar) wasteFetches(lie *Lie, from ledger.Key, head *ledger.Head, copies int) {
	for range copies {
		go l.wasteFetch(lie, from, head)
	}
}

func (l *Liar) wasteFetch(lie *Lie, from ledger.Key, head *ledger.Head) {
	ctx, cancel := context.WithTimeout(context.Background(), l.chain().Tip().BlockInterval())
	defer cancel()
	for run := uint64(0); run*ledger.RunTransfers < uint64(head.Count) && ctx.Err() == nil; run++ {
		_, _ = l.network.Call(ctx, from, catchup.CallForRun(head, run), peer.MaxReplyBytes) // it has no use for the answer
		l.count(lie, "needless_fetches")
	}
}

// sitsOnCall keeps a caller waiting for as long as it will, and reports whether it did.
func (l *Liar) sitsOnCall(ctx context.Context) bool {
	lie := l.lie("mute_signers")
	if lie != nil {
		l.count(lie, "calls_unanswered")
		<-ctx.Done()
	}
	return lie != nil
}
