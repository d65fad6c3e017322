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

// FuzzAProducerThatSignsAnything goes where FuzzReceive cannot, which has no key and gives one frame: it plays
// a whole script of signed chunks, trees and asks, among changes of turn and tip.
func FuzzAProducerThatSignsAnything(f *testing.F) {
	w := newNetwork(f, shape{signers: 9, followers: 2, gigabits: 10})
	f.Add(bytes.Repeat([]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, 9))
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
		r = New(Config{Key: w.nodes[0].private, Network: mute{w.nodes[0]}, MaxStreamBytes: func() int { return maxBytes }, Deliver: func(id Stream, index uint32, payload []byte) {
			require.Equal(t, delivered[r.streams[id.Height]], index)
			require.Equal(t, bytes.Repeat([]byte{byte(id.Height + uint64(index))}, len(payload)), payload)
			delivered[r.streams[id.Height]]++
		}})
		route := func() *Route {
			made := &Route{Signers: bytes.Repeat([]byte{byte(next())}, next()%4)}
			for range next() % 3 {
				made.Followers = append(made.Followers, w.nodes[next()%len(w.nodes)].key)
			}
			return made
		}
		for steps := 0; len(script) > 0 && steps < 60; steps++ {
			id := Stream{ledger.Turn{Work: ledger.WorkOf(uint64(1 + next()%2))}, uint64(next()%7) - 1}
			from, i := w.nodes[len(w.nodes)-1-next()%len(w.nodes)].key, []uint32{0, 1, 2, 3, MaxChunks - 1}[next()%5]
			payload := string(bytes.Repeat([]byte{byte(id.Height + uint64(i))}, next()))
			switch next() % 7 {
			case 0:
				r.Follow(id.Turn, w.producer.key, w.signers, id.Height%4)
			case 1:
				r.Receive(from, w.producer.signed(id, i, payload, nil))
			case 2:
				r.Receive(from, w.producer.signed(id, i, payload, route()))
			case 3:
				r.Receive(from, w.producer.routed(w.producer.signed(id, i, payload, nil), deepTree{{uint32(next()%3) - 1, *route()}, {uint32(next()), *route()}}))
			case 4:
				r.Receive(from, codec.Encode(&ask{id, []index{index(i), index(i)}}))
			case 5:
				r.Expect(id, uint32(next())<<(next()%32))
			default:
				r.Receive(from, w.nodes[1].signed(id, i, "forged", nil))
			}
			r.admitEarly()
			r.deliver()
			r.repair(time.Now().Add(time.Duration(steps) * time.Second))
			require.LessOrEqual(t, len(r.streams), heightsAhead)
			for _, s := range r.streams {
				require.LessOrEqual(t, s.payloadBytes, maxBytes)
			}
		}
	})
}
