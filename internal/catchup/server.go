package catchup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer/fair"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Serving must leave a signer the cores, disk and bandwidth to vote. And a peer that is replaying
// history must not delay one that a hand-off waits for, so each kind has a queue of its own.
const (
	// recentBlocks below the tip are served from the prompt queue.
	recentBlocks         = 4
	promptSlots          = 2
	promptBytesPerSecond = 256 << 20
	bulkSlots            = 2
	bulkBytesPerSecond   = 64 << 20
	archiveSlots         = 16 // most of them are waiting for the bucket
	// An answer is charged for its size, and for these besides.
	chargePerAnswerBytes = 16 << 10
	chargePerHeadBytes   = 2 << 10
	chargePerLinkBytes   = 256 * chargePerHeadBytes // making one reads the hashes of a few segments of heads
	// However little of a piece is sent, all of it is read and checked.
	leastPerPieceBytes = accounts.PieceBytes / 2
)

// Serve answers a peer's call, whose first byte is from 0x40 to 0x4f.
func (s *Syncer) Serve(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	var r request
	if err := codec.Decode(call, &r); err == nil && r.kind == kindCustody {
		return codec.Encode(s.custody(r.height)), nil
	} else if err == nil && r.kind == kindAudit {
		return s.serveAudit(ctx, from, r)
	} else if err == nil && s.onlyArchived(r) {
		return s.serveArchived(ctx, from, r)
	}
	if r.kind == kindMandate { // the tip may have gone on to a later turn
		if reply, _ := s.serveBackup(ctx, from, r); len(reply) > 0 {
			return reply, nil
		}
	}
	reply, err := s.server.serve(ctx, from, call)
	if len(reply) == 0 && err == nil {
		reply, err = s.serveBackup(ctx, from, r)
	}
	if len(reply) == 0 && err == nil && (r.kind == kindTrace || r.kind == kindLink) && s.mayHaveLost(r.height, r.hash) {
		return nil, errMayHaveLost
	}
	return reply, err
}

type server struct {
	chain        *chain.Chain
	tracker      *finality.Tracker
	prompt, bulk *servingQueue
	servedBytes  prometheus.Counter
}

func newServer(c *chain.Chain, tracker *finality.Tracker, servedBytes prometheus.Counter) *server {
	return &server{
		chain: c, tracker: tracker, servedBytes: servedBytes,
		prompt: newServingQueue(promptSlots, promptBytesPerSecond),
		bulk:   newServingQueue(bulkSlots, bulkBytesPerSecond),
	}
}

func (s *server) serve(ctx context.Context, from ledger.Key, call []byte) ([]byte, error) {
	var r request
	if err := codec.Decode(call, &r); err != nil {
		return nil, err
	}
	if r.kind < kindHeads || r.kind > kindSwitch {
		return nil, fmt.Errorf("requests of kind %#x are unknown here", r.kind)
	}
	queue := s.prompt
	if s.reachesBack(r) {
		queue = s.bulk
	}
	reply, err := queue.serve(ctx, from, func() ([]byte, int) { return s.answer(r, &queue.runs) })
	s.servedBytes.Add(float64(len(reply)))
	return reply, err
}

// reachesBack reports whether a request goes further back than a hand-off can need, and so belongs in the bulk
// queue.
func (s *server) reachesBack(r request) bool {
	lowest := r.height
	switch {
	case r.kind == kindPiece, r.kind == kindLinks, r.kind == kindLink, r.kind == kindHashes, r.kind == kindSwitch:
		return true
	case r.kind == kindOffers, r.kind == kindMandate:
		return false
	case r.kind == kindTrace:
		lowest = min(r.height, r.number)
	}
	return s.chain.Tip().Height > max(lowest, lowest+recentBlocks)
}

// answer returns the reply, and what to charge for it besides its size. Whatever cannot be read is lacking.
func (s *server) answer(r request, runs *runCache) (reply []byte, chargedBytes int) {
	switch r.kind {
	case kindHeads:
		if list := s.signedFrom(r.height, min(r.number, maxHeads), new(int)); len(list) > 0 {
			return codec.Encode(&list), len(list) * chargePerHeadBytes
		}
	case kindTrace:
		if list := s.trace(r); len(list) > 0 {
			return codec.Encode(&list), len(list) * chargePerHeadBytes
		}
	case kindLinks:
		if list := linkList(s.tracker.Links(r.height, maxHeads, maxHeadsBytes)); len(list) > 0 {
			return codec.Encode(&list), len(list) * chargePerHeadBytes
		}
	case kindLink:
		if link := s.link(r); link != nil {
			return codec.Encode(link), chargePerLinkBytes
		}
		return nil, chargePerLinkBytes
	case kindHashes:
		if hashes, path, err := s.chain.Tile(r.number, r.height); err == nil {
			reply = codec.Encode(&tile{hashes, path})
		}
		return reply, chargePerLinkBytes
	case kindRun:
		return runs.reply(r, func() *ledger.Block { return s.block(r) })
	case kindOffers:
		return encodeOffers(s.chain.Snapshots()), 0
	case kindSwitch:
		return s.switchBlock(r.number), chargePerHeadBytes
	case kindMandate:
		if mandate := s.chain.Tip().Tenure; mandate != nil {
			return codec.Encode(mandate), 0
		}
	case kindPiece:
		reply, _ = s.chain.SnapshotDifference(r.height, uint32(min(r.number, math.MaxUint32)), r.hash)
		if len(reply) > 0 {
			return reply, max(0, leastPerPieceBytes-len(reply))
		}
	}
	return reply, 0
}

// encodeOffers returns nil if there are no snapshots.
func encodeOffers(snapshots []chain.Snapshot) []byte {
	var offers offerList
	for _, snapshot := range snapshots[:min(len(snapshots), maxOffers)] {
		offers = append(offers, offer{snapshot.Height, snapshot.Pieces})
	}
	if len(offers) == 0 {
		return nil
	}
	return codec.Encode(&offers)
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

// trace answers from the chain, a held block, the heads kept of a rival, or those above a tip that damage has set back.
func (s *server) trace(r request) (list headList) {
	if branch := s.chain.Branch(r.hash); branch != nil {
		r.height = branch[len(branch)-1].Height
		for _, held := range slices.Backward(branch) {
			if held.Height >= min(r.number, r.height) {
				list = append(list, held.Head)
			}
		}
	} else if hash, err := s.chain.HashAt(r.height); err != nil || hash != r.hash {
		if rival := s.tracker.RivalHeads(r.height, r.hash); len(rival) > 0 {
			return rival[max(0, len(rival)-maxHeads):]
		}
		return savedTrace(s.chain.SavedAboveTip, r.height, r.hash, r.number)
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

// link answers from the chain, or with the link kept of a rival.
func (s *server) link(r request) *finality.Link {
	link, err := finality.NewLink(s.chain, r.height, r.number)
	if err != nil || r.hash != (ledger.Hash{}) && r.hash != link.Head.Hash() {
		return s.tracker.RivalLink(r.hash)
	}
	return link
}

func (s *server) block(r request) *ledger.Block {
	if branch := s.chain.Branch(r.hash); branch != nil && branch[len(branch)-1].Height == r.height {
		return branch[len(branch)-1]
	}
	if hash, err := s.chain.HashAt(r.height); err != nil || hash != r.hash {
		return nil
	}
	block, _ := s.chain.Block(r.height) // the caller can ask someone else
	return block
}

// A servingQueue is a fair queue with a rate limit: it answers a few requests at a time, first those of the
// peer that has cost least. The mesh lets only a few requests from non-members get this far at once.
type servingQueue struct {
	*fair.Queue
	bytesPerSecond time.Duration
	runs           runCache
}

func newServingQueue(slots int, bytesPerSecond time.Duration) *servingQueue {
	return &servingQueue{Queue: fair.NewQueue(slots), bytesPerSecond: bytesPerSecond}
}

func (q *servingQueue) serve(ctx context.Context, from ledger.Key, answer func() (reply []byte, chargedBytes int)) (reply []byte, err error) {
	err = q.Do(ctx, fair.Party{Key: from}, func() time.Duration {
		var chargedBytes int
		reply, chargedBytes = answer()
		return time.Duration(len(reply)+chargePerAnswerBytes+chargedBytes) * time.Second / q.bytesPerSecond
	})
	return reply, err
}
