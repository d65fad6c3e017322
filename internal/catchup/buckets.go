package catchup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// Gateways that share a bucket are enough only if no other gateway has another. So a signer must know the bucket of
// one that is dead. It remembers that on its disk, and with a new disk it asks the other signers.

// noteBuckets takes the names in some claims. A gateway that gives none is taken to be in the bucket that it last named.
//
// It voids a claim that gives a gateway's name for the first time. Answers can be seconds apart, so another gateway may
// just have given the old name for the same bucket.
func (s *Syncer) noteBuckets(ctx context.Context, keys []ledger.Key, claims []custody) {
	h := &s.hold
	renamed := h.renamed(keys, claims)
	names := map[ledger.Key]ledger.Hash{}
	var unknown []ledger.Key
	for i, key := range keys {
		if renamed != (ledger.Hash{}) && claims[i].keepsAll {
			names[key] = renamed
		} else if name := cmp.Or(claims[i].bucket, h.buckets[key]); name != (ledger.Hash{}) {
			names[key] = name
		} else if claims[i].keepsAll {
			unknown = append(unknown, key)
		}
		if renamed == (ledger.Hash{}) && names[key] != h.buckets[key] {
			claims[i] = custody{keepsAll: claims[i].keepsAll}
		}
	}
	var shared ledger.Hash
	if all := slices.Compact(slices.Collect(maps.Values(names))); len(all) == 1 {
		if said := sharing(keys, all[0]); len(unknown) == 0 || len(names) > 1 && s.signersSay(ctx, said) {
			shared = said
			for _, key := range unknown {
				names[key] = all[0]
			}
		}
	}
	h.shared.Store(shared)
	if !maps.Equal(names, h.buckets) {
		h.buckets = names
		h.saveBuckets()
	}
}

// hasFirstName reports whether a gateway that has never named its bucket does so now.
func (h *hold) hasFirstName(keys []ledger.Key, claims []custody) bool {
	for i, key := range keys {
		if _, known := h.buckets[key]; !known && claims[i].bucket != (ledger.Hash{}) {
			return true
		}
	}
	return false
}

// renamed returns the present name of a bucket that all the keepers shared, or else zero. A bucket gets a new name
// whenever a gateway starts on it. But a gateway that moves or lies changes its name too, and must not take a dead one
// with it into the bucket of a third. Two keepers are too few to tell, and neither may be dead anyway.
func (h *hold) renamed(keys []ledger.Key, claims []custody) ledger.Hash {
	var before, now []ledger.Hash
	for i, claim := range claims {
		if claim.keepsAll {
			before = append(before, h.buckets[keys[i]])
			if claim.bucket != (ledger.Hash{}) {
				now = append(now, claim.bucket)
			}
		}
	}
	allShared := len(before) > 2 && before[0] != (ledger.Hash{}) && len(slices.Compact(before)) == 1
	if !allShared || len(slices.Compact(now)) != 1 {
		return ledger.Hash{}
	}
	return now[0]
}

// sharing is how a signer says that, of these listed gateways, all that keep history have one bucket with this name.
func sharing(gateways []ledger.Key, name ledger.Hash) ledger.Hash {
	text := name[:]
	for _, key := range gateways {
		text = append(text, key[:]...)
	}
	return sha256.Sum256(text)
}

// signersSay reports whether signers with more weight than may lie claim a sharing.
func (s *Syncer) signersSay(ctx context.Context, shared ledger.Hash) bool {
	if time.Since(s.hold.askedSharing) < sharingInterval {
		return false
	}
	s.hold.askedSharing = time.Now()
	set, claims := s.signersClaims(ctx)
	others := set.Total()
	for i, claim := range claims {
		if claim.bucket == shared {
			others -= set.Signers[i].Weight
		}
	}
	return !set.IsQuorum(others)
}

// The file has each key, followed by its bucket's name. Damage can only make two names differ, which costs a wait.
const keyBytes, pairBytes = len(ledger.Key{}), len(ledger.Key{}) + len(ledger.Hash{})

func (h *hold) saveBuckets() {
	var pairs []byte
	for key, name := range h.buckets {
		pairs = slices.Concat(pairs, key[:], name[:])
	}
	if durable.WriteFile(h.disk, h.path, pairs) != nil {
		_ = h.disk.Remove(h.path) // a disk may be full, and old names are worse than none
	}
}

func (h *hold) loadBuckets() {
	h.buckets = map[ledger.Key]ledger.Hash{}
	file, err := h.disk.Open(h.path)
	if err != nil {
		return
	}
	defer file.Close()
	for pair := make([]byte, pairBytes); ; {
		if _, err := io.ReadFull(file, pair); err != nil {
			return
		}
		h.buckets[ledger.Key(pair[:keyBytes])] = ledger.Hash(pair[keyBytes:])
	}
}
