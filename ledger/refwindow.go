package ledger

import (
	"cmp"
	"fmt"

	"github.com/tallyport/quillway/ledger/codec"
)

// The largest window of refs, which a network has unless its settings shrink it.
const (
	MaxWindowBlocks = 4096
	MaxWindowStubs  = 1 << 24
)

// A RefWindow bounds what nodes remember of recent refs. A smaller one saves memory, and makes wallets sign again sooner,
// since their claims lapse. It never lets a ref be paid twice. In the settings, 0 means the most.
type RefWindow struct {
	Blocks uint32
	Stubs  uint32
}

// Code implements codec.Value.
func (w *RefWindow) Code(c *codec.Codec) {
	c.U32(&w.Blocks)
	c.U32(&w.Stubs)
}

func (w RefWindow) validate() error {
	if w.Blocks > MaxWindowBlocks || w.Stubs > MaxWindowStubs {
		return fmt.Errorf("the window of refs has at most %d blocks and %d stubs", MaxWindowBlocks, MaxWindowStubs)
	}
	return nil
}

// RefWindow returns the bounds that are in force. Neither is 0.
func (s *Settings) RefWindow() RefWindow {
	w := s.Additions().RefWindow
	return RefWindow{Blocks: cmp.Or(w.Blocks, MaxWindowBlocks), Stubs: cmp.Or(w.Stubs, MaxWindowStubs)}
}

// SetRefWindow changes the bounds.
func (s *Settings) SetRefWindow(w RefWindow) {
	a := s.Additions()
	a.RefWindow = w
	s.setAdditions(a)
}
