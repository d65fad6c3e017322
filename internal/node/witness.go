package node

import (
	"encoding/binary"
	"errors"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/votes/register"
)

// A gateway's register holds a label of six bytes, and then the highest height that the gateway may have confirmed.
const (
	witnessFile  = "witness"
	witnessLabel = "active"
	witnessBytes = 38 // a register's size is fixed when it is made
)

// A witnessMark says which of a gateway's heads it has confirmed, and so may never replace. The heads alone cannot: those
// above the tip may be left from before damage set the tip back, or may only have been fetched on the way to a snapshot.
//
// Invariant: a height is saved before the chain shows that block, so nothing above the mark has been confirmed. It is saved
// beside its head. So a crash can leave the mark above the heads, and openWitness lowers it.
type witnessMark struct {
	saving   chan struct{} // one save at a time; a mutex would stop simulated time during a slow one
	register *register.Register
	blocks   *chain.Chain
	height   uint64
}

func markOf(height uint64) []byte { return binary.BigEndian.AppendUint64([]byte(witnessLabel), height) }

// openWitness has a gateway tell of, and keep, every block that it may have confirmed.
func (v *voteStore) openWitness(c Config, blocks *chain.Chain) error {
	if c.Role != Gateway {
		return nil
	}
	path, height := c.FS.PathJoin(c.Dir, witnessFile), blocks.Tip().Height
	reached, err := blocks.Reached()
	if err != nil {
		return err
	}
	if reached != nil && reached.Height > height {
		v.record.Floor = reached.Anchor() // it may have confirmed that block, so it tells of it and catches up to it
	}
	confirmed := max(height, v.record.Floor.Height) // any of its heads, unless the mark says otherwise
	file, mark, err := register.Open(c.FS, path, witnessBytes)
	if errors.Is(err, register.ErrLost) {
		if err = register.Create(c.FS, path, witnessBytes, nil); err == nil {
			file, mark, err = register.Open(c.FS, path, witnessBytes)
		}
	}
	if err != nil {
		return err
	}
	if len(mark) == len(markOf(0)) {
		confirmed = min(confirmed, binary.BigEndian.Uint64(mark[len(witnessLabel):]))
	}
	v.witness = &witnessMark{saving: make(chan struct{}, 1), register: file, blocks: blocks}
	return v.witness.save(max(confirmed, height))
}

// noteTip must return before the chain shows a new tip.
func (v *voteStore) noteTip(height uint64) error {
	w := v.witness
	if w == nil {
		return nil
	}
	w.saving <- struct{}{}
	defer func() { <-w.saving }()
	if height <= w.height {
		return nil
	}
	return w.save(height)
}

func (w *witnessMark) save(height uint64) error {
	w.height = height
	w.blocks.KeepHeads(height)
	return w.register.Save(markOf(height))
}
