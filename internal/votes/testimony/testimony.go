// Package testimony keeps what a node can show to signers whose disks have gone back past a switch.
package testimony

import (
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Old disks could replace a block only so many switches or blocks back. Older ones have long been anchored.
const (
	savedSwitches   = 16
	testimonyBlocks = uint64(2 * time.Hour / ledger.MinBlockInterval)
)

// A Testimony is what a node can show against signers whose disks have gone back: the certificates of its switch blocks.
// The last ones are in memory and in a file of their own, so that no loss of blocks or failing disk silences it.
// It belongs to the rules' goroutine.
type Testimony struct {
	disk     vfs.FS
	path     string
	chain    *chain.Chain
	switches map[uint64]*ledger.Anchor // by the epoch that each ended
	saved    int                       // how many switches the chain had when the file was last written
}

// An epochEnd is an entry of that file.
type epochEnd struct {
	epoch uint64
	block ledger.Anchor
}

func (e *epochEnd) Code(c *codec.Codec) {
	c.U64(&e.epoch)
	e.block.Code(c)
}

type epochEnds []epochEnd

func (e *epochEnds) Code(c *codec.Codec) { codec.List(c, (*[]epochEnd)(e), math.MaxInt16) }

// Open reads the file at path, and adds the switches that the chain has.
func Open(disk vfs.FS, path string, blocks *chain.Chain) *Testimony {
	t := Read(disk, path, blocks)
	t.Keep()
	return t
}

// Read is Open for a caller that must write nothing.
func Read(disk vfs.FS, path string, blocks *chain.Chain) *Testimony {
	t := &Testimony{disk: disk, path: path, chain: blocks, switches: map[uint64]*ledger.Anchor{}}
	for _, end := range t.read() {
		t.switches[end.epoch] = &end.block
	}
	t.lookAboveTip()
	return t
}

// lookAboveTip finds the switches among the heads that damage has left above the tip. The file may lack them, as after an upgrade.
func (t *Testimony) lookAboveTip() {
	top, _ := t.chain.Reached()
	if top == nil {
		return
	}
	for height := max(t.chain.Tip().Height, top.Height-min(top.Height, testimonyBlocks)) + 1; height <= top.Height; height++ {
		if signed := t.chain.SavedAboveTip(height); signed != nil && signed.Switch != nil {
			t.switches[signed.Epoch.Number] = new(signed.Anchor())
		}
	}
}

// read returns nothing of a file that is missing or damaged, since the chain has the same certificates.
func (t *Testimony) read() (ends epochEnds) {
	file, err := t.disk.Open(t.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	const sumBytes = len(ledger.Hash{})
	data, err := io.ReadAll(file)
	if err != nil || len(data) < sumBytes || ledger.Hash(data) != ledger.LeafHash(data[sumBytes:]) || codec.Decode(data[sumBytes:], &ends) != nil {
		return nil
	}
	return ends
}

// Keep follows each new tip. It saves the last switch blocks before the rules hear of them.
func (t *Testimony) Keep() {
	count := len(t.chain.Switches())
	if count == t.saved {
		return
	}
	var ends epochEnds
	end := uint64(count)
	for epoch := range t.switches { // the file knows of later switches than a chain that has lost blocks
		end = max(end, epoch+1)
	}
	for epoch := end - min(end, savedSwitches); epoch < end; epoch++ {
		if block := t.SwitchBlock(epoch); block != nil {
			ends = append(ends, epochEnd{epoch, *block})
		}
	}
	data := codec.Encode(&ends)
	sum := ledger.LeafHash(data)
	if durable.WriteFile(t.disk, t.path, append(sum[:], data...)) == nil { // or the next tip tries again
		t.saved = count
	}
}

// SwitchBlock is a tenure.Config's SwitchBlock. It reads each only once, since any peer may ask, and the rules wait.
func (t *Testimony) SwitchBlock(epoch uint64) *ledger.Anchor {
	if heights := t.chain.Switches(); epoch < uint64(len(heights)) && (t.switches[epoch] == nil || t.switches[epoch].Height != heights[epoch]) {
		if signed, err := t.chain.Signed(heights[epoch]); err == nil {
			t.switches[epoch] = new(signed.Anchor())
		}
	}
	return t.switches[epoch]
}
