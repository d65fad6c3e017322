package notify

import (
	"cmp"
	"sync"

	"github.com/tallyport/quillway/ledger"
)

// accounts are those that are watched. Their rows hold no pointers, so the collector need not read millions.
//
// Whoever holds notifier.listing may change them, and read them freely. Others call only lookUp, urlIn and urlOf.
type accounts struct {
	usualURL string

	mu      sync.RWMutex
	rows    map[ledger.Key]row
	refs    []byte
	urls    []string
	numbers map[string]uint32 // of urls

	// changedAt has the end, in milliseconds, of the last period of each account that has a past.
	changedAt map[ledger.Key]int64
}

type row struct{ refAt, refBytes, url uint32 }

// A listing is what a firm has said of an account. Its url is empty for the usual one.
type listing struct{ ref, url string }

func newAccounts(usualURL string) *accounts {
	return &accounts{usualURL: usualURL, rows: map[ledger.Key]row{}, numbers: map[string]uint32{}, changedAt: map[ledger.Key]int64{}}
}

// mayHave reports whether an account is listed, or may have been when a block that is still to be read was made.
func (a *accounts) mayHave(account ledger.Key) bool {
	_, listed := a.rows[account]
	_, changed := a.changedAt[account]
	return listed || changed
}

func (a *accounts) listingOf(account ledger.Key) (listing, bool) {
	r, ok := a.rows[account]
	if !ok {
		return listing{}, false
	}
	return listing{string(a.refs[r.refAt:][:r.refBytes]), a.urls[r.url]}, true
}

func (a *accounts) lookUp(account ledger.Key) (listing, bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.listingOf(account)
}

func (a *accounts) urlIn(l listing) string { return cmp.Or(l.url, a.usualURL) }

// urlOf returns "" for an account that has been removed.
func (a *accounts) urlOf(account ledger.Key) string {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if r, ok := a.rows[account]; ok {
		return cmp.Or(a.urls[r.url], a.usualURL)
	}
	return ""
}

func (a *accounts) set(account ledger.Key, l listing) {
	if was, ok := a.listingOf(account); ok && was == l {
		return // so that adding a whole file again takes no more memory
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	number, ok := a.numbers[l.url]
	if !ok {
		number, a.urls = uint32(len(a.urls)), append(a.urls, l.url)
		a.numbers[l.url] = number
	}
	a.rows[account], a.refs = row{uint32(len(a.refs)), uint32(len(l.ref)), number}, append(a.refs, l.ref...)
}

func (a *accounts) remove(account ledger.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.rows, account)
}
