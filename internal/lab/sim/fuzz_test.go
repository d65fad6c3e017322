package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
)

// newEavesdropped returns a small network in the middle of signing, and all that it has said.
func newEavesdropped() *world {
	d, c := newDice(1), &cast{interval: 300 * time.Millisecond}
	c.addSet(c.addMany(d, tenure.Signer, 4), equal(4))
	producers := c.addMany(d, tenure.Producer, 2)
	c.liars = c.members[0].alone() | producers[0].alone()
	w := newWorld(d, c, nil)
	for _, n := range w.nodes {
		n.start()
	}
	w.runUntil(calmLimit, func() bool { return w.nodes[1].disk.record.Lock != nil && w.nodes[1].disk.record.Lock.Height == 2 })
	return w
}

// The frame comes from a lying signer or from the acting producer, and goes to every node.
func FuzzNoFrameBreaksAPromise(f *testing.F) {
	w := newEavesdropped()
	samples := map[traffic]int{}
	for _, message := range append(w.plot.overheard, w.nodes[0].frame(w.members[1]), w.forgeStatus(w.nodes[1].disk.tip(), everyone, w.liars),
		w.nodes[1].disk.record.Lock,
		&tenure.Heartbeat{Turn: w.nodes[1].state.Mandate.Turn, Resigned: true},
		&tenure.Proposal{Mandate: *w.nodes[1].state.Mandate, Head: w.oracle.chain[1].Head, Pledged: w.nodes[1].disk.record.Lock},
	) {
		kind := traffic(tenure.Encode(message)[0])<<8 | trafficOf(message)
		if samples[kind]++; samples[kind] <= 3 {
			f.Add(tenure.Encode(message), false)
			f.Add(tenure.Encode(message), true)
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte, fromProducer bool) {
		message, err := tenure.Decode(frame)
		if err != nil {
			return
		}
		require.True(t, bytes.Equal(frame, tenure.Encode(message)), "a message has two encodings")

		w := newEavesdropped()
		liar := w.members[0]
		if fromProducer {
			liar = w.members[4]
		}
		for _, n := range w.nodes {
			if n.member != liar {
				n.post(0, tenure.Received{From: liar.key, Message: message})
			}
		}
		w.calm()
		require.Nil(t, w.violation)
	})
}
