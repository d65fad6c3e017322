package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// switchedOffice has an account that paid once below rule version 4, from a program with no store.
func switchedOffice(t *testing.T) (_ *office, paid ledger.Hash) {
	o := newOffice(t)
	o.moveTo(clienttest.NewUnder(3, nil))
	old := ledger.Payment{To: ledger.Key{2}, Amount: 1, Fee: o.Genesis.Settings.MinFee, Tag: ledger.NewTag()}.Sign(o.Genesis.ChainID(), ledger.DevKey(0))
	o.Seal(old)
	o.SetSettings(func(s *ledger.Settings) { s.RuleVersion = ledger.NewestRuleVersion })
	return o, old.ID(o.Genesis.ChainID())
}

func TestAnOwnerSaysThatOldPaymentsHadNoRef(t *testing.T) {
	o, paid := switchedOffice(t)
	require.NoError(t, o.run("reconcile --accept 0"))
	require.ErrorContains(t, o.run("reconcile --publish"), "--no-ref")
	require.Contains(t, o.said.String(), paid.String())
	require.ErrorContains(t, o.run("reconcile --no-ref rest"), "needs --publish")
	require.ErrorContains(t, o.run("reconcile --publish --no-ref "+ledger.Hash{1}.String()), "not the id")
	require.NoError(t, o.run("reconcile --publish --no-ref rest"))
	o.loseRecord()
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	o.annHas(5)
}

func TestAClerkWithNoKeysReconciles(t *testing.T) {
	o, paid := switchedOffice(t)
	o.flags = strings.Replace(o.flags, "dev:0", ledger.KeyOf(ledger.DevKey(0)).Address(), 1)
	require.ErrorContains(t, o.run("reconcile"), "--accept 0")
	require.Contains(t, o.said.String(), paid.String())
	require.NoError(t, o.run("reconcile --accept 0"))
	require.NoError(t, o.run("reconcile"))
	require.ErrorContains(t, o.run("reconcile --publish"), "cannot sign")
}

func TestNoRowIsPaidAgainBesideAPublishedOneWhoseTermsAreUnseen(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,50,\n", "--ref january"))
	o.moveTo(o.Refound(o.Seal()))
	require.NoError(t, o.run("reconcile --publish"))
	require.NoError(t, o.pay("ANN,50,\nANN,3,\n", "--ref january --dry-run"), "the machine with the record goes on")
	o.loseRecord()
	require.ErrorContains(t, o.pay("ANN,9,\nANN,50,\n", "--ref january --record-checked"), "cannot see for which row")
	require.ErrorContains(t, o.pay("ANN,50,\n", "--ref renamed"), "--record-checked")
	o.annHas(50)
	require.NoError(t, o.pay("ANN,9,\n", "--ref february --record-checked"))
	o.annHas(59)
}
