package notify

import (
	"sync"
	"time"
)

// An endpoint may crash on one entry, and then answers 5xx, hangs up, or hangs. So does one that is down, or that fails at random, and
// that must get its webhooks whole and in order. So a crash counts as a refusal only after more evidence.

const (
	// A webhook must crash in the same way so many times in a row, and for blameAfter. The second number is for an endpoint
	// that within shakyFor has taken a webhook on which it had crashed more than once.
	crashPatience, shakyPatience = 6, 24
	blameAfter, shakyFor         = 30 * time.Second, time.Hour
)

// crashes are those of a line's first message, in a row.
type crashes struct {
	count  uint8 // up to shakyPatience
	status int
	since  time.Time
}

// An endpoint is what is known of a url that has crashed.
type endpoint struct {
	mu                            sync.Mutex
	tookAt, slippedAt, searchedAt time.Time
}

// noteTaken is told of each message that an endpoint takes.
func (c *courier) noteTaken(v *visit, at place, url string) {
	stored, hasCrashed := c.endpoints.Load(url)
	if !hasCrashed {
		return
	}
	e := stored.(*endpoint)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tookAt = time.Now(); v.isSearching || v.progressed { // this is not the message that crashed
		return
	}
	if v.crashes.count > 1 && !at.isAside() {
		e.slippedAt = e.tookAt
	}
	v.crashes = crashes{}
}

// blamesCrash reports whether to search a message that has crashed for an entry to set aside. While an endpoint takes nothing,
// only one of its lines is searched in a minute.
func (c *courier) blamesCrash(v *visit, url string, status int, holdsOthers bool) bool {
	if v.crashes.count == 0 || v.crashes.status != status {
		v.crashes = crashes{status: status, since: time.Now()}
	}
	v.crashes.count = min(v.crashes.count+1, shakyPatience)
	stored, _ := c.endpoints.LoadOrStore(url, new(endpoint))
	e := stored.(*endpoint)
	e.mu.Lock()
	defer e.mu.Unlock()
	isShaky := time.Since(e.slippedAt) < shakyFor
	switch {
	case !holdsOthers, v.crashes.count < crashPatience, isShaky && v.crashes.count < shakyPatience, time.Since(v.crashes.since) < c.blameAfter:
		return false
	case v.isSearching, e.tookAt.After(v.crashes.since):
	case time.Since(e.searchedAt) < 2*c.blameAfter:
		return false
	}
	v.isSearching, e.searchedAt = true, time.Now()
	return true
}
