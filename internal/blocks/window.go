package blocks

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A backlog may be more than signers can check in time, and a block that ends its turn helps
// nobody. So signers report their progress through a stream, and the producer stays within a window
// of what a quorum has checked. A block then holds as much as the signers can take, whatever
// machines they are. The window widens by half of what has been checked, so a long round trip does
// not cap the rate, and what is left at the seal is the resting window and half an interval's work.
const (
	progressStep  = 2 * ledger.BatchSize // transfers between two reports
	minWindow     = 2 * progressStep
	restingWindow = 12 * progressStep // holds the backlog of a hand-off at peak load

	// The window opens while blocks are signed quickly, and closes when they come near the time
	// that signers allow a proposal.
	quickSigning = 1100 * time.Millisecond
	slowSigning  = 1500 * time.Millisecond
	// A block that took longer than this sat out a fault, and says nothing about the signers' speed.
	stalledSigning = 8 * time.Second
)

// Progress is a signer's word for how many of a stream's transfers it has checked. A liar gains
// nothing by it: the producer goes by a quorum.
type Progress struct {
	Stream  relay.Stream
	Checked uint32
}

// Code implements codec.Value.
func (p *Progress) Code(c *codec.Codec) {
	p.Stream.Code(c)
	c.U32(&p.Checked)
}

// window is the producer's side of this flow control.
type window struct {
	size    int
	stream  relay.Stream
	checked map[ledger.Key]int // by signer
	stuckAt time.Time
	stuckBy ledger.Key // since the last block
}

func newWindow() window { return window{size: restingWindow, checked: map[ledger.Key]int{}} }

// hear takes a report from a signer.
func (w *window) hear(signer ledger.Key, p Progress) {
	if p.Stream == w.stream {
		w.checked[signer] = max(w.checked[signer], int(p.Checked))
	}
}

// limit is how many transfers a stream may have carried by now.
func (w *window) limit(stream relay.Stream, signers *ledger.SignerSet) int {
	if stream != w.stream {
		w.stream = stream
		clear(w.checked)
	}
	if len(w.checked) == 0 {
		return w.size
	}
	furthestFirst := slices.SortedFunc(slices.Values(signers.Signers), func(a, b ledger.Signer) int {
		return cmp.Compare(w.checked[b.Key], w.checked[a.Key])
	})
	var weight uint64
	for _, signer := range furthestFirst {
		weight += signer.Weight
		if signers.IsQuorum(weight) {
			return w.checked[signer.Key]*3/2 + w.size
		}
	}
	return w.size
}

// signed resizes the window by how long a block took to be signed, whoever made it.
func (w *window) signed(transfers int, took time.Duration) {
	w.stuckBy = ledger.Key{}
	switch {
	case took <= quickSigning:
		w.size = max(min(2*w.size, restingWindow), transfers/2, w.size*7/8) // one small block says nothing against the signers
	case took > slowSigning && took < stalledSigning && transfers > w.size/2:
		w.shrink()
	}
}

// stuck shrinks the window after a turn that could not get its block signed. One failure counts once: several
// mandates come together when a partition heals, and a liar may fail again and again on purpose.
func (w *window) stuck(producer ledger.Key, now time.Time) {
	if producer != w.stuckBy && now.Sub(w.stuckAt) > slowSigning {
		w.stuckBy, w.stuckAt = producer, now
		w.shrink()
	}
}

// narrowed reports whether signers have lately been too slow.
func (w *window) narrowed() bool { return w.size < restingWindow }

func (w *window) shrink() { w.size = max(w.size/2, minWindow) }
