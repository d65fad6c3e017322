package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

type mute struct{ *node }

func (mute) Send(ledger.Key, peer.Lane, []byte) {}

// newVictim returns a relay that is a signer, a feeder and a subscriber at once, so that every frame means something to it.
func (w *network) newVictim(maxStreamBytes int, deliver func(Stream, uint32, []byte)) *Relay {
	return New(Config{
		Key: w.nodes[0].private, Network: mute{w.nodes[0]}, Deliver: deliver, MaxStreamBytes: func() int { return maxStreamBytes },
		Feeders: func() []ledger.Key { return []ledger.Key{w.nodes[1].key} }, FeedsFirst: func(key ledger.Key) bool { return key[0]%2 == 0 },
	})
}

func FuzzReceive(f *testing.F) {
	w := newNetwork(f, shape{signers: 2, gigabits: 10})
	stripe := w.producer.signed(firstStream, 0, []byte("chunk"))
	f.Add(stripe[0].Frame(), stripe[1].Frame())
	f.Add([]byte{kindSubscribe}, codec.Encode(&wholeChunk{stripe[0].Head, []byte("chunk")}))
	f.Add(stripe[0].Frame(), codec.Encode(&ask{stream: firstStream, indexes: []index{0, 7}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if parcel, err := ParseParcel(first); err == nil {
			require.Equal(t, first, parcel.Frame())
		}
		r := w.newVictim(100, func(_ Stream, _ uint32, chunk []byte) { require.Equal(t, "chunk", string(chunk)) })
		r.Receive(w.producer.key, first)
		r.Follow(firstTurn, w.producer.key, w.signers, 0)
		r.step()
		r.Receive(w.nodes[1].key, first)
		r.Receive(w.nodes[1].key, second)
		r.step()
		r.askForOverdue(time.Now().Add(overdueAfter))
	})
}

// FuzzAProducerThatSignsAnything goes where FuzzReceive cannot, which has no key: it plays a whole script of signed
// stripes, whole chunks and asks, among changes of turn, tip and signers.
func FuzzAProducerThatSignsAnything(f *testing.F) {
	w := newNetwork(f, shape{signers: 8, gateways: 2, gigabits: 10})
	sets := []*ledger.SignerSet{w.signers, {Signers: w.signers.Signers[:3]}, {Signers: w.signers.Signers[1:]}}
	f.Add(bytes.Repeat([]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, 9))
	f.Add([]byte{0, 1, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 50, 0, 1, 255, 0, 2, 9, 1, 0, 50, 0, 3})
	f.Fuzz(func(t *testing.T, script []byte) {
		next := func() (b int) {
			if len(script) > 0 {
				b, script = int(script[0]), script[1:]
			}
			return b
		}
		const maxBytes = 600
		delivered := map[*stream]uint32{}
		var r *Relay
		r = w.newVictim(maxBytes, func(id Stream, index uint32, chunk []byte) {
			require.Equal(t, delivered[r.streams[id]], index)
			require.Equal(t, bytes.Repeat([]byte{byte(id.Height + uint64(index))}, len(chunk)), chunk)
			delivered[r.streams[id]]++
		})
		for steps := 0; len(script) > 0 && steps < 60; steps++ {
			id := Stream{ledger.Turn{Work: ledger.WorkOf(uint64(1 + next()%2))}, uint64(next()%7) - 1}
			from, i := w.nodes[len(w.nodes)-1-next()%len(w.nodes)].key, []uint32{0, 1, 2, 3, MaxChunks - 1}[next()%5]
			set, chunk := sets[next()%len(sets)], bytes.Repeat([]byte{byte(id.Height + uint64(i))}, 1+next())
			stripe := CodeOf(set).Stripe(id, i, chunk)
			switch next() % 8 {
			case 1:
				stripe[next()%len(stripe)].Pieces[next()%pieceGrainBytes] ^= 1
			case 2:
				stripe[0].ChunkBytes -= uint32(next())
			case 3:
				stripe[next()%len(stripe)].Pieces = make([]byte, next())
			}
			stripe.Sign(ledger.Hash{}, w.producer.private)
			switch next() % 7 {
			case 0:
				r.Follow(id.Turn, w.producer.key, set, id.Height%4)
			case 1:
				for _, owner := range (ledger.Bitmap{byte(next())}).Indexes() {
					r.Receive(w.producer.key, stripe[owner%len(stripe)].Frame())
					r.Receive(set.Signers[owner%len(stripe)].Key, stripe[owner%len(stripe)].Frame())
				}
			case 2:
				stripe[0].Owner = uint32(next()%12) - 1
				r.Receive(from, stripe[0].Frame())
			case 3:
				r.Receive(from, codec.Encode(&wholeChunk{stripe[0].Head, chunk}))
			case 4:
				r.Receive(from, codec.Encode(&ask{id, []index{index(i), index(i)}}))
			case 5:
				r.Expect(id, uint32(next())<<(next()%32))
			default:
				r.Receive(from, []byte{kindSubscribe})
			}
			r.step()
			r.askForOverdue(time.Now().Add(time.Duration(steps) * time.Second))
			require.LessOrEqual(t, len(r.streams), heightsAhead)
			require.LessOrEqual(t, len(r.subscribers), maxSubscribers)
			for _, s := range r.streams {
				require.LessOrEqual(t, s.chunkBytes, maxBytes)
			}
		}
	})
}
