package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Bounds on a pocket.
const (
	MaxTakers = 3
	// MaxHoldSeconds is 30 days.
	MaxHoldSeconds = 30 * 24 * 60 * 60
	// MaxPocketUses is the nonce from which a pocket refuses holds and takes. That leaves its record room for the return.
	MaxPocketUses = 1 << (pocketNonceBits - 1)
	// LastPocketNonce is the highest that a pocket's record can hold, so nothing can be sent at it.
	LastPocketNonce = 1<<pocketNonceBits - 1
	// MaxDeadline is the highest that a pocket's record can hold: 54 years of the quickest blocks.
	MaxDeadline = 1<<deadlineBits - 1
)

const (
	pocketDomain = "quillway/pocket/v1"

	// The byte after an address's mark is its currency's number plus one of these.
	pocketClass, homeRecordClass = MaxCurrencies, 2 * MaxCurrencies

	// terms = home:32 | payee:32 | number:u8 | takers:policy
	payeeAt       = len(Key{})
	numberAt      = 2 * len(Key{})
	takersAt      = numberAt + 1
	maxTermsBytes = takersAt + policyKeysAt + MaxTakers*len(Key{})

	secondsBytes      = 4
	maxExtensionBytes = secondsBytes + maxTermsBytes
)

// A Pocket is the terms of an account that its Home lends to some Takers until a deadline. Until then they can pay the
// Payee or Home from it, and nobody else. Afterwards all that is left goes back to Home. The terms fix the pocket's
// address, so they can never change. Their text form is the hex of their bytes.
type Pocket struct {
	Home, Payee Key
	Number      uint8 // tells apart pockets that are otherwise alike
	Takers      Policy
}

// ParsePocket reads the bytes of a pocket's terms.
func ParsePocket(data []byte) (Pocket, error) {
	if err := checkTerms(data); err != nil {
		return Pocket{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return pocketOf(data), nil
}

// Validate checks that money can be held under these terms.
func (p Pocket) Validate() error {
	if err := p.Takers.Validate(); err != nil {
		return err
	}
	return checkTerms(p.Bytes())
}

func checkTerms(terms []byte) error {
	if len(terms) < takersAt {
		return errors.New("a pocket's terms are its home, its payee, a number and its takers' policy")
	}
	switch home, payee := Key(terms), Key(terms[payeeAt:]); {
	case len(terms) > maxTermsBytes:
		return fmt.Errorf("a pocket has at most %d takers", MaxTakers)
	case max(classOf(home[:]), classOf(payee[:])) >= MaxCurrencies:
		return errors.New("a pocket's home and payee must be ordinary accounts")
	case home.Currency() != payee.Currency():
		return errors.New("a pocket's home and payee must hold the same currency")
	}
	return checkPolicyBytes(terms[takersAt:])
}

// pocketOf reads bytes that have been checked.
func pocketOf(terms []byte) Pocket {
	return Pocket{Home: Key(terms), Payee: Key(terms[payeeAt:]), Number: terms[numberAt], Takers: policyOf(terms[takersAt:])}
}

// Bytes returns the binary form.
func (p Pocket) Bytes() []byte {
	return slices.Concat(p.Home[:], p.Payee[:], []byte{p.Number}, p.Takers.Bytes())
}

// Address is the pocket's account.
func (p Pocket) Address() Key { return pocketAddress(p.Bytes()) }

func pocketAddress(terms []byte) Key {
	hash := sha256.Sum256(append(append(make([]byte, 0, len(pocketDomain)+maxTermsBytes), pocketDomain...), terms...))
	address := markedAddress(pocketClass + classOf(terms))
	copy(address[len(addressMark)+1:], hash[:])
	return address
}

func (p Pocket) String() string { return hex.EncodeToString(p.Bytes()) }

// MarshalText implements encoding.TextMarshaler.
func (p Pocket) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p.Bytes()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Pocket) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("a pocket's terms are written in hex: %w", err)
	}
	*p, err = ParsePocket(data)
	return err
}

// IsPocket reports whether this is the address of a pocket.
func (k Key) IsPocket() bool { return isPocket(k[:]) }

func isPocket(address []byte) bool {
	return classOf(address)/MaxCurrencies == pocketClass/MaxCurrencies
}

// HomeRecordOf is the address under which the state notes where a pocket's home is. That record holds no money, and its
// nonce is 1 more than the home's position. With it the state alone fixes a return, so a refund needs no history.
func HomeRecordOf(pocket Key) Key {
	pocket[len(addressMark)] += homeRecordClass - pocketClass
	return pocket
}

// IsHomeRecord reports whether this is the HomeRecordOf some pocket.
func (k Key) IsHomeRecord() bool { return classOf(k[:])/MaxCurrencies == homeRecordClass/MaxCurrencies }

// PocketState says who alone may send from a pocket.
type PocketState string

// The states of a pocket.
const (
	PocketFrozen PocketState = "frozen" // the seizer
	PocketOpen   PocketState = "open"   // the takers
	PocketDue    PocketState = "due"    // nobody: only the return is valid
	PocketIdle   PocketState = "idle"   // nobody: it is empty, and its deadline has passed or it has never had one
)

// PocketAt is the state in which the block at a height finds this pocket.
func (a Account) PocketAt(height uint64) PocketState {
	switch {
	case a.Frozen:
		return PocketFrozen
	case height <= a.Deadline:
		return PocketOpen
	case a.Balance > 0:
		return PocketDue
	}
	return PocketIdle
}

// DeadlineAfter is the first height that comes at least so long after another, if blocks keep to an interval.
func DeadlineAfter(height uint64, span, interval time.Duration) uint64 {
	return min(height+uint64((span+interval-1)/interval), MaxDeadline)
}

// HoldDeadline is the deadline of a hold in the block at a height: the first that no producer can bring about within the span.
func HoldDeadline(height uint64, span, interval time.Duration) uint64 {
	return DeadlineAfter(height, span+MaxHeadStart, LeastInterval(interval))
}

// LeastTime is the shortest time in which so many more blocks can be signed.
func LeastTime(blocks uint64, interval time.Duration) time.Duration {
	return max(time.Duration(blocks)*LeastInterval(interval)-MaxHeadStart, 0)
}

// HoldFee is the least fee of a hold. It covers the return, which has none. A pocket's first hold also pays a reserve for
// each of its two records, since a pocket keeps none. On overflow it is more than any balance.
func (c *Currency) HoldFee(first bool) uint64 {
	half := c.MinFee
	if first {
		half += c.Reserve
	}
	return 2 * min(half, math.MaxInt64)
}

// NewReturn makes the transfer that sends all of a due pocket home. It needs no key, and everyone makes the same bytes.
func NewReturn(pocket, home Key, held Account) Transfer {
	return Payment{Kind: Return, To: home, Amount: held.Balance, Nonce: held.Nonce}.body(pocket)[:MinTransferBytes]
}

// A body ends with an extension, which is empty but in these kinds. In the last two the takers' policy comes next.
//
//	hold     = seconds:u32 | terms
//	take     = home:32 | payee:32 | number:u8
//	exchange = link | home:32 | payee:32 | number:u8
func (p Payment) appendExtension(body []byte) []byte {
	switch {
	case p.Pocket == nil:
		return body
	case p.Kind == Hold:
		return append(binary.BigEndian.AppendUint32(body, p.HoldSeconds), p.Pocket.Bytes()...)
	}
	return append(append(body, p.link...), p.Pocket.Bytes()[:takersAt]...)
}

// extensionBytes is at least as many as a transfer lacks, if it is cut short before they can be counted.
func (t Transfer) extensionBytes() int {
	switch t.Kind() {
	case Hold:
		size := secondsBytes + takersAt + policyKeysAt
		if countAt := t.extensionAt() + size - 1; countAt < len(t) {
			size += int(t[countAt]) * len(Key{})
		}
		return size
	case Take:
		return takersAt
	case Exchange:
		return linkBytes + takersAt
	case Bulk:
		return t.bulkBytes()
	case Pay, Skipped:
		return int(t[0]&rowBit/rowBit) * markBytes
	default:
		return 0
	}
}

func (t Transfer) terms() []byte {
	switch t.Kind() {
	case Hold:
		return t[t.extensionAt()+secondsBytes : t.bodyBytes()]
	case Take, Exchange:
		return t[t.bodyBytes()-takersAt : t.policyEnd()]
	default:
		return nil
	}
}

// Pocket returns the terms that a hold, a take or a leg of an exchange carries, and nil for any other transfer.
func (t Transfer) Pocket() *Pocket {
	if terms := t.terms(); terms != nil {
		return new(pocketOf(terms))
	}
	return nil
}

// PocketAddress is the receiver of a hold, and otherwise the sender.
func (t Transfer) PocketAddress() Key {
	if t.Kind() == Hold {
		return t.To()
	}
	return t.From()
}

// IsRefund reports whether a pocket pays its own home, by a return or because its takers cancel. That is no deposit.
func (t Transfer) IsRefund() bool {
	terms := t.terms()
	return t.Kind() == Return || terms != nil && t.To() == Key(terms)
}

// HoldSeconds is how long a hold keeps its pocket open, from the block that has it. That block turns it into a count of
// intervals, so an outage uses up none of it. It is 0 for any other kind.
func (t Transfer) HoldSeconds() uint32 {
	if t.Kind() != Hold {
		return 0
	}
	return binary.BigEndian.Uint32(t[t.extensionAt():])
}

// checkPocket checks all that the bytes show of a transfer of a pocket's kind, once its size is known to be right.
func (t Transfer) checkPocket() error {
	if t.Kind() == Return {
		if !isPocket(t[fromAt:]) || !slices.Equal(t, NewReturn(t.From(), t.To(), Account{Balance: t.Amount(), Nonce: t.SignedNonce()})) {
			return errors.New("a return is from a pocket, has no fee, expiry, memo or tag, and has zeros for a signature")
		}
		return nil
	}
	terms := t.terms()
	if err := checkTerms(terms); err != nil {
		return err
	}
	switch holds, home := t.Kind() == Hold, Key(terms); {
	case pocketAddress(terms) != t.PocketAddress():
		return errors.New("the terms are not those of the pocket")
	case t.ValidUntil() == 0:
		return errors.New("a hold, a take or an exchange must expire")
	case holds && t.From() != home:
		return errors.New("only a pocket's home can hold money in it")
	case holds && (t.HoldSeconds() == 0 || t.HoldSeconds() > MaxHoldSeconds):
		return errors.New("a hold lasts from a second to 30 days")
	case !holds && t.To() != home && t.To() != Key(terms[payeeAt:]):
		return errors.New("a pocket pays only its payee or its home")
	}
	return nil
}
