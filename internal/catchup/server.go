package catchup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Serving must leave a signer the cores, disk and bandwidth to vote. And a peer that is replaying
// history must not delay one that a hand-off waits for, so each kind has a desk of its own.
const (
	// recentBlocks below the tip are served at the prompt desk.
	recentBlocks         = 4
	promptSlots          = 2
	promptBytesPerSecond = 256 << 20
	bulkSlots            = 2
	bulkBytesPerSecond   = 64 << 20
	// An answer is charged for its size, and for these besides.
	chargePerAnswerBytes = 16 << 10
	chargePerHeadBytes   = 2 << 10
)

// Serve answers a peer's call, whose first byte is from 0x40 to 0x4f.
func (s *Syncer) Serve(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	return s.server.serve(ctx, from, call)
}

type server struct {
	chain        *chain.Chain
	judge        *finality.Judge
	prompt, bulk *desk
	servedBytes  prometheus.Counter
	// lastBlock is shared by the many signers that want the same block in a hand-off.
	lastBlock atomic.Pointer[encodedBlock]
}

type encodedBlock struct {
	hash  ledger.Hash
	bytes []byte
}

func newServer(c *chain.Chain, judge *finality.Judge, servedBytes prometheus.Counter) *server {
	return &server{
		chain: c, judge: judge, servedBytes: servedBytes,
		prompt: newDesk(promptSlots, promptBytesPerSecond), bulk: newDesk(bulkSlots, bulkBytesPerSecond),
	}
}

func (s *server) serve(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	var r request
	if err := codec.Decode(call, &r); err != nil {
		return nil, err
	}
	if r.kind < kindHeads || r.kind > kindPiece {
		return nil, fmt.Errorf("requests of kind %#x are unknown here", r.kind)
	}
	desk, tip := s.prompt, s.chain.Tip().Height
	if old := r.height > 0 && r.height < tip-min(tip, recentBlocks); old || r.kind == kindPiece {
		desk = s.bulk
	}
	reply, err := desk.attend(ctx, from, func() ([]byte, int) { return s.answer(r) })
	s.servedBytes.Add(float64(len(reply)))
	return reply, err
}

// answer returns the reply, and how many heads it took. Whatever cannot be read is lacking.
func (s *server) answer(r request) (reply []byte, heads int) {
	switch r.kind {
	case kindHeads:
		if list := s.signedFrom(r.height, min(r.number, maxHeads), new(int)); len(list) > 0 {
			return codec.Encode(&list), len(list)
		}
	case kindTrace:
		if list := s.trace(r); len(list) > 0 {
			return codec.Encode(&list), len(list)
		}
	case kindBlock:
		return s.block(r), 0
	case kindOffers:
		var offers offerList
		for _, snapshot := range s.chain.Snapshots() {
			offers = append(offers, offer{snapshot.Height, snapshot.Pieces})
		}
		if len(offers) > 0 {
			return codec.Encode(&offers), 0
		}
	case kindPiece:
		reply, _ = s.chain.SnapshotPiece(r.height, uint32(min(r.number, math.MaxUint32)))
	}
	return reply, 0
}

// signedFrom returns up to count heads, while the bytes spent on a reply allow.
func (s *server) signedFrom(height, count uint64, spentBytes *int) (list signedList) {
	for i := uint64(0); i < count && *spentBytes < maxHeadsBytes; i++ {
		signed, err := s.chain.Signed(height + i)
		if err != nil {
			break
		}
		*spentBytes += len(codec.Encode(signed))
		list = append(list, *signed)
	}
	return list
}

// trace answers from the chain, a held block, or the heads kept of a rival.
func (s *server) trace(r request) (list headList) {
	if held := s.chain.Held(r.hash); held != nil {
		list = headList{held.Head}
	} else if hash, err := s.chain.HashAt(r.height); err != nil || hash != r.hash {
		rival := s.judge.RivalHeads(r.height, r.hash)
		return rival[max(0, len(rival)-maxHeads):]
	}
	var spentBytes int
	for height := r.height - uint64(len(list)); height >= max(r.number, 1) && len(list) < maxHeads; height-- {
		below := s.signedFrom(height, 1, &spentBytes)
		if len(below) == 0 {
			break
		}
		list = append(list, below[0].Head)
	}
	slices.Reverse(list)
	// The heads above save a node that is far behind a round trip for each later anchor.
	if hash, err := s.chain.HashAt(r.height); len(list) > 0 && err == nil && hash == r.hash {
		for _, above := range s.signedFrom(r.height+1, uint64(maxHeads-len(list)), &spentBytes) {
			list = append(list, above.Head)
		}
	}
	return list
}

func (s *server) block(r request) []byte {
	if last := s.lastBlock.Load(); last != nil && last.hash == r.hash {
		return last.bytes
	}
	var block *ledger.Block
	if hash, err := s.chain.HashAt(r.height); err == nil && hash == r.hash {
		block, _ = s.chain.Block(r.height)
	} else {
		block = s.chain.BlockByHash(r.hash)
	}
	if block == nil {
		return nil
	}
	bytes := codec.Append(make([]byte, 0, 4*usualHeadBytes+ledger.TransferBytes(block.Transfers)), block)
	if block.Height >= s.chain.Tip().Height {
		s.lastBlock.Store(&encodedBlock{r.hash, bytes})
	}
	return bytes
}

// A desk serves a few requests at a time, at a bounded rate. Peers take turns: each may have only
// as many requests in the common queue as there are slots, and keeps the rest in a queue of its own.
type desk struct {
	slots *semaphore.Weighted
	count int64 // of slots
	pace  *rate.Limiter

	mu     sync.Mutex
	queues map[ledger.Key]*peerQueue
}

type peerQueue struct {
	places   *semaphore.Weighted
	requests int // the mesh bounds them
}

func newDesk(slots int64, bytesPerSecond rate.Limit) *desk {
	return &desk{
		slots: semaphore.NewWeighted(slots), count: slots,
		pace: rate.NewLimiter(bytesPerSecond, burstBytes), queues: map[ledger.Key]*peerQueue{},
	}
}

// burstBytes lets a full block or a few pieces through without delay.
const burstBytes = peer.MaxReplyBytes / 4

func (d *desk) attend(ctx context.Context, from ledger.Key, answer func() (reply []byte, heads int)) ([]byte, error) {
	queue := d.join(from)
	defer d.leave(from, queue)
	for _, turn := range []*semaphore.Weighted{queue.places, d.slots} {
		if err := turn.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer turn.Release(1)
	}
	reply, heads := answer()
	for owed := len(reply) + chargePerAnswerBytes + heads*chargePerHeadBytes; owed > 0; owed -= burstBytes {
		if err := d.pace.WaitN(ctx, min(owed, burstBytes)); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func (d *desk) join(key ledger.Key) *peerQueue {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.queues[key] == nil {
		d.queues[key] = &peerQueue{places: semaphore.NewWeighted(d.count)}
	}
	d.queues[key].requests++
	return d.queues[key]
}

func (d *desk) leave(key ledger.Key, queue *peerQueue) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if queue.requests--; queue.requests == 0 {
		delete(d.queues, key)
	}
}
