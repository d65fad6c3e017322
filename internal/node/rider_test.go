package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

type ride struct {
	rider
	signers *ledgertest.Signers
	tip     *ledger.Tip
	mandate *ledger.Mandate
}

func newRide(interval time.Duration) *ride {
	r := &ride{signers: ledgertest.NewSigners(0, 1, 1, 1, 1), mandate: &ledger.Mandate{Ranking: ledger.Ranking{{Key: ledger.Key{1}}}}}
	genesis := r.signers.Genesis()
	genesis.BlockIntervalMillis = uint64(interval.Milliseconds())
	r.tip = genesis.Tip()
	return r
}

func (r *ride) proof(kind ledger.Kind, height uint64) *tenure.Proof {
	statement := ledger.Statement{Kind: kind, Height: height}
	return &tenure.Proof{Statement: statement, Certificate: r.signers.Certify(r.ChainID, statement, 0, 1, 2)}
}

func (r *ride) announced(p *tenure.Proof) tenure.Event {
	return tenure.Received{From: r.mandate.Producer().Key, Message: p}
}

func (r *ride) hear(p *tenure.Proof) tenure.Event {
	return r.holdBack(r.announced(p), r.tip, r.mandate)
}

func (r *ride) passes(set *ledger.SignerSet, p *tenure.Proof) bool {
	return tenure.Certified(&r.rider, set, p.Statement, p.Certificate)
}

func TestASignatureCertificateWaitsForTheNextCheckButNeverForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRide(100 * time.Millisecond)
		first, second, lock := r.proof(ledger.KindSign, 1), r.proof(ledger.KindSign, 2), r.proof(ledger.KindLock, 3)
		require.Nil(t, r.hear(first))
		require.Equal(t, r.announced(lock), r.hear(lock))
		require.Nil(t, r.due(time.Now()))
		require.True(t, r.passes(r.signers.Set, lock))
		require.Equal(t, r.announced(first), r.due(time.Now()))
		require.Equal(t, r.announced(first), r.hear(first), "it is held only once")

		require.Nil(t, r.hear(second))
		require.Equal(t, r.announced(second), r.hear(r.proof(ledger.KindSign, 3)), "the next takes its place")
		at := r.wake(time.Now().Add(time.Hour))
		require.Equal(t, longestRide, time.Until(at))
		require.NotNil(t, r.due(at))

		require.NotNil(t, newRide(2*time.Second).hear(first))
	})
}

func TestCertificatesThatAreCheckedTogetherGetTheVerdictsThatTheyWouldAlone(t *testing.T) {
	for _, c := range []struct{ lock, signature bool }{{true, true}, {true, false}, {false, true}} {
		r := newRide(100 * time.Millisecond)
		lock, signature := r.proof(ledger.KindLock, 2), r.proof(ledger.KindSign, 1)
		if !c.lock {
			lock.Height++
		}
		if !c.signature {
			signature.Height++
		}
		require.Nil(t, r.hear(signature))
		require.Equal(t, c.lock, r.passes(r.signers.Set, lock))
		require.Equal(t, c.signature, r.passes(r.signers.Set, signature))

		require.False(t, r.passes(ledgertest.NewSigners(10, 1, 1, 1, 1).Set, signature), "in another set")
		otherBlock, otherSum, otherSigners := *signature, *signature, *signature
		otherBlock.Hash[0]++
		otherSum.Certificate.Signature = lock.Certificate.Signature
		otherSigners.Certificate.Signers = ledger.Bitmap{0b1110}
		for _, p := range []*tenure.Proof{&otherBlock, &otherSum, &otherSigners} {
			require.False(t, r.passes(r.signers.Set, p))
		}
	}
}
