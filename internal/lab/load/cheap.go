package load

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"github.com/cespare/xxhash/v2"

	"github.com/tallyport/quillway/ledger"
)

// A commitment is the first half of a signature: a secret r, and the point r·B that costs most of signing.
type commitment struct {
	secret edwards25519.Scalar
	point  [32]byte
}

var commitments = sync.OnceValue(func() *[1 << 16]commitment {
	all, point := new([1 << 16]commitment), edwards25519.NewIdentityPoint()
	seed := sha512.Sum512([]byte("quillway/load/commitments"))
	step, _ := edwards25519.NewScalar().SetUniformBytes(seed[:])
	stepPoint, secret := new(edwards25519.Point).ScalarBaseMult(step), edwards25519.NewScalar()
	for i := range all {
		all[i] = commitment{*secret.Add(secret, step), [32]byte(point.Add(point, stepPoint).Bytes())}
	}
	return all
})

// SignCheaply takes the commitment from a table. That gives away the private key, which for a devnet
// account everyone knows. The signature is valid, and costs a node as much to check as any other.
func SignCheaply(chainID ledger.Hash, p ledger.Payment, seed [32]byte, from ledger.Key) ledger.Transfer {
	key := expand(seed, from)
	return key.signCheaply(chainID, p)
}

// An expandedKey is a key pair in the form that signing needs.
type expandedKey struct {
	public  ledger.Key
	private edwards25519.Scalar
}

func expand(seed [32]byte, public ledger.Key) expandedKey {
	key, digest := expandedKey{public: public}, sha512.Sum512(seed[:])
	_, _ = key.private.SetBytesWithClamping(digest[:32]) // it fails only for other lengths
	return key
}

func (k *expandedKey) signCheaply(chainID ledger.Hash, p ledger.Payment) ledger.Transfer {
	from := &k.public
	const pay, withRef, memoLength = 1, 0x40, 0
	first, size := byte(pay), ledger.MinTransferBytes
	if !p.Ref.IsZero() {
		first, size = pay|withRef, size+len(p.Ref)+8
	}
	t := append(append(append(make(ledger.Transfer, 0, size), first), from[:]...), p.To[:]...)
	for _, field := range [...]uint64{p.Amount, p.Fee, p.Nonce, p.ValidUntil} {
		t = binary.BigEndian.AppendUint64(t, field)
	}
	if t = append(t, memoLength); !p.Ref.IsZero() {
		t = binary.BigEndian.AppendUint64(append(t, p.Ref[:]...), p.Since)
	}
	r := &commitments()[uint16(xxhash.Sum64(t))]

	hashed := append(append(make([]byte, 0, 256), r.point[:]...), from[:]...)
	digest := sha512.Sum512(t[:cap(t)].AppendMessage(hashed, chainID))
	var challenge edwards25519.Scalar
	_, _ = challenge.SetUniformBytes(digest[:]) // it fails only for other lengths
	return append(append(t, r.point[:]...), challenge.MultiplyAdd(&challenge, &k.private, &r.secret).Bytes()...)
}
