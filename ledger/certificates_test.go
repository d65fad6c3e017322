//go:build cgo

package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestCertificatesPassTogetherOnlyIfEachPassesAlone(t *testing.T) {
	signers := ledgertest.NewSigners(0, 3, 3, 3, 3, 1) // the last signs nothing
	certified := func(height uint64, by ...int) ledger.Anchor {
		return ledger.Anchor{Height: height, Certificate: signers.Certify(chainID, ledger.Signing(height, ledger.Hash{}), by...)}
	}
	outsider := pointOutsideTheGroup()
	for name, spoil := range map[string]func(a, b *ledger.Anchor){
		"another block":         func(a, _ *ledger.Anchor) { a.Hash[0] = 1 },
		"under the quorum":      func(a, _ *ledger.Anchor) { *a = certified(a.Height, 0, 1, 2) },
		"a vote not cast":       func(a, _ *ledger.Anchor) { a.Certificate.Signers.Set(4) },
		"a signer too many":     func(a, _ *ledger.Anchor) { a.Certificate.Signers.Set(7) },
		"a bitmap too long":     func(a, _ *ledger.Anchor) { a.Certificate.Signers = append(a.Certificate.Signers, 0) },
		"not a point":           func(a, _ *ledger.Anchor) { a.Certificate.Signature = ledger.VoteSignature{} },
		"the point at infinity": func(a, _ *ledger.Anchor) { a.Certificate.Signature = ledger.VoteSignature{0xc0} },
		"errors that cancel": func(a, b *ledger.Anchor) {
			a.Certificate.Signature, b.Certificate.Signature = b.Certificate.Signature, a.Certificate.Signature
		},
		"a part that no pairing sees": func(a, _ *ledger.Anchor) {
			a.Certificate.Signature = ledger.VoteSignature(outsider.Add(new(blst.P1Affine).Uncompress(a.Certificate.Signature[:])).Compress())
		},
	} {
		for _, count := range []uint64{2, 5, 9} {
			var anchors []ledger.Anchor
			for height := range count {
				anchors = append(anchors, certified(height, 0, 1, 2, 3))
			}
			require.NoError(t, signers.Set.VerifyAll(chainID, anchors))
			spoil(&anchors[count-1], &anchors[0])
			require.Error(t, anchors[count-1].Verify(chainID, signers.Set), name)
			require.Error(t, signers.Set.VerifyAll(chainID, anchors), name)
		}
	}

	differing := []ledger.Anchor{certified(1, 0, 1, 2, 4), certified(2, 1, 2, 3, 4), certified(3)}
	require.NoError(t, signers.Set.VerifyAll(chainID, slices.Concat(differing, differing)))
	require.NoError(t, signers.Set.VerifyAll(chainID, nil))
}

// pointOutsideTheGroup returns a point of the curve whose order divides the cofactor.
func pointOutsideTheGroup() *blst.P1 {
	order := []byte("\x01\x00\x00\x00\xff\xff\xff\xff\xfe\x5b\xfe\xff\x02\xa4\xbd\x53\x05\xd8\xa1\x09\x08\xd8\x39\x33\x48\x7d\x9d\x29\x53\xa7\xed\x73")
	for x := byte(1); ; x++ {
		if affine := new(blst.P1Affine).Uncompress([]byte{0: 0x80, 47: x}); affine != nil {
			var point blst.P1
			point.FromAffine(affine)
			return point.Mult(append(order, 0)) // over 256 bits, so that no shortcut assumes the group
		}
	}
}
