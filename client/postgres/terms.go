package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxRefBytes = 256
	// longestLife is the most that one signature of an order lasts, whatever its expiry.
	longestLife = 9 * 365 * 24 * time.Hour
)

// An Order is a payment that any replica may be given, any number of times. Its fee is the wallet's usual one.
type Order struct {
	Ref    string // your own name for it, such as an order number
	To     ledger.Key
	Amount uint64
	Memo   []byte
	// EvenIfFrozen pays a receiver that is frozen or not admitted. Without it the order is rejected. A ref keeps its first choice.
	EvenIfFrozen bool

	// The rest need rule version 4.

	// ExpiresAt is when the replicas give the order up, by their clocks. It is then rejected, unless it has been paid. A ref keeps its first.
	ExpiresAt time.Time
	// Kind may be Pay, Hold, Admit, Freeze, Unfreeze or Rekey. It and the next three are as in client.Payment.
	Kind     ledger.TransferKind
	Pocket   *ledger.Pocket
	HoldFor  time.Duration
	Approval ledger.Approval

	barred barredError // why the queue has it closed, if it does
}

func (o Order) payment() client.Payment {
	p := client.Payment{
		Ref: o.Ref, To: o.To, Amount: o.Amount, Memo: o.Memo, EvenIfFrozen: o.EvenIfFrozen,
		Kind: o.Kind, Pocket: o.Pocket, HoldFor: o.HoldFor, Approval: o.Approval,
	}
	if !o.ExpiresAt.IsZero() {
		p.Expires = min(max(time.Until(o.ExpiresAt), time.Millisecond), longestLife)
	}
	return p
}

func paymentsOf(orders []Order) []client.Payment {
	payments := make([]client.Payment, len(orders))
	for i, o := range orders {
		payments[i] = o.payment()
	}
	return payments
}

func (o Order) isPlain() bool { return o.Kind == ledger.Pay && o.ExpiresAt.IsZero() }

func (o Order) hasExpired() bool { return !o.ExpiresAt.IsZero() && time.Now().After(o.ExpiresAt) }

// obstacle is why an order must not be signed, whatever the ledger says.
func (o Order) obstacle() error {
	if o.barred != "" {
		return o.barred
	} else if o.hasExpired() {
		return errExpired
	}
	return nil
}

func canOrder(kind ledger.TransferKind) bool {
	return kind == ledger.Pay || kind == ledger.Hold || kind == ledger.Rekey || kind.ByFreezer()
}

// checked returns a copy, as the database will give it back.
func (o Order) checked(from ledger.Key) (Order, error) {
	switch o.Kind = cmp.Or(o.Kind, ledger.Pay); {
	case o.Ref == "" || len(o.Ref) > maxRefBytes || !utf8.ValidString(o.Ref) || strings.Contains(o.Ref, "\x00"):
		return o, fmt.Errorf("an order needs a ref, which is text of at most %d bytes", maxRefBytes)
	case o.Amount > math.MaxInt64:
		return o, errors.New("the amount must be below 2^63")
	case !canOrder(o.Kind):
		return o, fmt.Errorf("replicas cannot send the kind %s; a take or a seizure begins with Client.NewOrder", o.Kind)
	}
	if o.ExpiresAt.Unix() >= ledger.MaxDeadlineMillis/1000 { // its milliseconds may not fit a number
		o.ExpiresAt = time.UnixMilli(ledger.MaxDeadlineMillis)
	}
	p, err := o.payment().Checked(from)
	if err != nil {
		return o, err
	}
	o.To, o.Memo, o.HoldFor = p.To, append([]byte{}, o.Memo...), (o.HoldFor + time.Second - 1).Truncate(time.Second)
	return o, o.readReceiver(o.receiver())
}

// isFor says whether a row has the terms that a caller wants. A freezer's amount may have been raised, to open the receiver.
func (o Order) isFor(wanted Order) bool {
	change, other := o.Approval.Change(), wanted.Approval.Change()
	return o.Kind == wanted.Kind && o.To == wanted.To && bytes.Equal(o.Memo, wanted.Memo) && o.HoldFor == wanted.HoldFor &&
		(o.Amount == wanted.Amount || o.Amount > wanted.Amount && !o.Kind.NeedsAmount()) &&
		change.Generation == other.Generation && change.Spender.String() == other.Spender.String() && change.Master.String() == other.Master.String()
}

func orderOf(ref string, t ledger.Transfer) Order {
	return Order{
		Ref: ref, To: t.To(), Amount: t.Amount(), Memo: t.Memo(),
		Kind: t.Kind(), Pocket: t.Pocket(), HoldFor: time.Duration(t.HoldSeconds()) * time.Second, Approval: t.Approval(),
	}
}

// receiver is the column of that name, whose layout is in schema.sql.
func (o Order) receiver() []byte {
	if o.isPlain() {
		return o.To[:]
	}
	var expires int64
	if !o.ExpiresAt.IsZero() {
		expires = max(o.ExpiresAt.UnixMilli(), 1)
	}
	data := binary.BigEndian.AppendUint64(append(o.To[:], byte(o.Kind)), uint64(expires))
	if o.Pocket != nil {
		return append(binary.BigEndian.AppendUint32(data, uint32(o.HoldFor/time.Second)), o.Pocket.Bytes()...)
	}
	return append(data, o.Approval.Bytes()...)
}

func (o *Order) readReceiver(data []byte) (err error) {
	o.To, o.Kind, o.ExpiresAt, o.Pocket, o.HoldFor, o.Approval = ledger.Key{}, ledger.Pay, time.Time{}, nil, 0, ledger.Approval{}
	if data = data[copy(o.To[:], data):]; len(data) == 0 {
		return nil
	} else if len(data) < 9 {
		return errors.New("its receiver is cut short")
	}
	if expires := binary.BigEndian.Uint64(data[1:]); expires != 0 {
		o.ExpiresAt = time.UnixMilli(int64(min(expires, ledger.MaxDeadlineMillis)))
	}
	switch o.Kind, data = ledger.TransferKind(data[0]), bytes.Clone(data[9:]); {
	case o.Kind == ledger.Hold && len(data) > 4:
		o.Pocket, o.HoldFor = new(ledger.Pocket), time.Duration(binary.BigEndian.Uint32(data))*time.Second
		*o.Pocket, err = ledger.ParsePocket(data[4:])
	case o.Kind == ledger.Rekey:
		o.Approval, err = ledger.ParseApproval(o.To, data)
	case len(data) > 0 || !canOrder(o.Kind):
		err = errors.New("its receiver has terms that this release does not know")
	}
	return err
}
