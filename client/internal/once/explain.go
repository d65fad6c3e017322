package once

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Range is the nonces from First up to, and not including, End.
type Range struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// A Ground is what a book has noted of some nonces.
type Ground string

const (
	// Published nonces have a close on the chain for each ref that they decided.
	Published Ground = "published"
	// Accepted nonces paid nothing that the wallet will be asked to pay, but for the refs that the book has. A person has said so.
	Accepted Ground = "accepted"
	// Beside nonces were accepted while the store had a transfer for each. The person counted on those, so the word lapses without them.
	Beside Ground = "beside"
	// Read nonces have their entries in the book, though a hole has since put them below Unread.
	Read Ground = "read"
)

// A Note is something that a book knows besides its transfers.
type Note struct {
	Ground Ground `json:"ground"`
	Range
}

func (n Note) String() string { return fmt.Sprintf("%s %d %d", n.Ground, n.First, n.End) }

// ParseNote undoes String. Any other text gives a note that explains nothing.
func ParseNote(text string) (n Note) {
	if _, err := fmt.Sscan(text, &n.Ground, &n.First, &n.End); err != nil {
		return Note{}
	}
	return n
}

// Sources are all that is at hand to say which refs an account has paid.
type Sources struct {
	Book  Checkpoint `json:"book"`
	Notes []Note     `json:"notes"`
	// Stored are the nonces for which an earlier release has proven that its store answers.
	Stored Range `json:"stored"`
	// InStore are the nonces for which that store has any transfer.
	InStore []uint64 `json:"in_store"`
	// Strangers are the nonces of the book's tagged transfers that the store lacks.
	Strangers []uint64 `json:"strangers"`
	// SharesKey is the caller's word for every tagged transfer.
	SharesKey bool `json:"shares_key"`
	// Inherits says that the account had a ref transfer before this network was founded, so that an unread nonce may have no tag.
	Inherits bool `json:"inherits"`
}

// Unexplained returns, in order, the nonces that may have decided a ref which no source shows. Named refs must stop unless there are none.
func (s Sources) Unexplained() []Range {
	explained, read := []Range{s.Stored}, []Range{}
	inStore := rangesOf(s.InStore)
	for _, n := range s.Notes {
		switch n.Ground {
		case Published, Accepted:
			explained = append(explained, n.Range)
		case Beside:
			explained = append(explained, Within(inStore, n.Range)...)
		case Read:
			read = append(read, n.Range)
		}
	}
	var doubted []Range
	if !s.SharesKey || s.Inherits {
		doubted = without([]Range{{0, s.Book.Unread}}, read)
	}
	if !s.SharesKey {
		doubted = append(doubted, rangesOf(s.Strangers)...)
	}
	return Within(without(doubted, explained), Range{0, s.Book.Nonce})
}

// Accept returns the notes for a person's word on the nonces that they were told of. It covers only those that nothing else
// explains, so it never vouches for what a store knows.
func (s Sources) Accept(told Range) (notes []Note) {
	s.SharesKey = false
	doubted := Within(s.Unexplained(), told)
	alone := without(doubted, rangesOf(s.InStore))
	for _, r := range alone {
		notes = append(notes, Note{Accepted, r})
	}
	for _, r := range without(doubted, alone) {
		notes = append(notes, Note{Beside, r})
	}
	return notes
}

// Within returns the parts of some ranges that lie inside another.
func Within(ranges []Range, bounds Range) (parts []Range) {
	for _, r := range ranges {
		if r = (Range{max(r.First, bounds.First), min(r.End, bounds.End)}); r.First < r.End {
			parts = append(parts, r)
		}
	}
	return parts
}

// Has reports whether a nonce is in one of some ranges that are in order.
func Has(ranges []Range, nonce uint64) bool {
	i, _ := slices.BinarySearchFunc(ranges, nonce, func(r Range, nonce uint64) int { return cmp.Compare(r.End-1, nonce) })
	return i < len(ranges) && ranges[i].First <= nonce
}

func rangesOf(nonces []uint64) []Range {
	ranges := make([]Range, len(nonces))
	for i, nonce := range nonces {
		ranges[i] = Range{nonce, nonce + 1}
	}
	return merged(ranges)
}

// merged returns the same nonces in order, in as few ranges as there can be.
func merged(ranges []Range) (all []Range) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(all) - 1; last >= 0 && r.First <= all[last].End {
			all[last].End = max(all[last].End, r.End)
		} else if r.First < r.End {
			all = append(all, r)
		}
	}
	return all
}

func without(ranges, cuts []Range) (rest []Range) {
	cuts = merged(cuts)
	for _, r := range merged(ranges) {
		for ; len(cuts) > 0 && cuts[0].End <= r.End; cuts = cuts[1:] {
			rest = append(rest, Range{r.First, cuts[0].First})
			r.First = max(r.First, cuts[0].End)
		}
		if len(cuts) > 0 {
			r.End = min(r.End, cuts[0].First)
		}
		rest = append(rest, r)
	}
	return merged(rest)
}

const (
	settledMemo = "settled below "
	// carriedMemo says besides that the refs of the earlier network's ref transfers have closes. The last release sent
	// settledMemo without them.
	carriedMemo = "carried below "
)

// SettledMemo is the memo of the close which says that each ref that was decided below a nonce has a close of its own.
// Inherits is as in Sources.
func SettledMemo(nonce uint64, inherits bool) string {
	if inherits {
		return carriedMemo + strconv.FormatUint(nonce, 10)
	}
	return settledMemo + strconv.FormatUint(nonce, 10)
}

// SettledBy undoes SettledMemo, and returns 0 for any other memo.
func SettledBy(memo string, inherits bool) uint64 {
	digits, isSettling := strings.CutPrefix(memo, carriedMemo)
	if !isSettling && !inherits {
		digits, isSettling = strings.CutPrefix(memo, settledMemo)
	}
	if nonce, err := strconv.ParseUint(digits, 10, 53); isSettling && err == nil {
		return nonce
	}
	return 0
}
