package node

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

// A gateway is a witness while its register holds one of the first two marks.
const (
	witnessFile   = "witness"
	hadNoBlock    = "unused" // see unusedMark
	hasBeenActive = "active" // and then the highest height that it may have confirmed
	mustKeep      = "behind" // the gateway is no witness, but may have confirmed its heads up to the height that follows
	witnessBytes  = len(hadNoBlock) + len(ledger.Key{})
)

// unusedMark names the key, since an operator who has lost a disk may make a new folder and put the old key in it.
func unusedMark(key ledger.Key) string { return hadNoBlock + string(key[:]) }

// behindMark is the mark of a gateway that is no witness, and must keep its heads up to a height.
func behindMark(height uint64) []byte {
	if height == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64([]byte(mustKeep), height)
}

// A witnessMark says how far a gateway has confirmed. The heads alone cannot: a log that has lost its end looks whole.
//
// Invariant: a height is saved after its head, so no crash leaves the mark above the heads; and before the chain shows
// that block, so nothing above the mark has been confirmed.
type witnessMark struct {
	saving   chan struct{} // one save at a time; a mutex would stop simulated time during a slow one
	register *register.Register
	blocks   *chain.Chain
	isEmpty  bool // and stays so until the gateway is active
	height   uint64
}

// openWitness finds out whether a gateway's data holds all that the gateway has confirmed. Data that is empty, cut short or
// a copy does not until the gateway has been active again, whatever blocks it fetches before its next restart.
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
	saved := max(height, v.record.Floor.Height)
	file, mark, err := register.Open(c.FS, path, witnessBytes)
	if errors.Is(err, register.ErrLost) { // it may have confirmed any of its heads
		if err = register.Create(c.FS, path, witnessBytes, behindMark(saved)); err == nil {
			file, mark, err = register.Open(c.FS, path, witnessBytes)
		}
	}
	if err != nil {
		return err
	}
	w := &witnessMark{saving: make(chan struct{}, 1), register: file, blocks: blocks}
	v.witness = w
	rest, wasActive := bytes.CutPrefix(mark, []byte(hasBeenActive))
	if rest = bytes.TrimPrefix(rest, []byte(mustKeep)); len(rest) == 8 {
		w.height = binary.BigEndian.Uint64(rest)
	} else if wasActive { // an earlier version saved no height
		w.height = v.record.Floor.Height
	}
	blocks.KeepHeads(min(w.height, saved))
	isWhole := wasActive && height > 0 && reached != nil && reached.Height >= w.height
	if isWhole || string(mark) == unusedMark(ledger.KeyOf(c.Key)) {
		return v.noteTip(height)
	}
	next := behindMark(min(w.height, saved))
	v.record.Accepted, w.isEmpty, w.height = true, true, height
	return file.Save(next)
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
	w.height = height
	if w.isEmpty {
		return nil
	}
	return w.save()
}

func (w *witnessMark) noteActive() error {
	w.saving <- struct{}{}
	defer func() { <-w.saving }()
	w.isEmpty = false
	return w.save()
}

func (w *witnessMark) save() error {
	w.blocks.KeepHeads(w.height)
	return w.register.Save(binary.BigEndian.AppendUint64([]byte(hasBeenActive), w.height))
}

// MarkNewGateway says, in the data folder of a gateway whose key has just been made, that it has confirmed nothing.
// Without that, an empty folder may be one that has lost the first blocks of the network.
func MarkNewGateway(disk vfs.FS, dir string, key ledger.Key) error {
	if err := durable.MakeDir(disk, dir); err != nil {
		return err
	}
	return register.Create(disk, disk.PathJoin(dir, witnessFile), witnessBytes, []byte(unusedMark(key)))
}
