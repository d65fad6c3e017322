package notify

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyport/quillway/client"
)

// Payments add up in any order, but of a freeze and an unfreeze only the later counts. So once one of those is set aside, the
// account's next ones join its line, and only the other types go ahead.

// setsFreeze reports whether a message says that its account can or cannot send.
func setsFreeze(message []byte) bool {
	_, rest, _ := bytes.Cut(message, []byte(`{"type":"`))
	name, _, _ := bytes.Cut(rest, []byte(`"`))
	t := client.ActivityType(name)
	return t == client.AccountFrozen || t == client.AccountUnfrozen || t == client.AccountAdmitted
}

// asideLineFor returns the line that a message must join, since an earlier one that it may undo waits there.
func (c *courier) asideLineFor(h holder, message []byte) (aside holder, mustJoin bool, _ error) {
	if h.isAside() || !setsFreeze(message) {
		return aside, false, nil
	}
	for _, last := range c.asideEnds(h) {
		other, err := c.queue.message(last.holder, last.number)
		if errors.Is(err, pebble.ErrNotFound) { // the endpoint has just taken it
			continue
		} else if err != nil || setsFreeze(other) && refIn(other) == refIn(message) {
			return last.holder, err == nil, err
		}
	}
	return aside, false, nil
}

// asideEnds returns the last place in each line that an account has aside.
func (c *courier) asideEnds(h holder) (ends []place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.aside[h.account] {
		if l.first < l.saved {
			ends = append(ends, place{l.holder, l.saved - 1})
		}
	}
	return ends
}
