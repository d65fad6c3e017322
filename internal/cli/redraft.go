package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// draftsCountFor is how long an order counts that was only drafted here. Another machine may have seen it to its end, so it must
// not stop next week's equal order.
const draftsCountFor = 2 * client.OrderLifetime

// A trackedOrder is an order, and where this wallet notes it until it has shown the order's end. A payout needs no note: its
// rows have refs, so an equal one pays nothing twice.
type trackedOrder struct {
	keyring.OrderNote
	folder     keyring.Account
	noFolder   error
	isExchange bool
}

func track(order orderFile) trackedOrder {
	legs := order.preview()
	first := legs[0]
	note := keyring.OrderNote{ID: order.ID(), Nonce: first.SignedNonce(), At: time.Now()}
	for _, t := range legs {
		to := t.To()
		if t.Kind() == ledger.Hold {
			to = t.Pocket().Payee
		}
		note.Terms += fmt.Sprintf("%d %s %d %x;", t.Kind(), to, t.Amount(), t.Memo())
	}
	ring, err := keyring.Default()
	return trackedOrder{note, ring.Account(order.ChainID(), first.From()), err, len(legs) > 1}
}

// kindIn returns the kind of the first transfer in a note's terms, or 0.
func kindIn(terms string) ledger.TransferKind {
	number, _, _ := strings.Cut(terms, " ")
	kind, _ := strconv.ParseUint(number, 10, 8)
	return ledger.TransferKind(kind)
}

func (o trackedOrder) notes() ([]keyring.OrderNote, error) {
	if o.noFolder != nil {
		return nil, nil //nolint:nilerr // nothing can have been noted
	}
	return o.folder.Orders()
}

func (o trackedOrder) note() error {
	if o.noFolder != nil {
		return o.noFolder
	}
	return o.folder.NoteOrder(o.OrderNote)
}

// refuseRedraft fails if an equal order may have been paid with no word here, unless the user has chosen this one's nonce.
// One with the same nonce does no harm, since only one of the two can be paid.
func (o trackedOrder) refuseRedraft(isNonceChosen bool) error {
	notes, err := o.notes()
	for _, earlier := range notes {
		switch {
		case !earlier.IsSubmitted && o.At.Sub(earlier.At) > draftsCountFor:
			if earlier.Nonce < o.Nonce { // `cancel` must still find any other
				o.folder.ForgetOrder(earlier.ID)
			}
		case earlier.Terms == o.Terms && earlier.Nonce != o.Nonce && !isNonceChosen:
			return fmt.Errorf("an equal order of %s may have been paid, so no order was written. To see what became of it, submit it again, or run `quillway status %s`. "+
				"If this is another payment, or that one was never made, %s", earlier.At.UTC().Format(time.DateOnly), earlier.ID, o.howToInsist())
		}
	}
	return err
}

func (o trackedOrder) howToInsist() string {
	if o.isExchange {
		return "give it another --memo"
	}
	return fmt.Sprint("add --nonce ", o.Nonce)
}

// drafted notes a new order, in the place of the equal ones before it that the user has passed over.
func (o trackedOrder) drafted() error {
	err := o.note()
	if err == nil {
		o.forget(func(earlier keyring.OrderNote) bool { return earlier.Terms == o.Terms && earlier.Nonce < o.Nonce })
	}
	return err
}

func (o trackedOrder) submitting() error {
	o.IsSubmitted = true
	return o.note()
}

// end is given an outcome that has been printed.
func (o trackedOrder) end(outcome client.Outcome, wait client.Status) {
	if outcome.Status == client.Rejected || outcome.Status.Reached(wait) {
		o.forget(func(note keyring.OrderNote) bool { return note.ID == o.ID || outcome.Paid() && note.Nonce == o.Nonce })
	}
}

func (o trackedOrder) forget(isOver func(keyring.OrderNote) bool) {
	notes, _ := o.notes() // the next draft reports that
	for _, note := range notes {
		if isOver(note) {
			o.folder.ForgetOrder(note.ID)
		}
	}
}
