package liar

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// The tactics of bad_stripes. The producer's blocks are good, and it serves them to whoever fetches them whole.
const (
	twoVersions = "equivocate" // every second signer gets its parcel of another chunk
	miscode     = "miscode"    // the pieces lie under the signed root, but are no codeword
	starve      = "starve"     // every second signer gets no parcel
	swamp       = "swamp"      // the heaviest signers also get parcels of three full blocks of junk, to pass on
)

// forgeryAudience is how many peers a lying signer sends each forgery that it invents.
const forgeryAudience = 4

// A falseStripe goes out in place of one of the host's stripes.
type falseStripe struct {
	honest relay.Head
	stripe relay.Stripe
}

// spoilStripe returns what a producer sends in place of a frame, or nil if it sends nothing.
func (l *Liar) spoilStripe(frame []byte) []byte {
	lie := l.lie("bad_stripes")
	if lie == nil {
		return frame
	}
	p, err := relay.ParseParcel(frame)
	signers := l.chain().Tip().Signers
	if err == nil && lie.Tactic == swamp {
		l.swamp(lie, signers, p.Stream)
		return frame
	}
	if err != nil || p.Signers != signers.Hash() || lie.Tactic != miscode && p.Owner%2 == 1 {
		return frame
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.did(lie, "parcels_spoilt")
	if lie.Tactic == starve {
		return nil
	}
	made := &l.producer.falseStripe
	if made.honest != p.Head {
		made.honest, made.stripe = p.Head, relay.CodeOf(signers).Stripe(p.Stream, p.Index, make([]byte, p.ChunkBytes))
		if lie.Tactic == miscode {
			made.stripe[p.Owner].Pieces[0] ^= 1
		}
		made.stripe.Sign(l.chainID(), l.Key)
	}
	return made.stripe[p.Owner].Frame()
}

// swamp sends junk once for each stream, as the last chunks of the next. Only the heaviest signers get it, up to half
// of the weight. So the producer's uplink is spent where it fills most of theirs.
func (l *Liar) swamp(lie *Lie, signers *ledger.SignerSet, id relay.Stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if id.Height++; l.producer.swamped == id {
		return
	}
	l.producer.swamped = id
	victims := slices.SortedFunc(slices.Values(signers.Signers), func(a, b ledger.Signer) int { return cmp.Compare(b.Weight, a.Weight) })
	code := relay.CodeOf(signers)
	junk := code.Stripe(id, 0, make([]byte, code.MaxChunkBytes()))
	for i := range 3 * int(l.chain().Tip().Settings.MaxBlockBytes) / code.MaxChunkBytes() {
		junk[0].Index = uint32(relay.MaxChunks - 1 - i)
		junk.Sign(l.chainID(), l.Key)
		for next, weight := 0, uint64(0); weight < signers.Total()/2; next++ {
			owner, _ := signers.Index(victims[next].Key)
			l.network.Send(victims[next].Key, peer.Bulk, junk[owner].Frame())
			l.did(lie, "parcels_spoilt")
			weight += victims[next].Weight
		}
	}
}

// tampered returns the frame of a parcel whose pieces are not those that the producer signed.
func tampered(p relay.Parcel) []byte {
	if p.Pieces = bytes.Clone(p.Pieces); len(p.Pieces) > 0 {
		p.Pieces[0] ^= 1
	}
	return p.Frame()
}

// preempt has a lying signer send a few peers a forgery of the parcel that they will want from it next.
// Only parcels from a producer set it off, or liars would set each other off.
func (l *Liar) preempt(lie *Lie, from ledger.Key, p relay.Parcel) {
	if l.isSigner(from) {
		return
	}
	p.Index++
	frame, peers := p.Frame(), l.network.Connected()
	for range min(forgeryAudience, len(peers)) {
		l.network.Send(peers[rand.N(len(peers))], peer.Bulk, frame)
		l.count(lie, "bad_chunks")
	}
}

func (l *Liar) isSigner(key ledger.Key) bool {
	_, ok := l.chain().Tip().Signers.Index(key)
	return ok
}
