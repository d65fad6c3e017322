package cli

import (
	"io"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func TestAWalletWithNoRecordPaysNoRefAgainOnARefoundedNetwork(t *testing.T) {
	if knownbug.Expect(t, "the ref was paid again") {
		return
	}
	payFromAnEmptyHomeOnANewNetwork := func() error {
		t.Setenv("QUILLWAY_HOME", t.TempDir())
		network := clienttest.NewUnder(ledger.FirstRuleVersion, nil)
		gateway := httptest.NewServer(network)
		defer gateway.Close()
		c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: network.Genesis})
		require.NoError(t, err)
		f := sendFlags{ref: "wage"}
		f.from, f.wait, f.maxFee = "dev:1", client.Confirmed, "100"
		p, err := f.openNamed(t.Context(), c)
		require.NoError(t, err)
		defer p.store.Close()
		f.narrowChecks(p)
		cmd := new(cobra.Command)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return f.sendOne(t.Context(), cmd, p, client.Payment{Ref: f.ref, To: ledger.Key{1}, Amount: 5, EvenIfFrozen: true})
	}
	require.NoError(t, payFromAnEmptyHomeOnANewNetwork())
	require.Error(t, payFromAnEmptyHomeOnANewNetwork(), "the ref was paid again")
}

// Its store begins with a transfer of the first network, whose signature it can no longer check.
func TestAWalletWithNoBookKnowsItsOwnStoreAfterTwoRefoundings(t *testing.T) {
	if knownbug.Expect(t, "the store belongs to another account or network") {
		return
	}
	o := newOffice(t)
	o.moveTo(clienttest.NewUnder(3, nil))
	require.NoError(t, o.pay("ANN,5,inv-1\n", ""))
	for range 2 {
		o.refoundUnheard()
		require.NotErrorIs(t, o.run("reconcile --accept 1"), client.ErrForeignStore)
		require.NotErrorIs(t, o.pay("ANN,5,inv-1\n", "--timeout 1s"), client.ErrForeignStore)
	}
}
