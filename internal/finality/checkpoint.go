package finality

import (
	"slices"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// anchorsPerSave bounds the final anchors that a restart judges again.
	anchorsPerSave = 64
	// maxCheckpointAnchors fit in maxFileBytes, and last twenty years of ten-minute base blocks.
	maxCheckpointAnchors = 1 << 20
)

// A checkpoint is a prefix of the valid anchors, all of them final. Without one, every start would verify a
// certificate and read a head for each anchor since the genesis.
type checkpoint struct {
	baseHash     ledger.Hash // of the base block that holds the last anchor
	validAnchors []validAnchor
}

// extend replaces the checkpoint with a fork's final anchors, once anchorsPerSave of them are new.
func (cp *checkpoint) extend(final []validAnchor, fork *base.Fork) {
	if len(final) < len(cp.validAnchors)+anchorsPerSave || len(final) > maxCheckpointAnchors {
		return
	}
	if block := fork.At(final[len(final)-1].baseHeight); block != nil {
		*cp = checkpoint{block.Hash, final}
	}
}

// followCheckpoint resumes judging after the saved checkpoint, and reports whether it could. A verdict depends
// only on the base chain and the signed chain below its anchor. So if both still have the checkpoint's last
// hashes, all its verdicts still hold.
func (r *rules) followCheckpoint() bool {
	saved := r.record.checkpoint
	if len(saved.validAnchors) == 0 {
		return false
	}
	last := saved.validAnchors[len(saved.validAnchors)-1]
	if block := r.fork.At(last.baseHeight); block == nil || block.Hash != saved.baseHash || !r.isOurs(last.height, last.hash) {
		return false
	}
	validAnchors := make([]validAnchor, len(saved.validAnchors))
	settings, epoch, switches := &r.genesis.Settings, uint64(0), r.chain.Switches()
	for i, valid := range saved.validAnchors {
		if _, switched := slices.BinarySearch(switches, valid.height); switched { // every switch block has a valid anchor
			signed, err := r.chain.Signed(valid.height)
			if err != nil {
				return false
			}
			settings, epoch = signed.Switch.Settings, signed.Switch.Epoch
		}
		valid.signers, valid.settings, valid.epoch = r.signersAt(valid.height+1), settings, epoch
		if valid.signers == nil {
			return false
		}
		validAnchors[i] = valid
	}
	r.validAnchors, r.held, r.pinned = validAnchors, len(validAnchors), pinnedHashes{end: last.height}
	r.next = anchorPosition{baseHeight: last.baseHeight, index: last.index + 1}
	return true
}

// Code implements codec.Value.
func (cp *checkpoint) Code(c *codec.Codec) {
	cp.baseHash.Code(c)
	codec.List(c, &cp.validAnchors, maxCheckpointAnchors)
}

// Code implements codec.Value. It leaves out the signers and settings, which the chain knows.
func (valid *validAnchor) Code(c *codec.Codec) {
	c.U64(&valid.height)
	valid.hash.Code(c)
	c.U64(&valid.timeMillis)
	c.U64(&valid.baseHeight)
	index := uint32(valid.index)
	c.U32(&index)
	if c.Decoding() {
		valid.index = int(index)
	}
}
