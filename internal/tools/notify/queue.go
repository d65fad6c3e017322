package notify

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// memTableBytes holds some seconds of webhooks, so that most are removed before they are written a second time.
	memTableBytes = 128 << 20
	webhookPrefix = 'w'
	accountPrefix = 'a'
	pastPrefix    = 'p'
	// In a change, these stand for accountPrefix in a listing that replaces none, and in one that may be an earlier holder's.
	ifNewPrefix = 'n'
	mendPrefix  = 'm'
)

var (
	stateKey            = []byte("state")
	conditionalPrefixes = []byte{mendPrefix, ifNewPrefix}
)

// A queue is the folder: a Pebble database with the state, each listing under 'a' | account, each earlier period under
// 'p' | account | number:u64, and each webhook under 'w' | account | number:u64, and then holder.since:u32 unless that is 0.
type queue struct {
	db    *pebble.DB
	state state // only the follower uses it
	// onLeftOut, if set, is told of an account that a mend does not list, though that may be for its last holder.
	onLeftOut func(ledger.Key)
	// recent has the messages of the last blocks that had any, the newest first. Most are sent before they leave it.
	recent atomic.Pointer[[2]map[place][]byte]
	// rewritten has the places whose messages differ from what recent may have.
	rewritten sync.Map
}

type place struct {
	holder
	number uint64
}

type state struct {
	ChainID ledger.Hash        `json:"chain_id"`
	Next    client.BlockCursor `json:"next"`
	From    uint64             `json:"from"` // the last Config.From that moved Next
}

// quiet drops Pebble's notes. A failed write still ends the process, and the next start goes on from the last that was synced.
type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// openQueue gives a new folder to a chain. One that is not new may be of another.
func openQueue(dir string, chainID ledger.Hash, disk vfs.FS) (*queue, error) {
	options := &pebble.Options{
		FS: disk, FormatMajorVersion: pebble.FormatWALSyncChunks, MemTableSize: memTableBytes, CacheSize: 3 * memTableBytes, Logger: quiet{pebble.DefaultLogger},
	}
	// Pebble would try a flush again with no pause or end, and Open would wait for it.
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) { options.Logger.Fatalf("%s cannot be written: %v", dir, err) }}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be opened; is another notifier using it? %w", dir, err)
	}
	q := &queue{db: db, state: state{ChainID: chainID}}
	q.recent.Store(new([2]map[place][]byte))
	saved, err := q.get(stateKey)
	if err == nil {
		err = json.Unmarshal(saved, &q.state)
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, errors.Join(err, db.Close())
	}
	return q, nil
}

func (q *queue) close() error { return q.db.Close() }

func keyOf(h holder, number uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 1+len(h.account)+8+4), webhookPrefix), h.account[:]...), number)
	if h.since == 0 {
		return key
	}
	return binary.BigEndian.AppendUint32(key, h.since)
}

func (q *queue) get(key []byte) ([]byte, error) {
	value, closer, err := q.db.Get(key)
	if err != nil {
		return nil, err
	}
	return slices.Clone(value), closer.Close()
}

// message looks at the newest block first, since an account's numbers begin again whenever its line is empty.
func (q *queue) message(h holder, number uint64) ([]byte, error) {
	if _, ok := q.rewritten.Load(place{h, number}); ok {
		return q.get(keyOf(h, number))
	}
	for _, messages := range q.recent.Load() {
		if message, ok := messages[place{h, number}]; ok {
			return message, nil
		}
	}
	return q.get(keyOf(h, number))
}

// add is write and then sync.
func (q *queue) add(webhooks []webhook, next state) error {
	if err := q.write(webhooks, next); err != nil {
		return err
	}
	return q.sync()
}

// sync waits until all that has been written would outlast a crash.
func (q *queue) sync() error { return q.db.LogData(nil, pebble.Sync) }

// write saves webhooks and the state together. A crash leaves both or neither.
func (q *queue) write(webhooks []webhook, next state) error {
	messages, size := make(map[place][]byte, len(webhooks)), 0
	for _, w := range webhooks {
		messages[place{w.holder, w.number}], size = w.message, size+len(w.message)+64
	}
	if len(messages) > 0 {
		q.recent.Store(&[2]map[place][]byte{messages, q.recent.Load()[0]})
	}
	batch := q.db.NewBatchWithSize(size + 1024)
	defer batch.Close()
	data, err := json.Marshal(next)
	for _, w := range webhooks {
		err = errors.Join(err, batch.Set(keyOf(w.holder, w.number), w.message, nil))
	}
	if err := errors.Join(err, batch.Set(stateKey, data, nil)); err != nil {
		return err
	}
	q.state = next
	return batch.Commit(pebble.NoSync)
}

// rewrite puts a message at a place, which may have had another.
func (q *queue) rewrite(at place, message []byte, sync bool) error {
	q.rewritten.Store(at, nil)
	return q.db.Set(keyOf(at.holder, at.number), message, &pebble.WriteOptions{Sync: sync})
}

// remove is synced with the next block. A crash before that brings back the last removals, so an account's line stays unbroken.
func (q *queue) remove(h holder, number uint64) error {
	q.rewritten.Delete(place{h, number})
	return q.db.Delete(keyOf(h, number), pebble.NoSync)
}

func accountKey(account ledger.Key) []byte { return append([]byte{accountPrefix}, account[:]...) }

// encode ends the url with a line end, which no url has.
func (l listing) encode() []byte { return []byte(l.url + "\n" + l.ref) }

func decodeListing(value []byte) (l listing) {
	l.url, l.ref, _ = strings.Cut(string(value), "\n")
	return l
}

func (q *queue) under(prefix byte) (*pebble.Iterator, error) {
	return q.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
}

// load reads every listing, and when each account last changed.
func (q *queue) load(into *accounts) error {
	err := errors.Join(
		q.each(accountPrefix, func(key, value []byte) { into.set(ledger.Key(key), decodeListing(value)) }),
		q.each(pastPrefix, func(key, value []byte) {
			if p := decodePeriod(value); !p.isUndated() {
				into.changedAt[ledger.Key(key)] = p.until.UnixMilli()
			}
		}),
	)
	for _, prefix := range conditionalPrefixes {
		if err == nil {
			err = q.applyStored(prefix, into)
		}
	}
	return err
}

// applyStored applies the rows that a notifier of 72e50e95 saved just as they came. A crash repeats that, which does no harm.
func (q *queue) applyStored(prefix byte, to *accounts) error {
	var change pebble.Batch
	err := q.each(prefix, func(key, value []byte) { _ = change.Set(append([]byte{prefix}, key...), value, nil) })
	if err != nil || change.Empty() {
		return err
	}
	if err := q.apply(change.Repr(), time.Now(), to); err != nil {
		return err
	}
	return q.db.DeleteRange([]byte{prefix}, []byte{prefix + 1}, pebble.Sync)
}

// apply makes a change from the inbox, in memory and on disk, and saves the periods that it ends.
func (q *queue) apply(change []byte, date time.Time, to *accounts) (err error) {
	it, err := q.under(pastPrefix)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	batch := q.db.NewBatch()
	defer batch.Close()
	err = eachRow(change, func(r changeRow) error {
		ended := period{until: date}
		if ended.listing, ended.listed = to.listingOf(r.account); ended.listing == r.listing && ended.listed == r.listed || ended.listed && r.prefix == ifNewPrefix {
			return nil
		}
		past, err := readPast(it, r.account)
		if err != nil {
			return err
		}
		isKnown := ended.listed || slices.ContainsFunc(past, func(p period) bool { return !p.isUndated() })
		if r.prefix == mendPrefix {
			onlyMends := wouldChangeHands(append(past, ended), r.ref)
			if !isKnown { // 72e50e95 kept nothing of an account that it removed, but for its webhooks
				if onlyMends, err = q.owes(r.account); onlyMends && q.onLeftOut != nil {
					q.onLeftOut(r.account)
				}
			}
			if onlyMends || err != nil {
				mendURL(batch, r.account, past, r.listing)
				return err
			}
		}
		if r.listed && !wouldChangeHands(append(past, ended), r.ref) { // its date may be a wrong clock's, and must move no hand-over back
			for _, p := range past {
				if p.until.After(ended.until) {
					ended.until = p.until
				}
			}
		}
		// An account's first listing has no start, so that a replay can tell of its history. Only an indexed batch can fail.
		if isKnown {
			to.changedAt[r.account] = ended.until.UnixMilli()
			_ = batch.Set(binary.BigEndian.AppendUint64(pastKey(r.account), uint64(len(past))), ended.encode(), nil)
		}
		if !r.listed {
			to.remove(r.account)
			return batch.Delete(accountKey(r.account), nil)
		}
		to.set(r.account, r.listing)
		return batch.Set(accountKey(r.account), r.encode(), nil)
	})
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// owes reports whether an account has webhooks that wait.
func (q *queue) owes(account ledger.Key) (bool, error) { return q.hasUnder(webhookPrefix, account) }

func (q *queue) hasUnder(prefix byte, account ledger.Key) (bool, error) {
	it, err := q.under(prefix)
	if err != nil {
		return false, err
	}
	found := it.SeekGE(append([]byte{prefix}, account[:]...)) && ledger.Key(it.Key()[1:]) == account
	return found, it.Close()
}

// scan visits every webhook, each holder's in order.
func (q *queue) scan(visit func(h holder, number uint64)) error {
	return q.each(webhookPrefix, func(key, _ []byte) {
		h, rest := holder{account: ledger.Key(key)}, key[len(ledger.Key{}):]
		if len(rest) > 8 {
			h.since = binary.BigEndian.Uint32(rest[8:])
		}
		visit(h, binary.BigEndian.Uint64(rest))
	})
}

// each visits the keys under a prefix, without that prefix.
func (q *queue) each(prefix byte, visit func(key, value []byte)) error {
	it, err := q.under(prefix)
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		visit(it.Key()[1:], it.Value())
	}
	return it.Close()
}
