package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// Only a new rule version can pass these tests.

func TestAReplacedKeySpendsNothingInAnotherCurrency(t *testing.T) {
	if knownbug.Expect(t, "the old key spent") {
		return
	}
	b := newBank(t)
	require.NoError(t, b.sends(ben, b.approved(anasFirst, anasChange(1, phoneKey, sole(coldKey)))))
	b.seal(producer, nil)
	require.ErrorIs(t, b.anaSends(anasFirst, 0, toBen), ledger.ErrKeysChanged)
	inDollars := b.transfer(ledger.Policy{}, ledger.KeyOf(anasFirst), ledger.Payment{To: ledger.KeyOf(ledger.DevKey(1)), Amount: 1})
	require.NotNil(t, inDollars)
	require.Error(t, b.Apply(inDollars), "the old key spent")
}

func TestAPrivateProofDoesNotShowWhenANeighbourPays(t *testing.T) {
	if knownbug.Expect(t, "her proof shows which of them paid") {
		return
	}
	leafAfter := func(payer uint64) [len(ledger.AccountProof{}.Leaf)]byte {
		s := newPrivateState(t, 64)
		d := s.Draft(genesis, withRefs)
		require.NoError(t, d.Apply(pay(account(payer), account(60), 5, 1, 0, 0)))
		commit(t, s, d)
		proof, _, err := s.Prove(account(8))
		require.NoError(t, err)
		return proof.Leaf
	}
	require.True(t, leafAfter(9) == leafAfter(40), "her proof shows which of them paid")
}

func TestNoBlockLetsAnAccountOfAFreeClosedCurrencyAdmitItself(t *testing.T) {
	if knownbug.Expect(t, "it spent with no admission") {
		return
	}
	b := newBank(t)
	b.change(func(c *ledger.Currency) { c.Closed, c.MinFee, c.Reserve = true, 0, 0 })
	_ = b.sends(unused, b.approved(anasFirst, anasChange(1, phoneKey, sole(coldKey)))) // which a rule may refuse
	b.seal(producer, nil)
	require.NoError(t, b.send(ben, ledger.Pay, ben, unused, 700))
	b.seal(producer, nil)
	require.ErrorIs(t, b.send(unused, ledger.Pay, unused, ben, 700), ErrFrozen, "it spent with no admission")
}
