package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
)

// The audit keeps where every transfer is, and what every account has held. Those grow with the chain, so all but the
// newest go to disk, where a transfer takes up to 128 bytes. See journal/audit.md.

// usualKept is how many places, refs and versions stay in memory, of each. Together they take about 800 MB.
const usualKept = 4 << 20

// makeRoom moves the places, the refs or the versions to disk, if memory has so many of them.
func (c *chain) makeRoom(kept int) (err error) {
	if c.places.recent.size() >= kept {
		err = moveOut(&c.places.recent, &c.places.older, appendPlace)
	}
	if err == nil && c.refs.recent.size() >= kept {
		err = moveOut(&c.refs.recent, &c.refs.older, appendPlace)
	}
	if s := c.state; err == nil && s != nil && s.versions.inMemory >= kept {
		s.versions.inMemory = 0
		err = moveOut(&s.versions.recent, &s.versions.older, appendVersions)
	}
	if err != nil {
		return fmt.Errorf("a long audit needs 130 bytes of disk for each transfer; set TMPDIR to a folder with room: %w", err)
	}
	return nil
}

func moveOut[K shardedKey, V any](from *sharded[K, V], to *spill, appendRecords func([]record, K, V) []record) error {
	var errs [shards]error
	inShares(shards, 1, func(shard int) {
		records := make([]record, 0, len(from[shard]))
		for key, value := range from[shard] {
			records = appendRecords(records, key, value)
		}
		if errs[shard] = to.add(shard, records); errs[shard] == nil {
			clear(from[shard])
		}
	})
	return cmp.Or(errs[:]...)
}

// close frees the disk. After an error no finding can be believed, since the audit has lost part of the chain.
func (c *chain) close() error {
	err := errors.Join(c.places.older.close(), c.refs.older.close())
	if c.state != nil {
		err = errors.Join(err, c.state.versions.older.close())
	}
	if err != nil {
		return fmt.Errorf("the audit cannot read its temporary files; set TMPDIR to a folder on a sound disk: %w", err)
	}
	return nil
}

// A placeIndex says where each transfer is.
type placeIndex struct {
	recent sharded[shortID, location]
	older  spill // id | height:u64 | from:u32 | to:u32
}

func appendPlace(records []record, id shortID, at location) []record {
	return append(records, newRecord(recordKey(id), at.height, uint64(at.from)<<32|uint64(at.to)))
}

func locationIn(r record) location {
	height, accounts := r.value()
	return location{height, uint32(accounts >> 32), uint32(accounts)}
}

func (p *placeIndex) get(id shortID) (location, bool) {
	if at, ok := p.recent.get(id); ok {
		return at, true
	}
	r, ok := p.older.last(id.shard(), recordKey(id), len(id))
	return locationIn(r), ok
}

func (p *placeIndex) size() int { return p.recent.size() + p.older.size() }

func (p *placeIndex) all() iter.Seq2[shortID, location] {
	return func(yield func(shortID, location) bool) {
		for r := range p.older.all() {
			if !yield(shortID(r.key()), locationIn(r)) {
				return
			}
		}
		p.recent.all()(yield)
	}
}

// A version is what an account held from some height on.
type version struct {
	height uint64
	holding
}

// A versionIndex is the past of every account that has changed.
type versionIndex struct {
	recent   sharded[accountPosition, []version]
	inMemory int
	older    spill // position:u64 | height:u64 | holding
}

const positionBytes = 8

func versionKey(position accountPosition, height uint64) (key recordKey) {
	binary.BigEndian.PutUint64(key[:], uint64(position))
	binary.BigEndian.PutUint64(key[positionBytes:], height)
	return key
}

func appendVersions(records []record, position accountPosition, versions []version) []record {
	for _, v := range versions {
		records = append(records, newRecord(versionKey(position, v.height), v.balance, v.flaggedNonce))
	}
	return records
}

// at returns what an account held after the block at a height, unless it had never changed by then.
func (v *versionIndex) at(position accountPosition, height uint64) (holding, bool) {
	recent, _ := v.recent.get(position)
	if later := sort.Search(len(recent), func(i int) bool { return recent[i].height > height }); later > 0 {
		return recent[later-1].holding, true
	}
	r, ok := v.older.last(position.shard(), versionKey(position, height), positionBytes)
	balance, flaggedNonce := r.value()
	return holding{balance, flaggedNonce}, ok
}

// draw returns up to so many accounts that have changed. Up to half are from among the versions on disk.
func (v *versionIndex) draw(count int) (drawn []accountPosition) {
	for _, run := range slices.Concat(v.older.runs[:]...) {
		for _, first := range run.firsts {
			drawn = append(drawn, accountPosition(binary.BigEndian.Uint64(first[:])))
		}
	}
	slices.Sort(drawn)
	drawn = slices.Compact(drawn)
	rand.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	drawn = drawn[:min(len(drawn), count/2)]
	for position := range v.recent.all() {
		if drawn = append(drawn, position); len(drawn) == count {
			break
		}
	}
	return drawn
}
