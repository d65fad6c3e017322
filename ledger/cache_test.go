package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachOfABlocksCertificatesIsCheckedOnce(t *testing.T) {
	var cache certificateCache
	checks := 0
	for i := range 100 {
		anchor := Anchor{Height: 7, Certificate: Certificate{Signers: Bitmap{byte(i % 16)}}}
		require.NoError(t, cache.check(&anchor, func() error { checks++; return nil }))
	}
	require.Equal(t, 16, checks)
}
