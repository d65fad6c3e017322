package ledger_test

import (
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/wide"
)

// signWithTorsion signs as the key secret·B + keyTorsion, with R = nonce·B + nonceTorsion. These
// are the signatures on which careless batch and single checks disagree.
func signWithTorsion(secret, nonce uint64, keyTorsion, nonceTorsion int) ledger.Transfer {
	point := func(n uint64, torsion int) []byte {
		var p curve.EdwardsPoint
		p.Add(p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(n)), curve.EIGHT_TORSION[torsion])
		return curve.NewCompressedEdwardsY().SetEdwardsPoint(&p)[:]
	}
	transfer, key, r := payments(1, 1)[0], point(secret, keyTorsion), point(nonce, nonceTorsion)
	copy(transfer[1:], key)
	digest := sha512.Sum512(transfer.AppendMessage(slices.Concat(r, key), chainID))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	s.Add(s.Mul(s, scalar.NewFromUint64(secret)), scalar.NewFromUint64(nonce))
	copy(transfer[len(transfer)-64:], r)
	_ = s.ToBytes(transfer[len(transfer)-32:])
	return transfer
}

func TestBatchAndSingleChecksAgreeOnPointsWithTorsion(t *testing.T) {
	eitherWay(t, func(t *testing.T) {
		honest := payments(2, 2)
		for keyTorsion := range 8 {
			for nonceTorsion := range 8 {
				for _, c := range [][2]uint64{{5, 7}, {5, 0}, {0, 7}} {
					transfer, valid := signWithTorsion(c[0], c[1], keyTorsion, nonceTorsion), c[0] != 0
					require.Equal(t, valid, transfer.Verify(chainID))
					require.Equal(t, valid, ledger.AllSigned(chainID, append(honest[:2:2], transfer, transfer)))
				}
			}
		}
	})
}

func TestOneSendersForgeriesCannotCancelEachOther(t *testing.T) {
	eitherWay(t, func(t *testing.T) {
		transfers := payments(2, 1)
		for i, shift := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
			bytes := transfers[i][len(transfers[i])-32:]
			s, err := scalar.NewFromCanonicalBytes(bytes)
			require.NoError(t, err)
			require.NoError(t, s.Add(s, shift).ToBytes(bytes))
		}
		require.False(t, ledger.AllSigned(chainID, transfers))
	})
}

func TestASignatureWithAnUnreducedScalarIsRefused(t *testing.T) {
	eitherWay(t, func(t *testing.T) {
		transfers := payments(2, 1)
		var order [32]byte
		require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order[:]))
		carry, s := 0, transfers[0][len(transfers[0])-32:]
		for i := range s {
			carry += int(s[i]) + int(order[i])
			s[i], carry = byte(carry), carry>>8
		}
		require.False(t, transfers[0].Verify(chainID))
		require.False(t, ledger.AllSigned(chainID, transfers))
	})
}

func TestOneForgeryIsFoundInABatchOfAnySize(t *testing.T) {
	eitherWay(t, func(t *testing.T) {
		for _, size := range []int{2, 100, 600, 2500} {
			transfers := payments(size, 1+size/3)
			require.True(t, ledger.AllSignedParallel(chainID, transfers))
			transfers[rand.IntN(size)][40] ^= 1
			require.False(t, ledger.AllSignedParallel(chainID, transfers))
		}
	})
}

func TestForgeriesAreToldFromTheirNeighbours(t *testing.T) {
	eitherWay(t, func(t *testing.T) {
		for _, size := range []int{1, 2, 9, 33, 57, 256, 1030} {
			for _, forgeries := range []int{0, 1, size} {
				transfers, want := payments(size, size), slices.Repeat([]bool{true}, size)
				for range forgeries {
					i := rand.IntN(size)
					transfers[i][40], want[i] = transfers[i][40]+1, false
				}
				require.Equal(t, want, ledger.CheckSignatures(chainID, transfers))
			}
		}
	})
}

// eitherWay runs a test on the library alone, and then with the wide check if the processor has it.
func eitherWay[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, test func(T)) {
	ledger.SetWideCheck(false)
	t.Run("library", test)
	ledger.SetWideCheck(true)
	t.Run("wide", func(t T) {
		if !wide.Available() {
			t.Skip("this processor has no AVX2")
		}
		test(t)
		require.True(t, ledger.UsesWideCheck(), "the library overruled the wide check")
	})
}

func BenchmarkCheckSignatures(b *testing.B) {
	eitherWay(b, func(b *testing.B) {
		for _, c := range [][3]int{{1, 1}, {8, 8}, {16, 16}, {64, 64}, {256, 256}, {1024, 1024}, {1024, 400}, {256, 256, 1}, {256, 256, 256}} {
			b.Run(fmt.Sprintf("transfers=%d/senders=%d/forged=%d", c[0], c[1], c[2]), func(b *testing.B) {
				transfers := payments(c[0], c[1])
				for _, forged := range transfers[:c[2]] {
					forged[40]++
				}
				for b.Loop() {
					ledger.CheckSignatures(chainID, transfers)
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*c[0]), "µs/transfer")
			})
		}
	})
}
