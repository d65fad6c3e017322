package finality

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// A TrustedBlock is an operator's word that a block is of the true chain. Its text is HEIGHT:HASH.
//
// The holders of 70% of the keys can anchor a block whose heads they never show. That looks like an honest anchor whose heads
// are slow to come, so a node waits at it for ever. With a TrustedBlock it passes over such an anchor, once it has proof that the
// anchored block is not in the trusted one's history.
type TrustedBlock struct {
	Height uint64
	Hash   ledger.Hash
}

// MarshalText implements encoding.TextMarshaler.
func (b TrustedBlock) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d:%s", b.Height, b.Hash), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *TrustedBlock) UnmarshalText(text []byte) (err error) {
	height, hash, _ := strings.Cut(string(text), ":")
	if b.Height, err = strconv.ParseUint(height, 10, 63); err != nil || b.Height == 0 || b.Hash.UnmarshalText([]byte(hash)) != nil {
		return errors.New("a trusted block is its height, a colon and its hash")
	}
	return nil
}

// trust follows the trusted block's parents down, as far as awaited anchors have needed.
type trust struct {
	*ancestryCheck
	// unanchoredOn is the last base tip below which no anchor of the block was found.
	unanchoredOn ledger.Hash
}

func (r *rules) trust(block *TrustedBlock) {
	if block != nil {
		r.trusted = &trust{ancestryCheck: r.startAncestryCheck(ledger.Anchor{Height: block.Height, Hash: block.Hash}, false, ledger.Key{})}
	}
}

// contradictsTrusted reports whether the awaited anchor, whose heads have not come, is proven to be of another chain than the trusted block.
func (r *rules) contradictsTrusted(check *ancestryCheck, heads []ledger.Head) bool {
	t, a := r.trusted, check.anchor
	if t == nil || !r.isOverdue(check) {
		return false
	}
	// Heights rise from one valid anchor to the next, so none that is higher comes before the trusted block's own.
	if a.Height > t.anchor.Height {
		return heightOf(r.validAnchors) < t.anchor.Height && r.isAnchoredLater(t)
	}
	if ours, known := r.hashAt(a.Height); known && r.isOurs(t.anchor.Height, t.anchor.Hash) {
		return ours != a.Hash
	}
	for t.lowest() > a.Height {
		if !t.descend(heads) {
			return false
		}
	}
	return t.hashAt(a.Height) != a.Hash
}

// isAnchoredLater reports whether an anchor of the trusted block follows the awaited one.
func (r *rules) isAnchoredLater(t *trust) bool {
	tip := r.fork.Tip()
	if t.unanchoredOn == tip.Hash {
		return false
	}
	for height, first := r.next.baseHeight, r.next.index; height <= tip.Height; height, first = height+1, 0 {
		block := r.fork.At(height)
		if block == nil {
			return false // damaged on disk, and being fetched again
		}
		for i := first; i < len(block.Anchors); i++ {
			if sameBlock(&block.Anchors[i].Anchor, &t.anchor) {
				return true
			}
		}
	}
	t.unanchoredOn = tip.Hash
	return false
}

// trustedWanted asks for the trusted block's ancestors, down to the height of an awaited anchor that is overdue.
func (r *rules) trustedWanted() []Want {
	t, check := r.trusted, r.awaited
	if t == nil || check == nil || !r.isOverdue(check) || t.lowest() <= check.anchor.Height {
		return nil
	}
	return []Want{{Height: t.lowest(), Hash: t.hashAt(t.lowest()), From: check.anchor.Height + 1}}
}
