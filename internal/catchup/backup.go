package catchup

import (
	"context"
	"math"
	"slices"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A Backup has blocks that outlive a node's data: a keeper's bucket, or the newest blocks beside a signer's votes. For
// whatever the chain lacks, the node asks it as it would one more peer, believes it no more than a peer, and answers others from it.
type Backup interface {
	// Top is the height of the newest block that it seems to have. It never waits.
	Top() uint64
	// Heads returns the signed head for each height, or nil for one that it lacks.
	Heads(ctx context.Context, heights chain.Span) []*ledger.Signed
	// TransferRun returns one run of a block, and its path to the block's transfer root.
	TransferRun(ctx context.Context, height uint64, hash ledger.Hash, number uint64) ([]ledger.Hash, []ledger.Transfer, error)
	// Snapshots never waits.
	Snapshots() []chain.Snapshot
	SnapshotPiece(ctx context.Context, height uint64, index uint32) ([]byte, error)
	// Mandate returns that of the turn in which one of the Snapshots was made, or nil.
	Mandate(ctx context.Context, snapshot uint64) *ledger.Mandate
	// LinkBatches returns what Syncer.LinkBatch gave, from about a base height on.
	LinkBatches(ctx context.Context, baseHeight uint64) [][]byte
	ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error)
}

// backupKey stands for the node's own backup among its peers. It is not a point on the curve, so no peer can have it.
var backupKey = ledger.Key{0: 2, 31: 0x80}

// backupClaim returns the height that the backup says it has, and whether it may have anything that the chain lacks.
func (s *Syncer) backupClaim() (top uint64, helps bool) {
	if s.backup == nil {
		return 0, false
	}
	top = s.backup.Top()
	return top, top > s.chain.Tip().Height || s.chain.NeedsSnapshot() && len(s.backup.Snapshots()) > 0
}

// call puts a request to a peer, or to the backup.
func (s *Syncer) call(ctx context.Context, to ledger.Key, r request) ([]byte, error) {
	if to == backupKey {
		return s.serveBackup(ctx, to, r)
	}
	return s.network.Call(ctx, to, codec.Encode(&r), r.maxReplyBytes())
}

// mayBeInBackup reports whether a request that the chain could not answer is worth a look in the backup. A peer that has
// begun to fetch one of its snapshots may finish, though this node has caught up meanwhile.
func (s *Syncer) mayBeInBackup(r request) bool {
	top, helps := s.backupClaim()
	switch r.kind {
	case kindHeads, kindRun: // a snapshot may have taken the chain past blocks that nothing else has
		return s.backup != nil && r.height <= top
	case kindTrace, kindLink: // a keeper that came back from its bucket has skipped heads that no other node has either
		return s.backup != nil && r.height <= top && (helps || s.chain.FirstHead() > max(min(r.height, r.number), 1))
	case kindPiece, kindMandate:
		return s.backup != nil && slices.ContainsFunc(s.backup.Snapshots(), func(saved chain.Snapshot) bool { return saved.Height == r.height })
	}
	return helps && (r.kind == kindOffers || r.kind == kindLinks)
}

func (s *Syncer) serveBackup(ctx context.Context, from ledger.Key, r request) ([]byte, error) {
	if !s.mayBeInBackup(r) {
		return nil, nil
	}
	return s.archiveQueue.serve(ctx, from, func() ([]byte, int) {
		switch r.kind {
		case kindHeads:
			if heads := s.backupHeads(ctx, r); len(heads) > 0 {
				return codec.Encode(&heads), len(heads) * chargePerHeadBytes
			}
		case kindTrace:
			if heads := s.backupTrace(ctx, r); len(heads) > 0 {
				return codec.Encode(&heads), len(heads) * chargePerHeadBytes
			}
		case kindRun:
			if path, transfers, err := s.backup.TransferRun(ctx, r.height, r.hash, r.number); err == nil {
				return codec.Encode(&transferRun{path, transfers}), ledger.TransferBytes(transfers) / 2
			}
		case kindLinks:
			if links := s.backupLinks(ctx, r.height); len(links) > 0 {
				return codec.Encode(&links), len(links) * chargePerHeadBytes
			}
		case kindLink:
			if link := s.backupLink(ctx, r); link != nil {
				return codec.Encode(link), chargePerLinkBytes
			}
		case kindMandate:
			if mandate := s.backup.Mandate(ctx, r.height); mandate != nil {
				return codec.Encode(mandate), chargePerHeadBytes
			}
		case kindOffers:
			return encodeOffers(s.backup.Snapshots()), 0
		case kindPiece:
			piece, _ := s.backup.SnapshotPiece(ctx, r.height, uint32(min(r.number, math.MaxUint32))) // whatever cannot be read is lacking
			return piece, 0
		}
		return nil, 0
	})
}

// backupHeadsAtOnce take a bucket one round of reads.
const backupHeadsAtOnce = 960

func (s *Syncer) backupHeads(ctx context.Context, r request) (heads signedList) {
	if first := max(r.height, 1); s.backup.Heads(ctx, chain.Span{First: first, Last: first})[0] == nil { // most requests end here
		return nil
	}
	var bytes int
	for _, head := range s.backup.Heads(ctx, chain.Span{First: max(r.height, 1), Last: min(r.height+min(r.number, backupHeadsAtOnce)-1, s.backup.Top())}) {
		if head == nil || head.Height != r.height+uint64(len(heads)) || bytes >= maxHeadsBytes {
			break
		}
		heads, bytes = append(heads, *head), bytes+len(codec.Encode(head))
	}
	return heads
}

// backupTrace also gives the heads above the wanted one, which saves a round trip for each later anchor.
func (s *Syncer) backupTrace(ctx context.Context, r request) headList {
	first := max(min(r.number, r.height), r.height-min(r.height, backupHeadsAtOnce-1), 1)
	window := s.backup.Heads(ctx, chain.Span{First: first, Last: min(first+backupHeadsAtOnce-1, s.backup.Top())})
	at := func(height uint64) *ledger.Signed {
		if height-first < uint64(len(window)) {
			return window[height-first]
		}
		return nil
	}
	heads := savedTrace(at, r.height, r.hash, first)
	for bytes := len(codec.Encode(&heads)); len(heads) > 0 && bytes < maxHeadsBytes; {
		last := &heads[len(heads)-1]
		above := at(last.Height + 1)
		if above == nil || above.Parent != last.Hash() {
			break
		}
		heads, bytes = append(heads, above.Head), bytes+len(codec.Encode(above))
	}
	return heads
}

// A batch of links is complete once it has linksPerBatch, or no anchor has followed it for long.
const linksPerBatch = 128

// LinkBatch returns the links of the final anchors from a base height on, and the base height of the next batch. That is 0 until
// this one is complete.
func (s *Syncer) LinkBatch(baseHeight uint64) (batch []byte, next uint64) {
	links := linkList(s.tracker.Links(baseHeight, linksPerBatch, maxHeadBytes))
	if next = baseHeight + fewLinkedBaseBlocks; len(links) > 0 {
		batch, next = codec.Encode(&links), max(links[len(links)-1].BaseHeight, baseHeight+1) // that base block may have more
	}
	if len(links) < linksPerBatch && s.tracker.View().Fork.Tip().Height < next+2*fewLinkedBaseBlocks {
		return batch, 0
	}
	return batch, next
}

func (s *Syncer) backupLinks(ctx context.Context, baseHeight uint64) (links linkList) {
	var bytes int
	for _, batch := range s.backup.LinkBatches(ctx, baseHeight) {
		var more linkList
		if bytes += len(batch); codec.Decode(batch, &more) == nil && len(links)+len(more) <= maxHeads && bytes < maxHeadsBytes {
			links = append(links, more...)
		}
	}
	return slices.DeleteFunc(links, func(link finality.Link) bool { return link.BaseHeight < baseHeight })
}

func (s *Syncer) backupLink(ctx context.Context, r request) *finality.Link {
	if r.number >= r.height {
		return nil
	}
	head, child := s.backup.Heads(ctx, chain.Span{First: r.height, Last: r.height})[0], s.backup.Heads(ctx, chain.Span{First: r.number + 1, Last: r.number + 1})[0]
	if head == nil || child == nil || r.hash != (ledger.Hash{}) && r.hash != head.Hash() {
		return nil
	}
	path, err := s.backup.ProveHistory(ctx, r.number, r.height)
	if err != nil {
		return nil
	}
	return &finality.Link{Head: head.Head, Ancestor: child.Parent, Path: path}
}

// isInBackup reports whether an offer is of the newest snapshot in the node's own backup.
func (s *Syncer) isInBackup(o offer) bool {
	if s.backup == nil {
		return false
	}
	saved := s.backup.Snapshots()
	return len(saved) > 0 && saved[0].Height == o.height && o.height > s.chain.Tip().Height
}

// A BlockLog has some certified blocks on this machine's disk. Its methods return nil for what it lacks.
type BlockLog interface {
	Top() uint64
	// Oldest is a height below which it has no block, or 0 if it has none.
	Oldest() uint64
	Signed(height uint64) *ledger.Signed
	Block(height uint64, hash ledger.Hash) *ledger.Block
}

// OnDisk makes a Backup of a BlockLog. It has only blocks.
func OnDisk(log BlockLog) Backup { return &diskBackup{BlockLog: log} }

type diskBackup struct {
	BlockLog
	runs runCache
}

// ownLog returns a signer's copies beside its votes, or nil.
func (s *Syncer) ownLog() BlockLog {
	if d, isOnDisk := s.backup.(*diskBackup); isOnDisk {
		return d.BlockLog
	}
	return nil
}

func (d *diskBackup) Heads(_ context.Context, heights chain.Span) []*ledger.Signed {
	heads := make([]*ledger.Signed, heights.Len())
	for i := range heads {
		heads[i] = d.Signed(heights.First + uint64(i))
	}
	return heads
}

func (d *diskBackup) TransferRun(_ context.Context, height uint64, hash ledger.Hash, number uint64) ([]ledger.Hash, []ledger.Transfer, error) {
	var run transferRun
	reply, _ := d.runs.reply(request{height: height, hash: hash, number: number}, func() *ledger.Block { return d.Block(height, hash) })
	if codec.Decode(reply, &run) != nil {
		return nil, nil, chain.ErrNotFound
	}
	return run.path, run.transfers, nil
}

func (*diskBackup) Snapshots() []chain.Snapshot { return nil }

func (*diskBackup) SnapshotPiece(context.Context, uint64, uint32) ([]byte, error) {
	return nil, chain.ErrNotFound
}

func (*diskBackup) Mandate(context.Context, uint64) *ledger.Mandate { return nil }

func (*diskBackup) LinkBatches(context.Context, uint64) [][]byte { return nil }

func (*diskBackup) ProveHistory(context.Context, uint64, uint64) ([]ledger.Hash, error) {
	return nil, chain.ErrNotFound
}
