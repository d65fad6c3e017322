package chain

import (
	"log/slog"

	"github.com/tallyport/quillway/internal/chain/accounts"
)

// preview returns the chain as Open will leave it, but with no accounts, in a small part of the time. It serves only to read heads.
// It is nil unless the newest checkpoint leads to the disk's last head, and the disk has that block: the heads may otherwise be
// damaged, or only have been fetched. It changes nothing, and so may run beside Open.
func (c *Chain) preview() *Chain {
	p := &Chain{config: c.config, log: slog.New(slog.DiscardHandler), heads: c.heads, bodies: c.bodies}
	start := &checkpoint{headState: genesisHeadState(c.config.Genesis)}
	saved, err := c.snapshots.onDisk()
	if err == nil && len(saved) > 0 {
		start, err = c.snapshots.readCheckpoint(saved[len(saved)-1], c.config.Genesis)
	}
	if err != nil {
		return nil
	}
	top, err := p.heads.Top()
	if err != nil {
		return nil
	}
	h, err := p.walk(start.headState, top)
	if err == nil && h != start.headState {
		_, err = p.readBody(top, h.tip.Hash)
	}
	if err != nil || p.CheckRules(h.tip) != nil {
		return nil
	}
	p.publish(&tipView{headState: h, state: accounts.Unknown(), missing: true})
	return p
}
