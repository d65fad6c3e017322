package payout

import (
	"maps"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// A Book is what the chain shows of an account's refs, from rule version 4. It has only their hashes.
type Book struct {
	Account ledger.Key
	ByRef   map[ledger.Ref]client.Entry
	// IsVouched says that the signers have vouched for its end since the command began. Any other book is true in what it has,
	// but says nothing by what it lacks.
	IsVouched bool
}

// Use returns the transfer that has used the ref with a text. A book that is nil has none.
func (b *Book) Use(text string) (e client.Entry, isUsed bool) {
	if b != nil && len(b.ByRef) > 0 {
		e, isUsed = b.ByRef[ledger.NamedRef(b.Account, text)]
	}
	return e, isUsed
}

// CloseOf returns the close that has rejected the ref with a text.
func (b *Book) CloseOf(text string) (e client.Entry, isClosed bool) {
	e, isUsed := b.Use(text)
	return e, isUsed && rejects(e.Transfer)
}

// rejects is false for the close which only says that an earlier release paid its ref.
func rejects(t ledger.Transfer) bool { return t.IsClose() && !hidesTerms(t) }

// hidesTerms is true of that close. A book has it for a ref only if it lacks the payment, as on a refounded network.
func hidesTerms(t ledger.Transfer) bool {
	_, wasPaid := client.PaidEarlier(t)
	return wasPaid
}

// closeOf returns the reason to pass on from the close of a ref, or nothing if the ref is not closed.
func (p *Past) closeOf(text string) string {
	e, isClosed := p.Book.CloseOf(text)
	if !isClosed {
		return ""
	} else if reason := string(e.Transfer.Memo()); slices.Contains([]string{client.ReasonExpired, client.ReasonNoFunds, client.ReasonRefused}, reason) {
		return reason
	}
	return client.ReasonCancelled
}

func (p *Past) isPaid(text string) bool {
	e, isUsed := p.Book.Use(text)
	return isUsed && !e.Transfer.IsClose()
}

// Learn takes what this machine has signed, and the book, which may be nil. It finds all that the book has of the payout, whether or
// not the file has it, and numbers the rows. It keeps the map.
func (p *Past) Learn(signed map[string]ledger.Transfer, book *Book, rows []Row) {
	p.Signed, p.Book, p.unseen = signed, book, map[ledger.Key]string{}
	p.Overruled, p.paidElsewhere, p.endings, p.unknown = map[string]ledger.Transfer{}, map[string]bool{}, map[ledger.Key]string{}, nil
	if book != nil && len(book.ByRef) > 0 {
		p.unknown = maps.Clone(book.ByRef)
		p.learnOwn()
		maps.DeleteFunc(p.unknown, func(ref ledger.Ref, _ client.Entry) bool { return !ref.IsNamed() })
		if len(p.unknown) > 0 {
			p.learnOthers(rows)
		}
	}
	p.Number(rows)
}

// claim gives a text to one of the book's entries that had none.
func (p *Past) claim(text string) (e client.Entry, isNew bool) {
	ref := ledger.NamedRef(p.Book.Account, text)
	e, isNew = p.unknown[ref]
	delete(p.unknown, ref)
	return e, isNew
}

// learnOwn looks up the refs that this machine has signed or planned.
func (p *Past) learnOwn() {
	for text, t := range p.Signed {
		switch e, isUsed := p.claim(text); {
		case !isUsed:
		case rejects(e.Transfer) && IsRowOf(p.Name, text, t.To()):
			p.endings[t.To()] = p.closeOf(text)
		case !e.Transfer.IsClose() && termsOf(e.Transfer) != termsOf(t) && IsRowOf(p.Name, text, t.To()):
			p.Signed[text], p.Overruled[text] = e.Transfer, e.Transfer
		}
	}
	for text, t := range p.Planned {
		// A close is left for learnOthers, which knows its receiver.
		if p.Signed[text] == nil && p.isPaid(text) {
			e, _ := p.claim(text)
			if p.Signed[text] = e.Transfer; t != nil && termsOf(e.Transfer) != termsOf(t) && IsRowOf(p.Name, text, t.To()) {
				p.paidElsewhere[text] = true
			}
		}
	}
}

// learnOthers looks up the file's own refs, and the payout's numbers for each receiver that may have any.
func (p *Past) learnOthers(rows []Row) {
	learn := func(text string) {
		if e, isNew := p.claim(text); isNew && !e.Transfer.IsClose() {
			p.Signed[text], p.paidElsewhere[text] = e.Transfer, true
		}
	}
	for i := range rows {
		if !rows[i].numbered {
			learn(rows[i].Ref)
		}
	}
	for _, cell := range p.NoteCells {
		learn(cell)
	}
	// A close does not say whose row it ends. An earlier release may have paid a number and not those below it.
	mayHaveCloses, most := false, map[ledger.Key]int{}
	for _, e := range p.unknown {
		if mayHaveCloses = mayHaveCloses || e.Transfer.IsClose(); !e.Transfer.IsClose() {
			most[e.Transfer.To()]++
		}
	}
	for i := range rows {
		if row := &rows[i]; row.numbered && (mayHaveCloses || most[row.To] > 0) {
			most[row.To]++
		}
	}
	for to, count := range most {
		address := to.Address()
		for number := 1; number <= count; number++ {
			text := numberedRef(p.Name, address, number)
			if e, isUsed := p.Book.Use(text); isUsed || p.Signed[text] != nil {
				count++
				if own := p.Signed[text]; isUsed && hidesTerms(e.Transfer) && (own == nil || own.HasRef()) {
					p.unseen[to] = text
				}
				if learn(text); p.endings[to] == "" {
					p.endings[to] = p.closeOf(text)
				}
			}
		}
	}
}

// IsPaidElsewhere reports whether only the book says that a ref has been paid.
func (p *Past) IsPaidElsewhere(ref string) bool { return p.paidElsewhere[ref] }
