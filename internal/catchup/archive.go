package catchup

import (
	"context"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// An Archive has the blocks below some height, so that a gateway's disk need not.
type Archive interface {
	// Next is the first height that it lacks, if it knows yet.
	Next() (height uint64, known bool)
	// Due is the height below which it should have every block by now.
	Due() uint64
	// Through is the height up to which it has been checked against the chain, and answers.
	Through() uint64
	// Sought is its holes that the operator has not given up.
	Sought() chain.Coverage
	// WholeBelow is the height below which it has looked for every block, and found no damage that is not given up.
	WholeBelow() uint64
	// Recount reports whether it has looked lately. If not, it begins to.
	Recount() (isFresh bool)
	// Custody says which bucket it vouches that the blocks from a height up to through are in, but for the holes.
	Custody(from uint64, maxHoles int) (bucket ledger.Hash, through uint64, holes chain.Coverage)
	Signed(ctx context.Context, height uint64) (*ledger.Signed, error)
	Block(ctx context.Context, height uint64) (*ledger.Block, error)
	// TransferRun returns one run of a block, and its path to the block's transfer root.
	TransferRun(ctx context.Context, height uint64, hash ledger.Hash, number uint64) ([]ledger.Hash, []ledger.Transfer, error)
}

// archivedHeads are served at a time, which takes one or two reads of a bucket.
const archivedHeads = 64

// onlyArchived reports whether a request is for blocks or heads that the archive has, and the disk does not.
func (s *Syncer) onlyArchived(r request) bool {
	return s.archive != nil && r.height > 0 && r.height <= s.archive.Through() &&
		(r.kind == kindRun && r.height < s.chain.FirstBody() || r.kind == kindHeads && r.height < s.chain.FirstHead())
}

// serveArchived has a queue of its own, since a bucket may be slow. It reads only the run that was asked for, so a slow
// read of a large block is never thrown away.
func (s *Syncer) serveArchived(ctx context.Context, from ledger.Key, r request) ([]byte, error) {
	return s.archiveQueue.serve(ctx, from, func() ([]byte, int) {
		if r.kind == kindRun {
			path, transfers, err := s.archive.TransferRun(ctx, r.height, r.hash, r.number)
			if err != nil {
				return nil, 0
			}
			return codec.Encode(&transferRun{path, transfers}), ledger.TransferBytes(transfers) / 2
		}
		var heads signedList
		for i := range min(r.number, archivedHeads) {
			signed, err := s.archive.Signed(ctx, r.height+i)
			if err != nil {
				signed, err = s.chain.Signed(r.height + i)
			}
			if err != nil {
				break
			}
			heads = append(heads, *signed)
		}
		if len(heads) == 0 {
			return nil, 0
		}
		return codec.Encode(&heads), len(heads) * chargePerHeadBytes
	})
}

// FetchHeads returns so many committed heads from a height on, which accept must recognise by their
// hashes. It checks their certificates. Block 0 is the genesis.
func (s *Syncer) FetchHeads(ctx context.Context, first, count uint64, accept func([]ledger.Signed) bool) (heads []ledger.Signed, err error) {
	var known []ledger.Signed
	if first == 0 {
		known, first, count = []ledger.Signed{s.genesis.Tip().Signed}, 1, count-1
	}
	err = s.ask(ctx, question{
		request: request{kind: kindHeads, height: first, number: count},
		bytes:   usualHeadBytes * int(count),
		pace:    patient,
		old:     true,
		take: func(a answer) error {
			var given signedList
			if err := codec.Decode(a.reply, &given); err != nil {
				return lie(err)
			}
			if uint64(len(given)) < count {
				return errLacking
			}
			heads = append(known[:len(known):len(known)], given[:count]...)
			if !accept(heads) {
				return errLie
			}
			return s.checkOldCertificates(given[:count])
		},
	})
	if err != nil {
		return nil, err
	}
	return heads, nil
}

// checkOldCertificates checks those of consecutive committed heads, a signer set at a time.
func (s *Syncer) checkOldCertificates(heads []ledger.Signed) error {
	var unchecked []ledger.Anchor
	for i := range heads {
		unchecked = append(unchecked, heads[i].Anchor())
		if heads[i].Switch == nil && i < len(heads)-1 {
			continue
		}
		signers, err := s.chain.SignersAt(heads[i].Height)
		if err != nil {
			return err
		}
		if err := signers.VerifyAll(s.genesis.ChainID(), unchecked); err != nil {
			return lie(err)
		}
		unchecked = nil
	}
	return nil
}
