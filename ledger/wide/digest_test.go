package wide

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMessagesOfEveryLengthSideBySideHaveTheLibrarysDigests(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for count := 1; count <= 2*lanes+1; count++ {
		for lengths := range slices.Chunk(rand.New(source).Perm(5*sha512.BlockSize), count) {
			var want, got [][64]byte
			for _, s := range NewSignatures(len(lengths), func(i int) ([32]byte, []byte, [64]byte) {
				text := make([]byte, 64+lengths[i])
				_, _ = source.Read(text)
				want = append(want, sha512.Sum512(text))
				return [32]byte(text[32:]), text[64:], [64]byte(text)
			}) {
				got = append(got, s.digest)
			}
			require.Equal(t, want, got)
		}
	}
}
