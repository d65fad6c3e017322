package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestSignersProveThePresentUnderEveryRuleVersionWhileAQuorumRuns(t *testing.T) {
	for _, version := range []uint32{ledger.FirstRuleVersion, ledger.NewestRuleVersion} {
		synctest.Test(t, func(t *testing.T) {
			c := newClusterUnder(t, version, 30, 30, 20, 20)
			c.start()
			c.confirm(0)
			prove := func(nonce ledger.Hash) (*ledger.PresentProof, error) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				proof, before := &ledger.PresentProof{Root: ledger.LeafHash(nonce[:]), Count: 1}, c.signers[0].Chain().Tip().Height
				tip, attestations, err := c.gateway.Attest(ctx, proof.Question())
				if err == nil {
					proof.Attestations, proof.Header = attestations, ledger.HeaderProof{Header: tip.Header, Certificate: tip.Certificate}
					require.NoError(t, ledger.NewVerifier(c.genesis).Present(proof, nonce))
					require.GreaterOrEqual(t, tip.Height, before)
				}
				return proof, err
			}
			proof, err := prove(ledger.Hash{1})
			require.NoError(t, err)
			require.Len(t, proof.Attestations, 3)
			c.signers[1].stop()
			_, err = prove(ledger.Hash{2})
			require.NoError(t, err)
			c.signers[2].stop()
			_, err = prove(ledger.Hash{3})
			require.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
}
