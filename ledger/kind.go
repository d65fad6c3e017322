package ledger

import (
	"fmt"
	"strings"
)

// TransferKind says who may sign a transfer, and what it does besides paying. Its text form is a word.
type TransferKind uint8

// The kinds of transfer. Each moves its amount, and raises the nonce of the account that it is from.
const (
	// Pay is signed by the sender's owner, and does nothing else.
	Pay TransferKind = 1 + iota
	// Freeze is sent by the currency's freezer. From the next block on, the receiver's owner cannot send.
	Freeze
	// Unfreeze is sent by the currency's freezer, and undoes a Freeze from the next block on.
	Unfreeze
	// Seize is sent from a frozen account, and signed by the currency's seizer in place of the owner.
	Seize
	// Admit is sent by the currency's freezer, or by one of its openers. It is an Unfreeze if the receiver is Unadmitted, and otherwise only pays.
	Admit
	// Hold is sent by a pocket's home. It pays the pocket, and keeps it open to its takers for a time.
	Hold
	// Take is signed by an open pocket's takers, and pays any part of it to its payee or its home.
	Take
	// Return is signed by nobody. It pays all of a pocket to its home, once the deadline has passed.
	Return
	// Exchange is a Take that a block may have only beside its partner, which is from another pocket.
	Exchange
	// Rekey carries the approval of its receiver's master. From the next block on, the receiver has the keys that it names.
	Rekey
	// Bulk is signed by the sender's owner. It pays its rows, which follow it in its block as transfers of their own.
	Bulk
	// Skipped stands for a row of a bulk transfer that could not be paid. It only pays that row's fee.
	Skipped
)

// signedBy says whose signatures a kind of transfer carries.
type signedBy uint8

const (
	byOwner  signedBy = 1 + iota // the sender's key, or the policy behind its address
	byOthers                     // a policy that is not the sender's, and so always follows the body
	byNobody
)

// kindRow is what the rules need to know of a kind.
type kindRow struct {
	name      string
	signedBy  signedBy
	byFreezer bool
	ofPocket  bool
}

// kinds has a row for every value of a kind's four bits. A row with no name is no kind.
var kinds = [kindMask + 1]kindRow{
	Pay:      {name: "pay", signedBy: byOwner},
	Freeze:   {name: "freeze", signedBy: byOwner, byFreezer: true},
	Unfreeze: {name: "unfreeze", signedBy: byOwner, byFreezer: true},
	Seize:    {name: "seize", signedBy: byOthers},
	Admit:    {name: "admit", signedBy: byOwner, byFreezer: true},
	Hold:     {name: "hold", signedBy: byOwner, ofPocket: true},
	Take:     {name: "take", signedBy: byOthers, ofPocket: true},
	Return:   {name: "return", signedBy: byNobody, ofPocket: true},
	Exchange: {name: "exchange", signedBy: byOthers, ofPocket: true},
	Rekey:    {name: "rekey", signedBy: byOwner},
	Bulk:     {name: "bulk", signedBy: byOwner},
	Skipped:  {name: "skipped", signedBy: byOthers},
}

func (k TransferKind) row() *kindRow {
	if k > kindMask {
		k = 0
	}
	return &kinds[k]
}

func (k TransferKind) isKnown() bool { return k.row().name != "" }

// OfPocket reports whether transfers of this kind depend on a pocket's deadline. The network gets all of their fees.
func (k TransferKind) OfPocket() bool { return k.row().ofPocket }

// ByFreezer reports whether transfers of this kind are the freezer's. They need no amount.
func (k TransferKind) ByFreezer() bool { return k.row().byFreezer }

// NeedsAmount reports whether a transfer of this kind would do nothing if it paid nothing.
func (k TransferKind) NeedsAmount() bool {
	return !k.ByFreezer() && k != Rekey && k != Bulk && k != Skipped
}

// BurnsFee reports whether the network gets all of the fee. Such fees may pay for records, which no producer must add for nothing.
func (k TransferKind) BurnsFee() bool { return k.OfPocket() || k == Rekey }

// MayHaveRef reports whether the sender's owner signs transfers of this kind. Nobody else can make a claim for the account,
// and the fence stops nobody else.
func (k TransferKind) MayHaveRef() bool { return k.row().signedBy == byOwner }

func (k TransferKind) String() string {
	if !k.isKnown() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return k.row().name
}

// MarshalText implements encoding.TextMarshaler.
func (k TransferKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *TransferKind) UnmarshalText(text []byte) error {
	var names []string
	for kind := Pay; kind <= kindMask; kind++ {
		if !kind.isKnown() {
			continue
		}
		if names = append(names, kind.String()); kind.String() == string(text) {
			*k = kind
			return nil
		}
	}
	last := len(names) - 1
	return fmt.Errorf("%.20q is not a kind of transfer: use %s or %s", text, strings.Join(names[:last], ", "), names[last])
}
