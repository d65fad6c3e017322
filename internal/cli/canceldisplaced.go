package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// A refund or a row is displaced if its number has gone to another. That rejects nothing, since its command would take the next number.

// identityOf is what a refund or a row is known by under any number. A refund of all that is left may change its amount.
func identityOf(t ledger.Transfer) rowTerms {
	if isRefund(t) {
		return rowTerms{to: t.To(), memo: string(t.Memo())}
	}
	return termsOfTransfer(t)
}

func isRefund(t ledger.Transfer) bool {
	_, says := client.RefundedID(t.Memo())
	return says
}

// stemOf is a numbered ref without its number.
func stemOf(ref string) string { return strings.TrimRight(ref, "0123456789") }

// closes reports whether the user of a number has rejected a refund or a row.
func closes(user, t ledger.Transfer) bool {
	return user.IsClose() && !client.ClosesAnother(user, t.Memo())
}

// displacedAmong returns the refs of the displaced ones among this machine's orders: those that it has since ordered again under a
// higher number, and the others. Equal rows that were ordered together have one nonce, so neither passes for a repeat of the other.
func displacedAmong(book *sentBook, own map[string]ledger.Transfer) (renumbered, stranded []string) {
	type kind struct {
		stem string
		rowTerms
	}
	var refs []string
	for ref, t := range own {
		if isRefund(t) || payout.IsNumbered(ref, t) {
			refs = append(refs, ref)
		}
	}
	slices.SortFunc(refs, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	lost := map[kind][]string{}
	for _, ref := range refs {
		t := own[ref]
		k := kind{stemOf(ref), identityOf(t)}
		if earlier := lost[k]; len(earlier) > 0 && own[earlier[0]].SignedNonce() < t.SignedNonce() {
			renumbered, lost[k] = append(renumbered, earlier[0]), earlier[1:]
		}
		if e, isUsed := book.Use(ref); isUsed && identityOf(e.Transfer) != k.rowTerms && !closes(e.Transfer, t) {
			lost[k] = append(lost[k], ref)
		}
	}
	stranded = slices.Concat(slices.Collect(maps.Values(lost))...)
	slices.Sort(stranded)
	return renumbered, stranded
}

// withoutPaid leaves out each stranded order that is paid under another number. A payment counts for one row, and first for the one
// that has its number.
func withoutPaid(book *sentBook, own map[string]ledger.Transfer, stranded []string) []string {
	spare := map[string]map[rowTerms]int{}
	return slices.DeleteFunc(stranded, func(ref string) bool {
		stem, identity := stemOf(ref), identityOf(own[ref])
		if spare[stem] == nil {
			spare[stem] = sparePayments(book, own, stem)
		}
		spare[stem][identity]--
		return spare[stem][identity] >= 0
	})
}

// sparePayments counts the payments under a stem's numbers that are not what this machine ordered under the same number.
func sparePayments(book *sentBook, own map[string]ledger.Transfer, stem string) map[rowTerms]int {
	spare := map[rowTerms]int{}
	for number := 1; ; number++ {
		ref := stem + strconv.Itoa(number)
		if e, isUsed := book.Use(ref); !isUsed {
			return spare
		} else if paid := identityOf(e.Transfer); own[ref] == nil || identityOf(own[ref]) != paid {
			spare[paid]++
		}
	}
}

// endDisplaced closes the next number of each signed or waiting order that is displaced, and that no other number has decided.
func (p *payer) endDisplaced(ctx context.Context, d *cancellation, waiting map[string]ledger.Transfer) error {
	own := maps.Clone(waiting)
	maps.Copy(own, p.signedByRef())
	if _, stranded := displacedAmong(p.book, own); len(stranded) == 0 {
		return nil
	}
	book, err := p.readBook(ctx)
	if book == nil {
		return cmp.Or(err, client.ErrBookBehind)
	}
	_, stranded := displacedAmong(book, own)
	for _, ref := range withoutPaid(book, own, stranded) {
		t := own[ref]
		next := nextNumberFor(book, ref, t)
		if next == "" {
			continue
		}
		p.guarded.overruled = map[string]ledger.Transfer{next: t} // so that the close names a refund, and the outcome shows it
		closed, err := p.CloseRefs(ctx, client.ReasonCancelled, next)
		if p.guarded.overruled = nil; err != nil {
			return err
		} else if d.outcomes = append(d.outcomes, closed...); closed[0].Status != client.Rejected {
			return fmt.Errorf("the ref %s is not closed", next)
		} else if e, isUsed := p.bookAfter(ctx).Use(next); !isUsed || !closes(e.Transfer, t) {
			return fmt.Errorf("another machine may have taken the ref %s", next)
		} else if book, err = p.readBook(ctx); book == nil {
			return cmp.Or(err, client.ErrBookBehind)
		}
	}
	return nil
}

// bookAfter is the book with what the wallet has just seen confirmed, or nil.
func (p *payer) bookAfter(ctx context.Context) *payout.Book {
	book, _ := p.keptBook(ctx) // one that cannot be read proves nothing
	return book.refs()
}

// nextNumberFor returns the lowest free ref among the numbers of a refund or a row, or nothing if one of them has rejected it, or has
// paid the refund. Rows may be equal, so only withoutPaid can tell that one is paid.
func nextNumberFor(book *sentBook, ref string, t ledger.Transfer) string {
	for stem, number := stemOf(ref), 1; ; number++ {
		next := stem + strconv.Itoa(number)
		if e, isUsed := book.Use(next); !isUsed {
			return next
		} else if closes(e.Transfer, t) || isRefund(t) && identityOf(e.Transfer) == identityOf(t) {
			return ""
		}
	}
}
