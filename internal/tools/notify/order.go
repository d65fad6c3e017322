package notify

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyport/quillway/ledger"
)

// openLine begins a holder's line. The caller holds c.mu, or run has not begun.
func (c *courier) openLine(h holder, first uint64) *line {
	l := &line{holder: h, first: first}
	if c.lines[h] = l; h.since > 0 {
		index := c.indexOf(h)
		index[h.account] = append(index[h.account], l)
	}
	return l
}

// indexOf returns the map that finds a holder's line by its account.
func (c *courier) indexOf(h holder) map[ledger.Key][]*line {
	if h.isAside() {
		return c.aside
	}
	return c.later
}

// closeLine forgets an empty line. The caller holds c.mu.
func (c *courier) closeLine(l *line) {
	delete(c.lines, l.holder)
	index := c.indexOf(l.holder)
	if rest := slices.DeleteFunc(index[l.account], func(other *line) bool { return other == l }); len(rest) > 0 {
		index[l.account] = rest
	} else {
		delete(index, l.account)
	}
}

// otherHeads returns the first place in each line of an account's other holders.
func (c *courier) otherHeads(h holder) (heads []place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range append([]*line{c.lines[holder{account: h.account}]}, c.later[h.account]...) {
		if l != nil && l.holder != h && l.first < l.saved {
			heads = append(heads, place{l.holder, l.first})
		}
	}
	return heads
}

// wouldOvertake reports whether another holder of the account has an older webhook for the same endpoint.
func (c *courier) wouldOvertake(h holder, message []byte, url string) (bool, error) {
	if h.isAside() {
		return false, nil
	}
	for _, head := range c.otherHeads(h) {
		other, err := c.queue.message(head.holder, head.number)
		if errors.Is(err, pebble.ErrNotFound) { // a worker is part of the way through that line
			return true, nil
		} else if err != nil {
			return false, err
		}
		if !isOlder(other, message) {
			continue
		}
		if otherURL, err := c.urlFor(h.account, refIn(other)); err != nil || otherURL == url {
			return true, err
		}
	}
	return false, nil
}
