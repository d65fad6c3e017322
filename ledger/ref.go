package ledger

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// The ledger pays each ref of an account at most once, and the work is split. The sender proves to itself that a ref was
// unused up to some block, and signs that as its claim: "after block since, my account had made nonce transfers, and none had
// this ref". The ledger remembers the refs of recent blocks, in its window, and refuses a ref that was used after the claim.

const (
	refDomain = "quillway/ref/v1"

	// claimBytes follow the memo of a ref transfer: ref:16 | since:u64.
	claimBytes = len(Ref{}) + 8

	namedBit = 0x80 // of a ref's first byte
)

// A Ref stands for one payment of one account, on any network. The zero Ref means none. Its text form is hex.
type Ref [16]byte

// NamedRef returns the ref for an account's own name for a payment, such as "invoice 77". Anyone who guesses the name
// can check the guess, so keep personal data out of it.
func NamedRef(account Key, name string) Ref {
	sum := sha256.Sum256(append(append([]byte(refDomain), account[:]...), name...))
	sum[0] |= namedBit
	return Ref(sum[:])
}

// NewUnnamedRef returns a random ref, for a payment that has no name. No name gives it, so nobody can order it again.
func NewUnnamedRef() (ref Ref) {
	for ref.IsZero() {
		_, _ = rand.Read(ref[:]) // it never fails
		ref[0] &^= namedBit
	}
	return ref
}

// IsZero reports whether this is no ref.
func (r Ref) IsZero() bool { return r == Ref{} }

// IsNamed reports whether the ref is one that NamedRef could give.
func (r Ref) IsNamed() bool { return r[0]&namedBit != 0 }

func (r Ref) String() string { return hex.EncodeToString(r[:]) }

// MarshalText implements encoding.TextMarshaler.
func (r Ref) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Ref) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil || len(data) != len(r) {
		return fmt.Errorf("a ref is %d hex digits, and %.40q is not", 2*len(r), text)
	}
	*r = Ref(data)
	return nil
}

// A Stub stands for a sender and a ref together. It is a hash, so that nobody can use up another account's ref.
type Stub [16]byte

// StubOf returns what the window keeps of an account's ref.
func StubOf(account Key, ref Ref) Stub {
	var both [len(account) + len(ref)]byte
	copy(both[copy(both[:], account[:]):], ref[:])
	sum := sha256.Sum256(both[:])
	return Stub(sum[:])
}

// HasRef reports whether this is a ref transfer.
func (t Transfer) HasRef() bool { return t[0]&refBit != 0 }

// Ref is zero unless this is a ref transfer.
func (t Transfer) Ref() Ref {
	if !t.HasRef() {
		return Ref{}
	}
	return Ref(t[t.memoEnd():])
}

// Since is the height up to which the sender has proven its ref unused. With 0 the transfer needs its exact nonce, as
// one with no ref does.
func (t Transfer) Since() uint64 {
	if !t.HasRef() {
		return 0
	}
	return binary.BigEndian.Uint64(t[t.memoEnd()+len(Ref{}):])
}

// Stub means something only for a ref transfer.
func (t Transfer) Stub() Stub { return StubOf(t.From(), t.Ref()) }

// IsClose reports whether the transfer only uses its ref up. Its receipt proves that the ref will never be paid.
func (t Transfer) IsClose() bool {
	return t.HasRef() && t.Kind() == Pay && t.Amount() == 0 && t.To() == t.From()
}
